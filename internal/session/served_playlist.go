package session

import "time"

// ServedPlaylist describes a response with a media playlist.
type ServedPlaylist struct {
	Rendition   string
	LastMSN     uint64
	RequestedAt time.Time
	// LoadedMSN is the segment of Rendition that the player has requested last, or 0.
	LoadedMSN uint64
}

// servedPlaylists holds the latest ServedPlaylist of a variant, and that of any other rendition.
type servedPlaylists struct{ variant, alternate ServedPlaylist }

func (p *servedPlaylists) selectEntry(isVariant bool) *ServedPlaylist {
	if isVariant {
		return &p.variant
	}
	return &p.alternate
}

// SetServedPlaylist records served as the latest playlist of a variant if isVariant, and otherwise of an alternate rendition.
func (s *Session) SetServedPlaylist(isVariant bool, served ServedPlaylist) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.served == nil {
		s.served = &servedPlaylists{}
	}
	*s.served.selectEntry(isVariant) = served
}

// GetServedPlaylist returns the latest record of SetServedPlaylist with the same isVariant, or the zero value.
func (s *Session) GetServedPlaylist(isVariant bool) ServedPlaylist {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.served == nil {
		return ServedPlaylist{}
	}
	return *s.served.selectEntry(isVariant)
}
