package catalog

import (
	"github.com/segrelay/segrelay/internal/cache"
	"github.com/segrelay/segrelay/internal/delivery/reply"
	"github.com/segrelay/segrelay/internal/segment"
	"github.com/segrelay/segrelay/internal/session"
)

// PreparedSegment is the memo of a cache.Entry or cache.PartFile.
type PreparedSegment struct {
	*reply.File
	Media session.Media
}

// PrepareSegment returns the memo of entry, which is of segment.KindMedia.
func (c *Catalog) PrepareSegment(entry *cache.Entry) *PreparedSegment {
	return entry.Memo.Load(func() any {
		return &PreparedSegment{reply.NewFile(entry.FileName(), entry.Body, reply.SegmentCacheControl), c.DescribeMedia(&entry.Record)}
	}).(*PreparedSegment)
}

// PreparePart is PrepareSegment for part, which has the given index in its segment.
func (c *Catalog) PreparePart(part *cache.PartFile, index int) *PreparedSegment {
	return part.Memo.Load(func() any {
		media := c.DescribeMedia(part.Record).DescribePart(index, part.Record.PartTarget)
		return &PreparedSegment{reply.NewFile(part.FileName, part.Body, reply.SegmentCacheControl), media}
	}).(*PreparedSegment)
}

func (c *Catalog) DescribeMedia(described *segment.Record) session.Media {
	return session.DescribeMedia(described, c.GetRenditions(described.Stream))
}
