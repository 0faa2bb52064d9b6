// Package loadtabletest runs a tree of load tables on virtual time. The tables exchange their real messages, on the
// schedule of package loadexchange.
package loadtabletest

import (
	"fmt"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/segrelay/segrelay/internal/loadtable"
)

const (
	// StepDuration is the resolution of the time.
	StepDuration = 10 * time.Millisecond
	// failoverDelay is the time after which a node leaves a parent that hangs while no stream advances.
	failoverDelay     = 1250 * time.Millisecond
	minUrgentInterval = 100 * time.Millisecond
)

// Tree is not safe for concurrent use.
type Tree struct {
	Now time.Time
	// LinkDelay is the time from the sending of a message to its arrival.
	LinkDelay time.Duration
	Nodes     []*Node
}

// Node runs one table.
type Node struct {
	Name string
	// Height is 0 for an edge and 3 for an origin.
	Height int
	// Ranking lists the possible parents, the best first. The node uses the first two that run.
	Ranking []*Node
	// ExchangeOwnLoad is that of loadexchange.Options. It is called concurrently for different nodes.
	ExchangeOwnLoad func(now time.Time)
	// SentBytes and ReceivedBytes count the messages' bytes.
	SentBytes, ReceivedBytes int

	table *loadtable.Table
	// avoidedFrom is when the children leave the node. It is zero while the node runs.
	avoidedFrom           time.Time
	parents, children     []*link
	urgentAt, urgentDueAt time.Time
}

// link is one connection. Each queue has one sender and one receiver, which run in different phases of a step.
type link struct {
	lower, upper     *Node
	parent           *loadtable.Parent
	child            *loadtable.Child
	reports, digests []message
}

type message struct {
	dueAt   time.Time
	content []byte
}

// IsRunning is false before Start, and after Hang or Crash.
func (n *Node) IsRunning() bool { return n.table != nil && n.avoidedFrom.IsZero() }

// Start runs node with table, which is new. It replaces a running process.
func (t *Tree) Start(node *Node, table *loadtable.Table) {
	if node.table == nil {
		t.Nodes = append(t.Nodes, node)
	}
	t.Crash(node)
	table.IsOrigin = node.Height == 3
	node.table, node.avoidedFrom = table, time.Time{}
}

// Hang stops node, whose connections stay open.
func (t *Tree) Hang(node *Node) { node.avoidedFrom = t.Now.Add(failoverDelay) }

// Resume undoes Hang.
func (t *Tree) Resume(node *Node) { node.avoidedFrom = time.Time{} }

// Crash stops node and closes its connections.
func (t *Tree) Crash(node *Node) {
	node.avoidedFrom = t.Now
	for _, closed := range slices.Concat(node.parents, node.children) {
		t.closeLink(closed)
	}
}

func (t *Tree) closeLink(closed *link) {
	closed.parent.Close()
	closed.upper.scheduleUpdateIf(closed.child.Close(true, t.Now), t.Now)
	isClosed := func(other *link) bool { return other == closed }
	closed.lower.parents, closed.upper.children = slices.DeleteFunc(closed.lower.parents, isClosed), slices.DeleteFunc(closed.upper.children, isClosed)
}

// Run advances the time by duration.
func (t *Tree) Run(duration time.Duration) {
	for range duration / StepDuration {
		t.Now = t.Now.Add(StepDuration)
		for _, node := range t.Nodes {
			t.chooseParents(node)
		}
		t.visitRunningNodes(t.receiveMessages)
		t.visitRunningNodes(t.sendMessages)
	}
}

func (t *Tree) visitRunningNodes(visit func(*Node)) {
	var group sync.WaitGroup
	for nodes := range slices.Chunk(t.Nodes, max(len(t.Nodes)/runtime.GOMAXPROCS(0), 500)) {
		group.Go(func() {
			for _, node := range nodes {
				if node.IsRunning() {
					visit(node)
				}
			}
		})
	}
	group.Wait()
}

func (t *Tree) chooseParents(node *Node) {
	chosen := make([]*Node, 0, 2)
	for _, candidate := range node.Ranking {
		if candidate.IsRunning() || candidate.avoidedFrom.After(t.Now) {
			if chosen = append(chosen, candidate); len(chosen) == cap(chosen) {
				break
			}
		}
	}
	if !node.IsRunning() || slices.EqualFunc(chosen, node.parents, func(upper *Node, open *link) bool { return open.upper == upper }) {
		return
	}
	var names []string
	var links []*link
	for _, upper := range chosen {
		index := slices.IndexFunc(node.parents, func(open *link) bool { return open.upper == upper })
		if names = append(names, upper.Name); index >= 0 {
			links = append(links, node.parents[index])
			continue
		}
		opened := &link{lower: node, upper: upper, parent: node.table.AddParent(upper.Name, false), child: upper.table.AddChild(node.Name, node.Height == 0)}
		links, upper.children = append(links, opened), append(upper.children, opened)
	}
	for _, open := range slices.Clone(node.parents) {
		if !slices.Contains(links, open) {
			t.closeLink(open)
		}
	}
	node.parents = links
	node.table.SetParents(names)
	node.scheduleUpdateIf(true, t.Now)
}

func (n *Node) scheduleUpdateIf(isUrgent bool, now time.Time) {
	if isUrgent && n.urgentDueAt.IsZero() {
		n.urgentDueAt = now.Add(max(StepDuration, minUrgentInterval-now.Sub(n.urgentAt)))
	}
}

func (t *Tree) receiveMessages(node *Node) {
	receiveDue := func(queue *[]message, receive func([]byte, time.Time) (bool, error)) {
		for ; len(*queue) > 0 && !(*queue)[0].dueAt.After(t.Now); *queue = (*queue)[1:] {
			isUrgent, err := receive((*queue)[0].content, t.Now)
			if err != nil {
				panic(fmt.Errorf("%s: %w", node.Name, err))
			}
			node.ReceivedBytes += len((*queue)[0].content)
			node.scheduleUpdateIf(isUrgent, t.Now)
		}
	}
	for _, open := range node.children {
		receiveDue(&open.reports, open.child.ReceiveReport)
	}
	for _, open := range node.parents {
		receiveDue(&open.digests, open.parent.ReceiveDigest)
	}
}

func (t *Tree) sendMessages(node *Node) {
	phase := (time.Duration(t.Now.UnixNano()) % loadtable.ExchangeInterval).Truncate(StepDuration)
	reportPhase, digestPhase := loadtable.ComputePhases(node.Height)
	isReportDue, isDigestDue := phase == reportPhase, phase == digestPhase && node.Height > 0
	if isUrgent := !node.urgentDueAt.IsZero() && !node.urgentDueAt.After(t.Now); isUrgent {
		node.urgentAt, node.urgentDueAt = t.Now, time.Time{}
	} else if !isReportDue && !isDigestDue {
		return
	}
	if node.ExchangeOwnLoad != nil {
		node.ExchangeOwnLoad(t.Now)
	} else {
		node.table.Update(t.Now)
	}
	send := func(queue *[]message, content []byte) {
		if content != nil {
			*queue, node.SentBytes = append(*queue, message{t.Now.Add(t.LinkDelay), content}), node.SentBytes+len(content)
		}
	}
	for _, open := range node.parents {
		if isReportDue || open.parent.HasUrgentMessage() {
			send(&open.reports, open.parent.BuildReport(t.Now))
		}
	}
	for _, open := range node.children {
		if isDigestDue || open.child.HasUrgentMessage() {
			send(&open.digests, open.child.BuildDigest(t.Now))
		}
	}
}
