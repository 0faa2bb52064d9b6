package node

import (
	"time"
)

// expiryTickInterval is a multiple of admission's interval, so that both share a wake-up.
const expiryTickInterval = 125 * time.Millisecond

// startExpiry passes the time to n.store until the node closes.
func (n *Node) startExpiry() {
	n.store.AdvanceExpiry(time.Now())
	n.repeatForViewers(expiryTickInterval, n.store.AdvanceExpiry)
}
