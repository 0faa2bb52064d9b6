package endurance

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
)

// quantity is something measured. It is flat if it grows by at most absoluteTolerance plus relativeTolerance of its early value.
type quantity struct {
	name                                 string
	absoluteTolerance, relativeTolerance float64
}

var (
	residentMemory  = quantity{"resident MiB", 4, 0.1}
	heapTarget      = quantity{"heap target MiB", 2, 0.1} // A fixed multiple of the live heap.
	diskUsage       = quantity{"data directory MiB", 2, 0.1}
	descriptorCount = quantity{"descriptors", 5, 0}
	goroutineCount  = quantity{"goroutines", 10, 0}
	deliveryDelay   = quantity{"median delay s", 0.05, 0}
	stallCount      = quantity{"stalls", 0, 0}
	playerLatency   = quantity{"latency s", 0.2, 0.1}
	playerHeap      = quantity{"JavaScript heap MiB", 2, 0.1}
)

// minSampleCount gives each of the compared periods three samples.
const minSampleCount = 12

type seriesKey struct {
	subject string
	quantity
}

// history holds samples at equal intervals.
type history map[seriesKey][]float64

func (h history) addSample(subject string, measured quantity, value float64) {
	key := seriesKey{subject, measured}
	h[key] = append(h[key], value)
}

func (h history) listKeys() []seriesKey {
	return slices.SortedFunc(maps.Keys(h), func(a, b seriesKey) int {
		return cmp.Or(cmp.Compare(a.name, b.name), cmp.Compare(a.subject, b.subject))
	})
}

// computeQuarterMedians returns the median of each quarter of samples.
func computeQuarterMedians(samples []float64) (medians [4]float64) {
	for index := range medians {
		if quarter := samples[len(samples)*index/4 : len(samples)*(index+1)/4]; len(quarter) > 0 {
			medians[index] = slices.Sorted(slices.Values(quarter))[len(quarter)/2]
		}
	}
	return medians
}

// checkFlat compares the last quarter of each series with the second. In the first, caches and tables fill.
func (h history) checkFlat() error {
	var failures []error
	for _, key := range h.listKeys() {
		if len(h[key]) < minSampleCount {
			return fmt.Errorf("%s: %s: expected at least %d samples, got %d", key.subject, key.name, minSampleCount, len(h[key]))
		}
		medians := computeQuarterMedians(h[key])
		early, late := medians[1], medians[3]
		if limit := early*(1+key.relativeTolerance) + key.absoluteTolerance; late > limit {
			failures = append(failures, fmt.Errorf("%s: %s grew from %.3f to %.3f, expected at most %.3f; samples: %.4g",
				key.subject, key.name, early, late, limit, h[key]))
		}
	}
	return errors.Join(failures...)
}

func (h history) formatTable() string {
	var table strings.Builder
	fmt.Fprintln(&table, "Median of each quarter, and maximum:")
	for _, key := range h.listKeys() {
		fmt.Fprintf(&table, "%-20s %-20s %8.3f %8.3f\n", key.name, key.subject, computeQuarterMedians(h[key]), slices.Max(h[key]))
	}
	return table.String()
}

func TestCheckFlatSeparatesGrowthFromNoise(t *testing.T) {
	const sampleCount = 120
	for name, test := range map[string]struct {
		computeLatency func(index int) float64
		isFlat         bool
	}{
		"periodic":               {func(index int) float64 { return 0.7 + float64(index%5)/10 }, true},
		"growth during warm-up":  {func(index int) float64 { return float64(min(index, 25)) / 25 }, true},
		"outliers at the end":    {func(index int) float64 { return 0.7 + 5*float64(index/115) }, true},
		"drift of 0.6 s an hour": {func(index int) float64 { return 0.7 + 0.6*float64(index)/sampleCount }, false},
		"permanent step":         {func(index int) float64 { return 0.7 + 0.5*float64(index/100) }, false},
	} {
		recorded := history{}
		for index := range sampleCount {
			recorded.addSample("player", playerLatency, test.computeLatency(index))
		}
		if err := recorded.checkFlat(); (err == nil) != test.isFlat {
			t.Errorf("%s: expected isFlat %t, got error %v", name, test.isFlat, err)
		}
	}
}
