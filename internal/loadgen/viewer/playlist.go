package viewer

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"
)

// The viewers' parser shares no code with the relay's, so that one mistake
// cannot be on both sides of a check.

// playlist is a parsed media or multivariant playlist. It is immutable.
type playlist struct {
	// variants and audio are set only in a multivariant playlist.
	variants []variant
	// audio maps a GROUP-ID to the URI of its default rendition.
	audio       map[string]string
	steeringURI string

	targetDuration time.Duration
	canBlock       bool
	canSkip        bool
	ended          bool
	// mediaSequence is the first MSN of the window. A delta update omits the
	// first skippedCount entries.
	mediaSequence int64
	skippedCount  int64
	entries       []entry

	// openParts follow entries, and hintURI follows them. Parts are not played if hasByteRanges.
	partTarget, partHoldBack time.Duration
	openParts                []entry
	hintURI                  string
	hasByteRanges            bool
}

type variant struct {
	uri        string
	bandwidth  int
	audioGroup string
	pathway    string
}

// entry is a segment or a part.
type entry struct {
	uri           string
	duration      time.Duration
	discontinuity bool
	gap           bool
	// startTime is the stated or extrapolated program date-time, or zero.
	startTime time.Time
	// mapURI and keyURI name the initialization section and the AES-128 key.
	mapURI, keyURI string
	parts          []entry
	isPart, isHint bool
	isIndependent  bool
	partIndex      int
}

// getFirstMSN returns the MSN of entries[0].
func (p *playlist) getFirstMSN() int64 { return p.mediaSequence + p.skippedCount }

// getEndMSN returns the MSN after the last entry.
func (p *playlist) getEndMSN() int64 { return p.getFirstMSN() + int64(len(p.entries)) }

// findEntry returns the entry with msn, or nil.
func (p *playlist) findEntry(msn int64) *entry {
	if msn < p.getFirstMSN() || msn >= p.getEndMSN() {
		return nil
	}
	return &p.entries[msn-p.getFirstMSN()]
}

// playlistParser holds the tags that apply to the next URI line.
type playlistParser struct {
	playlist
	nextEntry   entry
	nextVariant *variant
}

func parsePlaylist(text string) (*playlist, error) {
	text = strings.TrimSpace(strings.TrimPrefix(text, "\ufeff"))
	if !strings.HasPrefix(text, "#EXTM3U") {
		return nil, errors.New("parse playlist: expected #EXTM3U on the first line")
	}
	var parser playlistParser
	for index, line := range strings.Split(text, "\n") {
		if line = strings.TrimSpace(line); strings.HasPrefix(line, "#") {
			name, value, _ := strings.Cut(line, ":")
			if err := parser.parseTag(name, value); err != nil {
				return nil, fmt.Errorf("parse playlist: line %d: %s: %w", index+1, name, err)
			}
		} else if line != "" {
			parser.addURI(line)
		}
	}
	if len(parser.variants) == 0 && parser.targetDuration == 0 {
		return nil, errors.New("parse playlist: expected EXT-X-STREAM-INF or a positive EXT-X-TARGETDURATION")
	}
	parser.openParts = parser.nextEntry.parts
	return &parser.playlist, nil
}

func (p *playlistParser) addURI(uri string) {
	if p.nextVariant != nil {
		p.nextVariant.uri = uri
		p.variants, p.nextVariant = append(p.variants, *p.nextVariant), nil
		return
	}
	p.nextEntry.uri = uri
	p.entries = append(p.entries, p.nextEntry)
	added := p.nextEntry
	p.nextEntry = entry{mapURI: added.mapURI, keyURI: added.keyURI}
	if !added.startTime.IsZero() {
		p.nextEntry.startTime = added.startTime.Add(added.duration)
	}
}

func (p *playlistParser) parseTag(name, value string) (err error) {
	switch name {
	case "#EXT-X-CONTENT-STEERING":
		p.steeringURI = findAttribute(value, "SERVER-URI")
	case "#EXT-X-STREAM-INF":
		p.nextVariant = &variant{audioGroup: findAttribute(value, "AUDIO"), pathway: findAttribute(value, "PATHWAY-ID")}
		p.nextVariant.bandwidth, err = strconv.Atoi(findAttribute(value, "BANDWIDTH"))
	case "#EXT-X-MEDIA":
		group := findAttribute(value, "GROUP-ID")
		if findAttribute(value, "TYPE") == "AUDIO" && (p.audio[group] == "" || findAttribute(value, "DEFAULT") == "YES") {
			if p.audio == nil {
				p.audio = map[string]string{}
			}
			p.audio[group] = findAttribute(value, "URI")
		}
	case "#EXT-X-TARGETDURATION":
		p.targetDuration, err = parseSeconds(value)
	case "#EXT-X-MEDIA-SEQUENCE":
		p.mediaSequence, err = parseCount(value)
	case "#EXT-X-SKIP":
		p.skippedCount, err = parseCount(findAttribute(value, "SKIPPED-SEGMENTS"))
	case "#EXT-X-SERVER-CONTROL":
		p.canBlock = findAttribute(value, "CAN-BLOCK-RELOAD") == "YES"
		p.canSkip = findAttribute(value, "CAN-SKIP-UNTIL") != ""
		p.partHoldBack, _ = parseSeconds(findAttribute(value, "PART-HOLD-BACK"))
	case "#EXT-X-PART-INF":
		p.partTarget, err = parseSeconds(findAttribute(value, "PART-TARGET"))
	case "#EXT-X-PART":
		err = p.addPart(value)
	case "#EXT-X-PRELOAD-HINT":
		if findAttribute(value, "TYPE") == "PART" {
			p.hintURI = findAttribute(value, "URI")
		}
	case "#EXT-X-ENDLIST":
		p.ended = true
	case "#EXTINF":
		seconds, _, _ := strings.Cut(value, ",")
		p.nextEntry.duration, err = parseSeconds(seconds)
	case "#EXT-X-PROGRAM-DATE-TIME":
		p.nextEntry.startTime = parseDateTime(value)
	case "#EXT-X-DISCONTINUITY":
		p.nextEntry.discontinuity = true
	case "#EXT-X-GAP":
		p.nextEntry.gap = true
	case "#EXT-X-MAP":
		p.nextEntry.mapURI = findAttribute(value, "URI")
	case "#EXT-X-KEY":
		// A key with a scheme is on a key server, which is not under test.
		if p.nextEntry.keyURI = findAttribute(value, "URI"); strings.Contains(p.nextEntry.keyURI, ":") {
			p.nextEntry.keyURI = ""
		}
	case "#EXT-X-BYTERANGE":
		err = errors.New("byte-range segments are not supported")
	}
	return err
}

// parseDateTime returns the zero time for an invalid text, which players ignore.
func parseDateTime(text string) time.Time {
	parsed, err := time.Parse(time.RFC3339, text)
	if err != nil {
		parsed, _ = time.Parse("2006-01-02T15:04:05Z0700", text)
	}
	return parsed
}

func parseCount(text string) (int64, error) {
	count, err := strconv.ParseUint(text, 10, 61)
	return int64(count), err
}

func parseSeconds(text string) (time.Duration, error) {
	seconds, err := strconv.ParseFloat(strings.TrimSpace(text), 64)
	if err != nil || !(seconds >= 0 && seconds <= 86400) {
		return 0, fmt.Errorf("duration %q: expected 0 to 86400 seconds", text)
	}
	return time.Duration(seconds * float64(time.Second)), nil
}

// findAttribute returns the unquoted value of name in an attribute list, or "".
func findAttribute(list, name string) string {
	for list != "" {
		var key, value string
		key, list, _ = strings.Cut(list, "=")
		if quoted, isQuoted := strings.CutPrefix(list, `"`); isQuoted {
			value, list, _ = strings.Cut(quoted, `"`)
			list = strings.TrimPrefix(list, ",")
		} else {
			value, list, _ = strings.Cut(list, ",")
		}
		if strings.TrimSpace(key) == name {
			return value
		}
	}
	return ""
}
