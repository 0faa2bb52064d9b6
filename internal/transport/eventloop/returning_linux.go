package eventloop

import (
	"hash/maphash"
	"net/netip"
	"sync/atomic"
)

// returningViewers recognizes a viewer's next connection before its handshake, so that it does not wait
// among the joins. Each connection that has had a session entitles one more from its address, which a
// flood from that address cannot multiply. A hash collision only loses an entitlement.
type returningViewers struct {
	seed maphash.Seed
	// fingerprints holds 0 or the hash of an address, at the index that the hash selects.
	fingerprints [1 << 16]atomic.Uint32
}

func (r *returningViewers) findSlot(address netip.Addr) (slot *atomic.Uint32, fingerprint uint32) {
	hash := maphash.Comparable(r.seed, address)
	return &r.fingerprints[uint16(hash)], uint32(hash>>32) | 1
}

func (r *returningViewers) addAddress(address netip.Addr) {
	slot, fingerprint := r.findSlot(address)
	slot.Store(fingerprint)
}

// takeAddress removes address and reports whether it was present.
func (r *returningViewers) takeAddress(address netip.Addr) bool {
	slot, fingerprint := r.findSlot(address)
	return slot.CompareAndSwap(fingerprint, 0)
}
