package loadtable

import (
	"cmp"
	"encoding/binary"
	"iter"
	"slices"
	"sync"
	"unique"

	"github.com/cespare/xxhash/v2"
)

// bucketCount divides the members, so that a change copies few of them, and a new parent sends only the buckets that differ.
const bucketCount = 64

// Registration is what an edge says about itself, apart from its load. It need not be in any cluster file.
type Registration struct {
	Zone, URL string
	// IsDisabled is true for an edge that keeps its viewers and gets no new ones. It is in no Totals.
	IsDisabled bool
	// Details travels to every edge without being decoded, so it should be short and change rarely.
	Details string
}

// Member is an edge that reports to the tree.
type Member struct {
	Registration
	IsHealthy bool
}

// zoneKey is the hash of a zone's name.
type zoneKey uint32

func computeZoneKey(name string) zoneKey { return zoneKey(xxhash.Sum64String(name)) }

// member is the stored form of a Member. The zero value is an absent one.
type member struct {
	id        EdgeID
	isHealthy bool
	// version orders two states of one edge that took different paths up the tree. It is 0 on the way down.
	version      uint64
	registration unique.Handle[Registration]
}

func (m member) exists() bool { return m.id != 0 }

func (m member) getZone() zoneKey { return computeZoneKey(m.registration.Value().Zone) }

// isCounted reports whether m is in Totals.HealthyCount.
func (m member) isCounted() bool { return m.isHealthy && !m.registration.Value().IsDisabled }

func compareMemberIDs(a, b member) int { return cmp.Compare(a.id, b.id) }

// bucket is an immutable list of members, sorted by ID. nil is the empty bucket.
type bucket struct {
	members    []member
	digestOnce sync.Once
	digest     uint64
}

func (b *bucket) list() []member {
	if b == nil {
		return nil
	}
	return b.members
}

// replace returns a bucket with members, which is b itself if nothing has changed.
func (b *bucket) replace(members []member) *bucket {
	switch {
	case len(members) == 0:
		return nil
	case slices.Equal(members, b.list()):
		return b
	}
	return &bucket{members: slices.Clone(members)}
}

// getDigest covers everything but the versions.
func (b *bucket) getDigest() uint64 {
	if b == nil {
		return 0
	}
	b.digestOnce.Do(func() {
		var encoded []byte
		for _, m := range b.members {
			encoded = appendRegistration(appendFlag(binary.BigEndian.AppendUint32(encoded, uint32(m.id)), m.isHealthy), m.registration.Value())
		}
		b.digest = xxhash.Sum64(encoded)
	})
	return b.digest
}

// memberSet is a value: a copy is unaffected by later changes, and shares the buckets.
type memberSet [bucketCount]*bucket

func (s *memberSet) find(id EdgeID) member {
	members := s[id%bucketCount].list()
	if index, exists := slices.BinarySearchFunc(members, member{id: id}, compareMemberIDs); exists {
		return members[index]
	}
	return member{}
}

// put sets the member with id, or removes it if replacement is the zero value.
func (s *memberSet) put(id EdgeID, replacement member) {
	editor := setEditor{set: s}
	editor.put(id, replacement)
	editor.commit()
}

func (s *memberSet) count() (count int) {
	for _, b := range s {
		count += len(b.list())
	}
	return count
}

func (s *memberSet) iterate() iter.Seq[member] {
	return func(yield func(member) bool) {
		for _, b := range s {
			for _, m := range b.list() {
				if !yield(m) {
					return
				}
			}
		}
	}
}

// visitChanges calls visit for each member that differs between previous and s. An absent one is the zero value.
func (s *memberSet) visitChanges(previous *memberSet, visit func(before, after member)) {
	for index := range s {
		if s[index] == previous[index] {
			continue
		}
		for before, after := previous[index].list(), s[index].list(); len(before)+len(after) > 0; {
			switch {
			case len(after) == 0 || len(before) > 0 && before[0].id < after[0].id:
				visit(before[0], member{})
				before = before[1:]
			case len(before) == 0 || after[0].id < before[0].id:
				visit(member{}, after[0])
				after = after[1:]
			default:
				if before[0] != after[0] {
					visit(before[0], after[0])
				}
				before, after = before[1:], after[1:]
			}
		}
	}
}

// setEditor copies a bucket once for all consecutive changes to it.
type setEditor struct {
	set     *memberSet
	isOpen  bool
	index   EdgeID
	members []member
}

func (e *setEditor) find(id EdgeID) (index int, exists bool) {
	if !e.isOpen || e.index != id%bucketCount {
		e.commit()
		e.isOpen, e.index = true, id%bucketCount
		e.members = append(e.members[:0], e.set[e.index].list()...)
	}
	return slices.BinarySearchFunc(e.members, member{id: id}, compareMemberIDs)
}

func (e *setEditor) put(id EdgeID, replacement member) {
	switch index, exists := e.find(id); {
	case exists && replacement.exists():
		e.members[index] = replacement
	case exists:
		e.members = slices.Delete(e.members, index, index+1)
	case replacement.exists():
		e.members = slices.Insert(e.members, index, replacement)
	}
}

func (e *setEditor) commit() {
	if e.isOpen {
		e.set[e.index], e.isOpen = e.set[e.index].replace(e.members), false
	}
}

// keepNewestMembers sorts members by ID, and keeps the highest version of each.
func keepNewestMembers(members []member) []member {
	slices.SortFunc(members, func(a, b member) int { return cmp.Or(compareMemberIDs(a, b), cmp.Compare(b.version, a.version)) })
	return slices.CompactFunc(members, func(a, b member) bool { return a.id == b.id })
}
