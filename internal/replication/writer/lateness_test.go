package writer

import (
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/replication"
	"github.com/segrelay/segrelay/internal/replication/replicationtest"
	"github.com/segrelay/segrelay/internal/segment"
)

// testLink drives a granted Writer whose encoder supplies one segment per second.
type testLink struct {
	*Writer
	now     time.Time
	nextMSN uint64
}

func newTestLink() *testLink {
	writer, _ := newGrantedWriter(replication.ClaimResponse{}, replicationtest.MemoryDisk{})
	writer.options.RetainedSegments = 61
	writer.ObserveInventory("origin-1", "incarnation", replication.Inventory{})
	writer.ObserveInventory("origin-2", "incarnation", replication.Inventory{})
	return &testLink{Writer: writer, now: startTime}
}

func (l *testLink) appendSegment(t *testing.T) {
	l.nextMSN++
	record := segment.Record{Stream: "final", Rendition: "720p", Epoch: l.epoch, MSN: l.nextMSN, TargetDuration: 1, Duration: time.Second}
	if err := l.Append(replicationtest.SealRecord(record), l.now); err != nil {
		t.Fatal(err)
	}
}

// runUntilReport returns the time until the first report, or 0 if there is none within 30 s. uploadDurations
// is by origin name. No upload finishes during outageDuration, which begins after 3 s.
func (l *testLink) runUntilReport(t *testing.T, uploadDurations map[string]time.Duration, outageDuration time.Duration) time.Duration {
	finishAt := map[Upload]time.Duration{}
	for elapsed := time.Duration(0); elapsed < 30*time.Second; elapsed += replication.TickInterval {
		if l.now = startTime.Add(elapsed); elapsed%time.Second == 0 {
			l.appendSegment(t)
		}
		isOutage := elapsed > 3*time.Second && elapsed < 3*time.Second+outageDuration
		for upload, deadline := range finishAt {
			if elapsed >= deadline && !isOutage {
				delete(finishAt, upload)
				l.FinishUpload(upload, &replication.UploadResponse{Outcome: replication.OutcomeStored, Incarnation: "incarnation"}, l.now)
			}
		}
		for _, upload := range l.StartUploads(l.now) {
			finishAt[upload] = elapsed + uploadDurations[upload.Origin]
		}
		if _, originNames := l.StartLatenessReports(l.now); len(originNames) > 0 {
			return elapsed
		}
	}
	return 0
}

func TestWriterIsLateOnlyWhileItFallsBehindOnEveryOrigin(t *testing.T) {
	const slow, fast = 1500 * time.Millisecond, 900 * time.Millisecond
	for name, test := range map[string]struct {
		first, second, outage time.Duration
		burstLength           int
		expected              time.Duration
	}{
		"both links are slow":      {first: slow, second: slow, expected: 6500 * time.Millisecond},
		"one link is slow":         {first: slow, second: fast},
		"flush after a restart":    {first: fast, second: fast, burstLength: 30},
		"flush after an outage":    {first: fast, second: fast, outage: 10 * time.Second},
		"outage below the timeout": {first: replication.TickInterval, second: replication.TickInterval, outage: 1900 * time.Millisecond},
	} {
		link := newTestLink()
		for range test.burstLength {
			link.appendSegment(t)
		}
		if actual := link.runUntilReport(t, map[string]time.Duration{"origin-1": test.first, "origin-2": test.second}, test.outage); actual != test.expected {
			t.Errorf("%s: first report after %v, expected %v (0 is never)", name, actual, test.expected)
		}
	}
}

func TestReplacedWriterBacksOffWhileItsSuccessorIsLate(t *testing.T) {
	for onTimeDuration, expected := range map[time.Duration]time.Duration{
		minReplacementBackoff - time.Second: maxReplacementBackoff,
		minReplacementBackoff:               minReplacementBackoff,
	} {
		link := newTestLink()
		link.runUntilReport(t, map[string]time.Duration{"origin-1": 1500 * time.Millisecond, "origin-2": time.Hour}, 0)
		successor := replication.Inventory{Progress: replication.Progress{Epoch: segment.Epoch{Counter: link.epoch.Counter + 1, Publisher: "b.1"}}}
		var actual time.Duration
		for ; actual < 2*maxReplacementBackoff; actual += time.Second {
			now := link.now.Add(actual)
			successor.IsWriterLate = actual >= onTimeDuration
			link.ObserveInventory("origin-1", "incarnation", successor)
			link.ObserveInventory("origin-2", "incarnation", successor)
			link.RecordDemand(now)
			claim, isDue := link.StartClaim("origin-1", now)
			if !isDue {
				t.Fatalf("no claim after %v, so a silent successor would not be replaced", actual)
			}
			if claim.LateEpoch == successor.Epoch {
				break
			}
			link.FinishClaim("origin-1", claim, nil, now)
		}
		if actual != expected {
			t.Errorf("successor on time for %v: LateEpoch is set after %v, expected %v", onTimeDuration, actual, expected)
		}
	}
}
