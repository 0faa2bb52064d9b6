package node

import (
	"context"
	"encoding/json"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/segrelay/segrelay/internal/admin"
	"github.com/segrelay/segrelay/internal/audience"
	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/credentials"
	"github.com/segrelay/segrelay/internal/peer"
	"github.com/segrelay/segrelay/internal/replication/protocol"
	"github.com/segrelay/segrelay/internal/tick"
	"github.com/segrelay/segrelay/internal/wakeup"
)

// audienceRole connects a node's audience.Tracker to its disk, its parents, its children and operators.
type audienceRole struct {
	*audience.Tracker
	peers          *peer.Server
	isOrigin       bool
	revocationFile *revocationFile
	// revocationsChanged signals that revocationFile is out of date.
	revocationsChanged chan struct{}

	// completenessMu guards the argument of the last setLacksOrigin, and the published value of peer.CompletenessTopic.
	completenessMu                   sync.Mutex
	lacksOrigin, isPublishedComplete bool
}

// startAudienceRole loads the revocations, so it precedes the viewer port.
func (n *Node) startAudienceRole() *audienceRole {
	a := &audienceRole{Tracker: audience.NewTracker(n.self.Name, n.logger), peers: n.peers, isOrigin: n.self.Tier == config.TierOrigin, revocationsChanged: make(chan struct{}, 1)}
	a.BeginRevocationSync()
	n.peers.Publish(peer.CompletenessTopic, json.RawMessage("false"))
	publishShard := func(topic string, shardIndex int, rules audience.Rules) {
		n.peers.PublishAll(buildRuleTopics(topic, shardIndex, rules))
	}
	a.Limits.OnChange = func(shardIndex int, rules audience.Rules) { publishShard(sessionLimitTopic, shardIndex, rules) }
	a.Revocations.OnChange = func(shardIndex int, rules audience.Rules) {
		publishShard(revocationTopic, shardIndex, rules)
		wakeup.Send(a.revocationsChanged)
	}
	a.revocationFile = n.openRevocationFile(&a.Revocations, a.isOrigin)

	operators := []credentials.Role{credentials.RoleOperator}
	n.peers.Handle("POST "+audience.RevocationsPath, operators, a.serveRevocation)
	n.peers.Handle("GET "+audience.RevocationsPath, []credentials.Role{credentials.RoleOrigin}, func(writer http.ResponseWriter, request *http.Request) {
		if request.FormValue("digest") == a.Revocations.ComputeDigest() {
			admin.WriteJSON(writer, audience.Rules{})
		} else {
			admin.WriteJSON(writer, a.Revocations.List())
		}
	})
	n.peers.Handle("GET "+audience.SessionsPath, operators, func(writer http.ResponseWriter, request *http.Request) {
		admin.WriteJSON(writer, a.Search(request.FormValue("subject"), request.FormValue("id")))
	})
	n.registry.MustRegister(viewerCollector{n, a.Tracker, prometheus.NewDesc("segrelay_stream_viewers",
		"Sessions that play from this node, by stream and rendition. The label zone is the node's.",
		[]string{"stream", "rendition", "zone"}, nil)})
	n.onClose(func() { a.Tick(time.Now()) }) // Logs the sessions that have just ended.
	n.repeatUntilClose(audience.TickInterval, a.Tick)
	n.runUntilClose(a.maintainRules)
	return a
}

func (a *audienceRole) maintainRules(ctx context.Context) {
	for ctx.Err() == nil {
		select {
		case <-ctx.Done():
		case <-a.revocationsChanged:
			_ = a.revocationFile.save() // It logs its error. The parents repeat the rules at the next start.
		case <-tick.After(time.Minute):
			a.Limits.Expire(time.Now())
		}
	}
}

// waitForFinalReport gives the last counts of a drained node the time to pass its parent.
// Each of the two hops takes up to a second.
func (a *audienceRole) waitForFinalReport(ctx context.Context) {
	if a.Tick(time.Now()); len(a.GetReport().Streams) > 0 {
		protocol.Sleep(ctx, 2*time.Second)
	}
}

// completeRevocations releases the requests that wait for the revocations, here and on the nodes below.
func (a *audienceRole) completeRevocations() {
	if a.FinishRevocationSync() {
		a.completenessMu.Lock()
		defer a.completenessMu.Unlock()
		a.publishCompleteness()
	}
}

// setLacksOrigin records whether this relay has no path to an origin, and so may be missing new revocations.
// It keeps serving, but a child that starts must not take its revocations for complete.
func (a *audienceRole) setLacksOrigin(lacksOrigin bool) {
	a.completenessMu.Lock()
	defer a.completenessMu.Unlock()
	a.lacksOrigin = lacksOrigin
	a.publishCompleteness()
}

// publishCompleteness publishes peer.CompletenessTopic if it has changed. The caller holds a.completenessMu.
func (a *audienceRole) publishCompleteness() {
	if isComplete := a.GetRevocationSync() == nil && !a.lacksOrigin; isComplete != a.isPublishedComplete {
		a.isPublishedComplete = isComplete
		a.peers.Publish(peer.CompletenessTopic, json.RawMessage(strconv.FormatBool(isComplete)))
	}
}

// receiveRules applies a topic of a parent, or of the other origin.
func (a *audienceRole) receiveRules(topic string, value json.RawMessage) {
	var rules audience.Rules
	switch name, _, _ := strings.Cut(topic, "/"); {
	case name == peer.CompletenessTopic && string(value) == "true":
		a.completeRevocations()
	case name == revocationTopic && json.Unmarshal(value, &rules) == nil:
		a.Revocations.Merge(rules)
	case name == sessionLimitTopic && json.Unmarshal(value, &rules) == nil:
		if a.isOrigin { // The origins would otherwise restore each other's expired rules. No other node's clock may cancel a rule.
			rules.DeleteExpired(time.Now())
		}
		a.Limits.Merge(rules)
	}
}

func (a *audienceRole) serveRevocation(writer http.ResponseWriter, request *http.Request) {
	var rules audience.Rules
	if err := json.NewDecoder(http.MaxBytesReader(writer, request.Body, 1<<20)).Decode(&rules); err != nil {
		http.Error(writer, "decode rules: "+err.Error(), http.StatusBadRequest)
		return
	}
	a.Revocations.MergeWithinLimit(rules)
	if err := a.revocationFile.save(); err != nil {
		http.Error(writer, "the rule applies, but is not saved: "+err.Error(), http.StatusInsufficientStorage)
		return
	}
	for key := range rules {
		rules[key] = a.Revocations.Get(key)
	}
	admin.WriteJSON(writer, rules)
}

// encodeReport returns the Audience of the node's summary.
func (a *audienceRole) encodeReport() (encoded json.RawMessage) {
	a.CountNewSessions(time.Now())
	if report := a.GetReport(); len(report.Streams) > 0 {
		encoded, _ = json.Marshal(report) // A Report has only finite numbers.
	}
	return encoded
}

// viewerCollector exports the viewers of a tracker's last report.
type viewerCollector struct {
	node        *Node
	tracker     *audience.Tracker
	description *prometheus.Desc
}

func (c viewerCollector) Describe(descriptions chan<- *prometheus.Desc) {
	descriptions <- c.description
}

func (c viewerCollector) Collect(metrics chan<- prometheus.Metric) {
	self, _ := c.node.cluster.Load().FindNode(c.node.self.Name)
	for stream, report := range c.tracker.GetReport().Streams {
		for rendition, viewerCount := range report.ViewersByRendition {
			metrics <- prometheus.MustNewConstMetric(c.description, prometheus.GaugeValue, float64(viewerCount), stream, rendition, self.Zone)
		}
	}
}
