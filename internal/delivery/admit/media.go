package admit

import (
	"net/http"
	"time"

	"github.com/segrelay/segrelay/internal/audience"
	"github.com/segrelay/segrelay/internal/delivery/catalog"
	"github.com/segrelay/segrelay/internal/delivery/inbound"
	"github.com/segrelay/segrelay/internal/delivery/player"
	"github.com/segrelay/segrelay/internal/delivery/reply"
	"github.com/segrelay/segrelay/internal/session"
	"github.com/segrelay/segrelay/internal/transport"
)

// maxPacingDelay is how long a request may wait for its token's byte rate. A longer segment may wait for twice
// its duration, which exceeds the delay that the previous one can cause.
const maxPacingDelay = 2 * time.Second

// ScheduleMedia answers a request for a segment or part that the node holds.
func (s *Stage) ScheduleMedia(request *transport.Request, t *inbound.Target, prepared *catalog.PreparedSegment, now time.Time) transport.Result {
	response := prepared.SelectResponse(request)
	if t.Session == nil || request.Method == http.MethodHead || len(response.Body()) == 0 {
		return reply.Respond(response)
	}
	schedule := t.Session.RequestSegment(t.Session.SelectMedia(&prepared.Media), len(response.Body()), getRoundTripTime(request), now)
	if schedule.RetryDelay == 0 {
		result := transport.Result{Response: response, DueAt: schedule.DueAt, IsStartup: schedule.IsLowPriority, IsFirstSegment: schedule.IsFirstSegment, DeliveryObserver: (*deliveryObserver)(t.Session)}
		result.IsAbortable = !schedule.IsFirstSegment && player.IsBrowserScript(request) // Other players would end, or ask this edge again.
		t.Session.Record.Load().ObserveByteRateUse(session.ComputeByteRateUse(&prepared.Media, len(response.Body())))
		if prepared.Media.IsVariant {
			t.Session.Record.Load().ObserveVariant(prepared.Media.Rendition, prepared.Media.Duration,
				audience.MediaPosition{MSN: prepared.Media.MSN, PartIndex: prepared.Media.PartIndex, PartDuration: prepared.Media.PartDuration})
		}
		return result
	}
	// The minimum keeps the requests of many clients with one token from being examined at every byte that becomes available.
	if retryAt := now.Add(max(schedule.RetryDelay, now.Sub(request.ReceivedAt))); retryAt.Sub(request.ReceivedAt) <= max(maxPacingDelay, 2*prepared.Media.Duration) {
		return transport.Result{Deadline: retryAt}
	}
	return s.Refuser.Refuse(request, reply.ReasonTokenRate, now)
}

// getRoundTripTime returns 0, for unknown, on loopback. Its delays are those of the CPU, not of a link.
func getRoundTripTime(request *transport.Request) time.Duration {
	if request.PeerAddress.IsLoopback() {
		return 0
	}
	return request.RoundTripTime
}

// deliveryObserver passes the transport's measurements to a session.
type deliveryObserver session.Session

func (o *deliveryObserver) ObserveDelivery(delivery transport.Delivery) {
	if delivery.IsComplete {
		o.Record.Load().ObserveDelivery(delivery.BodyBytes, delivery.ReadyAt, delivery.EndedAt)
	}
	(*session.Session)(o).RecordDelivery(session.Delivery{
		IsComplete: delivery.IsComplete, ByteCount: delivery.BodyBytes,
		ReadyAt: delivery.ReadyAt, StartedAt: delivery.StartedAt, WrittenAt: delivery.WrittenAt, EndedAt: delivery.EndedAt,
	})
}

// GetScheduledSession returns the session of result, a response of ScheduleMedia that has a DeliveryObserver.
func GetScheduledSession(result *transport.Result) *session.Session {
	return (*session.Session)(result.DeliveryObserver.(*deliveryObserver))
}
