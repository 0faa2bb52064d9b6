package audience

import (
	"math"
	"testing"
)

const testShardSize = MaxRuleCount / shardCount

// buildShardRules returns the rules of the subjects first to first+count-1 of shard 0.
func buildShardRules(first, count uint64, buildRule func(index uint64) Rule) Rules {
	rules := Rules{}
	for index := first; index < first+count; index++ {
		rules[index*shardCount] = buildRule(index)
	}
	return rules
}

func TestFullShardOfLimitsDropsTheRuleThatExpiresFirst(t *testing.T) {
	var limits RuleSet
	buildLimit := func(index uint64) Rule { return Rule{Version: 1, EndsBefore: 1, ExpiresAt: int64(1 + index)} }
	limits.Merge(buildShardRules(0, testShardSize, buildLimit))
	limits.Merge(buildShardRules(testShardSize, 1, buildLimit))
	if count := len(limits.List()); count != testShardSize || limits.endsSession(0, 0) || !limits.endsSession(testShardSize*shardCount, 0) {
		t.Errorf("expected %d rules with the newest and without the oldest, got %d", testShardSize, count)
	}
}

func TestLiftedRevocationFreesItsSlot(t *testing.T) {
	var revocations RuleSet
	buildRevoked := func(index uint64) Rule { return Rule{Version: 2*index + 1, EndsBefore: math.MaxUint64} }
	for first := uint64(0); first < 3*testShardSize; first += testShardSize {
		revoked, excess := buildShardRules(first, testShardSize, buildRevoked), buildShardRules(first+testShardSize, 1, buildRevoked)
		revocations.MergeWithinLimit(revoked)
		if revocations.MergeWithinLimit(excess); !revocations.IncludesRevocations(revoked) || revocations.IncludesRevocations(excess) {
			t.Fatalf("from subject %d: expected room for exactly %d revocations", first, testShardSize)
		}
		revocations.Merge(buildShardRules(first, testShardSize, func(index uint64) Rule { return Rule{Version: 2*index + 2} }))
		if revocations.Merge(revoked); revocations.endsSession(first*shardCount, 0) {
			t.Fatalf("an outdated copy revoked subject %d again", first)
		}
	}
	if count := len(revocations.List()); count != testShardSize {
		t.Errorf("expected %d lifted rules, got %d", testShardSize, count)
	}
}
