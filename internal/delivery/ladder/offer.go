package ladder

import (
	"cmp"
	"slices"
	"time"

	"github.com/segrelay/segrelay/internal/cache"
	"github.com/segrelay/segrelay/internal/playlist"
	"github.com/segrelay/segrelay/internal/segment"
	"github.com/segrelay/segrelay/internal/session"
)

// Offer is what a multivariant playlist can list of a stream.
type Offer struct {
	Stream       *cache.Stream
	Multivariant *segment.Multivariant
	// Newest is the record that carries multivariant.
	Newest *segment.Segment
	// Windows holds the playlist of each rendition that may be listed. missing names the renditions that have none yet.
	Windows map[string]*cache.Window
	Missing []string
	// Highest is the variant in windows with the highest rate, or nil.
	Highest *session.Media
}

func (o *Offer) ListsRendition(name string) bool { return o.Windows[name] != nil }

func FindWindow(stream *cache.Stream, name string) *cache.Window {
	if rendition := stream.Renditions[name]; rendition != nil {
		return rendition.Window()
	}
	return nil
}

// GapTimeout is the media, in target durations, that may follow a withdrawn rendition's last gap while the publisher still extends it.
const GapTimeout = 8

// MayResume reports whether last, a withdrawn gap, may belong to a connection that has yet to reconnect: the ladder has no new
// rendition, and the publisher still adds gaps.
func (o *Offer) MayResume(last *segment.Segment) bool {
	if o.Newest == nil || o.Newest.Kind == segment.KindEnd || slices.ContainsFunc(o.Multivariant.Entries, func(entry segment.MultivariantEntry) bool {
		return entry.Rendition != "" && !last.GetDeclaration().HasRendition(entry.Rendition)
	}) {
		return false
	}
	window := FindWindow(o.Stream, o.Newest.Rendition)
	if window == nil {
		return true
	}
	reference := window.Segments[playlist.CountSegmentsBefore(window.Segments, GapTimeout)]
	return cmp.Or(last.Epoch.Compare(reference.Epoch), last.IngestedAt.Compare(reference.IngestedAt)) >= 0
}

// FindStartIndex returns the index of the segment at which a player starts.
func FindStartIndex(segments []*segment.Segment) int {
	targetDuration := time.Duration(playlist.GetTargetDuration(segments)) * time.Second
	holdBack := segments[len(segments)-1].HoldBack
	return playlist.CountSegmentsBefore(segments, max(playlist.MinHoldBackMultiple, int((holdBack+targetDuration-1)/targetDuration)))
}

func SumDurations(segments []*segment.Segment) (duration time.Duration) {
	for _, listed := range segments {
		duration += playlist.CapDuration(listed)
	}
	return duration
}
