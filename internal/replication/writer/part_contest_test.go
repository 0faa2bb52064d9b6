package writer

import (
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/replication"
)

func TestRefusalContestsATakeoverOfPartsForTwoSeconds(t *testing.T) {
	for age, expected := range map[time.Duration]bool{time.Second: true, 2 * time.Second: false} {
		writer := New(Options{Publisher: "b.1"})
		writer.AddOrigin("origin-1")
		writer.AddOrigin("origin-2")
		writer.RecordDemand(startTime)
		claim, _ := writer.StartClaim("origin-1", startTime)
		claim.Deficit.PartInterval = 200 * time.Millisecond
		writer.FinishClaim("origin-1", claim, &replication.ClaimResponse{Refusal: "active", RetryAfter: 400 * time.Millisecond, SilentAfter: 8 * time.Second}, startTime)
		writer.RecordDemand(startTime.Add(age))
		if claim, _ = writer.StartClaim("origin-2", startTime.Add(age)); claim.IsContested != expected {
			t.Errorf("%v after the refusal: expected IsContested to be %t", age, expected)
		}
	}
}
