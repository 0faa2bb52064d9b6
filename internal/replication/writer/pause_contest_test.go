package writer

import (
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/replication"
)

func TestCommonPauseDoesNotProlongTheRefusalOfAnOriginThatThenFails(t *testing.T) {
	const pause, silenceTimeout = 10 * time.Second, 2 * time.Second
	for age, expected := range map[time.Duration]bool{time.Second: true, silenceTimeout: false} {
		writer := New(Options{Publisher: "b.1"})
		writer.AddOrigin("origin-1")
		writer.AddOrigin("origin-2")
		writer.RecordDemand(startTime)
		claim, _ := writer.StartClaim("origin-1", startTime)
		claim.Deficit.Overdue = pause
		writer.FinishClaim("origin-1", claim, &replication.ClaimResponse{Refusal: "active", RetryAfter: pause + silenceTimeout, SilentAfter: silenceTimeout}, startTime)
		writer.RecordDemand(startTime.Add(age))
		if claim, _ = writer.StartClaim("origin-2", startTime.Add(age)); claim.IsContested != expected {
			t.Errorf("%v after the refusal: expected IsContested to be %t", age, expected)
		}
	}
}
