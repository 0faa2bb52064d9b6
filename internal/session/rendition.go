package session

import (
	"math"
	"time"

	"github.com/segrelay/segrelay/internal/admission"
)

const (
	// minStartingShare of the highest variant's rate stays reserved during a session's startup,
	// because adaptive players start low and switch up at once.
	minStartingShare = 2.0 / 3
	// rateTolerance is the relative change of a rate that is ignored, so that most requests write
	// nothing that other sessions share.
	rateTolerance = 1.0 / 64
)

// renditionState is what a session has reserved.
type renditionState struct {
	claim admission.Claim
	// reserved is the highest rendition that the session has requested recently. Since replacedAt,
	// unless that is zero, it has requested only lower variants.
	reserved   *Media
	replacedAt time.Time
	// playedRendition is that of the latest segment of a variant that the reservation covered.
	playedRendition string
	// highestRate is that of the stream's highest variant at the join.
	highestRate float64
}

// selectRendition adjusts the reservation of an active session to a request for media, and reports
// whether it covers media.
func (s *Session) selectRendition(media *Media, now time.Time) bool {
	isOther, phase := media.Rendition != s.reserved.Rendition, s.claim.Phase
	isLowest := media.Demand.ByteRate <= media.MinDemand.ByteRate
	isHigher := isOther && media.Demand.ByteRate > s.reserved.Demand.ByteRate
	switch {
	case !media.IsVariant && s.reserved.IsVariant:
		return true // A variant's demand includes its audio and subtitles.
	case phase == admission.PhaseJoined:
		phase = admission.PhaseStarting
	case isOther && !isHigher && !s.reservation.IsShed():
		// Some players fetch several variants at once, and any may return from a switch that it has just tried.
		if s.replacedAt.IsZero() && media.MSN > s.reserved.MSN {
			s.replacedAt = now
		}
		if s.replacedAt.IsZero() || now.Sub(s.replacedAt) < 3*media.Duration/2 {
			return true
		}
	}
	claim := s.computeClaim(media, phase)
	increase := claim.Demand.ByteRate - s.claim.Demand.ByteRate
	switch {
	case !isLowest && isHigher && increase > 0 && media.Rendition != s.playedRendition:
		if !s.table.controller.AdmitSwitch(s.reservation, claim) {
			return false
		}
		s.claim = claim
	case !isLowest && s.reservation.IsShed():
		if !s.table.controller.AdmitShed(s.reservation, claim, now) {
			return false
		}
		s.claim = claim
	case isOther || phase != s.claim.Phase || math.Abs(increase) > rateTolerance*s.claim.Demand.ByteRate ||
		math.Abs(claim.Demand.RequestRate-s.claim.Demand.RequestRate) > rateTolerance*s.claim.Demand.RequestRate:
		s.updateClaim(claim)
	}
	s.reserved, s.replacedAt = media, time.Time{}
	return true
}

func (s *Session) computeClaim(media *Media, phase admission.Phase) admission.Claim {
	claim := admission.Claim{Phase: phase, Demand: media.Demand, MinDemand: media.MinDemand}
	if phase == admission.PhaseStarting {
		claim.Demand.ByteRate = max(claim.Demand.ByteRate, minStartingShare*s.highestRate)
	}
	return claim
}

func (s *Session) updateClaim(claim admission.Claim) {
	s.claim = claim
	s.table.controller.UpdateClaim(s.reservation, claim)
}

func (s *Session) finishStartup() { s.updateClaim(s.computeClaim(s.reserved, admission.PhasePlaying)) }
