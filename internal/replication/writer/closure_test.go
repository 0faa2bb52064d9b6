package writer

import (
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/replication"
	"github.com/segrelay/segrelay/internal/replication/replicationtest"
	"github.com/segrelay/segrelay/internal/segment"
)

func TestWriterSealsNothingUntilAnOriginHasClosedTheOpenSegments(t *testing.T) {
	head, open := replicationtest.SealSegment(epochB, 100).Record, replicationtest.SealSegment(epochB, 101).Record
	open.Parts = make([]segment.PartEntry, 3)
	for outcome, expected := range map[replication.Outcome]bool{replication.OutcomeStored: true, replication.OutcomeMissingParts: false} {
		writer, _ := newGrantedWriter(replication.ClaimResponse{Heads: map[string]segment.Record{"720p": head}, OpenRecords: map[string]segment.Record{"720p": open}}, replicationtest.MemoryDisk{})
		requests := writer.StartClosures(startTime)
		if _, isGranted := writer.GetGrant(); isGranted || len(requests) != 2 || requests[0].LastPartNames["720p"] != open.FormatPartName(2) {
			t.Fatalf("expected no grant and two closures through part 2, got %t and %+v", isGranted, requests)
		}
		writer.FinishClosure(requests[0], &replication.UploadResponse{Outcome: outcome}, startTime)
		now := startTime.Add(ClosureTimeout + time.Millisecond)
		writer.StartClosures(now)
		grant, isGranted := writer.GetGrant()
		claim, isClaiming := writer.StartClaim("origin-1", now)
		if isGranted != expected || isGranted && grant.Heads["720p"].MSN != open.MSN {
			t.Errorf("%s: expected a grant after MSN %d to be %t, got %+v", outcome, open.MSN, expected, grant)
		}
		if isClaiming == expected || isClaiming && (claim.AcceptsOpenRecords || claim.Epoch.Compare(requests[0].Epoch) <= 0) {
			t.Errorf("%s: expected a claim for a higher epoch with bodies to be %t, got %+v", outcome, !expected, claim)
		}
	}
}
