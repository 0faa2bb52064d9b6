package session

import (
	"math"
	"time"

	"github.com/segrelay/segrelay/internal/admission"
)

// rateTolerance is the relative change of a rate that is ignored, so that most requests write
// nothing that other sessions share.
const rateTolerance = 1.0 / 64

// renditionState is what a session has reserved.
type renditionState struct {
	claim admission.Claim
	// reserved is the highest rendition that the session has requested recently. Since replacedAt,
	// unless that is zero, it has requested only lower variants.
	reserved   Media
	replacedAt time.Time
	// variantRequestedAt is the time of the activation, or of the latest request for a variant outside the audio groups.
	variantRequestedAt time.Time
	// playedRendition is that of the latest segment of a variant that the reservation covered.
	playedRendition string
	// hasOnlyLowest is true from ReserveLowestRendition until the session requests that rendition.
	hasOnlyLowest bool
	// borrowedRate is what the session has added to its byte rate beyond the limit for switches, because it could play no lower variant.
	borrowedRate float64
}

// classifyMedia returns media as this session uses it. An audio-only variant that is also in an audio group
// is no variant for a session that is requesting another variant beside it.
func (s *Session) classifyMedia(media *Media, now time.Time) Media {
	classified := *media
	if media.isInAudioGroup && s.isActive && s.reserved.IsVariant && !s.reserved.isInAudioGroup && now.Sub(s.variantRequestedAt) <= s.getIdleTimeout() {
		classified.IsVariant = false
	}
	return classified
}

// selectRendition adjusts the reservation of an active session to a request for media, and reports
// whether it covers media.
func (s *Session) selectRendition(media *Media, now time.Time) bool {
	isOther, isLowest := media.Rendition != s.reserved.Rendition, media.Demand.ByteRate <= media.MinDemand.ByteRate
	isHigher := isOther && media.Demand.ByteRate > s.reserved.Demand.ByteRate
	mustStepDown := s.mustStepDown()
	if media.IsVariant && !media.isInAudioGroup {
		s.variantRequestedAt = now
	}
	switch {
	case !media.IsVariant && s.reserved.IsVariant:
		return true // A variant's demand includes its audio and subtitles.
	case mustStepDown && !isLowest:
		return false
	case isOther && !isHigher && !mustStepDown && !s.claim.IsJoining:
		// Some players fetch several variants at once, and any may return from a switch that it has just tried.
		if s.replacedAt.IsZero() && media.MSN > s.reserved.MSN {
			s.replacedAt = now
		}
		if s.replacedAt.IsZero() || now.Sub(s.replacedAt) < 3*max(media.Duration, s.reserved.Duration)/2 {
			return true
		}
	}
	claim, previous := admission.Claim{Demand: media.Demand}, s.claim.Demand
	change := claim.Demand.Subtract(previous)
	switch {
	case s.claim.IsJoining && (!isLowest || change.ByteRate >= 0): // The lowest of several renditions always fits.
		if !s.table.controller.AdmitStart(s.claim, claim) {
			return false
		}
		s.claim = claim
	case !isLowest && isHigher && change.ByteRate > 0 && media.Rendition != s.playedRendition:
		if !s.table.controller.AdmitSwitch(s.claim, claim, s.isStarting) {
			return false
		}
		s.claim = claim
	case isOther || s.claim.IsJoining || math.Abs(change.ByteRate) > rateTolerance*previous.ByteRate || math.Abs(change.RequestRate) > rateTolerance*previous.RequestRate:
		if isOther && s.reserved.IsVariant && (isLowest || change.ByteRate < 0) {
			s.borrowedRate = max(s.borrowedRate+change.ByteRate, 0)
		}
		s.table.controller.UpdateClaim(s.claim, claim)
		s.claim = claim
	}
	s.updateReclaimableRate(media, isLowest)
	s.reserved, s.replacedAt, s.hasOnlyLowest = *media, time.Time{}, false
	return true
}

// updateReclaimableRate offers borrowedRate to arriving viewers while the session could play a lower variant. It steps down only
// once they need that, because a player avoids a variant that has failed, and may end if it is refused the other one.
func (s *Session) updateReclaimableRate(media *Media, isLowest bool) {
	if s.borrowedRate > 0 && s.table.controller.HasRoomForSwitch(admission.Demand{}) {
		s.borrowedRate = 0
	}
	claim := s.claim
	if claim.ReclaimableRate = s.borrowedRate; isLowest {
		claim.ReclaimableRate = 0
	}
	excessRate := max(claim.Demand.ByteRate-media.MinDemand.ByteRate, 0)
	if isLowest || s.hasFixedRendition.Load() {
		excessRate = 0
	}
	if math.Abs(excessRate-claim.ExcessRate) > rateTolerance*excessRate {
		claim.ExcessRate = excessRate
	}
	if claim != s.claim {
		s.table.controller.UpdateClaim(s.claim, claim)
		s.claim = claim
	}
}

// yieldExcessRate takes a request for the playlist of media. It lowers the claim at once, so that no more sessions step down than necessary.
func (s *Session) yieldExcessRate(media *Media) {
	if media.IsVariant && s.claim.ExcessRate > 0 && s.table.controller.MustStepDown() {
		claim := admission.Claim{Demand: media.MinDemand}
		s.table.controller.UpdateClaim(s.claim, claim)
		s.claim, s.hasOnlyLowest, s.borrowedRate = claim, true, 0
	}
}

// mustReturnReserve reports whether arriving viewers have taken the session's Claim.ReclaimableRate.
func (s *Session) mustReturnReserve() bool {
	return s.isActive && s.claim.ReclaimableRate > 0 && s.table.controller.IsReserveExceeded()
}
