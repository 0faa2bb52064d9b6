package eventloop

import (
	"hash/maphash"
	"net/netip"
	"sync/atomic"
)

// addressSet recognizes a client's next connection before its handshake, so that a viewer does not wait among the
// joins, nor a join among the retries. Each addAddress classifies one more connection from that address, which a
// flood from it cannot multiply. A hash collision only loses an entry.
type addressSet struct {
	seed maphash.Seed
	// fingerprints holds 0 or the hash of an address, at the index that the hash selects.
	fingerprints [1 << 16]atomic.Uint32
}

func newAddressSet() *addressSet { return &addressSet{seed: maphash.MakeSeed()} }

func (s *addressSet) findSlot(address netip.Addr) (slot *atomic.Uint32, fingerprint uint32) {
	hash := maphash.Comparable(s.seed, address)
	return &s.fingerprints[uint16(hash)], uint32(hash>>32) | 1
}

func (s *addressSet) addAddress(address netip.Addr) {
	slot, fingerprint := s.findSlot(address)
	slot.Store(fingerprint)
}

// takeAddress removes address and reports whether it was present.
func (s *addressSet) takeAddress(address netip.Addr) bool {
	slot, fingerprint := s.findSlot(address)
	return slot.CompareAndSwap(fingerprint, 0)
}
