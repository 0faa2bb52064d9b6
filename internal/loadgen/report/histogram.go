package report

import (
	"encoding/json"
	"fmt"
	"math"
	"math/bits"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
)

// Infinite is the delay of a segment that never arrived.
const Infinite = time.Duration(math.MaxInt64)

// maxFiniteSample is the largest sample that a Histogram distinguishes from Infinite.
const maxFiniteSample = time.Hour

// Histogram is a mergeable distribution of durations, some of which may be
// Infinite. Quantiles are rounded up by at most 1% or 32 µs. The zero value is
// empty. It is not safe for concurrent use.
type Histogram struct {
	finite        *hdrhistogram.Histogram
	finiteMax     time.Duration
	infiniteCount int64
}

// Record adds count samples of value. A negative value, which a clock offset
// can cause, counts as zero.
func (h *Histogram) Record(value time.Duration, count int64) {
	if value > maxFiniteSample {
		h.infiniteCount += count
		return
	}
	h.recordMicroseconds(max(value, 0).Microseconds(), count)
	h.finiteMax = max(h.finiteMax, value)
}

func (h *Histogram) recordMicroseconds(value, count int64) {
	h.allocateBuckets()
	if err := h.finite.RecordValues(value, count); err != nil {
		panic(fmt.Sprintf("record %d µs in histogram: %v", value, err))
	}
}

func (h *Histogram) allocateBuckets() {
	if h.finite == nil {
		h.finite = hdrhistogram.New(32, maxFiniteSample.Microseconds(), 2)
	}
}

// Merge adds the samples of other.
func (h *Histogram) Merge(other Histogram) {
	if other.finite != nil {
		h.allocateBuckets()
		h.infiniteCount += h.finite.Merge(other.finite)
	}
	h.finiteMax = max(h.finiteMax, other.finiteMax)
	h.infiniteCount += other.infiniteCount
}

// Coarsen rounds every sample up by at most 3%, which shrinks the JSON form to about a third.
func (h *Histogram) Coarsen() {
	if h.finite == nil {
		return
	}
	bars := h.finite.Distribution()
	h.finite.Reset()
	for _, bar := range bars {
		if bar.Count > 0 {
			const keptBitCount = 6
			rounded := bar.To | (1<<max(bits.Len64(uint64(bar.To))-keptBitCount, 0) - 1)
			h.recordMicroseconds(min(rounded, h.finiteMax.Microseconds()), bar.Count)
		}
	}
}

// Count returns the number of samples, infinite ones included.
func (h Histogram) Count() int64 {
	if h.finite == nil {
		return h.infiniteCount
	}
	return h.finite.TotalCount() + h.infiniteCount
}

// InfiniteCount returns the number of infinite samples.
func (h Histogram) InfiniteCount() int64 { return h.infiniteCount }

// Quantile returns the smallest sample that is at least as large as the given
// fraction of all samples. It is zero for an empty Histogram.
func (h Histogram) Quantile(fraction float64) time.Duration {
	if h.Count() == 0 {
		return 0
	}
	rank, finiteCount := max(1, int64(math.Ceil(fraction*float64(h.Count())))), h.Count()-h.infiniteCount
	if rank > finiteCount {
		return Infinite
	}
	microseconds := h.finite.ValueAtPercentile(100 * float64(rank) / float64(finiteCount))
	return min(time.Duration(microseconds+1)*time.Microsecond, h.finiteMax)
}

// Max returns the largest sample.
func (h Histogram) Max() time.Duration {
	if h.infiniteCount > 0 {
		return Infinite
	}
	return h.finiteMax
}

// String lists the usual quantiles.
func (h Histogram) String() string {
	if h.Count() == 0 {
		return "no samples"
	}
	text := fmt.Sprintf("p50 %s, p99 %s, p99.9 %s, max %s (%d samples", FormatDelay(h.Quantile(0.5)),
		FormatDelay(h.Quantile(0.99)), FormatDelay(h.Quantile(0.999)), FormatDelay(h.Max()), h.Count())
	if h.infiniteCount > 0 {
		text += fmt.Sprintf(", %d infinite", h.infiniteCount)
	}
	return text + ")"
}

// FormatDelay formats delay in milliseconds, or as "infinite".
func FormatDelay(delay time.Duration) string {
	if delay == Infinite {
		return "infinite"
	}
	return fmt.Sprintf("%.1f ms", float64(delay)/float64(time.Millisecond))
}

// histogramJSON has the quantiles for readers, and the buckets for merging.
// A quantile is a number of milliseconds or the string "infinite".
type histogramJSON struct {
	Count         int64         `json:"count"`
	InfiniteCount int64         `json:"infinite_count"`
	P50           any           `json:"p50_ms"`
	P99           any           `json:"p99_ms"`
	P999          any           `json:"p999_ms"`
	Max           any           `json:"max_ms"`
	FiniteMax     time.Duration `json:"finite_max_ns"`
	Buckets       string        `json:"hdr,omitempty"`
}

func convertToMilliseconds(value time.Duration) any {
	if value == Infinite {
		return "infinite"
	}
	return float64(value.Microseconds()) / 1000
}

// MarshalJSON implements json.Marshaler.
func (h Histogram) MarshalJSON() ([]byte, error) {
	encoded := histogramJSON{
		Count: h.Count(), InfiniteCount: h.infiniteCount, FiniteMax: h.finiteMax,
		P50: convertToMilliseconds(h.Quantile(0.5)), P99: convertToMilliseconds(h.Quantile(0.99)),
		P999: convertToMilliseconds(h.Quantile(0.999)), Max: convertToMilliseconds(h.Max()),
	}
	if h.finite != nil {
		buckets, err := h.finite.Encode(hdrhistogram.V2CompressedEncodingCookieBase)
		if err != nil {
			return nil, err
		}
		encoded.Buckets = string(buckets)
	}
	return json.Marshal(encoded)
}

// UnmarshalJSON implements json.Unmarshaler.
func (h *Histogram) UnmarshalJSON(data []byte) (err error) {
	var encoded histogramJSON
	if err := json.Unmarshal(data, &encoded); err != nil {
		return err
	}
	*h = Histogram{finiteMax: encoded.FiniteMax, infiniteCount: encoded.InfiniteCount}
	if encoded.Buckets != "" {
		h.finite, err = hdrhistogram.Decode([]byte(encoded.Buckets))
	}
	return err
}
