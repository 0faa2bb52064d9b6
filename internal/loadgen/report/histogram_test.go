package report

import (
	"encoding/json"
	"math"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"
)

func TestMergedQuantilesBoundTheExactOnes(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		generator := rapid.OneOf(rapid.Int64Range(0, 1e9), rapid.Int64Range(0, int64(maxFiniteSample)), rapid.Just(int64(Infinite)))
		samples := rapid.SliceOfN(generator, 1, 200).Draw(t, "samples")
		var parts [3]Histogram
		for index, sample := range samples {
			parts[index%3].Record(time.Duration(sample), 1)
		}
		tolerance := 1.01
		var merged Histogram
		for _, part := range parts {
			if rapid.Bool().Draw(t, "coarsen") {
				part.Coarsen()
				tolerance = 1.035
			}
			var decoded Histogram
			if content, err := json.Marshal(part); err != nil || json.Unmarshal(content, &decoded) != nil {
				t.Fatalf("round trip failed: %v", err)
			}
			merged.Merge(decoded)
		}
		slices.Sort(samples)
		if merged.Count() != int64(len(samples)) || merged.Max() != time.Duration(slices.Max(samples)) {
			t.Fatalf("expected %d samples up to %d, got %v", len(samples), slices.Max(samples), merged)
		}
		for _, fraction := range []float64{0.5, 0.9, 0.99, 1} {
			expected, actual := float64(samples[int(math.Ceil(fraction*float64(len(samples))))-1]), float64(merged.Quantile(fraction))
			if actual < expected || actual > expected*tolerance+33e3 {
				t.Fatalf("quantile %v: expected %.0f, got %.0f", fraction, expected, actual)
			}
		}
	})
}
