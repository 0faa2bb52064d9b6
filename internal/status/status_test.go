package status

import (
	"encoding/json"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/origin"
	"github.com/segrelay/segrelay/internal/peer"
	"github.com/segrelay/segrelay/internal/segment"
	"github.com/segrelay/segrelay/internal/topology"
)

// buildEditedTree returns the tree of a healthy 974-node cluster after edit.
func buildEditedTree(edit func(*config.Cluster, map[string]*Report)) *Tree {
	cluster := &config.Cluster{Digest: "new", Nodes: config.NewLocalNodes(config.TierSizes{Origins: 2, Shields: 12, Regionals: 60, Edges: 900}, 1)}
	rankings, reports := topology.RankParents(cluster), map[string]*Report{}
	for index, node := range cluster.Nodes {
		report := &Report{ConfigDigest: "new", CertificateDays: 100, Generations: "1", Version: "1.0", DelayMilliseconds: new(int64(index))}
		if node.Tier == config.TierOrigin {
			report.Ingest = &Ingest{Streams: []Stream{{Name: "final", State: StreamLive, NewestMSN: 7}}, RejectedUploads: 3}
		} else {
			report.Parent = rankings[node.Name][0]
		}
		if node.Tier == config.TierEdge {
			report.Viewers, report.Headroom, report.EgressKbps = 1300, new(200), 4_800_000
		}
		reports[node.Name] = report
	}
	edit(cluster, reports)
	return BuildTree(cluster, rankings, reports)
}

func formatTree(t *testing.T, tree *Tree) string {
	var text strings.Builder
	if err := tree.WriteText(&text, false); err != nil {
		t.Fatal(err)
	}
	return text.String()
}

func TestHealthyTreeSumsEachTier(t *testing.T) {
	tree := buildEditedTree(func(*config.Cluster, map[string]*Report) {})
	expected := Tier{
		Tier: config.TierEdge, NodeCount: 900, ReadyCount: 900, Viewers: 1_170_000, Headroom: new(180_000), EgressKbps: 4_320_000_000,
		MedianDelayMilliseconds: new(int64(524)), MaxDelayMilliseconds: new(int64(973)),
	}
	if !reflect.DeepEqual(tree.Tiers[3], expected) || len(tree.Problems) != 0 || tree.RejectedUploads != 3 {
		t.Fatalf("expected %+v, no problem and 3 rejected uploads, got:\n%s", expected, formatTree(t, tree))
	}
	if text := formatTree(t, tree); !strings.HasPrefix(text, "No problems.") || !strings.Contains(text, "4.3 Tbps") {
		t.Fatalf("unexpected text:\n%s", text)
	}
}

func TestEachFaultIsOneProblem(t *testing.T) {
	for expected, edit := range map[string]func(map[string]*Report){
		"critical edge-3: not reporting":             func(r map[string]*Report) { delete(r, "edge-3") },
		"critical edge-3: not ready: isolated":       func(r map[string]*Report) { r["edge-3"].NotReady = "isolated" },
		"critical edge-3: a certificate has expired": func(r map[string]*Report) { r["edge-3"].CertificateDays = -1 },
		"critical origin-2: disk error: full":        func(r map[string]*Report) { r["origin-2"].Ingest.DiskError = "full" },
		"critical 5 listed segments are not saved":   func(r map[string]*Report) { r["origin-2"].Ingest.UnsavedSegments = 5 },
		"critical stream a: no new segment for 9 s": func(r map[string]*Report) {
			r["origin-1"].Ingest.Streams[0] = Stream{Name: "a", State: StreamStalled, IdleSeconds: 9}
		},
		"warning a publisher's reload failed: line 3": func(r map[string]*Report) {
			r["origin-1"].Ingest.PublisherReloadError, r["origin-2"].Ingest.PublisherReloadError = "line 3", "line 3"
		},
		"warning a publisher is rejecting uploads (3 so far)":                 func(r map[string]*Report) { r["origin-1"].Ingest.HasRecentRejections = true },
		"warning edge-3: draining":                                            func(r map[string]*Report) { r["edge-3"].Draining, r["edge-3"].NotReady = true, "draining" },
		"warning edge-3: segments arrive more than 1 s":                       func(r map[string]*Report) { r["edge-3"].DelayMilliseconds = new(int64(1500)) },
		"warning edge-3: refusing joins":                                      func(r map[string]*Report) { r["edge-3"].RefusesJoins = true },
		"warning shield-1: on a fallback instead of origin-":                  func(r map[string]*Report) { r["shield-1"].Parent = "other" },
		"warning edge-3: failed over in the last minute: silent":              func(r map[string]*Report) { r["edge-3"].RecentFailover = "silent" },
		"warning edge-3: reload failed: line 3":                               func(r map[string]*Report) { r["edge-3"].ReloadError, r["edge-3"].ConfigDigest = "line 3", "old" },
		"warning edge-3: cluster file differs":                                func(r map[string]*Report) { r["edge-3"].ConfigDigest = "old" },
		"warning edge-3: credential generations 1,2, while most nodes have 1": func(r map[string]*Report) { r["edge-3"].Generations = "1,2" },
		"warning edge-3: version 0.9, while most nodes have 1.0":              func(r map[string]*Report) { r["edge-3"].Version = "0.9" },
		"warning edge-3: a certificate expires within 14 days":                func(r map[string]*Report) { r["edge-3"].CertificateDays = 13 },
		"warning edge-901: running, but not in this cluster file":             func(r map[string]*Report) { r["edge-901"] = &Report{} },
	} {
		problems := buildEditedTree(func(_ *config.Cluster, reports map[string]*Report) { edit(reports) }).Problems
		if len(problems) != 1 || !strings.HasPrefix(string(problems[0].Severity)+" "+problems[0].Message, expected) {
			t.Errorf("expected only %q, got %v", expected, problems)
		}
	}
}

func TestLaggingOriginAndDisabledNodeAreNoProblem(t *testing.T) {
	tree := buildEditedTree(func(cluster *config.Cluster, reports map[string]*Report) {
		reports["origin-1"].Ingest.Streams[0] = Stream{Name: "final", State: StreamStalled, NewestMSN: 2, IdleSeconds: 5}
		cluster.Nodes[973].Disabled = true
		delete(reports, "edge-900")
	})
	if len(tree.Problems) != 0 || tree.Tiers[3].NodeCount != 899 || tree.Streams[0].NewestMSN != 7 {
		t.Fatalf("expected no problem, 899 edges and MSN 7, got:\n%s", formatTree(t, tree))
	}
}

func TestTextOfManyFaultsFitsOneScreenWithCriticalFirst(t *testing.T) {
	text := formatTree(t, buildEditedTree(func(_ *config.Cluster, reports map[string]*Report) {
		for name, report := range reports {
			if strings.HasPrefix(name, "edge") {
				delete(reports, name)
			} else {
				report.ReloadError = "\x1b[2J\n" + name
			}
		}
	}))
	lines := strings.Split(strings.TrimSpace(text), "\n")
	if len(lines) > 24 || lines[0] != "CRITICAL  edge-1, edge-2, edge-3 and 897 more: not reporting" || strings.Contains(text, "\x1b") {
		t.Fatalf("expected at most 24 lines without control characters, the missing edges first, got:\n%s", text)
	}
}

func TestNewestSummaryOfEachNodeWins(t *testing.T) {
	older := peer.Summary{Name: "edge-1", ReportedAt: time.Unix(1, 0), Status: json.RawMessage(`{"parent":"old"}`)}
	newer := peer.Summary{Name: "edge-1", ReportedAt: time.Unix(2, 0), Status: json.RawMessage(`{"parent":"new"}`)}
	unreadable := peer.Summary{Name: "edge-2", Status: json.RawMessage(`{"viewers":"many"}`)}
	for _, answers := range [][][]peer.Summary{{{older}, {newer, unreadable}}, {{newer}, nil, {older, unreadable}}} {
		if reports := decodeNewestReports(answers); reports["edge-1"].Parent != "new" || reports["edge-2"].NotReady == "" {
			t.Errorf("expected parent new and an unreadable report, got %+v and %+v", reports["edge-1"], reports["edge-2"])
		}
	}
}

func TestRatesFollowTheCountersAndExpire(t *testing.T) {
	var tracker RateTracker
	start := time.Unix(1000, 0)
	totals := Totals{BytesSent: 1e6, DelaySeconds: 10.1, DelayCount: 5, JoinsRefused: 1, Failovers: 2}
	tracker.Observe(start, Totals{BytesSent: 5e5, DelaySeconds: 10, DelayCount: 1})
	tracker.Observe(start.Add(2*time.Second), totals)
	if expected := (Report{EgressKbps: 2000, DelayMilliseconds: new(int64(25)), RefusesJoins: true, FailoverCount: 2}); !reflect.DeepEqual(tracker.Report, expected) {
		t.Errorf("expected %+v, got %+v", expected, tracker.Report)
	}
	tracker.Observe(start.Add(time.Minute), totals)
	if expected := (Report{FailoverCount: 2}); !reflect.DeepEqual(tracker.Report, expected) {
		t.Errorf("expected %+v, got %+v", expected, tracker.Report)
	}
}

func TestStreamStallsAfterThreeTargetDurations(t *testing.T) {
	var tracker IngestTracker
	var actual []StreamState
	for _, step := range []struct {
		seconds int64
		msn     uint64
		kind    segment.Kind
	}{{0, 1, segment.KindMedia}, {6, 1, segment.KindMedia}, {7, 1, segment.KindMedia}, {8, 2, segment.KindMedia}, {9, 3, segment.KindEnd}, {99, 3, segment.KindEnd}} {
		heads := map[string][]*segment.Record{"final": {{MSN: step.msn, Kind: step.kind, TargetDuration: 2}}}
		actual = append(actual, tracker.Observe(time.Unix(step.seconds, 0), heads, 0).Streams[0].State)
	}
	if expected := []StreamState{StreamLive, StreamLive, StreamStalled, StreamLive, StreamEnded, StreamEnded}; !slices.Equal(actual, expected) {
		t.Fatalf("expected %v, got %v", expected, actual)
	}
}

func TestRestartedOriginReportsOnlyRecentRejectionsAsRecent(t *testing.T) {
	for _, expected := range []bool{false, true} {
		ingest := new(IngestTracker).Observe(time.Now(), nil, 0)
		ingest.AddPublisherRejections(origin.Status{PublisherRejections: 7, HasRecentPublisherRejections: expected})
		if ingest.RejectedUploads != 7 || ingest.HasRecentRejections != expected {
			t.Errorf("expected 7 rejections and HasRecentRejections %v, got %+v", expected, ingest)
		}
	}
}
