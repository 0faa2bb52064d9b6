// Package faults checks the promises of docs/guarantees.md on real processes while parents fail.
package faults

import (
	"net"
	"sync"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/localcluster"
	"github.com/segrelay/segrelay/internal/testutil"
)

// condition affects the bytes that one node sends, or those that it receives.
type condition struct {
	isBlocked      bool
	bytesPerSecond int // per connection; zero is unlimited
	delay          time.Duration
}

// network puts a TCP proxy between every pair of processes.
type network struct {
	mu                 sync.Mutex
	outgoing, incoming map[string]condition
}

func newNetwork() *network {
	return &network{outgoing: map[string]condition{}, incoming: map[string]condition{}}
}

// attach routes the peer connections that process opens through proxies, from its next start.
func (n *network) attach(t *testing.T, cluster *localcluster.Cluster, name string, process *localcluster.Process) {
	testutil.Must(t, cluster.OverrideConfig(process, func(file *config.Cluster) {
		for index, target := range file.Nodes {
			if target.Name != name {
				file.Nodes[index].PeerAddress = n.startProxy(t, name, target)
			}
		}
	}))
}

func (n *network) setConditions(name string, outgoing, incoming condition) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.outgoing[name], n.incoming[name] = outgoing, incoming
}

func (n *network) getCondition(sender, receiver string) condition {
	n.mu.Lock()
	defer n.mu.Unlock()
	out, in := n.outgoing[sender], n.incoming[receiver]
	return condition{out.isBlocked || in.isBlocked, max(out.bytesPerSecond, in.bytesPerSecond), out.delay + in.delay}
}

func (n *network) startProxy(t *testing.T, source string, target config.Node) string {
	return testutil.StartProxy(t, target.PeerListen, func(client, server net.Conn) {
		go n.forward(t, client, server, source, target.Name)
		n.forward(t, server, client, target.Name, source)
	})
}

// forward copies one direction. A blocked direction also withholds the end of the connection.
func (n *network) forward(t *testing.T, from, to net.Conn, sender, receiver string) {
	type chunk struct {
		data   []byte
		readAt time.Time
	}
	chunks := make(chan chunk, 64)
	go func() {
		defer close(chunks)
		buffer := make([]byte, 64<<10)
		for {
			count, err := from.Read(buffer)
			chunks <- chunk{append([]byte(nil), buffer[:count]...), time.Now()}
			if err != nil {
				return
			}
		}
	}()
	idleAt := time.Now() // when the link will have carried everything written so far
	for next := range chunks {
		for isFirst := true; isFirst || len(next.data) > 0; isFirst = false {
			current := n.getCondition(sender, receiver)
			for ; current.isBlocked && t.Context().Err() == nil; current = n.getCondition(sender, receiver) {
				time.Sleep(10 * time.Millisecond)
			}
			time.Sleep(time.Until(next.readAt.Add(current.delay)))
			count := len(next.data)
			if current.bytesPerSecond > 0 {
				count = min(count, current.bytesPerSecond/50)
				idleAt = idleAt.Add(max(next.readAt.Sub(idleAt), 0) + time.Duration(count)*time.Second/time.Duration(current.bytesPerSecond))
				time.Sleep(time.Until(idleAt))
			}
			if _, err := to.Write(next.data[:count]); err != nil {
				from.Close()
				break
			}
			next.data = next.data[count:]
		}
	}
	to.Close()
}
