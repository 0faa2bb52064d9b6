package session

import "time"

// UseParts makes the session reserve the requests of a viewer of parts from now on.
func (s *Session) UseParts() { s.usesParts.Store(true) }

// UsesParts reports whether UseParts was called.
func (s *Session) UsesParts() bool { return s.usesParts.Load() }

// IsJoining reports whether the session has requested nothing since its join.
func (s *Session) IsJoining() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.isActive && s.claim.IsJoining
}

// SelectMedia returns media, or media.WithParts for a viewer of parts.
func (s *Session) SelectMedia(media *Media) *Media {
	if media.WithParts != nil && s.usesParts.Load() {
		return media.WithParts
	}
	return media
}

// DescribePart returns the Media of one part of m's segment.
func (m Media) DescribePart(index int, duration time.Duration) Media {
	if m.PartIndex, m.PartDuration = index, duration; m.WithParts != nil {
		m.WithParts = new(m.WithParts.DescribePart(index, duration))
	}
	return m
}

// DescribeOlderPart returns m, which is a part, with IsOlderPart.
func (m Media) DescribeOlderPart() Media {
	if m.IsOlderPart = true; m.WithParts != nil {
		m.WithParts = new(m.WithParts.DescribeOlderPart())
	}
	return m
}

// follows reports whether m is a later part of the segment of previous, or belongs to the next segment.
func (m *Media) follows(previous *Media) bool {
	return m.MSN == previous.MSN+1 || m.MSN == previous.MSN && m.PartIndex > previous.PartIndex
}
