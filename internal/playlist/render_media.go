package playlist

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/segrelay/segrelay/internal/segment"
)

const (
	// skipBoundaryMultiple is CAN-SKIP-UNTIL in target durations, the minimum of section 4.4.3.8.
	skipBoundaryMultiple = 6
	// MinHoldBackMultiple is the least HOLD-BACK in target durations (section 4.4.3.8).
	MinHoldBackMultiple = 3
	// minSkippedCount keeps deltas from the first seconds of a stream. video.js ignores a delta that
	// lists as many segments as it holds, and then freezes until the window slides.
	minSkippedCount = 4
	// maxDiscontinuityTagCount bounds the tags between two segments whose
	// discontinuity sequence numbers differ by more than 1 (a healed split).
	maxDiscontinuityTagCount = 1000
)

// MediaOptions selects the form of a rendered media playlist.
type MediaOptions struct {
	// Ended appends EXT-X-ENDLIST.
	Ended bool
	// Delta requests a delta update (_HLS_skip). It has no effect if Ended is
	// set or fewer than four segments are older than the skip boundary.
	Delta bool
	// OmitsDates leaves out EXT-X-PROGRAM-DATE-TIME, and EXT-X-DATERANGE, which requires it.
	OmitsDates bool
	// HasExactDurations lets EXTINF exceed the target duration, contrary to section 4.4.3.1.
	HasExactDurations bool
	// WrapsMSNs reduces EXT-X-MEDIA-SEQUENCE modulo 2^31. A playlist whose numbers change by that offers no blocking reload.
	WrapsMSNs bool
	Parts     PartOptions
}

// GetTargetDuration returns the EXT-X-TARGETDURATION, in seconds, of a playlist that lists segments.
func GetTargetDuration(segments []*segment.Segment) int {
	seconds := 1
	for _, listed := range segments {
		seconds = max(seconds, listed.TargetDuration)
	}
	return seconds
}

// CapDuration returns the EXTINF of listed: its duration, or the longest that rounds to its target
// duration. The target duration must not change (section 6.2.1). See journal/design/players/encoder-outage.md.
func CapDuration(listed *segment.Segment) time.Duration {
	if targetDuration := max(listed.TargetDuration, 1); RoundToSeconds(listed.Duration) > targetDuration {
		return time.Duration(targetDuration)*time.Second + 499*time.Millisecond
	}
	return listed.Duration
}

// RoundToSeconds returns the least target duration that permits a segment of the given duration.
func RoundToSeconds(duration time.Duration) int {
	return int(duration.Round(time.Second) / time.Second)
}

// RenderMedia renders a live media playlist. segments is not empty, has
// contiguous MSNs and holds only media and gap records. The result depends on
// nothing else, so nodes with equal windows serve equal bytes.
func RenderMedia(segments []*segment.Segment, options MediaOptions) []byte {
	targetDuration := GetTargetDuration(segments)
	skippedCount := 0
	if options.Delta && !options.Ended {
		skippedCount = countSkippable(segments)
	}
	// The first segment keeps its EXT-X-DISCONTINUITY until it is removed (section 6.2.2).
	first := segments[0]
	writer := mediaWriter{options: options}
	writer.discontinuitySequence = first.DiscontinuitySequence
	if first.Discontinuity && writer.discontinuitySequence > 0 {
		writer.discontinuitySequence--
	}

	writer.Grow(256 + 128*(len(segments)-skippedCount))
	fmt.Fprintf(&writer, "#EXTM3U\n#EXT-X-VERSION:%d\n#EXT-X-TARGETDURATION:%d\n", computeVersion(segments, targetDuration, skippedCount, options.Parts.Target > 0), targetDuration)
	firstMSN, blockingAttribute := first.MSN, "CAN-BLOCK-RELOAD=YES,"
	if options.WrapsMSNs && firstMSN > math.MaxInt32 {
		firstMSN, blockingAttribute = firstMSN&math.MaxInt32, ""
	}
	fmt.Fprintf(&writer, "#EXT-X-SERVER-CONTROL:%sCAN-SKIP-UNTIL=%d", blockingAttribute, skipBoundaryMultiple*targetDuration)
	if holdBack := max(segments[len(segments)-1].HoldBack, options.Parts.SegmentHoldBack).Seconds(); holdBack >= float64(MinHoldBackMultiple*targetDuration) {
		writer.WriteString(",HOLD-BACK=" + strconv.FormatFloat(holdBack, 'f', -1, 64))
	}
	writer.writePartControl(segments)
	writer.writeLines(segments[len(segments)-1].PlaylistTags...)
	fmt.Fprintf(&writer, "#EXT-X-MEDIA-SEQUENCE:%d\n#EXT-X-DISCONTINUITY-SEQUENCE:%d\n", firstMSN, writer.discontinuitySequence)
	writer.writeLines(first.OpenDateRanges...)
	if skippedCount > 0 {
		writer.writeSkip(segments[:skippedCount])
	}
	for _, listed := range segments[skippedCount:] {
		writer.writeLeadingTags(&listed.Record)
		writer.writeParts(&listed.Record)
		writer.previous = &listed.Record
		if !options.Parts.OmitsLastSegment || listed != segments[len(segments)-1] {
			writer.writeSegment(listed)
		}
	}
	if options.Ended {
		writer.writeLines("#EXT-X-ENDLIST")
	} else if options.Parts.Target > 0 {
		writer.writeLiveEdge(segments[len(segments)-1])
	}
	return writer.Bytes()
}

// CountSegmentsBefore returns the number of segments that end at least targetDurationCount target durations before the last one does.
func CountSegmentsBefore(segments []*segment.Segment, targetDurationCount int) int {
	count := len(segments)
	for remaining := time.Duration(targetDurationCount*GetTargetDuration(segments)) * time.Second; count > 0 && remaining > 0; count-- {
		remaining -= CapDuration(segments[count-1])
	}
	return count
}

// countSkippable stops at the first discontinuity. video.js does not count a skipped one, takes the next segment for
// another timeline, and can lose its video. See journal/design/players/takeover.md.
func countSkippable(segments []*segment.Segment) int {
	count := CountSegmentsBefore(segments, skipBoundaryMultiple)
	if index := slices.IndexFunc(segments[:count], func(listed *segment.Segment) bool {
		return listed.Discontinuity || listed.DiscontinuitySequence != segments[0].DiscontinuitySequence
	}); index >= 0 {
		count = index
	}
	if count < minSkippedCount {
		return 0
	}
	return count
}

// mediaWriter tracks the state that a client accumulates while it reads the playlist.
type mediaWriter struct {
	bytes.Buffer
	options               MediaOptions
	discontinuitySequence uint64
	init                  *segment.Resource
	keys                  []segment.Key
	// areKeysSkipped is true if keys belong to a skipped segment. Some clients carry them over EXT-X-SKIP, and others do not.
	areKeysSkipped bool
	// firstPartMSN is the first segment whose parts are listed.
	firstPartMSN uint64
	// previous is the last segment that was written, or nil.
	previous *segment.Record
}

func (w *mediaWriter) writeLines(lines ...string) {
	for _, text := range lines {
		if w.options.OmitsDates && (strings.HasPrefix(text, "#EXT-X-PROGRAM-DATE-TIME:") || IsDateRange(text)) {
			continue
		}
		w.WriteString(text)
		w.WriteByte('\n')
	}
}

// writeSkip replaces the skipped segments. Their date ranges stay, because the
// playlist does not advertise CAN-SKIP-DATERANGES (section 6.2.5.1).
func (w *mediaWriter) writeSkip(skipped []*segment.Segment) {
	for _, listed := range skipped {
		for _, tag := range listed.Tags {
			if IsDateRange(tag) {
				w.writeLines(tag)
			}
		}
	}
	fmt.Fprintf(w, "#EXT-X-SKIP:SKIPPED-SEGMENTS=%d\n", len(skipped))
	w.keys, w.areKeysSkipped = skipped[len(skipped)-1].Keys, true
}

// writeLeadingTags writes the tags that precede a segment and its parts.
func (w *mediaWriter) writeLeadingTags(listed *segment.Record) {
	if listed.DiscontinuitySequence > w.discontinuitySequence {
		for range min(listed.DiscontinuitySequence-w.discontinuitySequence, maxDiscontinuityTagCount) {
			w.writeLines("#EXT-X-DISCONTINUITY")
		}
		if w.discontinuitySequence = listed.DiscontinuitySequence; w.options.Parts.NumbersMaps {
			w.init = nil
		}
	}
	if listed.Init != nil && !isSameResource(listed.Init, w.init) {
		// An AES-128 key in effect at EXT-X-MAP encrypts the initialization section (section 4.4.4.5).
		// Other keys do not, and DRM clients need them before it.
		if len(listed.InitKeys) > 0 || slices.ContainsFunc(listed.Keys, isAES128) {
			w.writeKeys(listed.InitKeys)
		} else {
			w.writeKeys(listed.Keys)
		}
		uri := listed.Init.FileName()
		if w.options.Parts.NumbersMaps && listed.DiscontinuitySequence > 0 {
			uri += "?d=" + strconv.FormatUint(listed.DiscontinuitySequence, 10)
		}
		fmt.Fprintf(w, "#EXT-X-MAP:URI=\"%s\"\n", uri)
		w.init = listed.Init
	}
	w.writeKeys(listed.Keys)
	if !listed.ProgramDateTime.IsZero() {
		w.writeLines("#EXT-X-PROGRAM-DATE-TIME:" + FormatDateTime(listed.ProgramDateTime))
	}
	w.writeLines(listed.Tags...)
}

func (w *mediaWriter) writeSegment(listed *segment.Segment) {
	if listed.Kind == segment.KindGap {
		w.writeLines("#EXT-X-GAP")
	}
	duration := CapDuration(listed)
	if w.options.HasExactDurations {
		duration = listed.Duration
	}
	if duration > w.options.Parts.DurationMargin {
		duration -= w.options.Parts.DurationMargin
	}
	decimalCount := 6
	if duration%time.Millisecond == 0 {
		decimalCount = 3
	}
	fmt.Fprintf(w, "#EXTINF:%.*f,%s\n%s\n", decimalCount, duration.Seconds(), listed.Title, listed.FileName())
}

// writeKeys makes keys the set in effect. A key replaces only the key of its
// own format, so removing a format takes METHOD=NONE.
func (w *mediaWriter) writeKeys(keys []segment.Key) {
	if !w.areKeysSkipped && slices.EqualFunc(w.keys, keys, isSameKey) {
		return
	}
	for _, previous := range w.keys {
		if !slices.ContainsFunc(keys, func(key segment.Key) bool { return getFormat(key) == getFormat(previous) }) {
			w.writeLines("#EXT-X-KEY:METHOD=NONE")
			break
		}
	}
	for _, key := range keys {
		w.WriteString("#EXT-X-KEY:" + key.Attributes)
		if key.Resource != nil {
			w.WriteString(`,URI="` + key.Resource.FileName() + `"`)
		}
		w.WriteByte('\n')
	}
	w.keys, w.areKeysSkipped = keys, false
}

// parseKeyAttributes ignores errors: the publisher wrote the list from a parsed one.
func parseKeyAttributes(key segment.Key) Attributes {
	attributes, _ := ParseAttributes(key.Attributes)
	return attributes
}

func getFormat(key segment.Key) string { return GetKeyFormat(parseKeyAttributes(key)) }

func isAES128(key segment.Key) bool { return parseKeyAttributes(key).Get("METHOD") == "AES-128" }

func isSameKey(a, b segment.Key) bool {
	return a.Attributes == b.Attributes && isSameResource(a.Resource, b.Resource)
}

func isSameResource(a, b *segment.Resource) bool {
	return a == b || a != nil && b != nil && a.Extension == b.Extension && bytes.Equal(a.Data, b.Data)
}

// FormatDateTime returns date as the value of EXT-X-PROGRAM-DATE-TIME or START-DATE.
func FormatDateTime(date time.Time) string { return date.UTC().Format("2006-01-02T15:04:05.000Z") }
