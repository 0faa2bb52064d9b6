package validate

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/segrelay/segrelay/test/promise/history"
)

// ruleCase changes a history and says whether the result violates the rule under test.
type ruleCase struct {
	name       string
	isViolated bool
	change     func(testHistory)
}

// runRuleCases applies prepare and then each case to a new testHistory.
func runRuleCases(t *testing.T, rule string, prepare func(testHistory), cases []ruleCase) {
	for _, test := range cases {
		t.Run(rule+"/"+test.name, func(t *testing.T) {
			h := newTestHistory()
			prepare(h)
			test.change(h)
			h.expectRule(t, rule, test.isViolated)
		})
	}
}

func TestAcceptedUploadIsPublishedOrReported(t *testing.T) {
	const second = time.Second
	addLostUpload := func(h testHistory) {
		h.Uploads = append(h.Uploads, history.Upload{
			Track: testTrack, Publisher: "publisher-1", Path: "1080p/segment7.ts", Start: 12 * second, End: 12 * second, Accepted: true,
		})
	}
	addProblem := func(message string, at time.Duration) func(testHistory) {
		return func(h testHistory) {
			h.Problems = append(h.Problems, history.Problem{At: at, Publisher: "publisher-1", Stream: testTrack.Stream, Message: message})
		}
	}
	reportRange := addProblem("MSNs 101 to 101 of rendition 1080p are lost: fenced", 20*second)
	reportFrames := func(frames string) func(testHistory) {
		return func(h testHistory) {
			addLostUpload(h)
			h.Uploads[2].Path, h.Uploads[3].Path = "", ""
			addProblem(frames+" track 256 in rendition 1080p were not published", 13*second)(h)
		}
	}
	pullAndDemote := func(pullTimes ...time.Duration) func(testHistory) {
		return func(h testHistory) {
			for _, at := range pullTimes {
				h.Pulls = append(h.Pulls, history.Pull{Content: h.Uploads[2].Content, End: at})
			}
			h.PublisherSamples = append(h.PublisherSamples, h.PublisherSamples[1])
			h.PublisherSamples[2].Interval, h.PublisherSamples[2].Role = history.Interval{Start: 15 * second, End: 15 * second}, "standby"
		}
	}
	runRuleCases(t, "published-or-reported", func(h testHistory) {
		h.IngestEnd = time.Minute
		h.Uploads = append(h.Uploads, history.Upload{Track: testTrack, Publisher: "publisher-2"})
		addLostUpload(h)
		for index, at := range []time.Duration{11 * second, 13 * second} {
			h.markSaved(at)
			h.PublisherSamples[index].Publisher, h.PublisherSamples[index].Role = "publisher-1", "active"
		}
	}, []ruleCase{
		{"dropped silently", true, func(testHistory) {}},
		{"dropped by the standby", false, func(h testHistory) { h.PublisherSamples[1].Role = "standby" }},
		{"pulled after the last sample of the writer", false, pullAndDemote(14 * second)},
		{"pulled before the last sample of the writer, and again later", true, pullAndDemote(13*second, 14*second)},
		{"never pulled", true, pullAndDemote()},
		{"reported by name", false, addProblem("segment 1080p/segment7.ts was not published", 13*second)},
		{"another file is reported", true, addProblem("segment 1080p/segment8.ts was not published", 13*second)},
		{"an earlier run's file is reported", true, addProblem("segment 1080p/segment7.ts was not published", 5*second)},
		{"reported by number", false, reportRange},
		{"reported as fenced", false, addProblem("a segment of rendition 1080p was not published: publish final/1080p MSN 101 in epoch 1", 13*second)},
		{"an older number is reported", true, addProblem("MSNs 99 to 100 of rendition 1080p are lost: fenced", 20*second)},
		{"one report for two uploads", true, func(h testHistory) { reportRange(h); addLostUpload(h) }},
		{"the later of two uploads is reported first", false, func(h testHistory) {
			addLostUpload(h)
			h.Uploads[3].Start, h.Uploads[3].End = 14*second, 14*second
			*h.PublisherSamples[1].Sealed = testMSN + 1
			h.PublisherSamples = append(h.PublisherSamples, h.PublisherSamples[1])
			h.PublisherSamples[2].Interval = history.Interval{Start: 15 * second, End: 15 * second}
			addProblem("MSNs 102 to 102 of rendition 1080p are lost: fenced", 20*second)(h)
			reportRange(h)
		}},
		{"pictures of two keyframe intervals are reported", false, reportFrames("31 frames of H.264")},
		{"pictures of one of two keyframe intervals are reported", true, reportFrames("30 frames of H.264")},
		{"only audio frames are reported", true, reportFrames("90 frames of AAC")},
		{"a crash follows at once", false, func(h testHistory) { h.addFault(history.FaultKill, "publisher-1", 13*second, 14*second) }},
		{"a crash that keeps the disk follows at once", true, func(h testHistory) {
			h.addFault(history.FaultKill, "publisher-1", 13*second, 14*second)
			h.Faults[0].KeepsDisk = true
		}},
		{"a crash follows later", true, func(h testHistory) { h.addFault(history.FaultKill, "publisher-1", 14*second, 15*second) }},
		{"a drain follows at once", true, func(h testHistory) { h.addFault(history.FaultDrain, "publisher-1", 13*second, 14*second) }},
	})
}

func TestWithdrawnHint(t *testing.T) {
	const second = time.Second
	addHint := func(h testHistory, node string, at time.Duration) {
		h.addListing(node, testTrack, "first.ts\n#EXT-X-PART:DURATION=0.2,URI=\"part.ts\"\n#EXT-X-PRELOAD-HINT:TYPE=PART,URI=\"hint.ts\"", at)
	}
	runRuleCases(t, "hint-is-listed", func(h testHistory) {
		h.IngestEnd = time.Minute
		addHint(h, "origin-1", 12*second)
		addHint(h, "origin-2", 30*second)
	}, []ruleCase{
		{"without a fault", true, func(testHistory) {}},
		{"only the late origin failed", true, func(h testHistory) { h.addFault(history.FaultPartition, "origin-2", 10*second, 30*second) }},
		{"the encoder failed at that part", false, func(h testHistory) { h.addFault(history.FaultEncoder, "publisher-1", 12*second, 13*second) }},
		{"the encoder failed at the late listing", true, func(h testHistory) { h.addFault(history.FaultEncoder, "publisher-1", 29*second, 30*second) }},
	})
}

func TestRetentionAfterThePlaylist(t *testing.T) {
	const second = time.Second
	addEvictor := func(at time.Duration) func(testHistory) {
		return func(h testHistory) {
			h.addListing("origin-2", testTrack, "last.ts", at)
			h.Playlists[1] = strings.Replace(h.Playlists[1], fmt.Sprint(testMSN), fmt.Sprint(testMSN+history.RetainedLength), 1)
		}
	}
	runRuleCases(t, "stays-retained", func(h testHistory) {
		h.addExchange("origin-1", history.ResourceSegment, http.StatusNotFound, 70*second).Role = history.RoleLateReader
	}, []ruleCase{
		{"served", false, func(h testHistory) { h.getLastExchange().Status = http.StatusOK }},
		{"evicted early", true, addEvictor(72 * second)},
		{"evicted in time", false, addEvictor(70 * second)},
		{"the node restarted", false, func(h testHistory) { h.addFault(history.FaultKill, "origin-1", 20*second, 21*second) }},
		{"the node was paused", true, func(h testHistory) { h.addFault(history.FaultPause, "origin-1", 20*second, 21*second) }},
	})
}

func TestTakeoverRules(t *testing.T) {
	// addStandbySegment publishes, after testMSN, a segment of publisher-2 whose capture ends at capturedEnd.
	addStandbySegment := func(at, capturedEnd time.Duration) func(testHistory) {
		return func(h testHistory) {
			h.addSegment("origin-1", testTrack, at)
			h.Uploads[2].Publisher, h.Uploads[2].Captured.End = "publisher-2", capturedEnd
			h.Playlists[1] += "#EXT-X-DISCONTINUITY\n#EXTINF:1,\nsecond.ts\n"
			h.getLastExchange().MSN++
		}
	}
	failEncoder := func(h testHistory) {
		h.Uploads[0].Captured.End = 11 * time.Second
		h.Uploads = append(h.Uploads, history.Upload{Track: testTrack, Publisher: "publisher-2"})
		h.addFault(history.FaultEncoder, "publisher-1", 10*time.Second, 20*time.Second)
	}
	runRuleCases(t, "standby-takes-over", failEncoder, []ruleCase{
		{"never", true, func(testHistory) {}},
		{"after 8 s", false, addStandbySegment(18*time.Second, 18*time.Second)},
	})
	runRuleCases(t, "takeover-time", failEncoder, []ruleCase{
		{"late", true, addStandbySegment(18*time.Second, 18*time.Second)},
		{"in time", false, addStandbySegment(16*time.Second, 16*time.Second)},
		{"the standby fails too", false, func(h testHistory) { h.addFault(history.FaultKill, "publisher-2", 12*time.Second, 19*time.Second) }},
	})
	runRuleCases(t, "no-replay", failEncoder, []ruleCase{
		{"two segments again", true, addStandbySegment(14*time.Second, 10*time.Second)},
		{"one segment again", false, addStandbySegment(14*time.Second, 11*time.Second)},
		{"the next media", false, addStandbySegment(14*time.Second, 12*time.Second)},
	})
}

func (h testHistory) getLastExchange() *history.Exchange { return &h.Exchanges[len(h.Exchanges)-1] }

func TestRoutingRules(t *testing.T) {
	addZones := func(h testHistory) {
		h.JoinLimit, h.Nodes[3].Zone = 30, "a"
		h.Nodes = append(h.Nodes, history.Node{Name: "edge-2", Tier: history.TierEdge, Zone: "a"}, history.Node{Name: "edge-3", Tier: history.TierEdge, Zone: "b"})
	}
	// addResponse makes edge-1 answer a viewer, with node as the redirect's target or the backup.
	addResponse := func(resource history.Resource, status int, node string, redirectCount int) func(testHistory) {
		return func(h testHistory) {
			exchange := h.addExchange("edge-1", resource, status, 20*time.Second)
			exchange.Role, exchange.RedirectNode, exchange.BackupNode, exchange.RedirectCount = history.RoleViewer, node, node, redirectCount
		}
	}
	runRuleCases(t, "redirect-form", addZones, []ruleCase{
		{"join to the same edge", true, addResponse(history.ResourceJoin, http.StatusFound, "edge-1", 0)},
		{"playlist to another edge", false, addResponse(history.ResourcePlaylist, http.StatusFound, "edge-2", 0)},
		{"playlist to a relative URL", true, addResponse(history.ResourcePlaylist, http.StatusFound, "", 0)},
		{"playlist to the same edge", true, addResponse(history.ResourcePlaylist, http.StatusFound, "edge-1", 0)},
		{"segment", true, addResponse(history.ResourceSegment, http.StatusFound, "edge-2", 0)},
		{"fourth redirect of a join", false, addResponse(history.ResourceJoin, http.StatusFound, "edge-2", 3)},
		{"fifth redirect of a join", true, addResponse(history.ResourceJoin, http.StatusFound, "edge-2", 4)},
	})
	runRuleCases(t, "independent-backup", addZones, []ruleCase{
		{"another zone", false, addResponse(history.ResourceJoin, http.StatusOK, "edge-3", 0)},
		{"the same zone", true, addResponse(history.ResourceJoin, http.StatusOK, "edge-2", 0)},
		{"none", true, addResponse(history.ResourceJoin, http.StatusOK, "", 0)},
	})
	runRuleCases(t, "returns-to-zone", func(h testHistory) {
		addZones(h)
		h.addListing("edge-3", testTrack, "first.ts", 40*time.Second)
		h.Sessions = []history.Session{{Client: h.getLastExchange().Client, Kind: history.KindVideo, Zone: "a"}}
	}, []ruleCase{
		{"away from a zone with room", true, func(testHistory) {}},
		{"in its zone", false, func(h testHistory) { h.getLastExchange().Node = "edge-2" }},
		{"away from a full zone", false, func(h testHistory) { h.JoinLimit = 1 }},
		{"soon after a fault", false, func(h testHistory) { h.addFault(history.FaultKill, "edge-1", 20*time.Second, 30*time.Second) }},
		{"long after a fault", true, func(h testHistory) { h.addFault(history.FaultKill, "edge-1", 12*time.Second, 15*time.Second) }},
	})
	runRuleCases(t, "refusal-has-cause", func(h testHistory) {
		addZones(h)
		addResponse(history.ResourceJoin, http.StatusServiceUnavailable, "", 0)(h)
	}, []ruleCase{
		{"an empty edge refuses", true, func(testHistory) {}},
		{"it is full", false, func(h testHistory) { h.JoinLimit = 1 }},
		{"another edge has just failed", false, func(h testHistory) { h.addFault(history.FaultKill, "edge-2", 15*time.Second, 18*time.Second) }},
	})
	runRuleCases(t, "join-stays-in-zone", addZones, []ruleCase{
		{"the same zone", false, addResponse(history.ResourceRedirect, http.StatusFound, "edge-2", 0)},
		{"another zone", true, addResponse(history.ResourceRedirect, http.StatusFound, "edge-3", 0)},
		{"admitted by the edge that was asked", false, addResponse(history.ResourceRedirect, http.StatusOK, "", 0)},
		{"admitted outside the named zone", true, func(h testHistory) {
			addResponse(history.ResourceRedirect, http.StatusOK, "", 0)(h)
			h.Exchanges[len(h.Exchanges)-1].Zone = h.Nodes[len(h.Nodes)-1].Zone
		}},
		{"refused", true, addResponse(history.ResourceRedirect, http.StatusServiceUnavailable, "", 0)},
	})
}

func TestRefusalOfOneRendition(t *testing.T) {
	const playlist, stepDown, switchHeld = history.ResourcePlaylist, history.ReasonStepDown, history.ReasonSwitchHeld
	addRequest := func(h testHistory, resource history.Resource, rendition string, status int, reason string) {
		exchange := h.addExchange("edge-1", resource, status, 20*time.Second)
		exchange.Client, exchange.Role, exchange.Rendition, exchange.Reason = "viewer", history.RoleViewer, rendition, reason
	}
	play720p := func(h testHistory) {
		for rendition, size := range map[string]int64{"audio": 100, "360p": 800, "720p": 3000, "1080p": 12000} {
			h.Uploads = append(h.Uploads, history.Upload{Track: history.Track{Stream: testTrack.Stream, Rendition: rendition}, Content: history.Content{Size: size}})
		}
		addRequest(h, history.ResourceSegment, "720p", http.StatusOK, "")
	}
	refuse := func(resource history.Resource, rendition string, status int, reason string) func(testHistory) {
		return func(h testHistory) { addRequest(h, resource, rendition, status, reason) }
	}
	runRuleCases(t, "watching-not-refused", play720p, []ruleCase{
		{"switch up held", false, refuse(playlist, "1080p", http.StatusGone, switchHeld)},
		{"switch up held with 429", true, refuse(playlist, "1080p", http.StatusTooManyRequests, switchHeld)},
		{"own rendition held", true, refuse(playlist, "720p", http.StatusGone, switchHeld)},
		{"step down", false, refuse(playlist, "720p", http.StatusGone, stepDown)},
		{"step down without its reason", true, refuse(playlist, "720p", http.StatusGone, "")},
		{"step down on a segment", true, refuse(history.ResourceSegment, "720p", http.StatusGone, stepDown)},
		{"step down from the lowest", true, refuse(playlist, "360p", http.StatusGone, stepDown)},
		{"step down from audio", true, refuse(playlist, "audio", http.StatusGone, stepDown)},
	})
	runRuleCases(t, "step-down-has-cause", refuse(playlist, "720p", http.StatusGone, stepDown), []ruleCase{
		{"overload", true, func(h testHistory) { h.addFault(history.FaultOverload, "", 15*time.Second, 25*time.Second) }},
		{"slow link to the viewers", false, func(h testHistory) {
			h.addFault(history.FaultSlow, "edge-1", 15*time.Second, 25*time.Second)
			h.Faults[0].AffectsClients = true
		}},
	})
}

func TestSavedWaitsForASlowDisk(t *testing.T) {
	const second = time.Second
	runRuleCases(t, "saved-after-fsync", func(h testHistory) {
		h.Uploads[0].Start = 10 * second
		h.SlowDisks = []history.Fault{{Interval: history.Interval{Start: 5 * second, End: 20 * second}, Target: "origin-2", DiskDelay: 5 * second}}
	}, []ruleCase{
		{"saved before the fsync can have ended", true, func(h testHistory) { h.markSaved(14 * second) }},
		{"saved after it", false, func(h testHistory) { h.markSaved(15 * second) }},
		{"the disk has recovered", false, func(h testHistory) { h.SlowDisks[0].End = 13 * second; h.markSaved(14 * second) }},
	})
}

func TestRedirectKeepsPlaylist(t *testing.T) {
	const second = time.Second
	runRuleCases(t, "redirect-keeps-playlist", func(h testHistory) {
		h.Exchanges = nil
		h.addListing("edge-1", testTrack, "second.ts", 20*second)
		h.Playlists[1] = strings.Replace(h.Playlists[1], fmt.Sprint(testMSN), fmt.Sprint(testMSN+1), 1)
		h.addExchange("edge-1", history.ResourcePlaylist, http.StatusFound, 21*second).RedirectNode = "edge-2"
		h.addListing("edge-2", testTrack, "first.ts", 21*second)
		for i := range h.Exchanges {
			h.Exchanges[i].Client = "viewer-1"
		}
	}, []ruleCase{
		{"the target lists less", true, func(testHistory) {}},
		{"a slow target lists less", true, func(h testHistory) { h.addFault(history.FaultSlow, "edge-2", 15*second, 25*second) }},
		{"the target lists as much", false, func(h testHistory) { h.Playlists[2] = h.Playlists[1] }},
		{"the viewer changes edges by itself", false, func(h testHistory) { h.Exchanges[1].RedirectNode = "" }},
		{"the network is split", false, func(h testHistory) { h.addFault(history.FaultSplit, "", 15*second, 25*second) }},
	})
}

func TestRetryAfterIsJittered(t *testing.T) {
	addRefusals := func(valueCount int) func(testHistory) {
		return func(h testHistory) {
			for index := range 100 {
				h.addExchange("edge-1", history.ResourceJoin, http.StatusServiceUnavailable, 20*time.Second).RetryAfter = fmt.Sprint(3 + index%valueCount)
			}
		}
	}
	runRuleCases(t, "retry-jitter", func(testHistory) {}, []ruleCase{{"one value", true, addRefusals(1)}, {"three values", false, addRefusals(3)}})
}

func TestRefusedHintMustMoveTheViewer(t *testing.T) {
	const second = time.Second
	runRuleCases(t, "watching-not-refused", func(h testHistory) {
		h.Exchanges = nil
		h.addFault(history.FaultPause, "shield-1", 19*second, 25*second)
		h.addExchange("edge-1", history.ResourceHint, http.StatusServiceUnavailable, 20*second)
		h.addListing("edge-2", testTrack, "first.ts", 20*second)
		h.addExchange("edge-2", history.ResourcePart, http.StatusOK, 20*second)
		for i := range h.Exchanges {
			h.Exchanges[i].Client, h.Exchanges[i].Role = "viewer-1", history.RoleViewer
		}
	}, []ruleCase{
		{"the backup delivers at once", false, func(testHistory) {}},
		{"nothing has failed", true, func(h testHistory) { h.Faults = nil }},
		{"only another edge has failed", true, func(h testHistory) {
			h.Nodes, h.Faults[0].Target = append(h.Nodes, history.Node{Name: "edge-3", Tier: history.TierEdge}), "edge-3"
		}},
		{"the backup redirects the part", true, func(h testHistory) { h.Exchanges[2].Status = http.StatusFound }},
		{"the edge is full", true, func(h testHistory) { h.Exchanges[0].RetryAfter = "1" }},
		{"a listed part is refused", true, func(h testHistory) { h.Exchanges[0].Resource = history.ResourcePart }},
		{"the backup is down", true, func(h testHistory) { h.Exchanges[1].Error = "connection refused" }},
		{"the backup lags too", true, func(h testHistory) { h.Exchanges[2].End += second }},
	})
}
