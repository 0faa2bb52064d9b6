package replication

import "github.com/segrelay/segrelay/internal/segment"

// Closure asks an origin to close the previous writer's open segments from the parts that it holds, so that their bodies
// do not cross the new writer's link. The writer sends the same one to every origin, because they may hold different parts.
type Closure struct {
	Epoch        segment.Epoch `json:"epoch"`
	IsSoleOrigin bool          `json:"sole,omitempty"`
	// LastPartNames names, by rendition, the last part of the segment.
	LastPartNames map[string]string `json:"last_parts"`
	// Signatures holds, by rendition, the argument of segment.Segment.AttachSignature.
	Signatures map[string]string `json:"signatures,omitempty"`
}

// OmitPartBodies replaces OpenSegments with OpenRecords if claim permits it. An origin that lacks some of the parts must
// be able to copy the closed segment from its peer, so the bodies stay if only the claimant reaches that origin.
func (r *ClaimResponse) OmitPartBodies(claim Claim, hasAllConsents bool) {
	if !claim.AcceptsOpenRecords || !hasAllConsents && !claim.IsSoleOrigin {
		return
	}
	r.OpenRecords, r.ClosedDigests = map[string]segment.Record{}, map[string]segment.Digest{}
	for name, open := range r.OpenSegments {
		r.OpenRecords[name] = open.BuildRecord()
		if closed, err := open.Assemble(claim.Epoch); err == nil { // After an error the closure fails too, and the writer asks for the bodies.
			r.ClosedDigests[name] = closed.Digest
		}
	}
	r.OpenSegments = nil
}
