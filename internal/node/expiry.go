package node

import (
	"time"
)

// expiryTickInterval equals the heartbeats' interval, so that both share one wake-up.
const expiryTickInterval = 125 * time.Millisecond

// startExpiry passes the time to n.store until the node closes.
func (n *Node) startExpiry() {
	n.store.AdvanceExpiry(time.Now())
	n.repeatUntilClose(expiryTickInterval, n.store.AdvanceExpiry)
}
