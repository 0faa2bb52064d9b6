package session

import "time"

// VariantRate is a variant's rendition and its Demand.ByteRate. The zero value is no variant.
type VariantRate struct {
	Rendition string
	ByteRate  float64
}

// GetVariantRate returns the VariantRate of m, which is a variant.
func (m *Media) GetVariantRate() VariantRate { return VariantRate{m.Rendition, m.Demand.ByteRate} }

// Coverage compares a requested variant with the one that a session plays, or played last, on one node.
// The greatest Coverage among several nodes applies.
type Coverage int

const (
	// CoverageUnknown means that the node knows of no variant of the session.
	CoverageUnknown Coverage = iota
	// CoverageExceeded means that the requested variant is higher, and CoverageSufficient that it is not.
	CoverageExceeded
	CoverageSufficient
)

// GetCoverage returns the Coverage of requested on this node.
func (s *Session) GetCoverage(requested VariantRate) Coverage {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.computeCoverage(requested)
}

func (s *Session) computeCoverage(requested VariantRate) Coverage {
	played, isPlaying := s.expiredVariant, s.isActive && !s.isArriving && s.reserved.IsVariant
	if isPlaying {
		played = s.reserved.GetVariantRate()
	}
	switch {
	case played == VariantRate{}:
		return CoverageUnknown
	case requested.Rendition == played.Rendition || requested.ByteRate <= played.ByteRate:
		return CoverageSufficient
	case isPlaying:
		return CoverageExceeded
	}
	return CoverageUnknown // The viewer may since have switched on a third edge.
}

// recordExpiredVariant updates expiredVariant. An arriving session may not have requested its own variant yet.
func (s *Session) recordExpiredVariant() {
	if s.reserved.IsVariant && (!s.isArriving || s.reserved.Demand.ByteRate > s.expiredVariant.ByteRate) {
		s.expiredVariant = s.reserved.GetVariantRate()
	}
}

// exceedsArrivalClaim reports whether media is a higher variant than the one with which the session has begun to arrive.
func (s *Session) exceedsArrivalClaim(media *Media) bool {
	return s.isActive && s.isArriving && media.IsVariant && media.Demand.ByteRate > s.claim.Demand.ByteRate && media.Rendition != s.reserved.Rendition
}

// MayBeRefusedSwitch reports whether RequestPlaylist would admit media as the variant of an arriving viewer, although it
// would refuse a switch to it, and the session has not played it here. coverage is then the result of GetCoverage.
func (s *Session) MayBeRefusedSwitch(media *Media, now time.Time) (coverage Coverage, mayBeSwitch bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	classified := s.classifyMedia(media, now)
	if !classified.IsVariant || media.Demand.ByteRate <= media.MinDemand.ByteRate || s.isActive && !s.exceedsArrivalClaim(&classified) {
		return CoverageUnknown, false
	}
	increase := media.Demand
	if s.isActive {
		increase = increase.Subtract(s.claim.Demand)
	}
	coverage = s.computeCoverage(media.GetVariantRate())
	return coverage, coverage != CoverageSufficient && !s.table.controller.HasRoomForSwitch(increase)
}
