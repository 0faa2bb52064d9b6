package audiencesync

import (
	"encoding/json"
	"fmt"
	"math/bits"
	"net/url"

	"github.com/segrelay/segrelay/internal/audience"
	"github.com/segrelay/segrelay/internal/peer"
)

// These watch topics, followed by /SHARD/BUCKET, carry audience.Rules down the tree.
const revocationTopic, sessionLimitTopic = "revocations", "session-limits"

// A change resends its whole topic, so a shard is divided into a power of two of buckets with about rulesPerBucket rules.
const rulesPerBucket, maxBucketBits = 64, 5

// buildRuleTopics returns the topics of one shard, with nil for each empty bucket.
func buildRuleTopics(prefix string, shardIndex int, rules audience.Rules) peer.Topics {
	var buckets [1 << maxBucketBits]audience.Rules
	bucketBits := min(bits.Len(uint(len(rules)/rulesPerBucket)), maxBucketBits)
	for key, rule := range rules {
		index := key >> (64 - bucketBits) // The low bits select the shard.
		if buckets[index] == nil {
			buckets[index] = audience.Rules{}
		}
		buckets[index][key] = rule
	}
	topics := peer.Topics{}
	for index, bucket := range buckets {
		name := fmt.Sprintf("%s/%d/%d", prefix, shardIndex, index)
		if topics[name] = nil; bucket != nil {
			topics[name], _ = json.Marshal(bucket) // Rules hold only integers.
		}
	}
	return topics
}

// ComputeTopicDigests implements peer.TopicDigester.
func (s *Service) ComputeTopicDigests() url.Values {
	return url.Values{revocationTopic: {s.Revocations.ComputeDigest()}, sessionLimitTopic: {s.Limits.ComputeDigest()}}
}
