package replica

import (
	"fmt"
	"math"
	"reflect"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/cache"
	"github.com/segrelay/segrelay/internal/replication"
	"github.com/segrelay/segrelay/internal/replication/replicationtest"
	"github.com/segrelay/segrelay/internal/segment"
)

// These tests cover limits, expiry and exact boundaries. test/simulation covers the interleavings.

const idleTimeout = time.Minute

var (
	startTime      = time.Unix(1_800_000_000, 0)
	epochA, epochB = segment.Epoch{Counter: 1, Publisher: "a.1"}, segment.Epoch{Counter: 2, Publisher: "b.1"}
)

type testReplica struct {
	*Replica
	disk  replicationtest.MemoryDisk
	state State
	now   time.Time
}

func newTestReplica(maxBytes int64, state State) *testReplica {
	r := &testReplica{disk: replicationtest.MemoryDisk{}, now: startTime}
	r.Replica = New(Options{
		Cache: cache.NewStore(cache.Limits{ListedSegments: 10, RetainedSegments: 20, MaxBytes: maxBytes}), Disk: r.disk,
		SaveState: func(saved State) { r.state = saved }, IdleTimeout: idleTimeout,
	})
	r.RestoreState(state, r.now)
	r.StartSurvey(nil, r.now)
	r.AdvanceRecovery(r.now)
	return r
}

func (r *testReplica) advanceTime(duration time.Duration) {
	for end := r.now.Add(duration); r.now.Before(end); {
		r.now = r.now.Add(replication.TickInterval)
		r.Tick(r.now)
		r.AdvanceRecovery(r.now)
	}
}

func (r *testReplica) uploadSegment(uploaded *segment.Segment) replication.Outcome {
	return r.AcceptUpload(replication.UploadHeader{Epoch: uploaded.Epoch}, uploaded, r.now).Outcome
}

func TestSilenceTimeoutIsTwoSegmentDurations(t *testing.T) {
	r := newTestReplica(0, nil)
	r.uploadSegment(replicationtest.SealSegment(epochA, 100))
	r.advanceTime(11 * time.Second)
	sameID := segment.Epoch{Counter: 2, Publisher: "a.2"}
	for claim, expected := range map[replication.Claim]time.Duration{
		{Epoch: epochB}:                         time.Second,
		{Epoch: epochB, IsFirstOfProcess: true}: time.Second,
		{Epoch: sameID}:                         time.Second,
		{Epoch: sameID, IsFirstOfProcess: true}: 0,
		{Epoch: epochB, IsForced: true}:         0,
	} {
		if response := r.CheckClaim("final", claim, r.now); response.RetryAfter != expected || (response.Refusal == "") != (expected == 0) {
			t.Errorf("%+v: expected a wait of %v, got %+v", claim, expected, response)
		}
	}
	r.advanceTime(time.Second)
	if response := r.CheckClaim("final", replication.Claim{Epoch: epochB}, r.now); response.Refusal != "" {
		t.Errorf("refused after 12 s: %s", response.Refusal)
	}
	if response := r.CheckClaim("final", replication.Claim{Epoch: epochB}, r.now.Add(30*time.Second)); response.Refusal == "" {
		t.Error("an origin that was paused took its own pause for the writer's silence")
	}
}

func TestIdleStreamExpiresButKeepsItsFenceAndNumbering(t *testing.T) {
	r := newTestReplica(0, nil)
	r.uploadSegment(replicationtest.SealSegment(epochB, 100))
	offered := r.BuildInventory("final")
	r.advanceTime(idleTimeout + time.Second)
	if len(r.disk) > 0 || r.options.Cache.Stream("final") != nil {
		t.Fatal("the idle stream still has segments")
	}

	r = newTestReplica(0, r.state)
	if r.ObserveInventory(Neighbor{Name: "peer"}, "final", offered, 0, r.now); r.CountPendingRepairs() > 0 {
		t.Error("the expired segment is copied back from a neighbor")
	}
	if actual := r.uploadSegment(replicationtest.SealSegment(epochA, 101)); actual != replication.OutcomeFenced {
		t.Errorf("an upload of the old epoch is %s", actual)
	}
	if actual := r.BuildInventory("final").Current; actual == nil || actual.MSN != 100 {
		t.Errorf("expected position 100, got %v", actual)
	}
	if r.Tick(r.now.Add(StreamStateRetention + time.Second)); len(r.state) > 0 || len(r.streams) > 0 {
		t.Error("the stream's state outlived StreamStateRetention")
	}
}

func TestDiskFollowsTheCacheLimits(t *testing.T) {
	for maxBytes, expected := range map[int64]int{0: 20, 13*replicationtest.SealSegment(epochA, 100).FrameSize() + 1: 13} {
		r := newTestReplica(maxBytes, nil)
		for msn := uint64(100); msn < 200; msn++ {
			r.uploadSegment(replicationtest.SealSegment(epochA, msn))
		}
		floor := r.BuildInventory("final").Renditions["720p"].Floor
		if len(r.disk) != expected || floor != uint64(200-expected) || r.uploadSegment(replicationtest.SealSegment(epochA, floor-1)) != replication.OutcomeObsolete {
			t.Errorf("MaxBytes %d: %d files and floor %d, expected %d files", maxBytes, len(r.disk), floor, expected)
		}
	}
}

func TestHeadSkipsOnlyAHoleThatStaysOpen(t *testing.T) {
	r := newTestReplica(0, nil)
	for _, msn := range []uint64{100, 102, 105} {
		r.uploadSegment(replicationtest.SealSegment(epochA, msn))
	}
	held := r.options.Cache.Rendition("final", "720p")
	r.advanceTime(holeTimeout / 2)
	if r.uploadSegment(replicationtest.SealSegment(epochA, 101)); held.Head().MSN != 102 || len(held.Window().Segments) != 3 {
		t.Fatalf("expected MSNs 100 to 102 after the hole was filled, got head %d", held.Head().MSN)
	}
	if r.advanceTime(holeTimeout + 2*replication.TickInterval); held.Head().MSN != 105 {
		t.Errorf("head is %d, expected 105", held.Head().MSN)
	}
}

func TestStreamAndRenditionLimitsRefuseOnlyNewOnes(t *testing.T) {
	r := newTestReplica(0, nil)
	r.options.SaveState = func(State) {}
	upload := func(stream, rendition int, msn uint64) replication.Outcome {
		return r.uploadSegment(replicationtest.SealRecord(segment.Record{Stream: fmt.Sprint(stream), Rendition: fmt.Sprint(rendition), Epoch: epochA, MSN: msn}))
	}
	for index := range MaxStreams {
		upload(index, 0, 1)
		upload(0, index%replication.MaxRenditions, 1)
	}
	actual := []replication.Outcome{upload(MaxStreams, 0, 1), upload(0, replication.MaxRenditions, 1), upload(MaxStreams-1, 0, 2), upload(0, replication.MaxRenditions-1, 2)}
	if expected := []replication.Outcome{replication.OutcomeUnavailable, replication.OutcomeUnavailable, replication.OutcomeStored, replication.OutcomeStored}; !reflect.DeepEqual(actual, expected) {
		t.Errorf("expected %v, got %v", expected, actual)
	}
	if r.Tick(r.now.Add(2 * idleTimeout)); upload(MaxStreams, 0, 1) != replication.OutcomeStored || upload(1, replication.MaxRenditions, 1) != replication.OutcomeStored {
		t.Error("expired streams still count against the limits")
	}
}

func TestImplausiblePositionIsIgnored(t *testing.T) {
	for _, number := range []uint64{math.MaxUint64, segment.MaxMSN / 2, segment.MaxMSN/2 - 1, 1 << 47} {
		r := newTestReplica(0, nil)
		r.uploadSegment(replicationtest.SealSegment(epochA, 100))
		expected, epoch := r.BuildInventory("final").Progress, segment.Epoch{Counter: number, Publisher: "z"}
		r.ObservePosition("final", epochA, replication.Position{MSN: number}, r.now)
		r.ObservePosition("final", epochA, replication.Position{MSNs: map[string]uint64{"720p": number}}, r.now)
		r.ObservePosition("final", epoch, replication.Position{}, r.now)
		var offered replication.Inventory
		offered.AddEntry("720p", replication.Entry{MSN: 101, Epoch: epoch})
		r.ObserveInventory(Neighbor{Name: "shield"}, "final", offered, 0, r.now)
		if actual := r.BuildInventory("final").Progress; actual != expected || r.CountPendingRepairs() > 0 || r.state["final"].Progress.Epoch != epochA {
			t.Errorf("%d: expected %+v and no repair, got %+v and %d", number, expected, actual, r.CountPendingRepairs())
		}

		r = newTestReplica(0, State{"final": {Progress: replication.Progress{Epoch: epoch, Earlier: &replication.Position{MSN: 100}}}})
		if response := r.BuildGrant("final", replication.Claim{Epoch: epochB}, r.now); response.Refusal != "" || response.Inventory.Earlier.MSN != 100 {
			t.Errorf("%d in the state file: expected a grant that continues above MSN 100, got %+v", number, response)
		}
	}
}

func TestRestartedOriginGrantsNothingWhileItsPeerMayAnswer(t *testing.T) {
	for contact, expected := range map[Contact]time.Duration{
		ContactRefused: RecoverySurveyTimeout, ContactSilent: silentPeerTimeout, ContactConnected: connectedPeerTimeout,
	} {
		r := newTestReplica(0, nil)
		r.StartSurvey([]Neighbor{{Name: "peer", IsOrigin: true}}, r.now)
		r.ObserveContact("peer", contact, r.now)
		// A pause of this process does not count as the peer's silence.
		r.now = r.now.Add(time.Hour)
		r.AdvanceRecovery(r.now)
		r.advanceTime(expected - replication.TickInterval)
		if r.GetStage() == StageCaughtUp || r.IsRecovered() && r.BeginClaim("final", replication.Claim{Epoch: epochA}, r.now).Refusal == "" {
			t.Errorf("contact %d: ready or granting before %v", contact, expected)
		}
		r.advanceTime(replication.TickInterval)
		if refusal := r.BeginClaim("final", replication.Claim{Epoch: epochA}, r.now).Refusal; r.GetStage() != StageCaughtUp || refusal != "" {
			t.Errorf("contact %d: stage %d and refusal %q after %v", contact, r.GetStage(), refusal, expected)
		}
	}
}

// The node's count of stored segments must cover its count of fetches.
func TestRecoveryStoresEveryCopyBeforeItEvicts(t *testing.T) {
	const offeredCount = 25
	r := newTestReplica(0, nil)
	neighbor, held := Neighbor{Name: "peer", IsOrigin: true}, map[string]*segment.Segment{}
	r.StartSurvey([]Neighbor{neighbor}, r.now)
	var offered replication.Inventory
	for msn := range uint64(offeredCount) {
		sealed := replicationtest.SealSegment(epochA, msn)
		held[sealed.FileName()] = sealed
		offered.AddEntry("720p", replication.DescribeSegment(sealed))
	}
	r.ObservePeerUpdate(neighbor.Name, map[string]replication.Inventory{"final": offered}, true, r.now)
	for r.CountPendingRepairs() > 0 {
		for _, repair := range r.StartRepairs(r.now) {
			r.FinishRepair(repair, held[repair.Entry.FileName], r.now)
		}
	}
	r.AdvanceRecovery(r.now)
	cached := r.options.Cache
	if first, head := cached.Rendition("final", "720p").Range(); cached.StoredCount() != offeredCount || first != 5 || head.MSN != 24 {
		t.Errorf("stored %d and retains MSNs %d to %d, expected %d and 5 to 24", cached.StoredCount(), first, head.MSN, offeredCount)
	}
}

// A writer fills the MSNs between a head and its minimum with gaps, which would supersede the records.
func TestOldDiskGrantsNothingBeforeItHasTheNewestSavedRecord(t *testing.T) {
	r := newTestReplica(0, nil)
	r.StartSurvey([]Neighbor{{Name: "peer", IsOrigin: true}}, r.now)
	r.RestoreSegment(replicationtest.SealSegment(epochA, 100), r.now)
	newest := replicationtest.SealSegment(epochA, 102)
	var offered replication.Inventory
	for _, saved := range []*segment.Segment{replicationtest.SealSegment(epochA, 101), newest} {
		entry := replication.DescribeSegment(saved)
		entry.IsDurable = true
		offered.AddEntry("720p", entry)
	}
	r.ObservePeerUpdate("peer", map[string]replication.Inventory{"final": offered}, true, r.now)
	repairs := r.StartRepairs(r.now)
	for range 20 {
		r.advanceTime(time.Second)
		r.ObservePeerUpdate("peer", nil, false, r.now)
	}
	if r.BeginClaim("final", replication.Claim{Epoch: epochB}, r.now).Refusal == "" {
		t.Fatal("the claim may proceed with the head at MSN 100")
	}
	r.FinishRepair(repairs[0], newest, r.now)
	if refusal := r.BeginClaim("final", replication.Claim{Epoch: epochB}, r.now).Refusal; refusal != "" {
		t.Fatalf("refused with the head at MSN 102: %s", refusal)
	}
}

func TestSegmentThatDoesNotFitIsStoredWithoutAReservation(t *testing.T) {
	first := replicationtest.SealSegment(epochA, 100)
	r := newTestReplica(11*1500, nil)
	for _, test := range []struct {
		stream       string
		size         int
		isOverBudget bool
	}{
		{"final", 1000, false}, {"other", 501, true}, {"other", 500, false}, {"other", 501, true}, {"final", 1000, false},
	} {
		first.Stream = test.stream
		first.MSN++
		sealed, _ := segment.Seal(first.Record, make([]byte, test.size))
		actual := r.AcceptUpload(replication.UploadHeader{Epoch: epochA}, sealed, r.now)
		if actual.Outcome != replication.OutcomeStored || actual.IsOverBudget() != test.isOverBudget || r.ListReservations()["other"] > 11*500 {
			t.Errorf("%+v: got %+v and the reservations %v", test, actual, r.ListReservations())
		}
	}
}

func TestRepairBacklogIsScannedOnceAndFetchedInOrder(t *testing.T) {
	const offeredCount = 50
	r := newTestReplica(0, nil)
	r.uploadSegment(replicationtest.SealSegment(epochA, 100))
	var offered replication.Inventory
	for index := range uint64(offeredCount) {
		offered.AddEntry("720p", replication.DescribeSegment(replicationtest.SealSegment(epochA, 101+index)))
	}
	r.ObserveInventory(Neighbor{Name: "peer", IsOrigin: true}, "final", offered, 0, r.now)
	running, expectedScanAt := r.StartRepairs(r.now), r.now.Add(offeredCount*scanIntervalPerRepair)
	r.uploadSegment(replicationtest.SealSegment(epochA, 100+offeredCount))
	for msn := uint64(101); msn < 100+offeredCount; msn++ {
		if len(running) == 0 || !r.FinishRepair(running[0], replicationtest.SealSegment(epochA, msn), r.now) {
			t.Fatalf("expected the repair of MSN %d first, got %+v", msn, running)
		}
		running = append(running[1:], r.StartRepairs(r.now)...)
	}
	if len(running) > 0 || !r.repairScanAt.Equal(expectedScanAt) {
		t.Errorf("expected no repair of the uploaded segment and the next scan at %v, got %+v and %v", expectedScanAt, running, r.repairScanAt)
	}
}

// copyFromPeer makes the peer offer only record, and deliver it after delay.
func (r *testReplica) copyFromPeer(record *segment.Segment, delay time.Duration) {
	var offered replication.Inventory
	offered.AddEntry(record.Rendition, replication.DescribeSegment(record))
	r.ObservePeerUpdate("peer", map[string]replication.Inventory{record.Stream: offered}, true, r.now)
	r.advanceTime(delay)
	r.FinishRepair(r.StartRepairs(r.now)[0], record, r.now)
}

func TestOldDiskIsNotListedBelowAHole(t *testing.T) {
	r := newTestReplica(0, nil)
	r.StartSurvey([]Neighbor{{Name: "peer", IsOrigin: true}}, r.now)
	r.RestoreSegment(replicationtest.SealSegment(epochA, 100), r.now)
	newest := replicationtest.SealSegment(epochA, 102) // The peer no longer retains MSN 101.
	r.copyFromPeer(newest, RecoveryRepairTimeout+time.Second)
	cached := r.options.Cache.Rendition("final", "720p")
	for deadline := r.now.Add(2 * holeTimeout); cached.Window() == nil && r.now.Before(deadline); {
		r.advanceTime(replication.TickInterval)
	}
	if window := cached.Window(); window == nil || window.Last() != newest {
		t.Fatalf("expected a first playlist that ends with MSN %d, got the head %d", newest.MSN, cached.Head().MSN)
	}
}
