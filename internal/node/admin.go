package node

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/segrelay/segrelay/internal/admin"
	"github.com/segrelay/segrelay/internal/admission"
	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/credentials"
	"github.com/segrelay/segrelay/internal/peer"
	"github.com/segrelay/segrelay/internal/status"
)

// nodeStatus is the response of /v1/status.
type nodeStatus struct {
	Name string      `json:"name"`
	Tier config.Tier `json:"tier"`
	// Parent replaces the field of Report, so that it is null instead of absent.
	Parent *string `json:"parent"`
	// Watches names the healthy watched nodes, the parent first.
	Watches []string `json:"watches,omitempty"`
	State   string   `json:"state"`
	*status.Report
}

// startAdmin serves the admin port and the operators' route of the peer port.
func (n *Node) startAdmin() error {
	n.monitor = newMonitor(n)
	n.peers.Handle("GET "+status.SummariesPath, []credentials.Role{credentials.RoleOperator}, func(writer http.ResponseWriter, request *http.Request) {
		own := n.buildSummary()
		own.Audience, own.FinalAudiences = nil, nil // They are large, and have their own route.
		admin.WriteJSON(writer, append(n.peers.CollectSummaries(request.Context()), own))
	})
	server, err := admin.Serve(n.self.AdminListen, admin.NewHandler(admin.Options{
		Gatherer:   prometheus.Gatherers{n.registry, n.monitor.scrapeRegistry},
		CheckReady: n.CheckReady,
		GetStatus:  func() any { return n.getStatus() },
	}), n.logger)
	if err != nil {
		return fmt.Errorf("admin_listen: %w", err)
	}
	n.onClose(func() { _ = server.Close() })
	return nil
}

// ReloadAndReport calls Reload. It logs a failure and shows it in the status and the metrics until a reload succeeds.
func (n *Node) ReloadAndReport() {
	err := n.Reload()
	if err != nil {
		n.logger.Error("reload failed; the previous cluster file stays in use", "error", err)
	}
	n.monitor.recordLoad(err)
}

func (n *Node) getStatus() nodeStatus {
	current := nodeStatus{Name: n.self.Name, Tier: n.self.Tier, State: n.source.State().String(), Report: n.buildReport()}
	if current.Report.Parent != "" {
		current.Parent, current.Watches = &current.Report.Parent, n.upstream.Watches()
	}
	return current
}

func (n *Node) buildSummaries(mode peer.SummaryMode) []peer.Summary {
	return n.peers.BuildSummaries(n.buildSummary(), mode)
}

func (n *Node) answerQueries(ctx context.Context, conn *peer.Conn) {
	n.peers.AnswerQueries(ctx, conn, credentials.GetNodeIdentity(n.self))
}

func (n *Node) buildSummary() peer.Summary {
	summary := peer.Summary{
		Name: n.self.Name, ReportedAt: time.Now(), StartedAt: n.startedAt, Positions: peer.BuildPositions(n.store),
		FinalAudiences: n.peers.ListFinalAudiences(),
	}
	summary.Status, _ = json.Marshal(n.buildReport()) // A Report holds only strings, integers and booleans.
	summary.Audience, summary.HasSessionSamples = n.audience.EncodeReport()
	return summary
}

// buildReport adds the values that change at once, such as the parent, to the monitor's last sample.
func (n *Node) buildReport() *status.Report {
	report := n.monitor.getSample()
	report.Version, report.ConfigDigest, report.Generations = cmp.Or(n.options.Version, "unknown"), n.cluster.Load().Digest, n.bundle.Generations()
	accessStatus := n.access.GetStatus()
	report.AccessDigest, report.AccessProblem = accessStatus.StreamsDigest, accessStatus.Problem
	report.AuthorityDigest = n.bundle.GetAuthorityDigest()
	if misplaced := n.misplacedAddresses.Load(); misplaced != nil {
		report.MisplacedAddresses = *misplaced
	}
	report.Cipher, report.MissingKernelSettings = n.getCipherName(), n.listMissingKernelSettings()
	if keys := n.restartKeys.Load(); keys != nil {
		report.RestartKeys = *keys
	}
	report.Draining = n.isDraining.Load()
	if err := n.CheckReady(); err != nil {
		report.NotReady = err.Error()
	}
	viewers := n.viewer.handler.GetStatus(time.Now())
	report.Viewers, report.StreamViewers = viewers.Viewers, map[string]map[string]int{}
	for stream, counted := range n.audience.GetReport().Streams {
		report.StreamViewers[stream] = counted.ViewersByRendition
	}
	if n.self.Tier == config.TierEdge && viewers.Headroom < admission.MaxHeadroom {
		if report.Headroom = &viewers.Headroom; viewers.JoinRoom < admission.MaxHeadroom { // Otherwise only the other edges' reserves limit it.
			report.SessionRoom = &viewers.SessionRoom
		}
	}
	if n.upstream == nil {
		report.Ingest, report.SharedSubjects = n.monitor.sampleIngest(time.Now()), n.audience.Counter.ListSharedSubjects()
		report.RevocationHolders = n.audience.ListRevocationHolders()
		return &report
	}
	report.Parent = n.upstream.Parent()
	if reason, failedAt := n.upstream.LastFailover(); time.Since(failedAt) < status.RecentPeriod {
		report.RecentFailover = string(reason)
	}
	return &report
}
