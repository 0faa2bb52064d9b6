package session

// UseParts makes the session reserve the requests of a viewer of parts from now on.
func (s *Session) UseParts() { s.usesParts.Store(true) }

// SelectMedia returns media, or media.WithParts for a viewer of parts.
func (s *Session) SelectMedia(media *Media) *Media {
	if media.WithParts != nil && s.usesParts.Load() {
		return media.WithParts
	}
	return media
}
