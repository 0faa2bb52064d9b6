package harness

import (
	"cmp"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

// Condition is a fault on the peer traffic of one process. The zero value is a
// healthy link.
type Condition struct {
	// BlocksInbound and BlocksOutbound hold back bytes and closes until the
	// condition is removed, as TCP does when packets are dropped.
	BlocksInbound, BlocksOutbound bool
	// BytesPerSecond, unless 0, limits each direction of each connection.
	BytesPerSecond int
	// AppliesTo, unless nil, selects the other processes whose traffic is affected.
	AppliesTo func(process string) bool
}

// conditionPollInterval is how soon a blocked connection notices a change.
const conditionPollInterval = 10 * time.Millisecond

// network forwards the peer traffic of each ordered pair of processes through a
// TCP proxy of its own.
type network struct {
	mu            sync.Mutex
	conditions    map[string]Condition
	receivedBytes map[string]*atomic.Int64
	listeners     []net.Listener
}

func newNetwork() *network {
	return &network{conditions: map[string]Condition{}, receivedBytes: map[string]*atomic.Int64{}}
}

// addProxy returns the address at which dialer reaches target, which listens on
// targetAddress, with a latency of roundTrip.
func (n *network) addProxy(dialer, target, targetAddress string, roundTrip time.Duration) (string, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return "", err
	}
	n.listeners = append(n.listeners, listener)
	go func() {
		for {
			connection, err := listener.Accept()
			if err != nil {
				return
			}
			go n.serveConnection(connection.(*net.TCPConn), dialer, target, targetAddress, roundTrip)
		}
	}()
	return listener.Addr().String(), nil
}

func (n *network) serveConnection(downstream *net.TCPConn, dialer, target, targetAddress string, roundTrip time.Duration) {
	defer downstream.Close()
	time.Sleep(roundTrip) // TCP's handshake
	n.waitUntilOpen(dialer, target)
	n.waitUntilOpen(target, dialer)
	upstream, err := net.Dial("tcp", targetAddress)
	if err != nil {
		downstream.SetLinger(0) // A reset is the nearest equivalent of a refused connection.
		return
	}
	defer upstream.Close()
	go n.forward(delayReader(downstream, roundTrip/2), upstream, dialer, target, new(atomic.Int64))
	n.forward(delayReader(upstream, roundTrip/2), downstream, target, dialer, n.getReceivedBytes(dialer))
}

// forward copies source, the connection to sender, to destination until either fails.
func (n *network) forward(source io.ReadCloser, destination net.Conn, sender, receiver string, byteCount *atomic.Int64) {
	defer source.Close()
	defer destination.Close()
	buffer := make([]byte, 64<<10)
	for {
		length, readErr := source.Read(buffer)
		for pending := buffer[:length]; len(pending) > 0; {
			chunkLength := len(pending)
			if rate := n.waitUntilOpen(sender, receiver); rate > 0 {
				chunkLength = min(chunkLength, max(1, rate/20))
				time.Sleep(time.Duration(chunkLength) * time.Second / time.Duration(rate))
			}
			if _, err := destination.Write(pending[:chunkLength]); err != nil {
				return
			}
			byteCount.Add(int64(chunkLength))
			pending = pending[chunkLength:]
		}
		if readErr != nil {
			n.waitUntilOpen(sender, receiver)
			return
		}
	}
}

// waitUntilOpen blocks while traffic from sender to receiver is blocked, and then
// returns its limit in bytes per second, or 0.
func (n *network) waitUntilOpen(sender, receiver string) int {
	for {
		outbound, inbound := n.getCondition(sender, receiver), n.getCondition(receiver, sender)
		if !outbound.BlocksOutbound && !inbound.BlocksInbound {
			return min(cmp.Or(outbound.BytesPerSecond, inbound.BytesPerSecond), cmp.Or(inbound.BytesPerSecond, outbound.BytesPerSecond))
		}
		time.Sleep(conditionPollInterval)
	}
}

func (n *network) getCondition(process, other string) Condition {
	n.mu.Lock()
	defer n.mu.Unlock()
	if condition := n.conditions[process]; condition.AppliesTo == nil || condition.AppliesTo(other) {
		return condition
	}
	return Condition{}
}

func (n *network) setCondition(process string, condition Condition) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.conditions[process] = condition
}

// getReceivedBytes returns the count of bytes forwarded to process on
// connections that it opened.
func (n *network) getReceivedBytes(process string) *atomic.Int64 {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.receivedBytes[process] == nil {
		n.receivedBytes[process] = new(atomic.Int64)
	}
	return n.receivedBytes[process]
}

// close stops accepting. Open connections end when their processes exit.
func (n *network) close() {
	n.mu.Lock()
	defer n.mu.Unlock()
	clear(n.conditions)
	for _, listener := range n.listeners {
		listener.Close()
	}
}
