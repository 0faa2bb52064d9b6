package node

import (
	"time"
)

// expiryTickInterval equals admission's interval, so that both share one wake-up.
const expiryTickInterval = 125 * time.Millisecond

// startExpiry passes the time to n.store until the node closes.
func (n *Node) startExpiry() {
	n.store.AdvanceExpiry(time.Now())
	n.repeatForViewers(expiryTickInterval, n.store.AdvanceExpiry)
}
