package peer

import (
	"context"
	"encoding/json"
	"net/http"
	"slices"

	"github.com/segrelay/segrelay/internal/cache"
	"github.com/segrelay/segrelay/internal/segment"
)

// GetProofs returns the unverified proofs of the node's Position in stream.
func (c *Conn) GetProofs(ctx context.Context, stream string) (proofs []segment.Proof, err error) {
	err = c.GetJSON(ctx, "/v1/proofs/"+stream, &proofs)
	return proofs, err
}

func (s *Server) serveProofs(w http.ResponseWriter, r *http.Request) {
	var proofs []segment.Proof
	if stream := s.store.Stream(r.PathValue("stream")); stream != nil {
		for _, rendition := range stream.Renditions {
			proofs = append(proofs, listProofs(rendition.Entries())...)
			if open := rendition.OpenSegment(); len(open) > 0 && open[0].Epoch != rendition.Head().Epoch {
				proofs = append(proofs, open[0].GetProof())
			}
		}
	}
	w.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(w).Encode(proofs)
}

// listProofs returns the proof of the newest signed record of each epoch among one rendition's entries.
func listProofs(entries []*cache.Entry) (proofs []segment.Proof) {
	for _, entry := range slices.Backward(entries) {
		if slices.ContainsFunc(proofs, func(newer segment.Proof) bool { return newer.Epoch == entry.Epoch }) {
			continue
		}
		if proof := entry.GetProof(); proof.Signature != "" {
			proofs = append(proofs, proof)
		}
	}
	return proofs
}

// SelectProvenEntries returns the entries for which a publisher has signed a record of the same rendition and epoch with numbers
// at least as high, and all others. Only the signature of a fetched frame shows that a FileName is genuine.
func SelectProvenEntries(entries []InventoryEntry, verifier segment.Verifier) (proven, unproven []InventoryEntry) {
	type proofKey struct {
		stream, rendition string
		epoch             segment.Epoch
	}
	proofs := map[proofKey]segment.Proof{}
	for _, entry := range entries {
		if entry.Signature != "" && entry.Verify(verifier) == nil {
			proofs[proofKey{entry.Stream, entry.Rendition, entry.Epoch}] = entry.Proof
		}
	}
	for _, entry := range entries {
		if proof, hasProof := proofs[proofKey{entry.Stream, entry.Rendition, entry.Epoch}]; hasProof && entry.MSN <= proof.MSN && entry.DiscontinuitySequence <= proof.DiscontinuitySequence {
			proven = append(proven, entry)
		} else {
			unproven = append(unproven, entry)
		}
	}
	return proven, unproven
}
