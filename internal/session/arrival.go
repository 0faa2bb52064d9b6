package session

import "time"

// A request is a switch only if an edge knows that the viewer's latest segment, on whichever edge, was of a lower variant.
// Any other request for a variant is that of an arriving viewer, and may use the reserve.

// VariantRate is a variant's rendition and its Demand.ByteRate. The zero value is no variant.
type VariantRate struct {
	Rendition string
	ByteRate  float64
}

// GetVariantRate returns the VariantRate of m, which is a variant.
func (m *Media) GetVariantRate() VariantRate { return VariantRate{m.Rendition, m.Demand.ByteRate} }

func (v VariantRate) covers(requested VariantRate) bool {
	return requested.Rendition == v.Rendition || requested.ByteRate <= v.ByteRate
}

// playState is what a node knows of the variant that a session plays. It outlasts the reservation.
type playState struct {
	// variant is that of the latest segment. msn is that of the latest segment outside the audio groups.
	variant VariantRate
	msn     uint64
	// presentAt is the latest request for a variant in a series that began with a segment and has no idle timeout in it.
	// After such a timeout the viewer may have played from another edge, even if its audio has kept the session active.
	presentAt time.Time
	// remoteMSN is the highest argument that RecordRemoteSegment has applied.
	remoteMSN uint64
	// isPinned lasts from SetPinned until the session leaves by a redirect, or is known to have played elsewhere.
	isPinned bool
}

// Coverage compares a requested variant with the one that a session plays, or played last, on one node.
// The greatest Coverage among several nodes applies.
type Coverage int

const (
	// CoverageAbsent means that the node has no evidence.
	CoverageAbsent Coverage = iota
	// CoverageExceededEarlier means that the requested variant is higher than that of an idle session, which can
	// have played since only through its backup edge.
	CoverageExceededEarlier
	// CoverageUnknown means that the session may have played from an edge that has not answered.
	CoverageUnknown
	// CoverageExceeded means that the requested variant is higher than that of a session that is present.
	CoverageExceeded
	// CoverageSufficient means that the requested variant is not higher.
	CoverageSufficient
)

// IsSwitch reports whether c, the greatest Coverage among a session's edges, proves a switch to a higher variant.
func (c Coverage) IsSwitch() bool { return c == CoverageExceededEarlier || c == CoverageExceeded }

// SetPinned records that the session has joined here, and that each of its URLs leads to exactly one edge.
func (s *Session) SetPinned() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.played.isPinned = true
}

// GetCoverage returns the Coverage of requested on this node.
func (s *Session) GetCoverage(requested VariantRate, now time.Time) Coverage {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.computeCoverage(requested, now)
}

func (s *Session) computeCoverage(requested VariantRate, now time.Time) Coverage {
	variant := s.played.variant
	if s.isActive && !s.isArriving && s.reserved.IsVariant {
		variant = s.reserved.GetVariantRate()
	}
	switch {
	case variant == VariantRate{}:
		return CoverageAbsent
	case variant.covers(requested):
		return CoverageSufficient
	case s.isPresent(now):
		return CoverageExceeded
	case s.played.isPinned && now.Sub(s.played.presentAt) <= inactiveRetention: // The backup edge remembers that long.
		return CoverageExceededEarlier
	}
	return CoverageAbsent
}

func (s *Session) isPresent(now time.Time) bool {
	return now.Sub(s.played.presentAt) <= s.getIdleTimeout()
}

// extendPresence takes a request for the playlist of media. A paused player keeps reloading.
func (s *Session) extendPresence(media *Media, now time.Time) {
	if media.IsVariant && s.isPresent(now) {
		s.played.presentAt = now
	}
}

// recordPlayedSegment takes a request for media, a segment of a variant, after s.reserved has been adjusted to it.
func (s *Session) recordPlayedSegment(media *Media, now time.Time) {
	// A session that is arriving or leaving may request its audio, or a lower variant, beside its own.
	if variant := s.reserved.GetVariantRate(); s.isActive && !s.isArriving || !s.played.variant.covers(variant) {
		s.played.variant = variant
	}
	if !media.isInAudioGroup {
		s.played.msn = media.MSN
	}
	if !s.hasMoved {
		s.played.presentAt = now
	}
}

// FindPlayedMSN returns the MSN of the session's latest segment here, or 0 if media is higher than the variant of that segment.
func (s *Session) FindPlayedMSN(media *Media) uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !media.IsVariant || !s.played.variant.covers(media.GetVariantRate()) {
		return 0
	}
	return s.played.msn
}

// RecordRemoteSegment takes the result of FindPlayedMSN on the edge that has redirected a request for the playlist of media.
// Players repeat the URL of a redirect, so each msn applies once, and only if this node has served no later segment.
func (s *Session) RecordRemoteSegment(media *Media, msn uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	isCovered := s.isActive && s.reserved.IsVariant && s.reserved.GetVariantRate().covers(media.GetVariantRate())
	if media.IsVariant && !isCovered && msn > s.played.remoteMSN && msn >= s.played.msn {
		s.played, s.isArriving = playState{variant: media.GetVariantRate(), msn: msn, remoteMSN: msn}, true
	}
}

// exceedsArrivalClaim reports whether the session is active but may be arriving, and media is a higher variant than it has reserved.
func (s *Session) exceedsArrivalClaim(media *Media, now time.Time) bool {
	return s.isActive && (s.isArriving || !s.isPresent(now)) &&
		media.IsVariant && media.Demand.ByteRate > s.claim.Demand.ByteRate && media.Rendition != s.reserved.Rendition
}

// MayBeRefusedSwitch reports whether RequestPlaylist would admit media as the variant of an arriving viewer, although it
// would refuse a switch to it, and the session has not played it here. coverage is then the result of GetCoverage.
func (s *Session) MayBeRefusedSwitch(media *Media, now time.Time) (coverage Coverage, mayBeSwitch bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	classified := s.classifyMedia(media, now)
	if !classified.IsVariant || media.Demand.ByteRate <= media.MinDemand.ByteRate || s.isFixedReload(media) ||
		s.isActive && !s.exceedsArrivalClaim(&classified, now) {
		return CoverageAbsent, false
	}
	increase := media.Demand
	if s.isActive {
		increase = increase.Subtract(s.claim.Demand)
	}
	coverage = s.computeCoverage(media.GetVariantRate(), now)
	return coverage, coverage != CoverageSufficient && !s.table.controller.HasRoomForSwitch(increase)
}
