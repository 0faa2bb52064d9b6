// Package catalog answers what a node holds of a stream and what its parents offer. It never waits and changes no session.
package catalog

import (
	"cmp"
	"slices"
	"time"

	"github.com/segrelay/segrelay/internal/cache"
	"github.com/segrelay/segrelay/internal/delivery/inbound"
	"github.com/segrelay/segrelay/internal/delivery/ladder"
	"github.com/segrelay/segrelay/internal/playlist"
	"github.com/segrelay/segrelay/internal/segment"
)

// Source is a cache.Source that also has a state for each stream. State decides the health checks, and
// StreamState the answers to viewers, so a stream that cannot be fetched does not affect the others.
type Source interface {
	cache.Source
	// StreamState does not block and does not keep the string. The store's channel signals a change.
	StreamState(stream string) cache.State
	// IsAnnounced reports whether a parent has heard of the whole segment msn. It does not block.
	IsAnnounced(stream, rendition string, msn uint64) bool
	// FindLiveEdge returns a rendition's live edge as of since or later, or else a channel that closes when it may be known. It does not block.
	FindLiveEdge(stream, rendition string, since time.Time) (cache.LiveEdge, <-chan struct{})
	// GetLiveStatus does not block.
	GetLiveStatus() cache.LiveStatus
	// SetLocalFault records a cache.LiveStatus.Fault that another edge does not have, one with IsCommon, or the zero value. It does not block.
	SetLocalFault(fault cache.Fault)
}

// Catalog is the view of a node that the stages of package delivery share.
type Catalog struct {
	Store  *cache.Store
	Source Source
	// IsRenditionOffered reports whether the node or a parent holds any of a rendition. It must not block.
	IsRenditionOffered func(stream, rendition string) bool
}

func (c *Catalog) GetRenditions(streamName string) map[string]*cache.Rendition {
	if stream := c.Store.Stream(streamName); stream != nil {
		return stream.Renditions
	}
	return nil
}

// FindRendition returns t's rendition, or nil, and a channel that closes when that or its content changes.
func (c *Catalog) FindRendition(t *inbound.Target) (*cache.Rendition, <-chan struct{}) {
	changed := c.Store.Changed()
	if rendition := c.Store.Rendition(t.Stream, t.Rendition); rendition != nil {
		if head := rendition.Head(); !t.IsPlaylist() && (head.IsWithdrawn() || ladder.IsSuperseded(c.Store.Stream(t.Stream), head)) {
			rendition = cmp.Or(c.findFileHolder(t), rendition)
		}
		return rendition, rendition.Changed()
	}
	return nil, changed
}

// findFileHolder returns the rendition of t's stream that holds t's segment, initialization section or key, or nil. After a
// redirect to a replacement, Shaka Player resolves its URIs against the old playlist's. Their digests identify the bytes.
func (c *Catalog) findFileHolder(t *inbound.Target) *cache.Rendition {
	msn, isSegment := segment.ParseFileName(t.FileName)
	for _, rendition := range c.GetRenditions(t.Stream) {
		if isSegment && rendition.Find(msn, t.FileName) != nil || segment.IsResourceFileName(t.FileName) && rendition.FindResource(t.FileName) != nil {
			return rendition
		}
	}
	return nil
}

// IsUndeclared reports whether the node holds a multivariant playlist of t's stream that omits t's rendition, and no parent offers that.
func (c *Catalog) IsUndeclared(t *inbound.Target) bool {
	multivariant := ladder.FindMultivariant(c.Store.Stream(t.Stream))
	return multivariant != nil && !multivariant.HasRendition(t.Rendition) && !c.IsRenditionOffered(t.Stream, t.Rendition)
}

// IsRestartAnnounced reports whether rendition has ended on this node, and a parent has heard of its next broadcast.
func (c *Catalog) IsRestartAnnounced(rendition *cache.Rendition) bool {
	head := rendition.Head()
	return head.Kind == segment.KindEnd && c.Source.IsAnnounced(head.Stream, head.Rendition, head.MSN+1)
}

// IsOutdated reports whether the playlist of the held rendition called name is that of an earlier broadcast.
func (c *Catalog) IsOutdated(offer *ladder.Offer, name string) bool {
	rendition := offer.Stream.Renditions[name]
	return ladder.IsFromEarlierBroadcast(offer.Stream, rendition, offer.Newest) || c.IsRestartAnnounced(rendition)
}

// IsLoadingLadder reports whether the node is loading any rendition that offer lacks.
func (c *Catalog) IsLoadingLadder(offer *ladder.Offer) bool {
	return slices.ContainsFunc(offer.Missing, func(name string) bool { return c.AwaitsRendition(offer.Stream, name) })
}

// AwaitsRendition reports whether the node is loading the missing rendition called name.
func (c *Catalog) AwaitsRendition(stream *cache.Stream, name string) bool {
	if window := ladder.FindWindow(stream, name); window != nil && window.Ended {
		return c.IsRestartAnnounced(stream.Renditions[name])
	}
	return c.IsRenditionOffered(stream.Name, name)
}

// GetListedEnd returns the end of t's playlist on this node, or the zero value if it has none.
func (c *Catalog) GetListedEnd(t *inbound.Target) inbound.ListedEnd {
	if rendition := c.Store.Rendition(t.Stream, t.Rendition); rendition != nil {
		if listed := rendition.PartWindow(); listed != nil && t.FileName == playlist.PartPlaylistName {
			return inbound.ListedEnd{MSN: listed.Window.Last().MSN, PartCount: len(listed.Open)}
		} else if listed != nil {
			return inbound.ListedEnd{MSN: listed.Window.Last().MSN}
		}
	}
	return inbound.ListedEnd{}
}

// IsLaggingFor reports whether t's stream arrives so late that t's viewer is about to stall.
func (c *Catalog) IsLaggingFor(t *inbound.Target) bool {
	state := c.Source.StreamState(t.Stream)
	return state == cache.StateLagging || state == cache.StateLaggingForParts && (t.Session.UsesParts() || t.FileName == playlist.PartPlaylistName)
}

// IsFarAhead reports whether msn exceeds both lastMSN and the newest announced MSN of t's rendition by more than inbound.MaxReloadAdvance.
func (c *Catalog) IsFarAhead(t *inbound.Target, msn, lastMSN uint64) bool {
	return msn > lastMSN+inbound.MaxReloadAdvance && !c.Source.IsAnnounced(t.Stream, t.Rendition, msn-inbound.MaxReloadAdvance)
}
