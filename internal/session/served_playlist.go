package session

import "time"

// ServedPlaylist describes a response with a media playlist.
type ServedPlaylist struct {
	Rendition   string
	LastMSN     uint64
	RequestedAt time.Time
}

// servedPlaylists holds the latest ServedPlaylist of a variant, and that of any other rendition.
type servedPlaylists struct{ variant, alternate ServedPlaylist }

func (p *servedPlaylists) selectEntry(media *Media) *ServedPlaylist {
	if media.IsVariant {
		return &p.variant
	}
	return &p.alternate
}

// SetServedPlaylist records the response to a request at requestedAt, whose newest segment is media.
func (s *Session) SetServedPlaylist(media *Media, requestedAt time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.served == nil {
		s.served = &servedPlaylists{}
	}
	*s.served.selectEntry(media) = ServedPlaylist{media.Rendition, media.MSN, requestedAt}
}

// GetServedPlaylist returns the latest record of SetServedPlaylist with the same IsVariant as media, or the zero value.
func (s *Session) GetServedPlaylist(media *Media) ServedPlaylist {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.served == nil {
		return ServedPlaylist{}
	}
	return *s.served.selectEntry(media)
}
