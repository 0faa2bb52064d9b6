package playlist

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/segrelay/segrelay/internal/segment"
)

// PartPlaylistName replaces MediaPlaylistName in the URI of a media playlist that lists parts.
const PartPlaylistName = "parts.m3u8"

const (
	// partHoldBackMultiple is the least PART-HOLD-BACK in part targets, as section 4.4.3.8 recommends.
	partHoldBackMultiple = 3
	// switchDuration covers, on a household line, the download of a part, of the new variant's playlist and of its
	// first part, and the frames that Chromium decodes in advance.
	switchDuration = 450 * time.Millisecond
	// holdBackResolution keeps PART-HOLD-BACK constant although the durations of parts vary slightly.
	holdBackResolution = 50 * time.Millisecond
	// partListingMultiple is the distance from the playlist's end, in target durations, within which parts are listed (section 6.2.2).
	partListingMultiple = 3
	// wholeStartCount covers the complete segments in which a player may start. Earlier ones keep their parts,
	// because hls.js loads no part unless the first listed one precedes its position.
	wholeStartCount = 2
)

// PartOptions add the tags of low-latency HLS to a media playlist. The zero value adds none.
type PartOptions struct {
	// Target is the result of GetPartTarget. HoldBack is the maximum of ComputePartHoldBack over the stream's renditions.
	Target, HoldBack time.Duration
	// HoldBackWithoutParts, if positive, is the PART-HOLD-BACK while Target is 0. Once Shaka Player has seen parts in any playlist of
	// a stream, it requires that attribute in all of them.
	HoldBackWithoutParts time.Duration
	// StartOffset, if positive, adds EXT-X-START.
	StartOffset time.Duration
	// SegmentHoldBack is the least HOLD-BACK.
	SegmentHoldBack time.Duration
	// DurationMargin is subtracted from each EXTINF.
	DurationMargin time.Duration
	// ExtraListingCount is the number of older segments whose parts are listed too.
	ExtraListingCount int
	// FromMSN follows the wholeStartCount segments whose parts are not listed.
	FromMSN uint64
	// OmitsLastSegment lists only the parts of the last segment, as if it were open. Open must be empty.
	OmitsLastSegment bool
	// KeepsWithdrawnHints lists the preload hint for a segment's first part, with a duration of 1 µs, before the
	// part that has replaced it.
	KeepsWithdrawnHints bool
	// NumbersMaps repeats EXT-X-MAP at each discontinuity, with the discontinuity sequence number as the query of its URI.
	NumbersMaps bool
	// URIPrefix precedes the name of each part and preload hint.
	URIPrefix string
	// Open follows the last segment.
	Open    segment.OpenSegment
	Reports []RenditionReport
}

// RenditionReport is the live edge of another rendition. LastPart is -1 if segment LastMSN has no parts.
type RenditionReport struct {
	Rendition string
	LastMSN   uint64
	LastPart  int
}

// BuildRenditionReport returns the report of the playlist that ends with last and open.
func BuildRenditionReport(last *segment.Segment, open segment.OpenSegment) RenditionReport {
	if len(open) > 0 {
		return RenditionReport{last.Rendition, open[0].MSN, len(open) - 1}
	}
	return RenditionReport{last.Rendition, last.MSN, len(last.Parts) - 1}
}

// GetPartTarget returns the PART-TARGET of a playlist that lists segments and open, or 0 if they have no parts.
func GetPartTarget(segments []*segment.Segment, open segment.OpenSegment) (target time.Duration) {
	for _, listed := range segments {
		target = max(target, listed.PartTarget)
	}
	for _, part := range open {
		target = max(target, part.PartTarget)
	}
	return target
}

// ComputePartHoldBack returns the least PART-HOLD-BACK for a playlist that lists segments and open. isSwitchable is true
// for one of several variants. A player that switches loads the new variant from its last keyframe, and Chromium
// freezes until the next one if it has already decoded that position. See journal/design/players/part-hold-back.md.
func ComputePartHoldBack(segments []*segment.Segment, open segment.OpenSegment, isSwitchable bool) time.Duration {
	holdBack := ComputeMinPartHoldBack(GetPartTarget(segments, open))
	if count := len(segments); count > 0 && segments[count-1].SwitchHoldBack > 0 {
		return max(holdBack, segments[count-1].SwitchHoldBack)
	} else if !isSwitchable {
		return holdBack
	}
	for _, listed := range segments {
		var keyframeAge time.Duration
		for _, part := range listed.Parts {
			if part.IsIndependent {
				keyframeAge = 0
			} else {
				holdBack = max(holdBack, ComputeSwitchHoldBack(keyframeAge))
			}
			keyframeAge += part.Duration
		}
	}
	return holdBack
}

// ComputeMinPartHoldBack returns the PART-HOLD-BACK for a player that does not switch.
func ComputeMinPartHoldBack(partTarget time.Duration) time.Duration {
	return partHoldBackMultiple * partTarget.Round(time.Microsecond)
}

// ComputeSwitchHoldBack returns the PART-HOLD-BACK for a switch at a part that starts keyframeAge after its keyframe.
func ComputeSwitchHoldBack(keyframeAge time.Duration) time.Duration {
	return (keyframeAge + switchDuration).Round(holdBackResolution)
}

func formatSeconds(duration time.Duration) string {
	return strconv.FormatFloat(float64(duration.Round(time.Microsecond).Microseconds())/1e6, 'f', -1, 64)
}

// writePartControl ends the line of EXT-X-SERVER-CONTROL, and chooses the segments whose parts are listed.
func (w *mediaWriter) writePartControl(segments []*segment.Segment) {
	parts, count := w.options.Parts, len(segments)
	if parts.Target > 0 {
		fmt.Fprintf(w, ",PART-HOLD-BACK=%s\n#EXT-X-PART-INF:PART-TARGET=%s", formatSeconds(parts.HoldBack), formatSeconds(parts.Target))
		count = max(CountSegmentsBefore(segments, partListingMultiple)-parts.ExtraListingCount, 0)
	} else if parts.HoldBackWithoutParts > 0 {
		w.WriteString(",PART-HOLD-BACK=" + formatSeconds(parts.HoldBackWithoutParts))
	}
	w.firstPartMSN, w.options.Parts.FromMSN = segments[0].MSN+uint64(count), min(parts.FromMSN, segments[len(segments)-1].MSN+1)
	if parts.FromMSN > segments[len(segments)-1].MSN && len(parts.Open) == 0 {
		w.firstPartMSN = parts.FromMSN // hls.js takes the last listed part for the live edge.
	}
	w.WriteByte('\n')
	isStart := func(tag string) bool { return strings.HasPrefix(tag, "#EXT-X-START:") }
	if parts.StartOffset > 0 && !slices.ContainsFunc(segments[len(segments)-1].PlaylistTags, isStart) {
		w.writeLines("#EXT-X-START:TIME-OFFSET=" + formatSeconds(parts.StartOffset) + ",PRECISE=YES")
	}
}

func (w *mediaWriter) writeParts(record *segment.Record) {
	if fromMSN := w.options.Parts.FromMSN; record.MSN < w.firstPartMSN || record.MSN < fromMSN && record.MSN+wholeStartCount >= fromMSN {
		return
	}
	if w.options.Parts.KeepsWithdrawnHints && w.previous != nil && len(record.Parts) > 0 && record.WithdrawsHint(w.previous) {
		fmt.Fprintf(w, "#EXT-X-PRELOAD-HINT:TYPE=PART,URI=\"%s\",DURATION=0.000001\n", w.options.Parts.URIPrefix+w.previous.FormatNextPartName())
	}
	for index, part := range record.Parts {
		fmt.Fprintf(w, `#EXT-X-PART:DURATION=%s,URI="%s"`, formatSeconds(part.Duration), w.options.Parts.URIPrefix+record.FormatPartName(index))
		if part.IsIndependent {
			w.WriteString(",INDEPENDENT=YES")
		}
		w.WriteByte('\n')
	}
}

// writeLiveEdge writes what follows last in a live playlist with parts.
func (w *mediaWriter) writeLiveEdge(last *segment.Segment) {
	parts, hint := w.options.Parts, last.FormatNextPartName()
	if len(parts.Open) > 0 {
		record := parts.Open.BuildRecord()
		w.writeLeadingTags(&record)
		w.writeParts(&record)
		hint = record.FormatPartName(len(parts.Open))
	}
	fmt.Fprintf(w, "#EXT-X-PRELOAD-HINT:TYPE=PART,URI=\"%s\"\n", parts.URIPrefix+hint)
	for _, report := range parts.Reports {
		fmt.Fprintf(w, `#EXT-X-RENDITION-REPORT:URI="../%s/%s",LAST-MSN=%d`, report.Rendition, PartPlaylistName, report.LastMSN)
		if report.LastPart >= 0 {
			fmt.Fprintf(w, ",LAST-PART=%d", report.LastPart)
		}
		w.WriteByte('\n')
	}
}
