package segment

import "slices"

// HasRendition reports whether m, which may be nil, lists rendition.
func (m *Multivariant) HasRendition(rendition string) bool {
	return m != nil && slices.ContainsFunc(m.Entries, func(entry MultivariantEntry) bool { return entry.Rendition == rendition })
}

// IsWithdrawn reports whether the rendition has left the ladder: r is a gap or an end, and its multivariant playlist omits the
// rendition. No further record need follow r.
func (r *Record) IsWithdrawn() bool {
	return r.Kind != KindMedia && r.Multivariant != nil && !r.Multivariant.HasRendition(r.Rendition)
}
