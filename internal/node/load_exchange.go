package node

import (
	"context"
	"encoding/json"
	"slices"
	"time"

	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/routing"
	"github.com/segrelay/segrelay/internal/tick"
	"github.com/segrelay/segrelay/internal/wakeup"
)

const (
	// loadTopic is the watch topic that carries routing.Table's messages in both directions.
	loadTopic = "loads"
	// minExchangeInterval lets the edges of one failed zone share a message.
	minExchangeInterval = 25 * time.Millisecond
)

// loadExchange connects a node's routing.Table to those of its parents and children.
type loadExchange struct {
	table routing.Table
	// reportDue and digestDue signal that the health of an edge has changed.
	reportDue, digestDue chan struct{}
}

func newLoadExchange(cluster *config.Cluster) *loadExchange {
	exchange := &loadExchange{reportDue: make(chan struct{}, 1), digestDue: make(chan struct{}, 1)}
	exchange.table.SetEdges(listEdges(cluster))
	return exchange
}

func (e *loadExchange) receiveReport(topic string, value json.RawMessage) {
	e.receiveMessage(topic, value, e.table.MergeReport)
}

func (e *loadExchange) receiveDigest(topic string, value json.RawMessage) {
	e.receiveMessage(topic, value, e.table.MergeDigest)
}

func (e *loadExchange) receiveMessage(topic string, value json.RawMessage, merge func([]byte, time.Time) bool) {
	var message []byte
	if topic == loadTopic && json.Unmarshal(value, &message) == nil && merge(message, time.Now()) {
		wakeup.Send(e.reportDue)
		wakeup.Send(e.digestDue)
	}
}

// expireChild reports an edge's crash at once. A draining node closes its children's connections itself.
func (n *Node) expireChild(name string) {
	if !n.isDraining.Load() && n.loads.table.ExpireEdge(routing.ComputeEdgeID(name), time.Now()) {
		wakeup.Send(n.loads.reportDue)
		wakeup.Send(n.loads.digestDue)
	}
}

func encodeLoads(message []byte) json.RawMessage {
	if len(message) == 0 {
		return nil
	}
	value, _ := json.Marshal(message) // A byte slice always encodes.
	return value
}

// startLoadExchange sends the table's messages until the node closes.
func (n *Node) startLoadExchange() {
	tiers := config.ListTiers()
	reportPhase, digestPhase := routing.ComputePhases(len(tiers) - 1 - slices.Index(tiers, n.self.Tier))
	n.runUntilClose(func(ctx context.Context) { runAtPhase(ctx, reportPhase, n.loads.reportDue, n.sendLoadReport) })
	if n.self.Tier != config.TierEdge {
		n.runUntilClose(func(ctx context.Context) { runAtPhase(ctx, digestPhase, n.loads.digestDue, n.sendLoadDigest) })
	}
}

// runAtPhase calls send at phase in every routing.ExchangeInterval, and shortly after a wake-up on due.
func runAtPhase(ctx context.Context, phase time.Duration, due <-chan struct{}, send func()) {
	for ctx.Err() == nil {
		send()
		select {
		case <-time.After((tick.Until(routing.ExchangeInterval) + phase) % routing.ExchangeInterval):
		case <-ctx.Done():
		case <-due:
			time.Sleep(minExchangeInterval)
		}
	}
}

func (n *Node) sendLoadDigest() {
	if digest := n.loads.table.BuildDigest(); digest != nil {
		n.peers.Publish(loadTopic, encodeLoads(digest))
	}
}

func (n *Node) sendLoadReport() {
	table, now := &n.loads.table, time.Now()
	if n.self.Tier == config.TierEdge {
		n.viewer.handler.ExchangeLoads(table, now)
	} else {
		table.ExpireSilentEdges(now)
	}
	if n.upstream != nil {
		n.upstream.Report(loadTopic, encodeLoads(table.BuildReport(now)))
	}
}
