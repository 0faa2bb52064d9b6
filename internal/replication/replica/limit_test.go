package replica

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/replication"
	"github.com/segrelay/segrelay/internal/replication/replicationtest"
	"github.com/segrelay/segrelay/internal/replication/writer"
	"github.com/segrelay/segrelay/internal/segment"
	"github.com/segrelay/segrelay/internal/testutil"
)

// testWriter connects the writer of one stream to origins, which are named by their index.
type testWriter struct {
	*writer.Writer
	stream   string
	origins  []*testReplica
	problems []string
}

// newFilledReplica returns a replica that holds renditionCount renditions of each of streamCount streams, named by their index.
func newFilledReplica(streamCount, renditionCount int) *testReplica {
	r := newTestReplica(0, nil)
	r.options.SaveState = func(State) {}
	for index := range streamCount * renditionCount {
		r.uploadSegment(replicationtest.SealRecord(segment.Record{Stream: fmt.Sprint(index / renditionCount), Rendition: fmt.Sprint(index % renditionCount), Epoch: epochA, MSN: 1}))
	}
	return r
}

// newGrantedWriter returns a writer whose claim every origin has accepted, and which has spooled one segment of rendition 720p.
func newGrantedWriter(t *testing.T, stream string, origins ...*testReplica) *testWriter {
	w := &testWriter{stream: stream, origins: origins}
	w.Writer = writer.New(writer.Options{
		Publisher: "a.2", Disk: replicationtest.MemoryDisk{}, ListedSegments: 10, RetainedSegments: 20,
		ReportLoss: func(message string) { w.problems = append(w.problems, message) },
	})
	for index := range origins {
		w.AddOrigin(fmt.Sprint(index))
	}
	w.RecordDemand(startTime)
	claim, _ := w.StartClaim("0", startTime)
	var response replication.ClaimResponse
	for _, origin := range origins {
		response = origin.AcceptClaim(stream, claim, startTime)
	}
	w.FinishClaim("0", claim, &response, startTime)
	testutil.Must(t, w.Append(replicationtest.SealRecord(segment.Record{Stream: stream, Rendition: "720p", Epoch: claim.Epoch, MSN: 100}), startTime))
	return w
}

// uploadSpool performs the uploads that are due at now, to the origins whose indexes are given.
func (w *testWriter) uploadSpool(now time.Time, originIndexes ...int) {
	origins := map[string]*testReplica{}
	for _, index := range originIndexes {
		origins[fmt.Sprint(index)] = w.origins[index]
		w.ObserveInventory(fmt.Sprint(index), "1", w.origins[index].BuildInventory(w.stream))
	}
	for _, upload := range w.StartUploads(now) {
		response := origins[upload.Origin].AcceptUpload(upload.UploadHeader, upload.Segment, now)
		w.FinishUpload(upload, &response, now)
	}
}

func TestOnlyOneOfTwoNewStreamsGetsTheLastSlot(t *testing.T) {
	for name, originIndexes := range map[string][]int{"both origins answer": {0, 1}, "one origin is down": {1}} {
		origins := []*testReplica{newFilledReplica(MaxStreams-1, 1), newFilledReplica(MaxStreams-1, 1)}
		first, second := newGrantedWriter(t, "first", origins...), newGrantedWriter(t, "second", origins...)
		now := startTime
		for range 3 {
			now = now.Add(time.Second)
			second.uploadSpool(now, originIndexes...)
			first.uploadSpool(now, originIndexes...)
		}
		if err := second.CheckStreamLimit(now); err != nil || second.HasUnpublishedSegment() || len(second.problems) > 0 {
			t.Errorf("%s: expected the stream that uploaded first to be published, got %v and the problems %q", name, err, second.problems)
		}
		if err := first.CheckStreamLimit(now); !errors.Is(err, writer.ErrStreamLimit) || len(first.problems) != 1 {
			t.Errorf("%s: expected ErrStreamLimit and one problem, got %v and %q", name, err, first.problems)
		}
		now = now.Add(2 * idleTimeout)
		origins[1].Tick(now)
		if first.uploadSpool(now, originIndexes...); first.CheckStreamLimit(now) != nil || first.HasUnpublishedSegment() {
			t.Errorf("%s: expected the spool to be published after streams expired, got %v", name, first.CheckStreamLimit(now))
		}
	}
}

func TestStreamIsNotRefusedWhileOneOriginHasRoom(t *testing.T) {
	full, other := newFilledReplica(MaxStreams-1, 1), newFilledReplica(0, 1)
	w := newGrantedWriter(t, "first", full, other)
	newGrantedWriter(t, "second", full).uploadSpool(startTime, 0)
	for second := range 3 {
		now := startTime.Add(time.Duration(second) * time.Second)
		if w.uploadSpool(now, 0, 1); w.CheckStreamLimit(now) != nil || len(w.problems) > 0 {
			t.Fatalf("second %d: expected no refusal, got %v and the problems %q", second, w.CheckStreamLimit(now), w.problems)
		}
	}
}

func TestRenditionAboveTheLimitIsReportedOnce(t *testing.T) {
	w := newGrantedWriter(t, "0", newFilledReplica(1, replication.MaxRenditions))
	for second := range 3 {
		w.uploadSpool(startTime.Add(time.Duration(second)*time.Second), 0)
	}
	if len(w.problems) != 1 || !strings.HasPrefix(w.problems[0], "rendition 720p cannot be published") {
		t.Fatalf("expected one problem that names rendition 720p, got %q", w.problems)
	}
}
