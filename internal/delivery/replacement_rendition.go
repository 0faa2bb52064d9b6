package delivery

import (
	"slices"

	"github.com/segrelay/segrelay/internal/cache"
	"github.com/segrelay/segrelay/internal/playlist"
	"github.com/segrelay/segrelay/internal/segment"
)

// maxGapLag is the number of segments by which the newest gap of a stopped variant may trail a variant with the same numbers.
const maxGapLag = 3

// canContinue reports whether the playlist of the rendition called name may follow last. HLS cannot cancel an EXT-X-MAP.
func (o *streamOffer) canContinue(name string, last *segment.Segment) bool {
	window := o.windows[name]
	return window != nil && name != last.Rendition && !window.IsStopped() && !window.Last().IsWithdrawn() && (window.Last().Init == nil) == (last.Init == nil)
}

// continuesNumbers reports whether a player that is redirected from stopped to replacement keeps its position by MSN. Renditions
// with other segment durations have other numbers, and the player would wait for one that it has passed, or repeat media.
func continuesNumbers(replacement, stopped *cache.Window) bool {
	if isRenamed(stopped, replacement) {
		return replacement.Last().MSN >= findLastMediaMSN(stopped) // MSNs may jump forward at the discontinuity.
	}
	msn := min(replacement.Last().MSN, stopped.Last().MSN)
	if msn < stopped.First().MSN || replacement.Last().MSN+maxReloadAdvance < stopped.Last().MSN {
		return false
	}
	if msn < replacement.First().MSN {
		// The gaps of a withdrawn rendition end, and a short window may not reach back to the newest gap.
		return stopped.Last().IsWithdrawn() || replacement.Last().MSN-msn <= maxGapLag
	}
	own, other := stopped.Segments[msn-stopped.First().MSN], replacement.Segments[msn-replacement.First().MSN]
	// Separate encoders cut at other times, so equal MSNs may be up to one segment apart.
	return other.ProgramDateTime.Sub(own.ProgramDateTime).Abs() < max(own.Duration, other.Duration)*3/2
}

// isRenamed reports whether replacement was never in one ladder with stopped.
func isRenamed(stopped, replacement *cache.Window) bool {
	return !stopped.Last().GetDeclaration().HasRendition(replacement.Last().Rendition)
}

// findLastMediaMSN returns 0 if window lists only gaps.
func findLastMediaMSN(window *cache.Window) uint64 {
	for _, listed := range slices.Backward(window.Segments) {
		if !isGap(listed) {
			return listed.MSN
		}
	}
	return 0
}

// joinWindows returns the entries of stopped up to its last media, followed by the later ones of replacement. It returns nil
// if their MSNs are not contiguous.
func joinWindows(stopped, replacement *cache.Window) *cache.Window {
	lastMSN := findLastMediaMSN(stopped)
	if lastMSN == 0 || replacement.First().MSN > lastMSN+1 || replacement.Last().MSN < lastMSN {
		return nil
	}
	segments := slices.Concat(stopped.Segments[:lastMSN+1-stopped.First().MSN], replacement.Segments[lastMSN+1-replacement.First().MSN:])
	return &cache.Window{Segments: segments, Ended: replacement.Ended}
}

// listReplacementVariants returns the listed variants with the same kinds of tracks as that of last: first those that need no more
// bandwidth, from the highest, and then the others, from the lowest.
func (o *streamOffer) listReplacementVariants(last *segment.Segment) (names []string) {
	declared := listVariants(last.GetDeclaration())
	index := slices.IndexFunc(declared, func(listed variant) bool { return listed.rendition == last.Rendition })
	if index < 0 {
		return nil
	}
	for _, candidate := range listVariants(o.multivariant) {
		switch {
		case !o.canContinue(candidate.rendition, last) || !candidate.hasTracksOf(declared[index]):
		case candidate.bandwidth <= declared[index].bandwidth:
			names = slices.Insert(names, 0, candidate.rendition)
		default:
			names = append(names, candidate.rendition)
		}
	}
	return names
}

// listReplacementAlternates returns the listed EXT-X-MEDIA renditions with the type and language of that of last.
func (o *streamOffer) listReplacementAlternates(last *segment.Segment) (names []string) {
	declaration := last.GetDeclaration()
	if declaration == nil || o.multivariant == nil {
		return nil
	}
	describeContent := func(entry segment.MultivariantEntry) [2]string {
		attributes, _ := playlist.ParseAttributes(entry.Attributes) // The publisher has validated the attributes.
		return [2]string{attributes.Get("TYPE"), attributes.Get("LANGUAGE")}
	}
	for _, declared := range declaration.Entries {
		if declared.Rendition != last.Rendition || declared.Tag != playlist.TagMedia {
			continue
		}
		for _, candidate := range o.multivariant.Entries {
			if o.canContinue(candidate.Rendition, last) && describeContent(candidate) == describeContent(declared) {
				names = append(names, candidate.Rendition)
			}
		}
	}
	return names
}
