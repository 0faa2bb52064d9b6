package validate

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/segrelay/segrelay/test/promise/history"
)

const testMSN = 100

var testTrack = history.Track{Stream: "final", Rendition: "1080p"}

// testHistory builds a history with exact times, for the boundaries of exemptions.
type testHistory struct{ *history.History }

// newTestHistory returns a history in which origin-1 lists and serves testMSN at 11 s.
func newTestHistory() testHistory {
	h := testHistory{&history.History{Nodes: []history.Node{
		{Name: "origin-1", Tier: history.TierOrigin}, {Name: "origin-2", Tier: history.TierOrigin},
		{Name: "shield-1", Tier: history.TierShield}, {Name: "edge-1", Tier: history.TierEdge},
	}}}
	h.addSegment("origin-1", testTrack, 11*time.Second)
	return h
}

// addExchange appends an exchange without duration. The result is valid until the next call.
func (h testHistory) addExchange(node string, resource history.Resource, status int, at time.Duration) *history.Exchange {
	exchange := history.Exchange{
		Interval: history.Interval{Start: at, End: at}, Track: testTrack, Client: fmt.Sprint("audit-", len(h.Exchanges)),
		Role: history.RoleAudit, Resource: resource, Node: node, Status: status,
	}
	if resource == history.ResourceSegment {
		exchange.MSN, exchange.URI = testMSN, "first.ts"
	}
	h.Exchanges = append(h.Exchanges, exchange)
	return &h.Exchanges[len(h.Exchanges)-1]
}

// addListing adds a playlist that ends with entry, under testMSN.
func (h testHistory) addListing(node string, track history.Track, entry string, at time.Duration) {
	exchange := h.addExchange(node, history.ResourcePlaylist, http.StatusOK, at)
	exchange.Track, exchange.PlaylistIndex = track, len(h.Playlists)
	h.Playlists = append(h.Playlists, fmt.Sprintf("#EXTM3U\n#EXT-X-TARGETDURATION:1\n#EXT-X-MEDIA-SEQUENCE:%d\n#EXTINF:1,\n%s\n", testMSN, entry))
}

// addSegment makes node list and serve a segment of publisher-1.
func (h testHistory) addSegment(node string, track history.Track, at time.Duration) {
	content := history.Content{Size: 1, Digest: uint64(len(h.Uploads))}
	h.Uploads = append(h.Uploads, history.Upload{Track: track, Content: content, Publisher: "publisher-1"})
	h.addListing(node, track, "first.ts", at)
	exchange := h.addExchange(node, history.ResourceSegment, http.StatusOK, at)
	exchange.Track, exchange.Content = track, content
}

func (h testHistory) addFault(kind history.FaultKind, target string, start, end time.Duration) {
	h.Faults = append(h.Faults, history.Fault{Interval: history.Interval{Start: start, End: end}, Kind: kind, Target: target})
}

func (h testHistory) markSaved(at time.Duration) {
	msn := uint64(testMSN)
	h.PublisherSamples = append(h.PublisherSamples, history.PublisherSample{
		Interval: history.Interval{Start: at, End: at}, Track: testTrack, Sealed: &msn, Published: &msn, Saved: &msn,
	})
}

func (h testHistory) expectRule(t *testing.T, rule string, isViolationExpected bool) {
	t.Helper()
	isViolated := slices.ContainsFunc(Check(h.History).Results, func(result Result) bool {
		return slices.ContainsFunc(result.Violations, func(violation Violation) bool { return violation.Rule == rule })
	})
	if isViolated != isViolationExpected {
		t.Errorf("%s: violated is %v, expected %v", rule, isViolated, isViolationExpected)
	}
}

func TestForkExemption(t *testing.T) {
	const second = time.Second
	otherTrack := history.Track{Stream: "final", Rendition: "540p"}
	slowSecondOrigin := func(h testHistory) { h.addFault(history.FaultSlow, "origin-2", 10*second, 19*second) }
	for _, test := range []struct {
		name       string
		change     func(testHistory)
		isViolated bool
	}{
		{"both origins fail", slowSecondOrigin, false},
		{"an origin and the publisher fail", func(h testHistory) { h.addFault(history.FaultKill, "publisher-1", 11*second, 19*second) }, false},
		{"a working edge holds the first entry", func(h testHistory) {
			h.addFault(history.FaultKill, "publisher-1", 11*second, 19*second)
			h.addListing("edge-1", testTrack, "first.ts", 11*second)
		}, true},
		{"the only other holder fails too", func(h testHistory) {
			h.addFault(history.FaultKill, "publisher-1", 11*second, 19*second)
			h.addListing("edge-1", testTrack, "first.ts", 11*second)
			h.addFault(history.FaultPause, "edge-1", 12*second, 19*second)
		}, false},
		{"the second origin cannot reach the holder", func(h testHistory) { slowSecondOrigin(h); h.addListing("edge-1", testTrack, "first.ts", 11*second) }, false},
		{"one origin fails", func(testHistory) {}, true},
		{"one origin has two faults", func(h testHistory) { h.addFault(history.FaultSlow, "origin-1", 10*second, 19*second) }, true},
		{"an origin and a shield fail", func(h testHistory) { h.addFault(history.FaultKill, "shield-1", 10*second, 19*second) }, true},
		{"the origins fail in turn", func(h testHistory) { h.addFault(history.FaultSlow, "origin-2", 8*second, 9*second) }, true},
		{"the other origin fails between the entries", func(h testHistory) { h.addFault(history.FaultSlow, "origin-2", 13*second, 19*second) }, true},
		{"both origins fail only between the entries", func(h testHistory) {
			h.Faults[0].Start = 13 * second
			h.addFault(history.FaultSlow, "origin-2", 13*second, 19*second)
		}, true},
		{"the segment is saved", func(h testHistory) { slowSecondOrigin(h); h.markSaved(12 * second) }, true},
		{"the writer last delivered 2 s earlier", func(h testHistory) { slowSecondOrigin(h); h.addSegment("origin-2", otherTrack, 12*second) }, false},
		{"the writer last delivered 1 s earlier", func(h testHistory) { slowSecondOrigin(h); h.addSegment("origin-2", otherTrack, 13*second) }, true},
	} {
		for name, entry := range map[string]string{"segment": "second.ts", "gap": "#EXT-X-GAP\nsecond.ts"} {
			t.Run(test.name+"/"+name, func(t *testing.T) {
				h := newTestHistory()
				h.addFault(history.FaultPartition, "origin-1", 10*second, 19*second)
				test.change(h)
				h.addListing("origin-2", testTrack, entry, 14*second)
				h.addListing("shield-1", testTrack, entry, 17*second)
				h.markSaved(20 * second)
				h.addExchange("shield-1", history.ResourceSegment, http.StatusNotFound, 22*second)
				h.expectRule(t, "stable-entry", test.isViolated)
				h.expectRule(t, "stays-fetchable", test.isViolated)
			})
		}
	}
}

func TestFileFound(t *testing.T) {
	for _, test := range []struct {
		name                string
		kind                history.FaultKind
		target              string
		status              int
		isSaved, isViolated bool
	}{
		{"404 from a restarted node", history.FaultKill, "edge-1", 404, false, true},
		{"404 from a slow node", history.FaultSlow, "edge-1", 404, false, true},
		{"503 from a restarted node", history.FaultKill, "edge-1", 503, true, false},
		{"404 for a saved segment in an outage", history.FaultOutage, "", 404, true, true},
		{"404 for an unsaved segment in an outage", history.FaultOutage, "", 404, false, false},
		{"404 for a segment that was saved before a split", history.FaultSplit, "", 404, true, true},
	} {
		t.Run(test.name, func(t *testing.T) {
			h := newTestHistory()
			if test.isSaved {
				h.markSaved(12 * time.Second)
			}
			h.addFault(test.kind, test.target, 13*time.Second, 15*time.Second)
			h.addExchange("edge-1", history.ResourceSegment, test.status, 14*time.Second).Role = history.RoleUnreadyAudit
			h.expectRule(t, "file-found", test.isViolated)
		})
	}
}

func TestStreamFound(t *testing.T) {
	const millisecond = time.Millisecond
	for _, test := range []struct {
		name, node      string
		start, duration time.Duration
		isViolated      bool
	}{
		{"before the first segment", "edge-1", 10_900 * millisecond, 0, false},
		{"just after the first segment, without a wait", "edge-1", 11_050 * millisecond, 0, true},
		{"just after the first segment, with a wait", "edge-1", 11_050 * millisecond, time.Second, false},
		{"during the broadcast", "shield-1", 13 * time.Second, time.Second, true},
		{"from an edge in an outage", "edge-1", 21 * time.Second, time.Second, true},
		{"from a shield in an outage", "shield-1", 21 * time.Second, time.Second, false},
	} {
		t.Run(test.name, func(t *testing.T) {
			h := newTestHistory()
			h.addFault(history.FaultOutage, "", 20*time.Second, 30*time.Second)
			h.addExchange(test.node, history.ResourceJoin, http.StatusNotFound, test.start).End += test.duration
			h.expectRule(t, "stream-found", test.isViolated)
		})
	}
}

func TestRestartedNodeCatchesUpInAnOutage(t *testing.T) {
	const second = time.Second
	runRuleCases(t, "append-only", func(h testHistory) {
		h.Nodes[2].Parents = []string{"origin-1", "origin-2"}
		h.addFault(history.FaultOutage, "", 12*second, 15*second)
		h.addFault(history.FaultKill, "shield-1", 12*second, 13*second)
		for _, at := range []time.Duration{11 * second, 14 * second} {
			h.addListing("shield-1", testTrack, "first.ts", at)
			h.Exchanges[len(h.Exchanges)-1].Client = "probe"
		}
		last := &h.Playlists[len(h.Playlists)-1]
		*last = strings.Replace(*last, fmt.Sprint(testMSN), fmt.Sprint(testMSN-1), 1)
	}, []ruleCase{
		{"a working parent holds the unsaved segment", true, func(testHistory) {}},
		{"that parent restarted too", false, func(h testHistory) { h.addFault(history.FaultKill, "origin-1", 12*second, 13*second) }},
		{"the node is cut off", false, func(h testHistory) { h.addFault(history.FaultPartition, "shield-1", 13*second, 15*second) }},
	})
}

// edge-1 holds a part. One node lists a segment under its MSN, and the restarted origin-1 a gap.
func TestHeldPartLimitsAFork(t *testing.T) {
	const second = time.Second
	addFork := func(node string, at time.Duration) func(testHistory) {
		return func(h testHistory) {
			const partLine = "first.ts\n#EXT-X-PART:DURATION=0.3,URI=\"part.ts\""
			h.addListing("edge-1", testTrack, partLine, 11*second)
			for _, target := range []string{"publisher-1", "origin-1", "origin-2"} {
				h.addFault(history.FaultKill, target, 12*second, 14*second)
			}
			h.addListing(node, testTrack, partLine+"\n#EXTINF:0.3,\nclosed.ts", at)
			h.addListing("origin-1", testTrack, "first.ts\n#EXTINF:1,\n#EXT-X-GAP\ngap.ts", 15*second)
		}
	}
	cases := []ruleCase{
		{"the edge works", true, func(testHistory) {}},
		{"the edge is cut off", false, func(h testHistory) { h.addFault(history.FaultPartition, "edge-1", 12*second, 14*second) }},
	}
	runRuleCases(t, "stable-entry", addFork("edge-1", 15*second), cases)
	// A segment that only a killed origin held may be superseded, but not the part.
	runRuleCases(t, "stable-entry", addFork("origin-2", 12*second), []ruleCase{{"only a killed origin held the segment", false, func(testHistory) {}}})
	runRuleCases(t, "part-never-withdrawn", addFork("origin-2", 12*second), cases)
}

func TestTimeoutOfAHeldRequestIsNoRefusal(t *testing.T) {
	runRuleCases(t, "watching-not-refused", func(h testHistory) {
		exchange := h.addExchange("edge-1", history.ResourceHint, http.StatusServiceUnavailable, 20*time.Second)
		exchange.Role, exchange.End = history.RoleViewer, 23*time.Second
	}, []ruleCase{
		{"a hint after 3 s", false, func(testHistory) {}},
		{"a hint after 2.9 s", true, func(h testHistory) { h.getLastExchange().End -= 100 * time.Millisecond }},
		{"a hint with Retry-After", true, func(h testHistory) { h.getLastExchange().RetryAfter = "1" }},
		{"a listed part", true, func(h testHistory) { h.getLastExchange().Resource = history.ResourcePart }},
	})
}
