package replica

import (
	"fmt"
	"time"

	"github.com/segrelay/segrelay/internal/replication"
)

const (
	// maxPeerLead is a player's distance from the live edge, in segments. An origin that lacks as many would stall it on the loss of its peer.
	maxPeerLead = 3
	// minLagDuration excludes a burst that reaches the peer first.
	minLagDuration = time.Second
)

// CheckLag returns an error while this origin is too far behind a running peer to replace it. The owner calls it several times a second.
func (r *Replica) CheckLag(now time.Time) error {
	lag := r.findLag(now)
	if lag == nil || r.currentAt.IsZero() {
		r.currentAt = now
	}
	if now.Sub(r.currentAt) < minLagDuration {
		return nil
	}
	return lag
}

func (r *Replica) findLag(now time.Time) error {
	for streamName, stream := range replication.IterateSorted(r.streams) {
		for peerName, inventory := range stream.peerInventories {
			if now.Sub(r.peerUpdatedAt[peerName]) > silentPeerTimeout {
				continue
			}
			for name, offered := range inventory.Renditions {
				cached, index := r.options.Cache.Rendition(streamName, name), len(offered.Entries)-maxPeerLead
				if cached == nil || index < 0 {
					continue
				}
				if entry, head := offered.Entries[index], cached.Head(); entry.MSN > head.MSN && entry.Epoch.Compare(head.Epoch) >= 0 {
					return fmt.Errorf("%d segments behind %s in %s/%s", offered.Entries[len(offered.Entries)-1].MSN-head.MSN, peerName, streamName, name)
				}
			}
		}
	}
	return nil
}
