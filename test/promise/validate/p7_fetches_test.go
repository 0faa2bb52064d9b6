package validate

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/segrelay/segrelay/test/promise/history"
)

func TestRestartedNodeReceivesAnInterruptedSegmentOnce(t *testing.T) {
	const second, partSize = time.Second, 500_000
	addSamples := func(h testHistory, receivedBytes int64) {
		h.NodeSamples = nil
		for round := range 4 {
			at := 20*second + time.Duration(round)*second
			h.NodeSamples = append(h.NodeSamples, history.NodeSample{
				Interval: history.Interval{Start: at, End: at}, Node: "shield-1", Round: round, ReceivedBytes: 1 + int64(round/2)*receivedBytes,
			})
		}
	}
	runRuleCases(t, "bytes-on-the-wire", func(h testHistory) {
		h.Exclusive, h.IngestEnd, h.Nodes = true, time.Minute, []history.Node{{Name: "shield-1", Tier: history.TierShield}}
		h.Parts = []history.Upload{{Track: testTrack, Content: history.Content{Size: partSize}, Start: 12 * second}}
		h.addListing("edge-1", testTrack, "first.ts\n#EXT-X-PART:DURATION=0.2,URI=\"part.ts\"", 12*second)
		fetch := h.addExchange("edge-1", history.ResourcePart, http.StatusOK, 12*second)
		fetch.URI, fetch.Content = "part.ts", h.Parts[0].Content
		h.addFault(history.FaultKill, "shield-1", 13*second, 14*second)
		h.addListing("edge-1", testTrack, "second.ts", 22*second)
		h.Playlists[2] = strings.Replace(h.Playlists[2], fmt.Sprint(testMSN), fmt.Sprint(testMSN+1), 1)
		addSamples(h, partSize)
	}, []ruleCase{
		{"once", false, func(testHistory) {}},
		{"twice", true, func(h testHistory) { addSamples(h, 2*partSize) }},
		{"another node restarted", true, func(h testHistory) { h.Faults[0].Target = "origin-1" }},
		{"the segment was closed earlier", true, func(h testHistory) { h.Exchanges[len(h.Exchanges)-1].End = 15 * second }},
	})
}
