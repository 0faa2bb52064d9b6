// Package replicationtest holds the fixtures that the tests of packages writer and replica share.
package replicationtest

import (
	"time"

	"github.com/segrelay/segrelay/internal/segment"
)

// MemoryDisk is durable at once.
type MemoryDisk map[*segment.Segment]bool

func (d MemoryDisk) Put(added *segment.Segment)             { d[added] = true }
func (d MemoryDisk) Remove(removed *segment.Segment)        { delete(d, removed) }
func (d MemoryDisk) IsDurable(target *segment.Segment) bool { return d[target] }

// SealRecord returns a media segment with a body of 1,000 bytes.
func SealRecord(record segment.Record) *segment.Segment {
	record.Kind = segment.KindMedia
	sealed, err := segment.Seal(record, make([]byte, 1000))
	if err != nil {
		panic(err)
	}
	return sealed
}

// SealSegment returns a 6 s segment of the rendition 720p of the stream final.
func SealSegment(epoch segment.Epoch, msn uint64) *segment.Segment {
	return SealRecord(segment.Record{Stream: "final", Rendition: "720p", Epoch: epoch, MSN: msn, TargetDuration: 6, Duration: 6 * time.Second})
}
