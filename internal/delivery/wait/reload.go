package wait

import (
	"time"

	"github.com/segrelay/segrelay/internal/cache"
	"github.com/segrelay/segrelay/internal/delivery/hls"
	"github.com/segrelay/segrelay/internal/delivery/inbound"
	"github.com/segrelay/segrelay/internal/delivery/ladder"
	"github.com/segrelay/segrelay/internal/delivery/player"
	"github.com/segrelay/segrelay/internal/delivery/reply"
	"github.com/segrelay/segrelay/internal/playlist"
	"github.com/segrelay/segrelay/internal/transport"
)

// FindReload returns the reload that request asks for. If its prepared is nil, the result is the answer to the request.
func (s *Stage) FindReload(request *transport.Request, t *inbound.Target, now time.Time) (hls.Reload, transport.Result) {
	rendition, changed := s.Catalog.FindRendition(t)
	if result, isServing := s.followStream(request, t.Stream, changed, now); !isServing {
		if isHeld := result.Wait != nil; !isHeld || !s.listsAwaitedSegment(request, t, rendition) {
			return hls.Reload{}, result
		}
	}
	var listed *cache.PartWindow
	isPartial, listsParts := false, t.FileName == playlist.PartPlaylistName
	if rendition != nil {
		if listsParts {
			changed = rendition.PartsChanged()
		}
		listed, isPartial = SelectWindow(rendition, t.Session)
	}
	if listed == nil || listed.Window.Ended && s.Catalog.IsRestartAnnounced(rendition) {
		if rendition == nil && s.Catalog.IsUndeclared(t) {
			return hls.Reload{}, s.Refuser.WaitOrRefuse(request, changed, reply.SpeculativeTimeout, reply.ReasonNotFound, now)
		}
		return hls.Reload{}, s.Refuser.WaitOrRefuse(request, changed, reply.MissTimeout, reply.ReasonUpstreamTimeout, now)
	}
	window := listed.Window
	if window.Ended && s.isAwaitedBroadcastElsewhere(request, t, rendition) {
		return hls.Reload{}, s.Refuser.Refuse(request, reply.ReasonRenditionStopped, now)
	}
	prepared := s.Renderer.PrepareWindow(rendition, window, now)
	if prepared.GapLevel != ladder.NoGap {
		if result, isDiverted := s.divertFromGaps(request, t, rendition, window, now); isDiverted {
			return hls.Reload{}, result
		}
	}
	if !window.Ended && ladder.IsSuperseded(s.Catalog.Store.Stream(t.Stream), window.Last()) {
		if result, isDiverted := s.followRename(request, t, rendition, window, now); isDiverted {
			return hls.Reload{}, result
		}
	}
	if result, isHeld := s.waitForRedirectedMSN(request, rendition, window, changed, now); isHeld {
		return hls.Reload{}, result
	}
	directives, isValid := inbound.ParseReloadDirectives(request.Query)
	if window.Ended {
		directives = inbound.ReloadDirectives{FromMSN: directives.FromMSN}
	} else if !isValid || s.isBeyondLiveEdge(request, t, directives.MSN, window, now) {
		return hls.Reload{}, s.Refuser.Refuse(request, reply.ReasonInvalidReload, now)
	}
	isBlocked := directives.MSN > prepared.Media.MSN // Without parts, a part's index is satisfied by its whole segment.
	end := inbound.ListedEnd{MSN: prepared.Media.MSN}
	if listsParts {
		end.PartCount = len(listed.Open)
		if prepared = s.Renderer.SelectHoldBack(s.Renderer.PreparePartWindow(rendition, listed, now), t.Session); directives.HasPart {
			isBlocked = !listed.HasPart(directives.MSN, player.GetAwaitedPartIndex(request, directives, listed))
		}
	}
	return hls.Reload{
		ReloadDirectives: directives, Prepared: prepared, HasEnded: window.Ended, IsBlocked: isBlocked, IsPartial: isPartial, Changed: changed, End: end,
	}, transport.Result{}
}

// listsAwaitedSegment reports whether request is a blocking reload for a segment that rendition lists and a parent confirms.
// A relay answers it while it catches up after a pause, so that its link does not idle. rendition may be nil.
func (s *Stage) listsAwaitedSegment(request *transport.Request, t *inbound.Target, rendition *cache.Rendition) bool {
	directives, _ := inbound.ParseReloadDirectives(request.Query) // FindReload refuses an invalid query.
	if rendition == nil || directives.MSN == 0 {
		return false
	}
	window := rendition.Window()
	return window != nil && directives.MSN <= window.Last().MSN && s.Catalog.Source.IsAnnounced(t.Stream, t.Rendition, directives.MSN)
}

// latestParameter marks the poll of an ended playlist by a player that waits for the next broadcast. Other players may still
// need that playlist's media.
const latestParameter = "segrelay-latest"

// isAwaitedBroadcastElsewhere reports whether request has latestParameter, and t's stream has a later broadcast than rendition.
func (s *Stage) isAwaitedBroadcastElsewhere(request *transport.Request, t *inbound.Target, rendition *cache.Rendition) bool {
	if _, awaitsBroadcast := inbound.FindQueryValue(request.Query, latestParameter); !awaitsBroadcast {
		return false
	}
	stream := s.Catalog.Store.Stream(t.Stream)
	newest := ladder.FindNewestRecord(stream)
	return newest != nil && ladder.IsFromEarlierBroadcast(stream, rendition, newest)
}
