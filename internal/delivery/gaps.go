package delivery

import (
	"slices"

	"github.com/segrelay/segrelay/internal/cache"
	"github.com/segrelay/segrelay/internal/playlist"
	"github.com/segrelay/segrelay/internal/segment"
	"github.com/segrelay/segrelay/internal/transport"
)

// gapLevel tells how far the gaps of a playlist affect its live edge. A lower level is better.
type gapLevel int

const (
	noGap gapLevel = iota
	// recentGap means that a gap follows the position at which a player starts.
	recentGap
	// stoppedRendition means that cache.Window.IsStopped is true.
	stoppedRendition
)

func isGap(listed *segment.Segment) bool { return listed.Kind == segment.KindGap }

func computeGapLevel(window *cache.Window) gapLevel {
	switch {
	case window.IsStopped():
		return stoppedRendition
	case slices.ContainsFunc(window.Segments[findStartIndex(window.Segments):], isGap):
		return recentGap
	}
	return noGap
}

// getToleratedGapLevel returns the highest level that the player of request survives. Chromium's player and GStreamer fail at any gap.
func getToleratedGapLevel(request *transport.Request) gapLevel {
	if kind := identifyRecipient(request); kind == chromiumPlayer || kind == gstreamerPlayer {
		return noGap
	}
	return recentGap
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

// omitGaps removes each rendition whose level exceeds both toleratedLevel and that of another one in its switching set. The only
// audio or video therefore stays, and so do subtitles: a viewer could never select them when they return.
func (o *streamOffer) omitGaps(toleratedLevel gapLevel) {
	for _, entry := range o.multivariant.Entries {
		window := o.windows[entry.Rendition]
		if window == nil || computeGapLevel(window) <= toleratedLevel {
			continue
		}
		set := findSwitchingSet(entry)
		isBetter := func(other segment.MultivariantEntry) bool {
			return o.listsRendition(other.Rendition) && computeGapLevel(o.windows[other.Rendition]) < computeGapLevel(window) && findSwitchingSet(other) == set
		}
		if set.mediaType != "SUBTITLES" && slices.ContainsFunc(o.multivariant.Entries, isBetter) {
			delete(o.windows, entry.Rendition)
		}
	}
}
