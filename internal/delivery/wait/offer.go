package wait

import (
	"time"

	"github.com/segrelay/segrelay/internal/delivery/ladder"
	"github.com/segrelay/segrelay/internal/delivery/player"
	"github.com/segrelay/segrelay/internal/delivery/reply"
	"github.com/segrelay/segrelay/internal/routing"
	"github.com/segrelay/segrelay/internal/transport"
)

// LoadTimeout is how long one join waits for renditions that the node is loading. Players wait 10 s or more.
const LoadTimeout = 8 * time.Second

// GstreamerJoinTimeout is below the 15 s after which GStreamer's join times out.
const GstreamerJoinTimeout = 14 * time.Second

// FindStreamOffer returns the offer of the stream called streamName, or nil and the answer to the request.
func (s *Stage) FindStreamOffer(request *transport.Request, streamName string, now time.Time) (*ladder.Offer, transport.Result) {
	changed := s.Catalog.Store.Changed()
	if result, isServing := s.followStream(request, streamName, changed, now); !isServing {
		return nil, result
	}
	offer := s.Renderer.InspectRenditions(s.Catalog.Store.Stream(streamName), player.GetToleratedGapLevel(request), now)
	if offer.Highest == nil && s.Catalog.IsLoadingLadder(offer) {
		return nil, s.Refuser.WaitOrRefuse(request, changed, LoadTimeout, reply.ReasonUpstreamTimeout, now)
	}
	if offer.Highest == nil {
		return nil, s.Refuser.WaitOrRefuse(request, changed, reply.MissTimeout, reply.ReasonUpstreamTimeout, now)
	}
	if result, isIncomplete := s.waitForRenditions(request, offer, changed, now); isIncomplete {
		return nil, result
	}
	if player.IdentifyRecipient(request) == player.GStreamer && now.Sub(request.ReceivedAt) < GstreamerJoinTimeout {
		for name, window := range offer.Windows {
			if len(window.Segments) < player.MinGStreamerSegmentCount && !window.Ended && !window.IsStopped() {
				// The deadline covers a segment that has arrived since the inspection, and a change of the ladder.
				return nil, transport.Result{Wait: offer.Stream.Renditions[name].Changed(), Deadline: now.Add(reply.SpeculativeTimeout / 2)}
			}
		}
	}
	if s.Fleet.IsLoadingReports(now) {
		return nil, transport.Result{Deadline: now.Add(routing.ExchangeInterval / 2)}
	}
	return offer, transport.Result{}
}
