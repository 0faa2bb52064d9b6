package hls

import (
	"cmp"
	"slices"
)

// Position identifies a part by its segment's MSN and its index in that segment.
type Position struct {
	MSN   uint64
	Index int
}

// Compare orders positions as they are played.
func (p Position) Compare(other Position) int {
	return cmp.Or(cmp.Compare(p.MSN, other.MSN), cmp.Compare(p.Index, other.Index))
}

// Part is one EXT-X-PART.
type Part struct {
	Position
	URI, InitializationURI string
	Duration               float64
}

// ListParts returns the listed parts of the segment msn.
func (m *Media) ListParts(msn uint64) []Part {
	return slices.DeleteFunc(slices.Clone(m.Parts), func(part Part) bool { return part.MSN != msn })
}

// ListsURI reports whether uri is that of a listed segment or part.
func (m *Media) ListsURI(uri string) bool {
	return slices.ContainsFunc(m.Entries, func(entry Entry) bool { return entry.URI == uri }) ||
		slices.ContainsFunc(m.Parts, func(part Part) bool { return part.URI == uri })
}

// GetEnd returns the first position that the playlist does not list.
func (m *Media) GetEnd() Position {
	return Position{m.LastMSN() + 1, len(m.ListParts(m.LastMSN() + 1))}
}
