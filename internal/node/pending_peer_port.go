package node

import (
	"context"
	"sync"
	"time"

	"github.com/segrelay/segrelay/internal/replication/protocol"
)

// bindRetryInterval follows a failure to listen at a reloaded peer_listen.
const bindRetryInterval = time.Second

// pendingPeerPort is the listener of a reloaded peer_listen. Processes and commands that start with the reloaded file
// know no other address of the node.
type pendingPeerPort struct {
	address string
	// stop closes the listener, or ends the attempts to open it. It is nil, and address empty, while the node listens only at
	// the address with which it started.
	stop func()
}

func (p *pendingPeerPort) close() {
	if p.stop != nil {
		p.stop()
	}
	*p = pendingPeerPort{}
}

// openPendingPeerPort listens at address, instead of that of an earlier reload. A failure is no failure of the reload, and
// is retried, because address may be one that another node's restart releases.
func (n *Node) openPendingPeerPort(address string) {
	if address == n.pendingPort.address {
		return
	}
	if n.pendingPort.close(); address == n.self.PeerListen {
		return
	}
	socket, err := n.peers.AddListener(address, n.logger)
	if err != nil {
		n.logger.Warn("the reloaded peer_listen stays closed until its address is free", "error", err)
	}
	ctx, cancel := context.WithCancel(context.Background())
	var group sync.WaitGroup
	group.Go(func() {
		for err != nil {
			if protocol.Sleep(ctx, bindRetryInterval); ctx.Err() != nil {
				return
			}
			socket, err = n.peers.AddListener(address, n.logger)
		}
		<-ctx.Done()
		_ = socket.Close()
	})
	n.pendingPort = pendingPeerPort{address, func() {
		cancel()
		group.Wait()
	}}
}
