package admit

import (
	"slices"
	"time"

	"github.com/segrelay/segrelay/internal/admission"
	"github.com/segrelay/segrelay/internal/delivery/hls"
	"github.com/segrelay/segrelay/internal/delivery/inbound"
	"github.com/segrelay/segrelay/internal/delivery/ladder"
	"github.com/segrelay/segrelay/internal/delivery/player"
	"github.com/segrelay/segrelay/internal/delivery/reply"
	"github.com/segrelay/segrelay/internal/playlist"
	"github.com/segrelay/segrelay/internal/segment"
	"github.com/segrelay/segrelay/internal/session"
	"github.com/segrelay/segrelay/internal/transport"
)

// AdmitReload admits the playlist request of t's session, once per request. newest describes the playlist's last segment.
func (s *Stage) AdmitReload(request *transport.Request, t *inbound.Target, newest *session.Media, now time.Time) (transport.Result, Outcome) {
	if t.FileName == playlist.PartPlaylistName {
		t.Session.UseParts()
	}
	if player.Identify(request) == player.Libavformat {
		t.Session.SetFixedRendition()
	}
	media := t.Session.SelectMedia(newest)
	if result, isHandled := s.refuseSwitchAtArrival(request, t, media, now); isHandled {
		return result, Answered
	}
	return s.applyAdmission(request, t, media, now)
}

// PaceReload returns true, and a result that holds request, while admission delays reload, which the node could answer now.
func (s *Stage) PaceReload(request *transport.Request, t *inbound.Target, reload *hls.Reload, now time.Time) (transport.Result, bool) {
	if reload.HasEnded || reload.IsBlocked {
		return transport.Result{}, false
	}
	deadline := t.Session.FindProbeDeadline(&reload.Prepared.Media, reload.Prepared.ListedAt, request.ReceivedAt, now)
	return transport.Result{Wait: reload.Changed, Deadline: deadline}, now.Before(deadline)
}

// RecordBlockedReload records that reload is held for at most timeout, and returns its transport.Result.IsDeferrable.
func (s *Stage) RecordBlockedReload(request *transport.Request, t *inbound.Target, reload *hls.Reload, timeout time.Duration, now time.Time) (isDeferrable bool) {
	if request.WaitCount == 0 {
		t.Session.HoldPlaylist(&reload.Prepared.Media, request.ReceivedAt.Add(timeout), now)
	} else { // The encoder is late, and the viewer is still connected.
		t.Session.RecordPlaylist(&reload.Prepared.Media, false, now)
	}
	return reload.Prepared.Parts == nil && s.Controller.HasOtherEdges()
}

// RecordPlaylist records that t's session gets the playlist of reload.
func (s *Stage) RecordPlaylist(t *inbound.Target, reload *hls.Reload, now time.Time) {
	t.Session.RecordPlaylist(&reload.Prepared.Media, reload.HasEnded, now)
}

// applyAdmission reserves the capacity for a reload, or steps its viewer down. media describes the playlist's newest segment.
func (s *Stage) applyAdmission(request *transport.Request, t *inbound.Target, media *session.Media, now time.Time) (transport.Result, Outcome) {
	verdict := t.Session.RequestPlaylist(media, now)
	if verdict == admission.RefuseSwitch || verdict == admission.StepDown {
		cause := reply.ReasonSwitchHeld
		if verdict == admission.StepDown {
			cause = reply.ReasonStepDown
		}
		if result, isRefused := s.refuseVariant(request, t, cause, now); isRefused {
			return result, Answered
		}
		// media.MinDemand is memoized for all players, and belongs to a variant that this one cannot play now.
		lowest := *media
		lowest.MinDemand = lowest.Demand
		verdict = t.Session.RequestPlaylist(&lowest, now)
	}
	if verdict != admission.Admit {
		return transport.Result{}, NoRoom
	}
	return transport.Result{}, outcomeAdmitted
}

// refuseVariant answers the request for a variant's playlist that admission has refused for cause. Chromium's player
// and GStreamer end playback on any error, so they are redirected to the next lower variant, where admission decides again.
// It returns false if the player has no lower variant to continue with.
func (s *Stage) refuseVariant(request *transport.Request, t *inbound.Target, cause reply.Reason, now time.Time) (transport.Result, bool) {
	offer := s.Renderer.InspectRenditions(s.Catalog.Store.Stream(t.Stream), player.GetToleratedGapLevel(request), now)
	lower := ladder.FindLowerVariant(offer.Multivariant, t.Rendition)
	for lower != "" && !offer.ListsRendition(lower) { // A variant with gaps would send the player back.
		lower = ladder.FindLowerVariant(offer.Multivariant, lower)
	}
	if lower == "" {
		return transport.Result{}, false
	}
	if kind := player.Identify(request); kind != player.Chromium && kind != player.GStreamer {
		return s.Refuser.Refuse(request, cause, now), true
	}
	s.Refuser.CountRefusal(cause)
	var omittedNames []string
	if refused := ladder.FindWindow(offer.Stream, t.Rendition); refused != nil && !ladder.ContinuesNumbers(offer.Windows[lower], refused) {
		omittedNames = []string{inbound.ListedParameter} // The lower variant may never reach that MSN.
	}
	return reply.Respond(reply.NewRedirect(inbound.AppendQuery("../"+lower+"/"+t.FileName, request, nil, omittedNames...))), true
}

// CanChangeVariant reports whether stream has a lower variant than that of media, or a higher one and room for it.
func (s *Stage) CanChangeVariant(stream string, media *session.Media) bool {
	if media.Demand.ByteRate > media.MinDemand.ByteRate {
		return true
	}
	multivariant := ladder.FindMultivariant(s.Catalog.Store.Stream(stream))
	return multivariant != nil && !s.Controller.GetStatus().IsFull && slices.ContainsFunc(multivariant.Entries, func(entry segment.MultivariantEntry) bool {
		return entry.Tag == playlist.TagStreamInf && entry.Rendition != media.Rendition
	})
}
