package failover

import (
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/cache"
	"github.com/segrelay/segrelay/internal/peer"
)

func TestNodeBelowCutOffParentsIsIsolatedOnlyIfTheFaultIsLocal(t *testing.T) {
	for name, areParentsReady := range map[string]bool{"cut above the parents": false, "cut further up": true} {
		t.Run(name, func(t *testing.T) {
			h := startHarness(t)
			h.editInput = func(input Input) {
				for name, observation := range input.Watches {
					observation.Announcement.Ready, observation.Announcement.LacksOrigin = areParentsReady, true
					input.Watches[name] = observation
				}
			}
			h.run(5 * time.Second)
			h.expectIsolation(false, nil)
			if !h.decision.Fault.IsCutOff || !h.decision.LacksOrigin {
				t.Fatalf("decision %+v, expected LacksOrigin and Fault.IsCutOff", h.decision)
			}
			h.localFault = cache.Fault{IsCutOff: true}
			if h.run(UpdateInterval); !h.decision.Disconnected || !h.decision.Isolated {
				t.Fatalf("decision %+v, expected Disconnected and Isolated", h.decision)
			}
			h.editInput = nil
			h.run(UpdateInterval)
			h.expectIsolation(false, nil)
		})
	}
}

func TestStreamThatTheLinkNeverCarriedDoesNotIsolateTheNode(t *testing.T) {
	const carriedByteRate = 100_000
	for name, test := range map[string]struct {
		byteRate       int64
		localFault     cache.Fault
		isNodeIsolated bool
	}{
		"oversized stream":        {byteRate: 10 * carriedByteRate},
		"another edge carries it": {byteRate: 10 * carriedByteRate, localFault: cache.Fault{OversizedStream: testKey.Stream}, isNodeIsolated: true},
		"link has become slow":    {byteRate: carriedByteRate, isNodeIsolated: true},
	} {
		t.Run(name, func(t *testing.T) {
			h := startHarness(t)
			h.addLiveStream(new(""))
			addLiveStream, announced := h.editInput, peer.Range{Last: 10, Newest: 10, ByteRate: carriedByteRate}
			h.editInput = func(input Input) {
				addLiveStream(input)
				for _, observation := range input.Watches {
					observation.Announcement.Streams[testKey.Stream][testKey.Rendition] = announced
				}
				input.Heads[testKey] = Head{NextMSN: 11, IsReceiving: announced.Last == 11}
			}
			h.run(UpdateInterval)
			announced, h.localFault = peer.Range{Last: 11, Newest: 11, ByteRate: test.byteRate}, test.localFault
			h.run(behindTimeout + 2*UpdateInterval)
			h.expectIsolation(test.isNodeIsolated, map[string]bool{testKey.Stream: true})
		})
	}
}

func TestOnlyStreamIsolatesTheNodeUnlessNoEdgeCanFetchIt(t *testing.T) {
	h := startHarness(t)
	h.editInput = func(input Input) {
		for _, observation := range input.Watches {
			observation.Announcement.Streams[testKey.Stream][testKey.Rendition] = peer.Range{Last: 11, Newest: 11, ByteRate: 1e9}
		}
		input.Heads[testKey] = Head{NextMSN: 11, IsReceiving: true}
	}
	isolatedStreams := map[string]bool{testKey.Stream: true}
	h.run(behindTimeout + 2*UpdateInterval)
	h.expectIsolation(true, isolatedStreams)
	h.localFault = cache.Fault{OversizedStream: testKey.Stream, IsCommon: true}
	h.run(UpdateInterval)
	h.expectIsolation(false, isolatedStreams)
}
