// Package ingestdelay evaluates the nodes' histogram of the time from the start
// of an upload until the node held the segment.
package ingestdelay

import (
	"fmt"
	"strings"
	"time"

	"github.com/segrelay/segrelay/internal/loadgen"
	"github.com/segrelay/segrelay/internal/localcluster"
)

// A key is keyPrefix and a bucket's upper bound in seconds. Other keys in the
// same map are ignored, so callers can add and subtract buckets with other counters.
const keyPrefix = "le:"

// ReadBuckets returns the cumulative buckets in metrics.
func ReadBuckets(metrics localcluster.Metrics) map[string]float64 {
	buckets := map[string]float64{}
	for _, metric := range metrics["segrelay_ingest_delay_seconds"].GetMetric() {
		for _, bucket := range metric.GetHistogram().GetBucket() {
			buckets[fmt.Sprint(keyPrefix, bucket.GetUpperBound())] += float64(bucket.GetCumulativeCount())
		}
	}
	return buckets
}

// CountSamples returns the number of samples in buckets.
func CountSamples(buckets map[string]float64) int64 { return int64(buckets[keyPrefix+"+Inf"]) }

// FindQuantile returns the upper bound of the bucket that contains the quantile at fraction.
func FindQuantile(buckets map[string]float64, fraction float64) time.Duration {
	rank, bound := fraction*float64(CountSamples(buckets)), loadgen.Infinite
	for key, count := range buckets {
		if delay, err := time.ParseDuration(strings.TrimPrefix(key, keyPrefix) + "s"); err == nil && count >= rank {
			bound = min(bound, delay)
		}
	}
	return bound
}
