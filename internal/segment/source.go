package segment

import "hash/crc32"

// Source identifies the encoder's segment that a record holds, so that a later process of the publisher can tell where
// its encoder's playlist continues the stream. The zero value identifies nothing.
type Source struct {
	// Number is the media sequence number in the encoder's playlist.
	Number uint64 `json:"number"`
	// Checksum is the CRC-32 of the first Size bytes: the first part, or else the whole segment.
	Size     int    `json:"size"`
	Checksum uint32 `json:"checksum"`
}

// NewSource returns the Source of the encoder's segment with the given number that starts with prefix.
func NewSource(number uint64, prefix []byte) Source {
	return Source{number, len(prefix), crc32.ChecksumIEEE(prefix)}
}

// Matches reports whether s identifies the segment with the given number that starts with prefix.
func (s Source) Matches(number uint64, prefix []byte) bool {
	return s != Source{} && s.Number == number && s.Size >= 0 && s.Size <= len(prefix) && s == NewSource(number, prefix[:s.Size])
}
