package node

import "net"

// pendingPeerPort is the listener of a reloaded peer_listen. Processes and commands that start with the reloaded file
// know no other address of the node.
type pendingPeerPort struct {
	address string
	// socket is nil, and address empty, while the node listens only at the address with which it started.
	socket net.Listener
}

func (p *pendingPeerPort) close() {
	if p.socket != nil {
		_ = p.socket.Close()
	}
	*p = pendingPeerPort{}
}

// openPendingPeerPort listens at address, instead of that of an earlier reload. A failure is no failure of the reload,
// because address may overlap one that a restart releases.
func (n *Node) openPendingPeerPort(address string) {
	if address == n.pendingPort.address {
		return
	}
	if n.pendingPort.close(); address == n.self.PeerListen {
		return
	}
	if socket, err := n.peers.AddListener(address, n.logger); err != nil {
		n.logger.Warn("the reloaded peer_listen stays closed until a restart", "error", err)
	} else {
		n.pendingPort = pendingPeerPort{address, socket}
	}
}
