// Package ingestdelay evaluates the nodes' histogram of the time from the start
// of an upload until the node held the segment or part.
package ingestdelay

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/segrelay/segrelay/internal/loadgen/report"
	"github.com/segrelay/segrelay/internal/localcluster"
)

// A key is a prefix and a bucket's upper bound in seconds. Other keys in the
// same map are ignored, so callers can add and subtract buckets with other counters.
const segmentPrefix, partPrefix = "le:", "part le:"

// ReadBuckets returns the cumulative buckets in metrics.
func ReadBuckets(metrics localcluster.Metrics) map[string]float64 {
	buckets := map[string]float64{}
	for keyPrefix, name := range map[string]string{segmentPrefix: "segrelay_ingest_delay_seconds", partPrefix: "segrelay_part_ingest_delay_seconds"} {
		for _, metric := range metrics[name].GetMetric() {
			for _, bucket := range metric.GetHistogram().GetBucket() {
				buckets[fmt.Sprint(keyPrefix, bucket.GetUpperBound())] += float64(bucket.GetCumulativeCount())
			}
		}
	}
	return buckets
}

// BuildHistogram returns the segments in buckets, each at its bucket's upper
// bound less clockOffset, which is the node's clock minus the publisher's.
func BuildHistogram(buckets map[string]float64, clockOffset time.Duration) report.Histogram {
	return convertBuckets(buckets, segmentPrefix, clockOffset)
}

// BuildPartHistogram is BuildHistogram for the parts.
func BuildPartHistogram(buckets map[string]float64, clockOffset time.Duration) report.Histogram {
	return convertBuckets(buckets, partPrefix, clockOffset)
}

func convertBuckets(buckets map[string]float64, keyPrefix string, clockOffset time.Duration) report.Histogram {
	cumulativeCounts := map[time.Duration]int64{report.Infinite: int64(buckets[keyPrefix+"+Inf"])}
	for key, count := range buckets {
		if bound, err := time.ParseDuration(strings.TrimPrefix(key, keyPrefix) + "s"); err == nil {
			cumulativeCounts[bound-clockOffset] = int64(count)
		}
	}
	var histogram report.Histogram
	for _, bound := range slices.Sorted(maps.Keys(cumulativeCounts)) {
		if count := cumulativeCounts[bound] - histogram.Count(); count > 0 {
			histogram.Record(bound, count)
		}
	}
	return histogram
}
