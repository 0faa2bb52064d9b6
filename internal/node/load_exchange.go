package node

import (
	"context"
	"encoding/json"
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
	table         routing.Table
	healthChanged chan struct{}
}

func newLoadExchange(cluster *config.Cluster) *loadExchange {
	exchange := &loadExchange{healthChanged: make(chan struct{}, 1)}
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
		wakeup.Send(e.healthChanged)
	}
}

func encodeLoads(message []byte) json.RawMessage {
	if len(message) == 0 {
		return nil
	}
	value, _ := json.Marshal(message) // A byte slice always encodes.
	return value
}

// startLoadExchange sends the table's messages at every interval, and at once when an edge's health changes.
func (n *Node) startLoadExchange() {
	ctx, cancel := context.WithCancel(context.Background())
	n.onClose(cancel)
	go func() {
		for ctx.Err() == nil {
			n.exchangeLoads(time.Now())
			select {
			case <-tick.After(routing.ExchangeInterval):
			case <-n.loads.healthChanged:
				time.Sleep(minExchangeInterval)
			}
		}
	}()
}

func (n *Node) exchangeLoads(now time.Time) {
	table := &n.loads.table
	if n.self.Tier == config.TierEdge {
		n.viewer.handler.ExchangeLoads(table, now)
	} else {
		table.ExpireSilentEdges(now)
		n.peers.Publish(loadTopic, encodeLoads(table.BuildDigest()))
	}
	if n.upstream != nil {
		n.upstream.Report(loadTopic, encodeLoads(table.BuildReport(now)))
	}
}
