package replication

import "github.com/segrelay/segrelay/internal/segment"

// Closure asks an origin to close the previous writer's open segments from the parts that it holds, so that their bodies
// do not cross the new writer's link. The writer sends the same one to every origin, because they may hold different parts.
type Closure struct {
	Epoch        segment.Epoch `json:"epoch"`
	IsSoleOrigin bool          `json:"sole,omitempty"`
	// LastPartNames names, by rendition, the last part of the segment.
	LastPartNames map[string]string `json:"last_parts"`
}

// OmitPartBodies replaces OpenSegments with OpenRecords if claim permits it. An origin that lacks some of the parts must
// be able to copy the closed segment from its peer, so the bodies stay if only the claimant reaches that origin.
func (r *ClaimResponse) OmitPartBodies(claim Claim, hasAllConsents bool) {
	if !claim.AcceptsOpenRecords || !hasAllConsents && !claim.IsSoleOrigin {
		return
	}
	r.OpenRecords = map[string]segment.Record{}
	for name, open := range r.OpenSegments {
		r.OpenRecords[name] = open.BuildRecord()
	}
	r.OpenSegments = nil
}
