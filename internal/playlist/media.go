package playlist

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"
)

// Media is a parsed media playlist.
type Media struct {
	// TargetDuration is EXT-X-TARGETDURATION. ffmpeg writes 0 for segments
	// shorter than 0.5 s.
	TargetDuration time.Duration
	MediaSequence  uint64
	// SkippedCount is SKIPPED-SEGMENTS of a delta update.
	SkippedCount uint64
	// ServerControl is the attribute list of EXT-X-SERVER-CONTROL.
	ServerControl Attributes
	EndList       bool
	// PlaylistTags holds the other tags that apply to the whole playlist, such
	// as EXT-X-VERSION and EXT-X-INDEPENDENT-SEGMENTS, as complete lines.
	PlaylistTags []string
	Entries      []Entry
	// PartTarget is PART-TARGET, or 0. PreloadHint is the attribute list of the EXT-X-PRELOAD-HINT of a part, or nil.
	PartTarget  time.Duration
	PreloadHint Attributes
	// Open is the segment after Entries if it has parts, or nil. It has no URI and no Duration.
	Open *Entry
	// TrailingTags holds the uninterpreted tags after the last entry.
	TrailingTags []string
}

// Entry is one segment of a media playlist, with every tag that applies to it.
type Entry struct {
	MSN      uint64
	URI      string
	Duration time.Duration
	// Title is the text after the comma of EXTINF.
	Title string
	// ProgramDateTime is zero unless the entry has its own EXT-X-PROGRAM-DATE-TIME.
	ProgramDateTime time.Time
	// Discontinuity reports whether EXT-X-DISCONTINUITY precedes the entry.
	Discontinuity bool
	// DiscontinuitySequence is the entry's absolute discontinuity sequence number.
	DiscontinuitySequence uint64
	Gap                   bool
	// Map is the attribute list of the EXT-X-MAP in effect, or nil.
	Map Attributes
	// MapKeys holds the keys that were in effect at that EXT-X-MAP.
	MapKeys []Attributes
	// Keys holds the EXT-X-KEY attribute lists in effect, one per KEYFORMAT.
	Keys  []Attributes
	Parts []Part
	// Tags holds the uninterpreted tags that precede the URI, as complete lines.
	Tags []string
}

const (
	// maxDuration bounds EXTINF and EXT-X-TARGETDURATION, so sums cannot overflow.
	maxDuration = 24 * time.Hour
	// sequenceBitCount bounds sequence numbers, so adding an index cannot overflow.
	sequenceBitCount = 62
	maxKeyCount      = 16
)

// mediaParser accumulates the tags of the next entry.
type mediaParser struct {
	media             Media
	next              Entry
	hasDuration       bool
	hasTargetDuration bool
}

func parseMediaLines(lines []line) (*Media, error) {
	var parser mediaParser
	for _, current := range lines {
		parseLine := parser.parseURI
		if current.isTag() {
			parseLine = parser.parseTag
		}
		if err := parseLine(current.text); err != nil {
			return nil, current.wrapError(err)
		}
	}
	if parser.hasDuration {
		return nil, errors.New("the last EXTINF has no URI: the playlist is truncated")
	}
	if !parser.hasTargetDuration && len(parser.media.Entries) == 0 {
		return nil, errors.New("the playlist has neither EXT-X-TARGETDURATION nor EXT-X-STREAM-INF; ffmpeg omits each variant that has no bitrate (-b:v)")
	}
	if !parser.hasTargetDuration {
		return nil, errors.New("the media playlist has no EXT-X-TARGETDURATION")
	}
	parser.media.TrailingTags = parser.next.Tags
	if len(parser.next.Parts) > 0 {
		parser.next.MSN, parser.media.Open = parser.getNextMSN(), &parser.next
	}
	return &parser.media, nil
}

func (p *mediaParser) getNextMSN() uint64 {
	return p.media.MediaSequence + p.media.SkippedCount + uint64(len(p.media.Entries))
}

func (p *mediaParser) parseURI(uri string) error {
	if !p.hasDuration {
		return fmt.Errorf("URI %.60q has no preceding EXTINF", uri)
	}
	entry := p.next
	entry.URI = uri
	entry.MSN = p.getNextMSN()
	p.media.Entries = append(p.media.Entries, entry)
	p.next = Entry{DiscontinuitySequence: entry.DiscontinuitySequence, Map: entry.Map, MapKeys: entry.MapKeys, Keys: entry.Keys}
	p.hasDuration = false
	return nil
}

func (p *mediaParser) parseTag(text string) error {
	name, value := SplitTag(text)
	var err error
	switch name {
	case "EXTINF":
		err = p.parseSegmentInfo(value)
	case "EXT-X-TARGETDURATION":
		p.media.TargetDuration, err = parseSeconds(value)
		p.hasTargetDuration = true
		p.moveTagsToHeader()
	case "EXT-X-MEDIA-SEQUENCE":
		p.media.MediaSequence, err = p.parseSequenceNumber(value)
		p.moveTagsToHeader()
	case "EXT-X-DISCONTINUITY-SEQUENCE":
		var sequence uint64
		sequence, err = p.parseSequenceNumber(value)
		if p.next.Discontinuity {
			sequence++
		}
		p.next.DiscontinuitySequence = sequence
	case "EXT-X-SKIP":
		var attributes Attributes
		if attributes, err = ParseAttributes(value); err == nil {
			p.media.SkippedCount, err = p.parseSequenceNumber(attributes.Get("SKIPPED-SEGMENTS"))
		}
	case "EXT-X-SERVER-CONTROL":
		p.media.ServerControl, err = ParseAttributes(value)
	case "EXT-X-ENDLIST":
		p.media.EndList = true
	case "EXT-X-DISCONTINUITY":
		// ffmpeg repeats the tag when discont_start and append_list coincide.
		if !p.next.Discontinuity {
			p.next.DiscontinuitySequence++
		}
		p.next.Discontinuity = true
	case "EXT-X-GAP":
		p.next.Gap = true
	case "EXT-X-PROGRAM-DATE-TIME":
		p.next.ProgramDateTime, err = ParseDateTime(value)
	case "EXT-X-MAP":
		p.next.MapKeys = p.next.Keys
		if p.next.Map, err = ParseAttributes(value); err == nil && p.next.Map.Get("URI") == "" {
			err = errors.New("attribute URI is missing")
		}
	case "EXT-X-PART":
		err = p.parsePart(value)
	case "EXT-X-PART-INF":
		err = p.parsePartInfo(value)
	case "EXT-X-PRELOAD-HINT":
		err = p.parsePreloadHint(value)
	case "EXT-X-KEY":
		err = p.parseKey(value)
	case "EXT-X-VERSION", "EXT-X-INDEPENDENT-SEGMENTS", "EXT-X-START", "EXT-X-DEFINE", "EXT-X-PLAYLIST-TYPE",
		"EXT-X-I-FRAMES-ONLY", "EXT-X-IMAGES-ONLY", "EXT-X-ALLOW-CACHE":
		p.media.PlaylistTags = append(p.media.PlaylistTags, text)
	case "EXTM3U":
		err = errors.New("the tag appears twice")
	default:
		p.next.Tags = append(p.next.Tags, text)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	return nil
}

// moveTagsToHeader classifies the uninterpreted tags that precede a header tag
// as playlist tags. Date ranges stay with the first entry.
func (p *mediaParser) moveTagsToHeader() {
	if len(p.media.Entries) > 0 {
		return
	}
	var dateRanges []string
	for _, tag := range p.next.Tags {
		if IsDateRange(tag) {
			dateRanges = append(dateRanges, tag)
		} else {
			p.media.PlaylistTags = append(p.media.PlaylistTags, tag)
		}
	}
	p.next.Tags = dateRanges
}

// IsDateRange reports whether the line tag is an EXT-X-DATERANGE tag.
func IsDateRange(tag string) bool { return strings.HasPrefix(tag, "#EXT-X-DATERANGE:") }

// FormatDateRange returns the EXT-X-DATERANGE line with attributes.
func FormatDateRange(attributes Attributes) string { return "#EXT-X-DATERANGE:" + attributes.String() }

// DateRangeURIAttributes names the attributes of EXT-X-DATERANGE that hold a URI (appendix D).
var DateRangeURIAttributes = []string{"X-ASSET-URI", "X-ASSET-LIST", "X-URI"}

// IsAdMarker reports whether the line tag starts, continues or ends an ad break.
func IsAdMarker(tag string) bool {
	name, _ := SplitTag(tag)
	return strings.HasPrefix(name, "EXT-X-CUE") || strings.Contains(name, "SCTE35") || name == "EXT-X-ASSET"
}

// GetHoldBack returns HOLD-BACK of EXT-X-SERVER-CONTROL, or 0 if it is absent or invalid.
func (m *Media) GetHoldBack() time.Duration {
	holdBack, _ := parseSeconds(m.ServerControl.Get("HOLD-BACK"))
	return holdBack
}

func (p *mediaParser) parseSegmentInfo(value string) (err error) {
	if p.hasDuration {
		return errors.New("the previous EXTINF has no URI")
	}
	p.hasDuration = true
	seconds, title, _ := strings.Cut(value, ",")
	p.next.Title = strings.TrimSpace(title)
	p.next.Duration, err = parseSeconds(strings.TrimSpace(seconds))
	return err
}

func (p *mediaParser) parseSequenceNumber(value string) (uint64, error) {
	if len(p.media.Entries) > 0 {
		return 0, errors.New("the tag must precede the first segment")
	}
	number, err := strconv.ParseUint(value, 10, sequenceBitCount)
	if err != nil {
		return 0, fmt.Errorf("expected an integer from 0 to 2^%d-1, got %.60q", sequenceBitCount, value)
	}
	return number, nil
}

// parseKey replaces the key of the same KEYFORMAT (section 4.4.4.4).
// METHOD=NONE removes every key.
func (p *mediaParser) parseKey(value string) error {
	key, err := ParseAttributes(value)
	switch method := key.Get("METHOD"); {
	case err != nil:
		return err
	case method == "":
		return errors.New("attribute METHOD is missing")
	case method == "NONE":
		p.next.Keys = nil
		return nil
	case key.Get("URI") == "":
		return errors.New("attribute URI is missing")
	}
	keys := slices.Clone(p.next.Keys)
	if index := slices.IndexFunc(keys, func(other Attributes) bool { return GetKeyFormat(other) == GetKeyFormat(key) }); index >= 0 {
		keys[index] = key
	} else if keys = append(keys, key); len(keys) > maxKeyCount {
		return fmt.Errorf("more than %d key formats are in effect", maxKeyCount)
	}
	p.next.Keys = keys
	return nil
}

// IdentityKeyFormat is the KEYFORMAT of a key file that holds the 16 key bytes.
const IdentityKeyFormat = "identity"

// GetKeyFormat returns the KEYFORMAT of an EXT-X-KEY attribute list, or its default.
func GetKeyFormat(key Attributes) string {
	if format := key.Get("KEYFORMAT"); format != "" {
		return format
	}
	return IdentityKeyFormat
}

func parseSeconds(value string) (time.Duration, error) {
	seconds, err := strconv.ParseFloat(value, 64)
	if err != nil || !(seconds >= 0 && seconds <= maxDuration.Seconds()) {
		return 0, fmt.Errorf("expected seconds from 0 to %.0f, got %.60q", maxDuration.Seconds(), value)
	}
	return time.Duration(math.Round(seconds*1e6)) * time.Microsecond, nil
}

// ParseDateTime parses an ISO 8601 date and time and returns it in UTC. A value
// without a time zone is UTC (section 4.4.4.6).
func ParseDateTime(value string) (time.Time, error) {
	for _, zoneLayout := range []string{"Z07:00", "Z0700", "Z07", ""} {
		parsed, err := time.Parse("2006-01-02T15:04:05"+zoneLayout, value)
		if year := parsed.UTC().Year(); err == nil && year >= 1900 && year < 2200 {
			return parsed.UTC(), nil
		}
	}
	return time.Time{}, fmt.Errorf("expected an ISO 8601 time from 1900 to 2199 such as 2030-05-18T15:00:00.000Z, got %.60q", value)
}
