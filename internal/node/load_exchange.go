package node

import (
	"context"
	"encoding/json"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/peer"
	"github.com/segrelay/segrelay/internal/routing"
	"github.com/segrelay/segrelay/internal/tick"
	"github.com/segrelay/segrelay/internal/wakeup"
)

const (
	// The watch topic loadTopic carries a report. Followed by a slash and a zone, it carries routing.Digest.Records, and
	// summaryTopic carries routing.Digest.Summary.
	loadTopic, summaryTopic = "loads", "zones"
	// urlTopic carries routing.Table.BuildURLReport. Followed by a slash and a zone's ID, it carries a message of BuildURLDigests.
	urlTopic = "edges"
	// zoneListTopic carries routing.Table.BuildZoneList.
	zoneListTopic = "zone-list"
	// minExchangeInterval lets the edges of one failed zone share a message.
	minExchangeInterval = 25 * time.Millisecond
)

// loadExchange connects a node's routing.Table to those of its parents and children.
type loadExchange struct {
	table routing.Table
	// reportDue and digestDue signal that the health of an edge has changed.
	reportDue, digestDue chan struct{}
	hasStarted           atomic.Bool
	// reportMu orders the calls of sendLoadReport.
	reportMu sync.Mutex
}

func newLoadExchange(cluster *config.Cluster) *loadExchange {
	exchange := &loadExchange{reportDue: make(chan struct{}, 1), digestDue: make(chan struct{}, 1)}
	exchange.table.SetNetwork(routing.NewNetwork(listEdges(cluster)))
	return exchange
}

func (e *loadExchange) receiveReport(topic string, value json.RawMessage) {
	if topic == urlTopic {
		e.table.MergeURLs(decodeBytes(value))
	}
	e.sendEarlyIf(topic == loadTopic && e.table.MergeReport(decodeBytes(value), time.Now()))
}

func (e *loadExchange) receiveDigest(topic string, value json.RawMessage) {
	switch name, zone, _ := strings.Cut(topic, "/"); name {
	case loadTopic:
		e.sendEarlyIf(e.table.MergeDigest(decodeBytes(value), time.Now()))
	case urlTopic:
		e.table.MergeURLs(decodeBytes(value))
	case zoneListTopic:
		e.sendEarlyIf(e.table.MergeZoneList(decodeBytes(value), time.Now()))
	case summaryTopic:
		e.sendEarlyIf(e.table.MergeSummary(zone, decodeBytes(value), time.Now()))
	}
}

func (e *loadExchange) sendEarlyIf(hasChangedHealth bool) {
	if hasChangedHealth {
		wakeup.Send(e.reportDue)
		wakeup.Send(e.digestDue)
	}
}

// expireChild reports an edge's crash at once. A draining node closes its children's connections itself.
func (n *Node) expireChild(name string) {
	n.loads.sendEarlyIf(!n.isDraining.Load() && n.loads.table.ExpireEdge(name, time.Now()))
}

func decodeBytes(value json.RawMessage) (message []byte) {
	_ = json.Unmarshal(value, &message) // An invalid value is an empty message.
	return message
}

func encodeTopic[Element byte | string](elements []Element) json.RawMessage {
	value, _ := json.Marshal(elements) // Bytes and strings always encode. A nil slice removes the topic.
	return value
}

// startLoadExchange sends the table's messages until the node closes.
func (n *Node) startLoadExchange() {
	n.loads.hasStarted.Store(true)
	tiers := config.ListTiers()
	reportPhase, digestPhase := routing.ComputePhases(len(tiers) - 1 - slices.Index(tiers, n.self.Tier))
	n.runUntilClose(func(ctx context.Context) { runAtPhase(ctx, reportPhase, n.loads.reportDue, n.sendLoadReport) })
	if n.self.Tier != config.TierEdge {
		n.runUntilClose(func(ctx context.Context) { runAtPhase(ctx, digestPhase, n.loads.digestDue, n.sendLoadDigests) })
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

func formatURLTopic(zone routing.ZoneID) string { return urlTopic + "/" + strconv.Itoa(int(zone)) }

func (n *Node) sendLoadDigests() {
	n.peers.Publish(zoneListTopic, encodeTopic(n.loads.table.BuildZoneList(time.Now())))
	for zone, message := range n.loads.table.BuildURLDigests() {
		n.peers.Publish(formatURLTopic(zone), encodeTopic(message))
	}
	for _, digest := range n.loads.table.BuildDigests(time.Now()) {
		if n.peers.Publish(summaryTopic+"/"+digest.Zone, encodeTopic(digest.Summary)); digest.Records != nil {
			n.peers.PublishToSubscribers(loadTopic+"/"+digest.Zone, encodeTopic(digest.Records))
		}
	}
}

func (n *Node) sendLoadReport() {
	n.loads.reportMu.Lock()
	defer n.loads.reportMu.Unlock()
	table, now := &n.loads.table, time.Now()
	if n.self.Tier == config.TierEdge {
		n.viewer.handler.ExchangeLoads(table, now)
	} else {
		table.ExpireSilentEdges(now)
	}
	if n.upstream != nil {
		report, zones := table.BuildReport(now)
		subscriptions := []string{}
		for _, zone := range zones {
			subscriptions = append(subscriptions, loadTopic+"/"+zone)
		}
		n.upstream.Report(peer.SubscriptionTopic, encodeTopic(subscriptions))
		n.upstream.Report(urlTopic, encodeTopic(table.BuildURLReport(now)))
		n.upstream.Report(loadTopic, encodeTopic(report))
	}
}
