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

// GetDeclaration returns the newest multivariant playlist that lists r's rendition, or nil if there was none.
func (r *Record) GetDeclaration() *Multivariant {
	if r.Multivariant.HasRendition(r.Rendition) {
		return r.Multivariant
	}
	return r.LastDeclaration
}

// InheritDeclaration sets r.LastDeclaration from previous, the preceding record of the rendition, so that a node without the
// earlier records can choose a replacement.
func (r *Record) InheritDeclaration(previous *Record) {
	if r.LastDeclaration = nil; !r.Multivariant.HasRendition(r.Rendition) {
		r.LastDeclaration = previous.GetDeclaration()
	}
}
