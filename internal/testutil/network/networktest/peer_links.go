package networktest

import (
	"cmp"
	"slices"
	"sync"
	"testing"

	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/localcluster"
	"github.com/segrelay/segrelay/internal/testutil"
)

// peerQueueLength is the Proxy.QueueLength of each link.
const peerQueueLength = 64

// PeerLinks puts a Proxy between every pair of a cluster's processes. The zero value is ready for use.
type PeerLinks struct {
	mu                 sync.Mutex
	outgoing, incoming map[string]Condition
	// cutLinks holds pairs of a sender and a receiver.
	cutLinks [][2]string
}

// AttachProcess routes the peer connections that process, called name, opens through proxies, from its next start.
func (l *PeerLinks) AttachProcess(t testing.TB, cluster *localcluster.Cluster, name string, process *localcluster.Process) {
	t.Helper()
	testutil.Must(t, cluster.OverrideConfig(process, func(settings *config.Cluster) {
		for index, target := range settings.Nodes {
			if target.Name == name {
				continue
			}
			settings.Nodes[index].PeerAddress = Proxy{
				Target:               target.PeerListen,
				GetRequestCondition:  func() Condition { return l.getCondition(name, target.Name) },
				GetResponseCondition: func() Condition { return l.getCondition(target.Name, name) },
				QueueLength:          peerQueueLength,
			}.Start(t)
		}
	}))
}

// SetConditions impairs the bytes that the process called name sends and receives.
func (l *PeerLinks) SetConditions(name string, outgoing, incoming Condition) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.outgoing == nil {
		l.outgoing, l.incoming = map[string]Condition{}, map[string]Condition{}
	}
	l.outgoing[name], l.incoming[name] = outgoing, incoming
}

// CutLink blocks the bytes between the processes called first and second, in both directions.
func (l *PeerLinks) CutLink(first, second string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.cutLinks = append(l.cutLinks, [2]string{first, second}, [2]string{second, first})
}

func (l *PeerLinks) getCondition(sender, receiver string) Condition {
	l.mu.Lock()
	defer l.mu.Unlock()
	outgoing, incoming := l.outgoing[sender], l.incoming[receiver]
	return Condition{
		IsBlocked:      outgoing.IsBlocked || incoming.IsBlocked || slices.Contains(l.cutLinks, [2]string{sender, receiver}),
		Delay:          outgoing.Delay + incoming.Delay,
		BytesPerSecond: max(outgoing.BytesPerSecond, incoming.BytesPerSecond),
		Limiter:        cmp.Or(outgoing.Limiter, incoming.Limiter),
	}
}
