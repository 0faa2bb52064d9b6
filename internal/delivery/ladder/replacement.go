package ladder

import (
	"cmp"
	"math"
	"slices"

	"github.com/segrelay/segrelay/internal/cache"
	"github.com/segrelay/segrelay/internal/delivery/inbound"
	"github.com/segrelay/segrelay/internal/segment"
)

// maxGapLag is the number of segments by which the newest gap of a stopped variant may trail a variant with the same numbers.
const maxGapLag = 3

// canContinue reports whether the playlist of the rendition called name may follow last. HLS cannot cancel an EXT-X-MAP.
func (o *Offer) canContinue(name string, last *segment.Segment) bool {
	window := o.Windows[name]
	if window == nil || name == last.Rendition || window.Last().IsWithdrawn() || (window.Last().Init == nil) != (last.Init == nil) {
		return false
	}
	// The offer has a stopped rendition only if no alternative has fewer gaps. The viewers of its earlier name wait with its own.
	return !window.IsStopped() || last.IsWithdrawn() && !last.GetDeclaration().HasRendition(name)
}

// ContinuesNumbers reports whether a player that is redirected from stopped to replacement keeps its position by MSN. Renditions
// with other segment durations have other numbers, and the player would wait for one that it has passed, or repeat media.
func ContinuesNumbers(replacement, stopped *cache.Window) bool {
	if IsRenamed(stopped, replacement) {
		return replacement.Last().MSN >= findLastMediaMSN(stopped) // MSNs may jump forward at the discontinuity.
	}
	msn := min(replacement.Last().MSN, stopped.Last().MSN)
	if msn < stopped.First().MSN || replacement.Last().MSN+inbound.MaxReloadAdvance < stopped.Last().MSN {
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

// IsRenamed reports whether replacement was never in one ladder with stopped.
func IsRenamed(stopped, replacement *cache.Window) bool {
	return !stopped.Last().GetDeclaration().HasRendition(replacement.Last().Rendition)
}

// findLastMediaMSN returns 0 if window lists only gaps.
func findLastMediaMSN(window *cache.Window) uint64 {
	for _, listed := range slices.Backward(window.Segments) {
		if !IsGap(listed) {
			return listed.MSN
		}
	}
	return 0
}

// JoinWindows returns the entries of stopped up to its last media, followed by the later ones of replacement. It returns nil
// if their MSNs are not contiguous.
func JoinWindows(stopped, replacement *cache.Window) *cache.Window {
	lastMSN := findLastMediaMSN(stopped)
	if lastMSN == 0 || replacement.First().MSN > lastMSN+1 || replacement.Last().MSN < lastMSN {
		return nil
	}
	segments := slices.Concat(stopped.Segments[:lastMSN+1-stopped.First().MSN], replacement.Segments[lastMSN+1-replacement.First().MSN:])
	return &cache.Window{Segments: segments, Ended: replacement.Ended}
}

// ReplacementCandidate is a listed rendition with the content of one that has stopped.
type ReplacementCandidate struct {
	Rendition string
	// IsVariant is true if both are variants, so that a player can switch between them by itself.
	IsVariant bool
	// HasOtherCodecs rules out a redirect, after which the player would keep its decoders.
	HasOtherCodecs bool
}

// ListReplacements returns the candidates for the rendition of last, from the best. One may be listed more than once.
func (o *Offer) ListReplacements(last *segment.Segment) []ReplacementCandidate {
	alternates, variants := o.listReplacementAlternates(last), ListVariants(o.Multivariant)
	stopped := findVariant(ListVariants(last.GetDeclaration()), last.Rendition)
	if stopped == nil {
		return alternates
	}
	variants = slices.DeleteFunc(variants, func(listed Variant) bool {
		return !o.canContinue(listed.Rendition, last) || !listed.hasTracksOf(*stopped)
	})
	slices.SortStableFunc(variants, func(a, b Variant) int {
		return cmp.Compare(computeBandwidthDistance(stopped.Bandwidth, a.Bandwidth), computeBandwidthDistance(stopped.Bandwidth, b.Bandwidth))
	})
	var candidates []ReplacementCandidate
	for _, listed := range variants {
		if listed.alternate == nil || stopped.alternate == nil { // Otherwise the attributes of EXT-X-MEDIA decide.
			candidates = append(candidates, ReplacementCandidate{listed.Rendition, true, listed.codecs.ConflictsWith(stopped.codecs)})
		}
	}
	if stopped.alternate == nil {
		return append(candidates, alternates...)
	}
	for index := range alternates {
		alternates[index].IsVariant = findVariant(variants, alternates[index].Rendition) != nil
	}
	return append(alternates, candidates...)
}

// computeBandwidthDistance returns the logarithm of the ratio of two BANDWIDTH values. An increase counts twice, because it may
// exceed the viewer's link.
func computeBandwidthDistance(stopped, replacement int) float64 {
	increase := math.Log(float64(max(replacement, 1)) / float64(max(stopped, 1)))
	return max(2*increase, -increase)
}

// listReplacementAlternates returns the listed EXT-X-MEDIA renditions with the type and language of that of last, from the most similar.
func (o *Offer) listReplacementAlternates(last *segment.Segment) (candidates []ReplacementCandidate) {
	declaration := last.GetDeclaration()
	stopped := FindAlternate(ListAlternates(declaration), last.Rendition)
	if stopped == nil {
		return nil
	}
	alternates := slices.DeleteFunc(ListAlternates(o.Multivariant), func(listed alternate) bool {
		return !o.canContinue(listed.rendition, last) || !listed.hasLanguageOf(*stopped) || declaration.HasRendition(listed.rendition) && !listed.isEncodingOf(*stopped)
	})
	slices.SortStableFunc(alternates, func(a, b alternate) int {
		return cmp.Compare(computeSimilarity(b, *stopped), computeSimilarity(a, *stopped))
	})
	for _, listed := range alternates {
		candidates = append(candidates, ReplacementCandidate{listed.rendition, false, listed.codecs.ConflictsWith(stopped.codecs)})
	}
	return candidates
}

// computeSimilarity returns one bit for each attribute that a and b share. Those that identify the content are the most significant.
func computeSimilarity(a, b alternate) (similarity int) {
	for _, isEqual := range []bool{a.hasRoleOf(b), a.name == b.name, a.groupID == b.groupID, a.channels == b.channels} {
		if similarity *= 2; isEqual {
			similarity++
		}
	}
	return similarity
}

// FindRedirectTarget returns the first of candidates that a player of stopped can continue with, or nil.
func (o *Offer) FindRedirectTarget(candidates []ReplacementCandidate, stopped *cache.Window) *cache.Rendition {
	for _, candidate := range candidates {
		if !candidate.HasOtherCodecs && ContinuesNumbers(o.Windows[candidate.Rendition], stopped) {
			return o.Stream.Renditions[candidate.Rendition]
		}
	}
	return nil
}
