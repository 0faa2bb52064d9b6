package origin

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/segrelay/segrelay/internal/replication"
	"github.com/segrelay/segrelay/internal/segment"
)

// A summary is unsigned and passes through other nodes, so it only tells an origin which node to ask for its proofs.

const (
	summaryInterval = 200 * time.Millisecond
	// maxProofRequestCount bounds the requests that start in one summaryInterval.
	maxProofRequestCount = 32
	// proofTimeout allows for a handshake and a slow link, because nothing waits for the answer.
	proofTimeout = 3 * time.Second
)

// observeSummaries asks, for each stream that the tree reports beyond this origin's progress, one of the reporting nodes for its
// proofs. The choice is random, so that a node that hangs or has no proof hides no other.
func (o *Origin) observeSummaries() {
	summaries := o.options.Server.GetSummaries(true)
	rand.Shuffle(len(summaries), func(i, j int) { summaries[i], summaries[j] = summaries[j], summaries[i] })
	o.mu.Lock()
	defer o.mu.Unlock()
	isRequested := map[string]bool{}
	for _, summary := range summaries {
		reporter := o.neighbors[summary.Name]
		for stream, position := range summary.Positions {
			reported := replication.Position{MSN: position.MSN, DiscontinuitySequence: position.DiscontinuitySequence, MSNs: position.MSNs}
			if reporter != nil && len(isRequested) < maxProofRequestCount && !isRequested[stream] && o.replica.IsAhead(stream, position.Epoch, reported) && segment.ValidateName(stream) == nil {
				isRequested[stream] = true
				o.group.Go(func() {
					if err := o.askProofs(reporter, stream); err != nil {
						o.options.Logger.Debug("a node's position is unproven", "node", reporter.Name, "stream", stream, "error", err)
					}
				})
			}
		}
	}
}

// askProofs tells the replica how far the signed records of stream on a node have advanced.
func (o *Origin) askProofs(asked *neighbor, stream string) error {
	ctx, cancel := context.WithTimeout(asked.ctx, proofTimeout)
	defer cancel()
	conn, err := asked.connection.Connect(ctx)
	if err != nil {
		return err
	}
	proofs, err := conn.GetProofs(ctx, stream)
	for _, proof := range proofs {
		if invalid := proof.Verify(o.options.Verifier); invalid != nil {
			err = invalid
			continue
		}
		o.update(func(now time.Time) { o.replica.ObservePosition(proof.Stream, proof.Epoch, getPosition(proof), now) })
	}
	return err
}

func getPosition(proof segment.Proof) replication.Position {
	return *replication.Entry{MSN: proof.MSN, DiscontinuitySequence: proof.DiscontinuitySequence}.GetPosition(proof.Rendition)
}
