package hlspush

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/segrelay/segrelay/internal/playlist"
	"github.com/segrelay/segrelay/internal/segment"
	"github.com/segrelay/segrelay/internal/sequencer"
)

const (
	// maxListedCount is the number of newest entries that are read from a playlist.
	maxListedCount = 128
	// maxTagBytes bounds the pass-through tags of one segment, and of the playlist's header.
	maxTagBytes = 16 << 10
	// maxDateRangeCount is the number of last EXT-X-DATERANGE tags that are read from a playlist.
	maxDateRangeCount = sequencer.MaxAnnouncedDateRangeCount
	// maxSegmentDuration bounds EXTINF and EXT-X-TARGETDURATION.
	maxSegmentDuration = 2 * time.Minute
)

// listing is one validated upload of a media playlist.
type listing struct {
	entries []listedEntry
	// open follows entries and has only parts so far. It may be nil.
	open         *listedEntry
	playlistTags []string
	// trailingDateRanges holds the EXT-X-DATERANGE lines after the last entry.
	trailingDateRanges                   []string
	targetDuration, holdBack, partTarget time.Duration
	isEnded                              bool
	runID                                string
	// alternative is a superseded history whose run may have sent it instead of the newest, or nil.
	alternative *history
	order       uint64
	receivedAt  time.Time
	// queueDelay is how long before receivedAt the encoder may have written it.
	queueDelay time.Duration
	// readDelay is how long before receivedAt its upload arrived.
	readDelay time.Duration
}

// listedEntry is a playlist entry with its URIs resolved to upload paths.
type listedEntry struct {
	number uint64
	// paths holds the upload paths that the URI may name, most likely first. So do initPaths and listedKey.paths.
	paths []string
	// isListedTwice is true if another entry of the listing has the same URI.
	isListedTwice bool
	duration      time.Duration
	title         string
	// programDateTime is the entry's own or extrapolated time. It is zero if the playlist has none.
	programDateTime time.Time
	discontinuity   bool
	// discontinuitySequence is the encoder's absolute number.
	discontinuitySequence uint64
	isGap                 bool
	initPaths             []string
	initKeys, keys        []listedKey
	tags                  []string
	// dateRanges holds the newest EXT-X-DATERANGE lines that precede the entry's URI in the playlist.
	dateRanges []string
	parts      []listedPart
	// frame is the byte range of an entry of an I-frame playlist.
	frame playlist.Part
	// hasEncryptedParts is true for AES-128, which pads each part, so that only the whole segment can be relayed.
	hasEncryptedParts bool
}

// listedKey is an EXT-X-KEY tag. If the encoder pushes the key, paths is set and attributes lacks URI.
type listedKey struct {
	attributes string
	paths      []string
}

func (e *listedEntry) usesKey(path string) bool {
	return slices.ContainsFunc(slices.Concat(e.initKeys, e.keys), func(key listedKey) bool { return slices.Contains(key.paths, path) })
}

// getPath returns the path that identifies the entry. It is empty for a gap without a valid URI.
func (e *listedEntry) getPath() string {
	if len(e.paths) == 0 {
		return ""
	}
	return e.paths[0]
}

func (l *listing) getWriteTime() time.Time { return l.receivedAt.Add(-l.queueDelay) }
func (l *listing) getFirstNumber() uint64  { return l.entries[0].number }
func (l *listing) getLastNumber() uint64   { return l.entries[len(l.entries)-1].number }

func newListing(media *playlist.Media, base uriResolver) (*listing, error) {
	if media.SkippedCount > 0 {
		return nil, fmt.Errorf("EXT-X-SKIP is %w at ingest: push the complete playlist", ErrUnsupported)
	}
	if media.TargetDuration > maxSegmentDuration {
		return nil, fmt.Errorf("EXT-X-TARGETDURATION of %s is %w: the limit is %s", media.TargetDuration, ErrUnsupported, maxSegmentDuration)
	}
	playlistTags, err := filterTags(media.PlaylistTags)
	if err != nil {
		return nil, err
	}
	if _, err := filterTags(media.TrailingTags); err != nil {
		return nil, err
	}
	result := &listing{playlistTags: playlistTags, targetDuration: media.TargetDuration, holdBack: media.GetHoldBack(), partTarget: media.PartTarget, isEnded: media.EndList}
	if result.trailingDateRanges, err = appendDateRanges(nil, media.TrailingTags); err != nil {
		return nil, err
	}
	var ranges []playlist.Part
	if slices.Contains(media.PlaylistTags, "#EXT-X-I-FRAMES-ONLY") && !base.isPulled {
		if ranges, err = TakeByteRanges(media); err != nil {
			return nil, err
		}
	}
	indexByPath := map[string]int{}
	var dateRanges []string
	var nextTime time.Time
	entries := media.Entries
	if media.Open != nil {
		entries = append(entries, *media.Open)
	}
	for index, parsed := range entries {
		if parsed.ProgramDateTime.IsZero() {
			parsed.ProgramDateTime = nextTime
		}
		if !parsed.ProgramDateTime.IsZero() {
			nextTime = parsed.ProgramDateTime.Add(parsed.Duration)
		}
		if dateRanges, err = appendDateRanges(dateRanges, parsed.Tags); err != nil {
			return nil, fmt.Errorf("segment %d: %w", parsed.MSN, err)
		}
		if index < len(media.Entries)-maxListedCount {
			continue
		}
		listed, err := newListedEntry(parsed, base)
		if err != nil {
			return nil, fmt.Errorf("segment %d: %w", parsed.MSN, err)
		}
		if index == len(media.Entries) {
			listed.dateRanges, result.open = dateRanges, &listed
			break
		}
		if ranges != nil {
			listed.frame.Offset, listed.frame.Length = ranges[index].Offset, ranges[index].Length
			if listed.hasEncryptedParts && listed.frame.Length > 0 {
				return nil, fmt.Errorf("EXT-X-BYTERANGE with AES-128 is %w: push each I-frame as its own file", ErrUnsupported)
			}
		}
		if earlier, isListed := indexByPath[listed.getPath()]; isListed {
			listed.isListedTwice, result.entries[earlier].isListedTwice = true, true
		}
		listed.dateRanges, indexByPath[listed.getPath()] = slices.Clip(dateRanges), len(result.entries)
		result.entries = append(result.entries, listed)
	}
	return result, nil
}

// appendDateRanges validates the EXT-X-DATERANGE lines among tags and appends copies to dateRanges.
func appendDateRanges(dateRanges, tags []string) ([]string, error) {
	for _, tag := range tags {
		if playlist.IsDateRange(tag) {
			if err := sequencer.ValidateDateRange(tag); err != nil {
				return nil, err
			}
			dateRanges = append(dateRanges, strings.Clone(tag))
		}
	}
	return keepNewestDateRanges(dateRanges), nil
}

func keepNewestDateRanges(lines []string) []string {
	return lines[max(0, len(lines)-maxDateRangeCount):]
}

// newListedEntry copies the strings that it keeps, because each would keep the playlist's whole text in memory.
func newListedEntry(parsed playlist.Entry, base uriResolver) (listedEntry, error) {
	listed := listedEntry{
		number: parsed.MSN, duration: parsed.Duration, title: strings.Clone(parsed.Title),
		programDateTime: parsed.ProgramDateTime, discontinuity: parsed.Discontinuity, discontinuitySequence: parsed.DiscontinuitySequence, isGap: parsed.Gap,
	}
	var err error
	if listed.tags, err = filterTags(parsed.Tags); err != nil {
		return listed, err
	}
	switch {
	case parsed.Duration > maxSegmentDuration:
		return listed, fmt.Errorf("EXTINF of %s is %w: the limit is %s", parsed.Duration, ErrUnsupported, maxSegmentDuration)
	case len(parsed.Title) > maxTagBytes:
		return listed, fmt.Errorf("EXTINF title of %d bytes exceeds the limit of %d", len(parsed.Title), maxTagBytes)
	case parsed.Map.Has("BYTERANGE") && !base.isPulled:
		return listed, fmt.Errorf("EXT-X-MAP with BYTERANGE is %w: push the initialization section as its own file", ErrUnsupported)
	}
	if err := listed.setParts(parsed, base); err != nil {
		return listed, err
	}
	if listed.paths, err = base.resolveMedia(parsed.URI); err != nil && !parsed.Gap && parsed.URI != "" {
		return listed, err
	}
	if listed.keys, err = newListedKeys(parsed.Keys, parsed.MSN, base); err != nil || parsed.Map == nil {
		return listed, err
	}
	if listed.initPaths, err = base.resolveMedia(parsed.Map.Get("URI")); err != nil {
		return listed, fmt.Errorf("EXT-X-MAP: %w", err)
	}
	initKeys := slices.DeleteFunc(slices.Clone(parsed.MapKeys), func(key playlist.Attributes) bool { return key.Get("METHOD") != "AES-128" })
	if slices.ContainsFunc(initKeys, func(key playlist.Attributes) bool { return !key.Has("IV") }) {
		return listed, errors.New("an AES-128 EXT-X-KEY that precedes EXT-X-MAP needs the attribute IV")
	}
	listed.initKeys, err = newListedKeys(initKeys, parsed.MSN, base)
	return listed, err
}

// newListedKeys resolves keys for the segment that the encoder numbered number.
func newListedKeys(keys []playlist.Attributes, number uint64, base uriResolver) ([]listedKey, error) {
	var listed []listedKey
	for _, key := range keys {
		var resource *segment.Resource
		paths, err := base.resolve(key.Get("URI"))
		if err == nil {
			resource = &segment.Resource{}
		} else if !errors.Is(err, errExternalURI) {
			return nil, fmt.Errorf("EXT-X-KEY: %w", err)
		}
		attributes := NewKey(key, number, resource).Attributes
		if len(attributes) > maxTagBytes {
			return nil, fmt.Errorf("EXT-X-KEY of %d bytes exceeds the limit of %d", len(attributes), maxTagBytes)
		}
		listed = append(listed, listedKey{attributes: attributes, paths: paths})
	}
	return listed, nil
}

// filterTags returns the tags that pass through. It drops those that each node
// writes itself, and refuses those that would be wrong in a relayed playlist.
func filterTags(tags []string) ([]string, error) {
	var kept []string
	byteCount := 0
	for _, tag := range tags {
		switch name, _ := playlist.SplitTag(tag); name {
		case "EXT-X-VERSION", "EXT-X-PLAYLIST-TYPE", "EXT-X-ALLOW-CACHE", "EXT-X-RENDITION-REPORT":
		case "EXT-X-BYTERANGE":
			return nil, fmt.Errorf("%s is %w: push each segment as its own file", name, ErrUnsupported)
		case "EXT-X-DEFINE":
			return nil, fmt.Errorf("%s is %w: write the playlist without variables", name, ErrUnsupported)
		default:
			kept = append(kept, strings.Clone(tag))
			byteCount += len(tag)
		}
	}
	if byteCount > maxTagBytes {
		return nil, fmt.Errorf("tags of %d bytes exceed the limit of %d", byteCount, maxTagBytes)
	}
	return kept, nil
}

func (l *listing) getArrivalTime() time.Time { return l.receivedAt.Add(-l.readDelay) }

// usesFile reports whether path is the section or a key of e.
func (e *listedEntry) usesFile(path string) bool {
	return slices.Contains(e.initPaths, path) || e.usesKey(path)
}
