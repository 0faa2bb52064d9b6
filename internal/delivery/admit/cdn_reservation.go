package admit

import (
	"net/http"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/segrelay/segrelay/internal/admission"
	"github.com/segrelay/segrelay/internal/delivery/ladder"
	"github.com/segrelay/segrelay/internal/delivery/reply"
	"github.com/segrelay/segrelay/internal/segment"
	"github.com/segrelay/segrelay/internal/transport"
)

const (
	// cdnBurstTime is the reserved time that caches may fetch at once, as a cold one does.
	cdnBurstTime = 30 * time.Second
	// cdnRequestBytes is the number of bytes whose sending costs as much CPU as one request.
	cdnRequestBytes = 4 << 10
	// cdnRequestsPerSegment counts the segment and the forms of its playlist: polled or blocking, and whole or delta.
	cdnRequestsPerSegment = 5
)

// cdnReservation bounds the bytes that /cdn/ sends of each stream.
type cdnReservation struct {
	mu       sync.Mutex
	limiters map[string]*rate.Limiter
}

// reserveForCDN sets each stream's limit from its present rate, and withholds the sum from the sessions.
func (s *Stage) reserveForCDN(now time.Time) {
	copies := float64(s.settings.Load().CDNCopies)
	s.cdn.mu.Lock()
	defer s.cdn.mu.Unlock()
	limiters, total := map[string]*rate.Limiter{}, admission.Demand{}
	for name, stream := range s.Catalog.Store.Streams() {
		if copies == 0 {
			break
		}
		highest := s.Renderer.InspectRenditions(stream, ladder.RecentGap, now).Highest
		if highest == nil {
			continue
		}
		byteRate, requestRate := copies*highest.StreamRate, copies*cdnRequestsPerSegment*float64(len(stream.Renditions))/highest.Duration.Seconds()
		if highest.WithParts != nil {
			requestRate *= 1 + highest.WithParts.Demand.RequestRate/highest.Demand.RequestRate
			byteRate *= 2 // A cache fetches each byte in a part and in a segment.
		}
		total.ByteRate, total.RequestRate = total.ByteRate+byteRate, total.RequestRate+requestRate
		limit := rate.Limit(byteRate + requestRate*cdnRequestBytes)
		burst := max(int(float64(limit)*cdnBurstTime.Seconds()), segment.MaxBodySize+cdnRequestBytes)
		if limiters[name] = s.cdn.limiters[name]; limiters[name] == nil {
			limiters[name] = rate.NewLimiter(limit, burst)
		}
		limiters[name].SetLimitAt(now, limit)
		limiters[name].SetBurstAt(now, burst)
	}
	s.cdn.limiters = limiters
	s.Controller.SetFixedDemand(total)
}

// LimitCDNRate returns result if it fits in the reservation of stream. Otherwise the request waits, and is then refused.
func (s *Stage) LimitCDNRate(request *transport.Request, stream string, result transport.Result, now time.Time) transport.Result {
	if result.Response == nil || result.Response.Status() >= http.StatusBadRequest {
		return result
	}
	byteCount := 0
	if request.Method != http.MethodHead {
		byteCount = len(result.Response.Body())
	}
	s.cdn.mu.Lock()
	limiter := s.cdn.limiters[stream]
	s.cdn.mu.Unlock()
	if limiter != nil && !limiter.AllowN(now, byteCount+cdnRequestBytes) {
		return s.Refuser.WaitOrRefuse(request, s.ticked.Changed(), maxPacingDelay, reply.ReasonCDNRate, now)
	}
	s.metrics.cdnBytes.Add(float64(byteCount))
	return result
}
