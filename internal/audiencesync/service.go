// Package audiencesync connects a node's audience.Tracker to its disk, its parents, its children and operators.
// Reports travel up the tree, and origins add them up. Revocations and session limits travel down.
package audiencesync

import (
	"context"
	"encoding/json"
	"errors"
	"log/slog"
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

// Options configure a Service.
type Options struct {
	// Self is the node's entry at start.
	Self          config.Node
	DataDirectory string
	GetCluster    func() *config.Cluster
	Bundle        *credentials.Bundle
	Peers         *peer.Server
	Registerer    prometheus.Registerer
	Logger        *slog.Logger
}

// Service is the audience logic of one node.
type Service struct {
	*audience.Tracker
	// Counter and revocationCopier are nil until StartOrigin, and so below the origins.
	Counter          *Counter
	revocationCopier *revocationCopier

	options        Options
	isOrigin       bool
	ctx            context.Context
	cancel         context.CancelFunc
	goroutines     sync.WaitGroup
	revocationFile *revocationFile
	// revocationsChanged signals that revocationFile is out of date.
	revocationsChanged chan struct{}

	// completenessMu guards the argument of the last SetLacksOrigin, and the published value of peer.CompletenessTopic.
	completenessMu                   sync.Mutex
	lacksOrigin, isPublishedComplete bool
}

// Start loads the revocations, so it precedes the viewer port.
func Start(options Options) *Service {
	s := &Service{
		Tracker: audience.NewTracker(options.Self.Name, options.Logger), options: options,
		isOrigin: options.Self.Tier == config.TierOrigin, revocationsChanged: make(chan struct{}, 1),
	}
	s.ctx, s.cancel = context.WithCancel(context.Background())
	s.BeginRevocationSync()
	s.options.Peers.Publish(peer.CompletenessTopic, json.RawMessage("false"))
	publishShard := func(topic string, shardIndex int, rules audience.Rules) {
		s.options.Peers.PublishAll(buildRuleTopics(topic, shardIndex, rules))
	}
	s.Limits.OnChange = func(shardIndex int, rules audience.Rules) { publishShard(sessionLimitTopic, shardIndex, rules) }
	s.Revocations.OnChange = func(shardIndex int, rules audience.Rules) {
		publishShard(revocationTopic, shardIndex, rules)
		wakeup.Send(s.revocationsChanged)
	}
	s.revocationFile = s.openRevocationFile(&s.Revocations, s.isOrigin)

	operators := []credentials.Role{credentials.RoleOperator}
	s.options.Peers.Handle("POST "+audience.RevocationsPath, operators, s.serveRevocation)
	s.options.Peers.Handle("GET "+audience.RevocationsPath, []credentials.Role{credentials.RoleOrigin}, func(writer http.ResponseWriter, request *http.Request) {
		if request.FormValue("digest") == s.Revocations.ComputeDigest() {
			admin.WriteJSON(writer, audience.Rules{})
		} else {
			admin.WriteJSON(writer, s.Revocations.List())
		}
	})
	s.options.Peers.Handle("GET "+audience.SessionsPath, operators, func(writer http.ResponseWriter, request *http.Request) {
		admin.WriteJSON(writer, s.Search(request.FormValue("subject"), request.FormValue("id")))
	})
	options.Registerer.MustRegister(viewerCollector{s, prometheus.NewDesc("segrelay_stream_viewers",
		"Sessions that play from this node, by stream and rendition. The label zone is the node's.",
		[]string{"stream", "rendition", "zone"}, nil)})
	s.runUntilClose(func(ctx context.Context) { tick.Repeat(ctx, audience.TickInterval, s.Tick) })
	s.runUntilClose(s.maintainRules)
	return s
}

// StartOrigin starts to add up the tree's reports, and to copy figures and revocations from other nodes.
func (s *Service) StartOrigin() {
	s.Counter = s.startCounter()
	s.revocationCopier = s.startRevocationCopier()
}

// Close stops the background work, saves the figures, and logs the sessions that have just ended.
func (s *Service) Close() {
	s.cancel()
	s.goroutines.Wait()
	if s.Counter != nil {
		s.Counter.saveFigures()
	}
	s.Tick(time.Now())
}

func (s *Service) runUntilClose(work func(context.Context)) {
	s.goroutines.Go(func() { work(s.ctx) })
}

// CheckReady returns the reason if the node still lacks revocations or figures.
func (s *Service) CheckReady() error {
	switch {
	case s.isLoadingRevocations():
		return errors.New("loading revocations")
	case s.Counter != nil && !s.Counter.isFirstCopySaved.Load():
		return errors.New("copying the audience figures")
	case s.Counter != nil && s.Counter.isCopyBlocked.Load():
		return errors.New("cannot copy from the other origin, which is running")
	}
	return nil
}

func (s *Service) maintainRules(ctx context.Context) {
	for ctx.Err() == nil {
		select {
		case <-ctx.Done():
		case <-s.revocationsChanged:
			_ = s.revocationFile.save() // It logs its error. The parents repeat the rules at the next start.
		case <-tick.After(time.Minute):
			s.Limits.Expire(time.Now())
		}
	}
}

// WaitForFinalReport gives the last counts of a drained node the time to pass its parent.
// Each of the two hops takes up to a second.
func (s *Service) WaitForFinalReport(ctx context.Context) {
	if s.Tick(time.Now()); len(s.GetReport().Streams) > 0 {
		protocol.Sleep(ctx, 2*time.Second)
	}
}

// completeRevocations releases the requests that wait for the revocations, here and on the nodes below.
func (s *Service) completeRevocations() {
	if s.FinishRevocationSync() {
		s.completenessMu.Lock()
		defer s.completenessMu.Unlock()
		s.publishCompleteness()
	}
}

// SetLacksOrigin records whether this relay has no path to an origin, and so may be missing new revocations.
// It keeps serving, but a child that starts must not take its revocations for complete.
func (s *Service) SetLacksOrigin(lacksOrigin bool) {
	s.completenessMu.Lock()
	defer s.completenessMu.Unlock()
	s.lacksOrigin = lacksOrigin
	s.publishCompleteness()
}

// publishCompleteness publishes peer.CompletenessTopic if it has changed. The caller holds s.completenessMu.
func (s *Service) publishCompleteness() {
	if isComplete := s.GetRevocationSync() == nil && !s.lacksOrigin; isComplete != s.isPublishedComplete {
		s.isPublishedComplete = isComplete
		s.options.Peers.Publish(peer.CompletenessTopic, json.RawMessage(strconv.FormatBool(isComplete)))
	}
}

// ReceiveRules applies a topic of a parent, or of the other origin.
func (s *Service) ReceiveRules(topic string, value json.RawMessage) {
	var rules audience.Rules
	switch name, _, _ := strings.Cut(topic, "/"); {
	case name == peer.CompletenessTopic && string(value) == "true":
		s.completeRevocations()
	case name == revocationTopic && json.Unmarshal(value, &rules) == nil:
		s.Revocations.Merge(rules)
	case name == sessionLimitTopic && json.Unmarshal(value, &rules) == nil:
		if s.isOrigin { // The origins would otherwise restore each other's expired rules. No other node's clock may cancel a rule.
			rules.DeleteExpired(time.Now())
		}
		s.Limits.Merge(rules)
	}
}

func (s *Service) serveRevocation(writer http.ResponseWriter, request *http.Request) {
	var rules audience.Rules
	if err := json.NewDecoder(http.MaxBytesReader(writer, request.Body, 1<<20)).Decode(&rules); err != nil {
		http.Error(writer, "decode rules: "+err.Error(), http.StatusBadRequest)
		return
	}
	s.Revocations.MergeWithinLimit(rules)
	if err := s.revocationFile.save(); err != nil {
		http.Error(writer, "the rule applies, but is not saved: "+err.Error(), http.StatusInsufficientStorage)
		return
	}
	for key := range rules {
		rules[key] = s.Revocations.Get(key)
	}
	admin.WriteJSON(writer, rules)
}

// EncodeReport returns the Audience and HasSessionSamples of the node's summary.
func (s *Service) EncodeReport() (encoded json.RawMessage, hasSamples bool) {
	s.CountNewSessions(time.Now())
	report := s.GetReport()
	if len(report.Streams) > 0 {
		encoded, _ = json.Marshal(report) // A Report has only finite numbers.
	}
	for _, stream := range report.Streams {
		hasSamples = hasSamples || len(stream.Samples) > 0
	}
	return encoded, hasSamples
}

// viewerCollector exports the viewers of a tracker's last report.
type viewerCollector struct {
	service     *Service
	description *prometheus.Desc
}

func (c viewerCollector) Describe(descriptions chan<- *prometheus.Desc) {
	descriptions <- c.description
}

func (c viewerCollector) Collect(metrics chan<- prometheus.Metric) {
	self, _ := c.service.options.GetCluster().FindNode(c.service.options.Self.Name)
	for stream, report := range c.service.GetReport().Streams {
		for rendition, viewerCount := range report.ViewersByRendition {
			metrics <- prometheus.MustNewConstMetric(c.description, prometheus.GaugeValue, float64(viewerCount), stream, rendition, self.Zone)
		}
	}
}
