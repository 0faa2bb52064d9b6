package peer

import (
	"maps"
	"strings"
	"time"

	"github.com/segrelay/segrelay/internal/cache"
	"github.com/segrelay/segrelay/internal/segment"
)

// meanRecordCount is the number of records over which a Range states its means.
const meanRecordCount = 16

// Range is what a node can deliver of one rendition.
type Range struct {
	// First is the lowest MSN from which the node holds, or can fetch, every record up to Last.
	First uint64 `json:"first"`
	// OlderCount is the distance from First down to the lowest record that the node holds or can fetch. It is 0
	// unless a hole or a fork lies below First.
	OlderCount uint64 `json:"older_count,omitempty"`
	// Last is the node's head, which it holds.
	Last uint64 `json:"last"`
	// Newest is the highest MSN that the node holds or has heard of from above.
	Newest uint64 `json:"newest"`
	// PartCount is the number of held parts after Last, and NewestPartCount that of the known parts after Newest.
	PartCount       int `json:"part_count,omitempty"`
	NewestPartCount int `json:"newest_part_count,omitempty"`
	// ExpiryFloor is the MSN below which playlist entries have expired in an outage, or 0.
	ExpiryFloor uint64 `json:"expiry_floor,omitempty"`
	// ForkedFiles holds, separated by spaces, the file names of the held records that a fetch by MSN does not identify.
	ForkedFiles string `json:"forked_files,omitempty"`
	// Epoch is the head's epoch.
	Epoch segment.Epoch `json:"epoch"`
	// ByteRate, in frame bytes per second of media, and RecordDuration are means over the newest records.
	ByteRate       int64         `json:"byte_rate,omitempty"`
	RecordDuration time.Duration `json:"record_duration,omitempty"`
}

// GetOldest returns the lowest MSN that the node may be able to deliver.
func (r Range) GetOldest() uint64 { return r.First - min(r.OlderCount, r.First) }

// SetOldest sets r.OlderCount, for the present r.First, so that GetOldest returns at most msn.
func (r *Range) SetOldest(msn uint64) { r.OlderCount = r.First - min(msn, r.First) }

// MergeNews raises r.Newest and r.NewestPartCount to those of other.
func (r *Range) MergeNews(other Range) {
	if other.Newest > r.Newest || other.Newest == r.Newest && other.NewestPartCount > r.NewestPartCount {
		r.Newest, r.NewestPartCount = other.Newest, other.NewestPartCount
	}
}

// Catalog maps each existing stream to the ranges of its renditions. A stream that the node does not
// follow has no renditions.
type Catalog map[string]map[string]Range

// BuildCatalog returns the ranges that store holds.
func BuildCatalog(store *cache.Store) Catalog {
	catalog := Catalog{}
	for name, stream := range store.Streams() {
		catalog[name] = DescribeStream(stream)
	}
	return catalog
}

// DescribeStream returns the held range of each rendition of stream, which may be nil.
func DescribeStream(stream *cache.Stream) map[string]Range {
	if stream == nil {
		return nil
	}
	ranges := make(map[string]Range, len(stream.Renditions))
	for name, rendition := range stream.Renditions {
		ranges[name] = describeRendition(rendition)
	}
	return ranges
}

func describeRendition(rendition *cache.Rendition) Range {
	first, head := rendition.Range()
	described := Range{First: first, Last: head.MSN, Newest: head.MSN, ExpiryFloor: rendition.ExpiryFloor(), Epoch: head.Epoch}
	if open := rendition.OpenSegment(); len(open) > 0 && open[0].MSN == head.MSN+1 {
		described.PartCount, described.NewestPartCount = len(open), len(open)
	}
	described.ForkedFiles = strings.Join(rendition.ListForkedFiles(), " ")
	entries := rendition.Entries()
	described.SetOldest(entries[0].MSN)
	entries = entries[max(len(entries)-meanRecordCount, 0):]
	var byteCount int64
	var duration time.Duration
	for _, entry := range entries {
		byteCount, duration = byteCount+entry.FrameSize(), duration+entry.Duration
	}
	if duration > 0 {
		described.ByteRate, described.RecordDuration = int64(float64(byteCount)/duration.Seconds()), duration/time.Duration(len(entries))
	}
	return described
}

// diff returns the streams of c that differ from previous, and nil for each stream that c lacks.
func (c Catalog) diff(previous Catalog) Catalog {
	changes := Catalog{}
	for name, ranges := range c {
		if previousRanges, exists := previous[name]; !exists || !maps.Equal(ranges, previousRanges) {
			changes[name] = ranges
		}
	}
	for name := range previous {
		if _, exists := c[name]; !exists {
			changes[name] = nil
		}
	}
	return changes
}

// apply returns a copy of c with the result of diff applied.
func (c Catalog) apply(changes Catalog) Catalog {
	merged := make(Catalog, len(c))
	maps.Copy(merged, c)
	for name, ranges := range changes {
		if merged[name] = ranges; ranges == nil {
			delete(merged, name)
		}
	}
	return merged
}
