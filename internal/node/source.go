package node

import (
	"time"

	"github.com/segrelay/segrelay/internal/cache"
	"github.com/segrelay/segrelay/internal/delivery"
	"github.com/segrelay/segrelay/internal/peer"
)

// source fills the store. It is an Upstream or an origin.
type source interface {
	peer.Source
	delivery.Source
	// IsOffered reports whether the node or a parent holds any of a rendition.
	IsOffered(stream, rendition string) bool
}

// StreamState implements source. An origin recovers all its streams together.
func (o *originRole) StreamState(string) cache.State { return o.State() }

// IsAnnounced implements source. An origin has no parent.
func (o *originRole) IsAnnounced(string, string, uint64) bool { return false }

// GetLiveStatus implements source. An origin follows no stream.
func (o *originRole) GetLiveStatus() cache.LiveStatus {
	return cache.LiveStatus{IsOriginCutOff: o.IsCutOff()}
}

// SetLocalFault implements source. An origin has no fault above it.
func (o *originRole) SetLocalFault(cache.Fault) {}

// FindLiveEdge implements source. An origin lists all that it has heard of.
func (o *originRole) FindLiveEdge(string, string, time.Time) (cache.LiveEdge, <-chan struct{}) {
	return cache.LiveEdge{}, nil
}

// IsOffered implements source.
func (o *originRole) IsOffered(stream, rendition string) bool {
	return o.node.store.Rendition(stream, rendition) != nil
}
