package node

import (
	"context"
	"time"

	"github.com/segrelay/segrelay/internal/tick"
)

// expiryTickInterval equals the heartbeats' interval, so that both share one wake-up.
const expiryTickInterval = 125 * time.Millisecond

// startExpiry passes the time to n.store until the node closes.
func (n *Node) startExpiry() {
	ctx, cancel := context.WithCancel(context.Background())
	n.onClose(cancel)
	go func() {
		for ; ctx.Err() == nil; <-tick.After(expiryTickInterval) {
			n.store.AdvanceExpiry(time.Now())
		}
	}()
}
