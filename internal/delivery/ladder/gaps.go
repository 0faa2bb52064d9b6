package ladder

import (
	"slices"

	"github.com/segrelay/segrelay/internal/cache"
	"github.com/segrelay/segrelay/internal/playlist"
	"github.com/segrelay/segrelay/internal/segment"
)

// GapLevel tells how far the gaps of a playlist affect its live edge. A lower level is better.
type GapLevel int

const (
	NoGap GapLevel = iota
	// RecentGap means that a gap follows the position at which a player starts.
	RecentGap
	// StoppedRendition means that cache.Window.IsStopped is true.
	StoppedRendition
)

func IsGap(listed *segment.Segment) bool { return listed.Kind == segment.KindGap }

func ComputeGapLevel(window *cache.Window) GapLevel {
	switch {
	case window.IsStopped():
		return StoppedRendition
	case slices.ContainsFunc(window.Segments[FindStartIndex(window.Segments):], IsGap):
		return RecentGap
	}
	return NoGap
}

// HasRecentGapOfRedirect reports whether the run of gaps that made a node redirect viewers up to redirectedMSN, which is 0
// without a redirect, reaches the position at which a player starts.
func HasRecentGapOfRedirect(window *cache.Window, redirectedMSN uint64) bool {
	if redirectedMSN == 0 {
		return false
	}
	startIndex := FindStartIndex(window.Segments)
	offset := slices.IndexFunc(window.Segments[startIndex:], IsGap)
	if offset < 0 {
		return false
	}
	firstIndex := startIndex + offset
	for firstIndex > 0 && IsGap(window.Segments[firstIndex-1]) {
		firstIndex--
	}
	return window.Segments[firstIndex].MSN <= redirectedMSN
}

// switchingSet identifies the entries of a multivariant playlist among which a player chooses one.
type switchingSet struct {
	tag, mediaType, groupID string
	video                   playlist.VideoPresence
}

func findSwitchingSet(entry segment.MultivariantEntry) switchingSet {
	attributes, _ := playlist.ParseAttributes(entry.Attributes) // The publisher has validated the attributes.
	return switchingSet{entry.Tag, attributes.Get("TYPE"), attributes.Get("GROUP-ID"), attributes.GetVideoPresence()}
}

// OmitGaps removes each rendition whose level exceeds both toleratedLevel and that of another one in its switching set. The only
// audio or video therefore stays, and so do subtitles: a viewer could never select them when they return.
func (o *Offer) OmitGaps(toleratedLevel GapLevel) {
	for _, entry := range o.Multivariant.Entries {
		window := o.Windows[entry.Rendition]
		if window == nil || ComputeGapLevel(window) <= toleratedLevel {
			continue
		}
		set := findSwitchingSet(entry)
		isBetter := func(other segment.MultivariantEntry) bool {
			return o.ListsRendition(other.Rendition) && ComputeGapLevel(o.Windows[other.Rendition]) < ComputeGapLevel(window) && findSwitchingSet(other) == set
		}
		if set.mediaType != "SUBTITLES" && slices.ContainsFunc(o.Multivariant.Entries, isBetter) {
			delete(o.Windows, entry.Rendition)
		}
	}
}

// IsAudioGap reports whether listed is a gap in an audio group, which unlike a variant has no redirect to a replacement.
func IsAudioGap(listed *segment.Segment) bool {
	if !IsGap(listed) || listed.GetDeclaration() == nil {
		return false
	}
	return slices.ContainsFunc(listed.GetDeclaration().Entries, func(entry segment.MultivariantEntry) bool {
		return entry.Rendition == listed.Rendition && findSwitchingSet(entry).mediaType == "AUDIO"
	})
}

func HasMedia(window *cache.Window) bool { return findLastMediaMSN(window) != 0 }
