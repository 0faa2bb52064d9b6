package replica

import (
	"time"

	"github.com/segrelay/segrelay/internal/peer"
	"github.com/segrelay/segrelay/internal/replication"
	"github.com/segrelay/segrelay/internal/segment"
)

// Parts are held only in the cache. They are not saved and are in no inventory: their segment is.

// AcceptPart lists a publisher's part unless its epoch is fenced. The outcome is replication.OutcomeMissingParts
// if the part does not follow what the origin lists.
func (r *Replica) AcceptPart(part *segment.Part, now time.Time) replication.UploadResponse {
	response := replication.UploadResponse{Outcome: replication.OutcomeUnavailable, Incarnation: r.options.Incarnation}
	stream := r.ensureStream(part.Stream, now)
	if stream == nil || !r.IsRecovered() {
		return response
	}
	r.mergeProgress(part.Stream, stream, replication.Progress{Epoch: part.Epoch}, now)
	switch response.Epoch = stream.progress.Epoch; {
	case part.Epoch != stream.progress.Epoch:
		response.Outcome = replication.OutcomeFenced
	case r.StorePart(part, now):
		response.Outcome = replication.OutcomeStored
	default:
		response.Outcome = replication.OutcomeMissingParts
	}
	if response.Outcome == replication.OutcomeStored {
		stream.deliveredAt = now
		stream.lease.ObservePart(part.PartTarget, now)
	}
	return response
}

// ObserveSoleOrigin records the replication.UploadHeader.IsSoleOrigin that accompanied part, unless its epoch is fenced.
func (r *Replica) ObserveSoleOrigin(part *segment.Part, isSoleOrigin bool) {
	if stream := r.streams[part.Stream]; stream != nil && stream.progress.Epoch == part.Epoch {
		stream.isSoleOrigin = isSoleOrigin
	}
}

// AcceptClosure passes each segment of closure whose parts this origin holds to acceptUpload, which calls AcceptUpload.
// The outcome is replication.OutcomeStored only if the origin then holds them all.
func (r *Replica) AcceptClosure(streamName string, closure replication.Closure, acceptUpload func(replication.UploadHeader, *segment.Segment) replication.UploadResponse) replication.UploadResponse {
	response := replication.UploadResponse{Outcome: replication.OutcomeStored, Incarnation: r.options.Incarnation}
	header := replication.UploadHeader{Epoch: closure.Epoch, IsSoleOrigin: closure.IsSoleOrigin}
	for name, lastPartName := range replication.IterateSorted(closure.LastPartNames) {
		if closed := r.assembleSegment(streamName, name, lastPartName, closure.Signatures[name], closure.Epoch); closed == nil {
			response.Outcome = replication.OutcomeMissingParts
		} else if result := acceptUpload(header, closed); result.Outcome != replication.OutcomeStored {
			return result
		}
	}
	return response
}

// assembleSegment returns the segment of epoch that ends with the part lastPartName, or nil if neither it nor its parts are held.
func (r *Replica) assembleSegment(streamName, renditionName, lastPartName, signature string, epoch segment.Epoch) *segment.Segment {
	msn, index, _ := segment.ParsePartName(lastPartName)
	if rendition := r.getRendition(streamName, renditionName); rendition != nil {
		if held := rendition.segments.Find(replication.Entry{MSN: msn, Epoch: epoch}); held != nil && len(held.Parts) == index+1 && held.CountPartsThrough(lastPartName) > 0 {
			return held
		}
	}
	open := r.GetOpenSegment(streamName, renditionName)
	if open.CountPartsThrough(lastPartName) == 0 {
		return nil
	}
	closed, err := open[:index+1].Assemble(epoch)
	if err == nil {
		closed, _ = closed.AttachSignature(signature) // After either error the writer asks for the bodies, and reports its own.
	}
	return closed
}

// StorePart lists a verified part from any source, and reports whether the open segment has it. The progress covers
// its discontinuity sequence, so that a writer who never learns of the part still continues above it.
func (r *Replica) StorePart(part *segment.Part, now time.Time) bool {
	stream := r.streams[part.Stream]
	if stream == nil || !stream.progress.IsPlausible(describeProgress(part)) || !r.options.Cache.InsertPart(part) {
		return false
	}
	r.mergeProgress(part.Stream, stream, describeProgress(part), now)
	return true
}

func describeProgress(part *segment.Part) replication.Progress {
	return replication.Progress{Epoch: part.Epoch, Current: &replication.Position{DiscontinuitySequence: part.DiscontinuitySequence}}
}

// GetOpenSegment returns the held parts of a rendition's open segment. It is safe for concurrent use.
func (r *Replica) GetOpenSegment(streamName, renditionName string) segment.OpenSegment {
	if cached := r.options.Cache.Rendition(streamName, renditionName); cached != nil {
		return cached.OpenSegment()
	}
	return nil
}

// HasParts reports whether a stream's newest media has parts. The owner then passes the neighbors' open parts
// to StorePart before BuildGrant, because they may have listed parts that this origin lacks.
func (r *Replica) HasParts(streamName string) bool {
	if stream := r.options.Cache.Stream(streamName); stream != nil {
		for _, cached := range stream.Renditions {
			if cached.Head().PartTarget > 0 || len(cached.OpenSegment()) > 0 {
				return true
			}
		}
	}
	return false
}

// LacksPartsOf reports whether a node with the given heads holds parts beyond this origin's. It is safe for concurrent use.
func (r *Replica) LacksPartsOf(streamName string, heads peer.Heads) bool {
	for name, own := range peer.DescribeStream(r.options.Cache.Stream(streamName)) {
		if held := heads.Renditions[name]; held.Last == own.Last && held.PartCount > own.PartCount {
			return true
		}
	}
	return false
}

// listOpenSegments returns the replication.ClaimResponse.OpenSegments of a stream.
func (r *Replica) listOpenSegments(streamName string) map[string]segment.OpenSegment {
	openSegments := map[string]segment.OpenSegment{}
	for name := range r.streams[streamName].renditions {
		if open := r.GetOpenSegment(streamName, name); len(open) > 0 {
			openSegments[name] = open
		}
	}
	return openSegments
}
