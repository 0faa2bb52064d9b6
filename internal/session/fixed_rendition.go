package session

import (
	"slices"

	"github.com/segrelay/segrelay/internal/admission"
)

// maxOpenedCount bounds Session.openedRenditions. It exceeds the renditions of a stream.
const maxOpenedCount = 64

// SetFixedRendition records that the session's player ends playback if a reload is refused.
func (s *Session) SetFixedRendition() { s.hasFixedRendition.Store(true) }

// RecordReplacement records a redirect from the playlist of the rendition stopped to that of replacement. If the first request
// was a reload, so is the second.
func (s *Session) RecordReplacement(stopped, replacement string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if slices.Contains(s.openedRenditions, stopped) {
		s.recordOpenedRendition(replacement)
	}
}

// recordOpenedRendition takes an admitted request for the playlist of rendition.
func (s *Session) recordOpenedRendition(rendition string) {
	if s.hasFixedRendition.Load() && len(s.openedRenditions) < maxOpenedCount && !slices.Contains(s.openedRenditions, rendition) {
		s.openedRenditions = append(s.openedRenditions, rendition)
	}
}

// isFixedReload reports whether the refusal of the playlist of media would end the session's playback.
func (s *Session) isFixedReload(media *Media) bool {
	return s.hasFixedRendition.Load() && (slices.Contains(s.openedRenditions, media.Rendition) || s.Failover.AdoptedAt.Load() != nil)
}

// keepFixedRendition reports whether the playlist of media, which the reservation does not cover, must be served because the
// player would end without it. The segments then have a low priority, until the reservation covers them again.
func (s *Session) keepFixedRendition(media *Media) bool {
	if !s.isFixedReload(media) {
		return false
	}
	claim := admission.Claim{Demand: media.Demand}
	if s.hasOnlyLowest && s.getAction() == admission.ActionNone && s.table.controller.AdmitSwitch(s.claim, claim, false) {
		s.claim, s.reserved, s.hasOnlyLowest = claim, *media, false
	}
	return true
}

// isAwaitingReload reports whether the session's next reload moves it or steps it down.
func (s *Session) isAwaitingReload() bool {
	action := s.getAction()
	return action == admission.ActionMove || (action == admission.ActionStepDown || s.mustReturnReserve()) && !s.hasFixedRendition.Load()
}
