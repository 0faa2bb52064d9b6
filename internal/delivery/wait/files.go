package wait

import (
	"net/http"
	"strings"
	"time"

	"github.com/segrelay/segrelay/internal/cache"
	"github.com/segrelay/segrelay/internal/delivery/catalog"
	"github.com/segrelay/segrelay/internal/delivery/hls"
	"github.com/segrelay/segrelay/internal/delivery/inbound"
	"github.com/segrelay/segrelay/internal/delivery/player"
	"github.com/segrelay/segrelay/internal/delivery/reply"
	"github.com/segrelay/segrelay/internal/segment"
	"github.com/segrelay/segrelay/internal/transport"
)

// LagPollInterval is how often a request for media of a lagging stream asks whether the lag is local.
const LagPollInterval = 25 * time.Millisecond

// FindSegment returns t's segment, which has the number msn. isCatchUp is true if it is not the newest.
func (s *Stage) FindSegment(request *transport.Request, t *inbound.Target, msn uint64, now time.Time) (_ *catalog.PreparedSegment, isCatchUp bool, _ transport.Result) {
	rendition, changed := s.Catalog.FindRendition(t)
	var entry *cache.Entry
	if rendition != nil {
		entry = rendition.Find(msn, t.FileName)
	}
	if entry == nil {
		return nil, false, s.waitForSegment(request, t, msn, rendition, changed, now)
	}
	if entry.Kind != segment.KindMedia {
		return nil, false, s.Refuser.Refuse(request, reply.ReasonNotFound, now)
	}
	return s.Catalog.PrepareSegment(entry), rendition.Get(msn+1) != nil, transport.Result{}
}

// FindPart returns t's part, and holds the request for a preload hint until the node has verified that part.
// isOlder is true if a later part of its segment is listed.
func (s *Stage) FindPart(request *transport.Request, t *inbound.Target, now time.Time) (_ *catalog.PreparedSegment, isOlder bool, _ transport.Result) {
	msn, index, isValid := segment.ParsePartName(t.FileName)
	if !isValid {
		return nil, false, s.Refuser.Refuse(request, reply.ReasonNotFound, now)
	}
	rendition, changed := s.Catalog.FindRendition(t)
	if rendition == nil {
		return nil, false, s.waitForSegment(request, t, msn, nil, changed, now)
	}
	if t.Session != nil && player.IsBrowserScript(request) {
		t.Session.Script.LastPartKey.Store(hls.ComputePartKey(t.Rendition, msn, index))
	}
	changed = rendition.PartsChanged()
	part, mayArrive := rendition.FindPart(msn, index, t.FileName)
	switch {
	case part == nil && mayArrive:
		if t.Session != nil && request.WaitCount == 0 {
			t.Session.HoldPreloadHint(t.Rendition, now)
		}
		return nil, false, s.waitForSegment(request, t, msn, rendition, changed, now)
	case part == nil && (t.Session == nil || player.IsBrowserScript(request)): // See player/withdrawn_hint.go. A cache shares its answer with scripts.
		return nil, false, reply.Respond(reply.NewResponse(http.StatusNoContent, "", "no-store", nil))
	case part == nil:
		return nil, false, s.Refuser.Refuse(request, reply.ReasonHintWithdrawn, now)
	}
	listed := rendition.PartWindow()
	return s.Catalog.PreparePart(part, index), listed != nil && listed.HasPart(msn, index+1), transport.Result{}
}

// waitForSegment holds a request for a segment that the node lacks. rendition may be nil.
func (s *Stage) waitForSegment(request *transport.Request, t *inbound.Target, msn uint64, rendition *cache.Rendition, changed <-chan struct{}, now time.Time) transport.Result {
	source := s.Catalog.Source
	source.Follow(t.Stream)
	mayArrive := source.Fetch(t.Stream, t.Rendition, msn)
	switch state := source.StreamState(t.Stream); {
	case state == cache.StateCatchingUp:
		return s.Refuser.WaitOrRefuse(request, changed, reply.MissTimeout, reply.ReasonCatchingUp, now)
	case t.Session != nil && s.Catalog.IsLaggingFor(t) && s.Fleet.CanFailOver(t.Token):
		return s.refuseIfLagIsLocal(request, t, changed, now)
	case state == cache.StateIsolated, rendition == nil && source.GetLiveStatus().IsOriginCutOff:
		return s.Refuser.WaitOrRefuse(request, changed, reply.SpeculativeTimeout, reply.ReasonIsolated, now)
	case rendition != nil && holdsOtherSegment(rendition, t.FileName):
		return s.Refuser.WaitOrRefuse(request, changed, reply.SpeculativeTimeout, s.chooseMissReason(t, rendition, now), now)
	case !mayArrive && isWithinWindow(rendition, msn, s.Catalog.Store.Limits()):
		// A parent that has just lost its own parents offers only what it holds.
		return s.Refuser.WaitOrRefuse(request, changed, reply.MissTimeout, s.chooseMissReason(t, rendition, now), now)
	case !mayArrive:
		select {
		case <-changed: // The segment may have arrived since the lookup.
			return transport.Result{Deadline: now}
		default:
			return s.Refuser.Refuse(request, reply.ReasonNotFound, now)
		}
	case rendition == nil && s.Catalog.IsUndeclared(t),
		rendition != nil && s.isBeyondLiveEdge(request, t, msn, rendition.Window(), now):
		return s.Refuser.WaitOrRefuse(request, changed, reply.SpeculativeTimeout, reply.ReasonNotFound, now)
	}
	return s.Refuser.WaitOrRefuse(request, changed, reply.MissTimeout, reply.ReasonUpstreamTimeout, now)
}

// refuseIfLagIsLocal answers request, which waits for media of t's lagging stream. changed closes when that may have arrived.
func (s *Stage) refuseIfLagIsLocal(request *transport.Request, t *inbound.Target, changed <-chan struct{}, now time.Time) transport.Result {
	if s.Fleet.IsLagLocal(t.Stream, t.Rendition, t.Token, now) {
		return s.Refuser.Refuse(request, reply.ReasonIsolated, now)
	}
	result := s.Refuser.WaitOrRefuse(request, changed, reply.MissTimeout, reply.ReasonUpstreamTimeout, now)
	if pollAt := now.Add(LagPollInterval); result.Wait != nil && pollAt.Before(result.Deadline) {
		result.Deadline = pollAt
	}
	return result
}

// holdsOtherSegment reports whether FileName is that of a segment, and rendition holds its MSN only under other names. It repeats
// the lookup, because the segment itself may have arrived since the first.
func holdsOtherSegment(rendition *cache.Rendition, fileName string) bool {
	msn, isSegment := segment.ParseFileName(fileName)
	return isSegment && rendition.Get(msn) != nil && rendition.Find(msn, fileName) == nil
}

// isWithinWindow reports whether a full playlist of rendition, which may be nil, would list msn.
func isWithinWindow(rendition *cache.Rendition, msn uint64, limits cache.Limits) bool {
	return rendition != nil && msn >= rendition.Floor() && msn+uint64(limits.ListedSegments) > rendition.Head().MSN
}

// ServeResource serves an initialization section or a key. Each viewer fetches few, so they are not memoized.
func (s *Stage) ServeResource(request *transport.Request, t *inbound.Target, cacheControl string, now time.Time) transport.Result {
	rendition, changed := s.Catalog.FindRendition(t)
	if rendition != nil {
		changed = rendition.PartsChanged()
		if resource := rendition.FindResource(t.FileName); resource != nil {
			return reply.Respond(reply.NewFile(strings.Clone(t.FileName), resource.Data, cacheControl).SelectResponse(request))
		}
	}
	if result, isServing := s.followStream(request, t.Stream, changed, now); !isServing {
		return result
	}
	if s.fetchMissingRecords(t, rendition) {
		return s.Refuser.WaitOrRefuse(request, changed, reply.MissTimeout, reply.ReasonUpstreamTimeout, now)
	}
	return s.Refuser.WaitOrRefuse(request, changed, reply.MissTimeout, s.chooseMissReason(t, rendition, now), now)
}

// fetchMissingRecords reports whether the node may yet get records of t's rendition, which may be nil, that other nodes hold. The
// name of a resource does not tell its record, so each call also asks for the next older one.
func (s *Stage) fetchMissingRecords(t *inbound.Target, rendition *cache.Rendition) bool {
	if rendition == nil || rendition.Window() == nil {
		return s.Catalog.IsRenditionOffered(t.Stream, t.Rendition)
	}
	source := s.Catalog.Source
	firstMSN, head := rendition.Range()
	lacksOlder := firstMSN > 0 && rendition.Get(firstMSN-1) == nil && source.Fetch(t.Stream, t.Rendition, firstMSN-1)
	return lacksOlder || source.IsAnnounced(t.Stream, t.Rendition, head.MSN+1) || source.StreamState(t.Stream) != cache.StateServing
}
