package audience

import (
	"encoding/binary"
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"
)

const (
	// shardCount divides a RuleSet, so that a change resends a small part of it.
	shardCount = 64
	// MaxRuleCount bounds the rules in force of a RuleSet, and separately its lifted revocations.
	MaxRuleCount = 1 << 16
	maxShardSize = MaxRuleCount / shardCount
)

// Rule ends sessions of one subject, or ends or slows one session.
type Rule struct {
	// Version decides between two rules for one subject: the higher one applies.
	Version uint64 `json:"version"`
	// EndsBefore is the order of joins below which sessions end. It is 0 for a revocation that was lifted.
	EndsBefore uint64 `json:"ends_before,omitempty"`
	// ByteRateDivisor is the number of edges among which one session's byte rate is divided, or 0.
	ByteRateDivisor int `json:"byte_rate_divisor,omitempty"`
	// ExpiresAt is in Unix seconds. Zero is never.
	ExpiresAt int64 `json:"expires_at,omitempty"`
}

// Rules holds one Rule per key of a subject or session.
type Rules map[uint64]Rule

// DeleteExpired removes the rules whose time has passed.
func (r Rules) DeleteExpired(now time.Time) {
	maps.DeleteFunc(r, func(_ uint64, rule Rule) bool { return rule.ExpiresAt != 0 && rule.ExpiresAt < now.Unix() })
}

// NewRevocation returns the rule that revokes subject, or with isRevoked false lifts that.
func NewRevocation(subject string, isRevoked bool, version uint64) Rules {
	rule := Rule{Version: version}
	if isRevoked {
		rule.EndsBefore = math.MaxUint64
	}
	return Rules{computeKey(NormalizeSubject(subject)): rule}
}

// RuleSet merges rules from any source in any order. The zero value is empty, and readers take no lock.
type RuleSet struct {
	// OnChange, if set, receives each new version of a shard, in order. It must not modify rules or call the set's writers.
	OnChange func(shardIndex int, rules Rules)

	mu     sync.Mutex
	shards [shardCount]atomic.Pointer[Rules]
}

func (s *RuleSet) getShard(index int) Rules {
	if shard := s.shards[index].Load(); shard != nil {
		return *shard
	}
	return nil
}

// Get returns the rule of key, or the zero Rule.
func (s *RuleSet) Get(key uint64) Rule { return s.getShard(int(key % shardCount))[key] }

func (s *RuleSet) endsSession(key, order uint64) bool { return order < s.Get(key).EndsBefore }

// endsExcessSession applies the rules of a session limit. Origins are upgraded last, and those of earlier releases address a subject instead of a session.
func (s *RuleSet) endsExcessSession(keys SessionKeys) bool {
	return s.endsSession(keys.id, 0) || s.endsSession(keys.streamSubject, keys.getOrder())
}

// Merge adopts the rules whose versions are higher than the known ones. See trimShard for a full shard.
func (s *RuleSet) Merge(rules Rules) {
	s.mu.Lock()
	defer s.mu.Unlock()
	changed := map[int]Rules{}
	for key, rule := range rules {
		if index := int(key % shardCount); rule.Version > s.Get(key).Version {
			if changed[index] == nil {
				changed[index] = maps.Collect(maps.All(s.getShard(index)))
			}
			changed[index][key] = rule
		}
	}
	for index, shard := range changed {
		if trimShard(shard, s.getShard(index)); !maps.Equal(shard, s.getShard(index)) {
			s.replaceShard(index, shard)
		}
	}
}

// MergeWithinLimit is Merge for an operator's new rules. It adds no revocation to a shard that has maxShardSize in force.
// Merge takes twice as many, because a node may learn of new revocations before the restorations that made room for them.
func (s *RuleSet) MergeWithinLimit(rules Rules) {
	accepted := Rules{}
	for key, rule := range rules {
		otherCount := 0
		for otherKey, other := range s.getShard(int(key % shardCount)) {
			if otherKey != key && other.EndsBefore != 0 {
				otherCount++
			}
		}
		if otherCount < maxShardSize || rule.EndsBefore == 0 {
			accepted[key] = rule
		}
	}
	s.Merge(accepted)
}

// trimShard limits each kind of rule in shard, whose last version was previous. It removes the
// temporary rules that expire first, the oldest lifted revocations, and the revocations that previous lacked.
func trimShard(shard, previous Rules) {
	removeExcess := func(limit int, isOfKind func(Rule) bool, getRank func(key uint64) uint64) {
		if len(shard) <= limit {
			return
		}
		var ranked [][2]uint64
		for key, rule := range shard {
			if isOfKind(rule) {
				ranked = append(ranked, [2]uint64{getRank(key), key})
			}
		}
		slices.SortFunc(ranked, func(a, b [2]uint64) int { return slices.Compare(a[:], b[:]) })
		for _, removed := range ranked[:max(len(ranked)-limit, 0)] {
			delete(shard, removed[1])
		}
	}
	removeExcess(maxShardSize, func(r Rule) bool { return r.ExpiresAt != 0 }, func(key uint64) uint64 { return uint64(shard[key].ExpiresAt) })
	removeExcess(maxShardSize, func(r Rule) bool { return r.ExpiresAt == 0 && r.EndsBefore == 0 }, func(key uint64) uint64 { return shard[key].Version })
	removeExcess(2*maxShardSize, func(r Rule) bool { return r.ExpiresAt == 0 && r.EndsBefore != 0 }, func(key uint64) uint64 { return previous[key].EndsBefore })
}

// Expire removes the rules whose time has passed.
func (s *RuleSet) Expire(now time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for index := range shardCount {
		shard := maps.Clone(s.getShard(index))
		if shard.DeleteExpired(now); len(shard) < len(s.getShard(index)) {
			s.replaceShard(index, shard)
		}
	}
}

func (s *RuleSet) replaceShard(index int, shard Rules) {
	if s.shards[index].Store(&shard); s.OnChange != nil {
		s.OnChange(index, shard)
	}
}

// ComputeDigest returns a value that is equal for sets with the same versions of the same subjects' rules.
func (s *RuleSet) ComputeDigest() string {
	var sum uint64
	var buffer [16]byte
	for index := range shardCount {
		for key, rule := range s.getShard(index) {
			sum += xxhash.Sum64(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(buffer[:0], key), rule.Version))
		}
	}
	return formatID(sum)
}

// IncludesRevocations reports whether s has each rule of rules that is in force, or a later version of it.
func (s *RuleSet) IncludesRevocations(rules Rules) bool {
	for key, rule := range rules {
		if rule.EndsBefore > 0 && rule.Version > s.Get(key).Version {
			return false
		}
	}
	return true
}

// List returns every rule.
func (s *RuleSet) List() Rules {
	rules := Rules{}
	for index := range shardCount {
		maps.Copy(rules, s.getShard(index))
	}
	return rules
}
