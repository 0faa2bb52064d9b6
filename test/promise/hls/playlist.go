// Package hls parses the playlists that the checker receives. It is written
// from the HLS specification and shares no code with the product.
package hls

import (
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"
)

// Entry is one media segment of a media playlist.
type Entry struct {
	MSN               uint64
	URI               string
	Duration          float64
	InitializationURI string
	ProgramDateTime   string
	Gap               bool
	// DiscontinuitySequence is absolute. It is not reliable in a delta update,
	// which omits the discontinuity tags of the skipped segments.
	DiscontinuitySequence uint64
}

// Media is a media playlist with at least one entry.
type Media struct {
	// FirstMSN is EXT-X-MEDIA-SEQUENCE. It precedes Entries in a delta update.
	FirstMSN   uint64
	Entries    []Entry
	Parts      []Part
	PartTarget float64
	// PartHoldBack is PART-HOLD-BACK in seconds, or 0.
	PartHoldBack float64
	// HintURI is the URI of EXT-X-PRELOAD-HINT, or empty.
	HintURI string
	Delta   bool
	Ended   bool
}

// LastMSN returns the number of the newest entry.
func (m *Media) LastMSN() uint64 { return m.Entries[len(m.Entries)-1].MSN }

var (
	uriAttribute      = regexp.MustCompile(`(?:^|,)URI="([^"]+)"`)
	durationAttribute = regexp.MustCompile(`(?:^|,)DURATION=([\d.]+)`)
	holdBackAttribute = regexp.MustCompile(`(?:^|,)PART-HOLD-BACK=([\d.]+)`)
	skippedAttribute  = regexp.MustCompile(`(?:^|,)SKIPPED-SEGMENTS=(\d+)`)
)

// ParseMedia parses a media playlist. It rejects one that is empty or truncated.
func ParseMedia(text string) (*Media, error) {
	lines, err := splitLines(text)
	if err != nil {
		return nil, err
	}
	var media Media
	var next Entry
	var partIndex int
	for _, line := range lines {
		tag, value, _ := strings.Cut(line, ":")
		switch tag {
		case "#EXT-X-MEDIA-SEQUENCE":
			media.FirstMSN, err = strconv.ParseUint(value, 10, 63)
			next.MSN = media.FirstMSN
		case "#EXT-X-DISCONTINUITY-SEQUENCE":
			next.DiscontinuitySequence, err = strconv.ParseUint(value, 10, 63)
		case "#EXT-X-SKIP":
			var skippedCount uint64
			skippedCount, err = strconv.ParseUint(findAttribute(skippedAttribute, value), 10, 31)
			next.MSN += skippedCount
			media.Delta = true
		case "#EXTINF":
			duration, _, _ := strings.Cut(value, ",")
			next.Duration, err = strconv.ParseFloat(duration, 64)
		case "#EXT-X-DISCONTINUITY":
			next.DiscontinuitySequence++
		case "#EXT-X-MAP":
			next.InitializationURI = findAttribute(uriAttribute, value)
		case "#EXT-X-PROGRAM-DATE-TIME":
			next.ProgramDateTime = value
		case "#EXT-X-PART-INF":
			media.PartTarget, err = strconv.ParseFloat(strings.TrimPrefix(value, "PART-TARGET="), 64)
		case "#EXT-X-SERVER-CONTROL":
			if holdBack := findAttribute(holdBackAttribute, value); holdBack != "" {
				media.PartHoldBack, err = strconv.ParseFloat(holdBack, 64)
			}
		case "#EXT-X-PART":
			part := Part{Position: Position{next.MSN, partIndex}, URI: findAttribute(uriAttribute, value), InitializationURI: next.InitializationURI}
			part.Duration, err = strconv.ParseFloat(findAttribute(durationAttribute, value), 64)
			media.Parts, partIndex = append(media.Parts, part), partIndex+1
		case "#EXT-X-PRELOAD-HINT":
			media.HintURI = findAttribute(uriAttribute, value)
		case "#EXT-X-GAP":
			next.Gap = true
		case "#EXT-X-ENDLIST":
			media.Ended = true
		}
		if err != nil {
			return nil, fmt.Errorf("parse line %q: %w", line, err)
		}
		if strings.HasPrefix(line, "#") {
			continue
		}
		if !(next.Duration > 0) {
			return nil, fmt.Errorf("URI %q has no positive EXTINF", line)
		}
		if len(media.Entries) > 0 && next.MSN != media.LastMSN()+1 {
			return nil, fmt.Errorf("URI %q has MSN %d after MSN %d", line, next.MSN, media.LastMSN())
		}
		next.URI, partIndex = line, 0
		media.Entries = append(media.Entries, next)
		next = Entry{MSN: next.MSN + 1, InitializationURI: next.InitializationURI, DiscontinuitySequence: next.DiscontinuitySequence}
	}
	if next.Duration != 0 {
		return nil, errors.New("playlist ends with an EXTINF that has no URI")
	}
	if len(media.Entries) == 0 {
		return nil, errors.New("playlist has no segment")
	}
	return &media, nil
}

// ParseVariantURIs returns the URIs of a multivariant playlist's variants and
// alternative renditions in order.
func ParseVariantURIs(text string) ([]string, error) {
	lines, err := splitLines(text)
	if err != nil {
		return nil, err
	}
	var uris []string
	for index, line := range lines {
		if !strings.HasPrefix(line, "#") && strings.HasPrefix(lines[index-1], "#EXT-X-STREAM-INF:") {
			uris = append(uris, line)
		} else if uri := findAttribute(uriAttribute, line); uri != "" && strings.HasPrefix(line, "#EXT-X-MEDIA:") {
			uris = append(uris, uri)
		}
	}
	if len(uris) == 0 {
		return nil, errors.New("playlist has no variant")
	}
	return uris, nil
}

// splitLines returns the non-empty lines of text, of which the first is #EXTM3U.
func splitLines(text string) ([]string, error) {
	lines := strings.FieldsFunc(text, func(r rune) bool { return r == '\n' || r == '\r' })
	if len(lines) == 0 || lines[0] != "#EXTM3U" {
		return nil, errors.New("playlist does not start with #EXTM3U")
	}
	return lines, nil
}

func findAttribute(pattern *regexp.Regexp, attributes string) string {
	if match := pattern.FindStringSubmatch(attributes); match != nil {
		return match[1]
	}
	return ""
}
