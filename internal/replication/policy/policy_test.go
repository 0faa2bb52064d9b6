package policy

import (
	"fmt"
	"math"
	"reflect"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/segrelay/segrelay/internal/cache"
	"github.com/segrelay/segrelay/internal/segment"
)

// These tests cover limits, expiry and exact boundaries. test/simulation covers the interleavings.

const idleTimeout = time.Minute

var (
	startTime      = time.Unix(1_800_000_000, 0)
	epochA, epochB = segment.Epoch{Counter: 1, Publisher: "a.1"}, segment.Epoch{Counter: 2, Publisher: "b.1"}
)

// memoryDisk is durable at once.
type memoryDisk map[*segment.Segment]bool

func (d memoryDisk) Put(added *segment.Segment)             { d[added] = true }
func (d memoryDisk) Remove(removed *segment.Segment)        { delete(d, removed) }
func (d memoryDisk) IsDurable(target *segment.Segment) bool { return d[target] }

type testReplica struct {
	*Replica
	disk  memoryDisk
	state ReplicaState
	now   time.Time
}

func newTestReplica(maxBytes int64, state ReplicaState) *testReplica {
	r := &testReplica{disk: memoryDisk{}, now: startTime}
	r.Replica = NewReplica(ReplicaOptions{
		Cache: cache.NewStore(cache.Limits{ListedSegments: 10, RetainedSegments: 20, MaxBytes: maxBytes}), Disk: r.disk,
		SaveState: func(saved ReplicaState) { r.state = saved }, IdleTimeout: idleTimeout,
	})
	r.RestoreState(state, r.now)
	r.StartSurvey(nil, r.now)
	r.AdvanceRecovery(r.now)
	return r
}

func (r *testReplica) advanceTime(duration time.Duration) {
	for end := r.now.Add(duration); r.now.Before(end); {
		r.now = r.now.Add(TickInterval)
		r.Tick(r.now)
		r.AdvanceRecovery(r.now)
	}
}

func (r *testReplica) uploadSegment(uploaded *segment.Segment) Outcome {
	return r.AcceptUpload(uploaded.Epoch, uploaded, r.now).Outcome
}

func sealRecord(record segment.Record) *segment.Segment {
	record.Kind = segment.KindMedia
	sealed, err := segment.Seal(record, make([]byte, 1000))
	if err != nil {
		panic(err)
	}
	return sealed
}

func sealSegment(epoch segment.Epoch, msn uint64) *segment.Segment {
	return sealRecord(segment.Record{Stream: "final", Rendition: "720p", Epoch: epoch, MSN: msn, TargetDuration: 6})
}

func TestSilenceTimeoutIsTwoTargetDurations(t *testing.T) {
	r := newTestReplica(0, nil)
	r.uploadSegment(sealSegment(epochA, 100))
	r.advanceTime(11 * time.Second)
	sameID := segment.Epoch{Counter: 2, Publisher: "a.2"}
	for claim, expected := range map[Claim]time.Duration{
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
	if response := r.CheckClaim("final", Claim{Epoch: epochB}, r.now); response.Refusal != "" {
		t.Errorf("refused after 12 s: %s", response.Refusal)
	}
	if response := r.CheckClaim("final", Claim{Epoch: epochB}, r.now.Add(30*time.Second)); response.Refusal == "" {
		t.Error("an origin that was paused took its own pause for the writer's silence")
	}
}

func TestIdleStreamExpiresButKeepsItsFenceAndNumbering(t *testing.T) {
	r := newTestReplica(0, nil)
	r.uploadSegment(sealSegment(epochB, 100))
	offered := r.BuildInventory("final")
	r.advanceTime(idleTimeout + time.Second)
	if len(r.disk) > 0 || r.options.Cache.Stream("final") != nil {
		t.Fatal("the idle stream still has segments")
	}

	r = newTestReplica(0, r.state)
	if r.ObserveInventory(Neighbor{Name: "peer"}, "final", offered, 0, r.now); r.CountPendingRepairs() > 0 {
		t.Error("the expired segment is copied back from a neighbor")
	}
	if actual := r.uploadSegment(sealSegment(epochA, 101)); actual != OutcomeFenced {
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
	for maxBytes, expected := range map[int64]int{0: 20, 8*sealSegment(epochA, 100).FrameSize() + 1: 8} {
		r := newTestReplica(maxBytes, nil)
		for msn := uint64(100); msn < 200; msn++ {
			r.uploadSegment(sealSegment(epochA, msn))
		}
		floor := r.BuildInventory("final").Renditions["720p"].Floor
		if len(r.disk) != expected || floor != uint64(200-expected) || r.uploadSegment(sealSegment(epochA, floor-1)) != OutcomeObsolete {
			t.Errorf("MaxBytes %d: %d files and floor %d, expected %d files", maxBytes, len(r.disk), floor, expected)
		}
	}
}

func TestHeadSkipsOnlyAHoleThatStaysOpen(t *testing.T) {
	r := newTestReplica(0, nil)
	for _, msn := range []uint64{100, 102, 105} {
		r.uploadSegment(sealSegment(epochA, msn))
	}
	held := r.options.Cache.Rendition("final", "720p")
	r.advanceTime(holeTimeout / 2)
	if r.uploadSegment(sealSegment(epochA, 101)); held.Head().MSN != 102 || len(held.Window().Segments) != 3 {
		t.Fatalf("expected MSNs 100 to 102 after the hole was filled, got head %d", held.Head().MSN)
	}
	if r.advanceTime(holeTimeout + 2*TickInterval); held.Head().MSN != 105 {
		t.Errorf("head is %d, expected 105", held.Head().MSN)
	}
}

func TestStreamAndRenditionLimitsRefuseOnlyNewOnes(t *testing.T) {
	r := newTestReplica(0, nil)
	r.options.SaveState = func(ReplicaState) {}
	upload := func(stream, rendition int, msn uint64) Outcome {
		return r.uploadSegment(sealRecord(segment.Record{Stream: fmt.Sprint(stream), Rendition: fmt.Sprint(rendition), Epoch: epochA, MSN: msn}))
	}
	for index := range MaxStreams {
		upload(index, 0, 1)
		upload(0, index%MaxRenditions, 1)
	}
	actual := []Outcome{upload(MaxStreams, 0, 1), upload(0, MaxRenditions, 1), upload(MaxStreams-1, 0, 2), upload(0, MaxRenditions-1, 2)}
	if expected := []Outcome{OutcomeUnavailable, OutcomeUnavailable, OutcomeStored, OutcomeStored}; !reflect.DeepEqual(actual, expected) {
		t.Errorf("expected %v, got %v", expected, actual)
	}
	if r.Tick(r.now.Add(2 * idleTimeout)); upload(MaxStreams, 0, 1) != OutcomeStored || upload(1, MaxRenditions, 1) != OutcomeStored {
		t.Error("expired streams still count against the limits")
	}
}

func TestImplausiblePositionIsIgnored(t *testing.T) {
	r := newTestReplica(0, nil)
	r.uploadSegment(sealSegment(epochA, 100))
	expected := r.BuildInventory("final").Progress
	r.ObservePosition("final", epochA, Position{MSN: math.MaxUint64}, r.now)
	r.ObservePosition("final", segment.Epoch{Counter: math.MaxUint64}, Position{}, r.now)
	if actual := r.BuildInventory("final").Progress; actual != expected {
		t.Errorf("expected %+v, got %+v", expected, actual)
	}
}

func TestProgressDoesNotDependOnOrder(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		observations := rapid.SliceOf(rapid.Custom(func(t *rapid.T) Progress {
			return Progress{
				Epoch:   segment.Epoch{Counter: rapid.Uint64Range(1, 4).Draw(t, "counter")},
				Current: &Position{rapid.Uint64Max(9).Draw(t, "msn"), rapid.Uint64Max(9).Draw(t, "discontinuity sequence")},
			}
		})).Draw(t, "observations")
		var expected, actual, relayed Progress
		for index, shuffled := range rapid.Permutation(observations).Draw(t, "order") {
			expected.merge(observations[index])
			relayed.merge(shuffled)
			actual.merge(relayed)
		}
		if !reflect.DeepEqual(actual, expected) {
			t.Fatalf("expected %+v, got %+v", expected, actual)
		}
	})
}

func newGrantedWriter(response ClaimResponse, disk memoryDisk, spooled ...*segment.Segment) (*Writer, Grant) {
	writer := NewWriter(WriterOptions{Publisher: "a.2", Disk: disk, ListedSegments: 3, RetainedSegments: 7})
	writer.AddOrigin("origin-1")
	writer.AddOrigin("origin-2")
	for _, restored := range spooled {
		writer.RestoreSegment(restored, startTime)
	}
	writer.RecordDemand(startTime)
	claim, _ := writer.StartClaim("origin-1", startTime)
	response.Inventory.adoptEpoch(claim.Epoch)
	writer.FinishClaim("origin-1", claim, &response, startTime)
	grant, _ := writer.GetGrant()
	return writer, grant
}

func TestGrantContinuesAboveKnownHistory(t *testing.T) {
	buildResponse := func(isUnconfirmed bool, head *segment.Segment) ClaimResponse {
		response := ClaimResponse{IsUnconfirmed: isUnconfirmed, Heads: map[string]segment.Record{head.Rendition: head.Record}}
		response.Inventory.AddEntry(head.Rendition, describeSegment(head))
		return response
	}
	spool := []*segment.Segment{sealSegment(epochA, 104), sealSegment(epochA, 105)}
	for name, test := range map[string]struct {
		response ClaimResponse
		spooled  []*segment.Segment
		expected uint64
	}{
		"new stream":                          {ClaimResponse{}, nil, uint64(startTime.Unix())},
		"known stream":                        {buildResponse(false, sealSegment(epochA, 100)), nil, 101},
		"origin reached nobody":               {buildResponse(true, sealSegment(epochA, 100)), nil, uint64(startTime.Unix())},
		"spool confirms the origin's disk":    {buildResponse(true, sealSegment(epochA, 100)), spool, 106},
		"another writer superseded the spool": {buildResponse(false, sealSegment(epochB, 101)), spool, 102},
	} {
		if _, grant := newGrantedWriter(test.response, memoryDisk{}, test.spooled...); grant.MinimumMSN != test.expected {
			t.Errorf("%s: MinimumMSN is %d, expected %d", name, grant.MinimumMSN, test.expected)
		}
	}
}

func TestSavedMSNRequiresTheWholeWindowOnTwoOrigins(t *testing.T) {
	writer, grant := newGrantedWriter(ClaimResponse{}, memoryDisk{})
	var spool []*segment.Segment
	for msn := uint64(1); msn <= 6; msn++ {
		spool = append(spool, sealSegment(grant.Epoch, msn))
		if err := writer.Append(spool[msn-1], startTime); err != nil {
			t.Fatal(err)
		}
	}
	// Each character is one MSN: durable, in memory, or absent.
	observe := func(origin, states string) {
		var inventory Inventory
		for index, state := range states {
			if entry := describeSegment(spool[index]); state != '-' {
				entry.IsDurable = state == 'D'
				inventory.AddEntry("720p", entry)
			}
		}
		writer.ObserveInventory(origin, "incarnation", inventory)
	}
	observe("origin-1", "DDDDDD")
	for states, expected := range map[string]uint64{"DDDDDD": 6, "DDDDDm": 5, "DDD-DD": 3, "DD-DDD": 6, "----DD": 0, "mmmmmm": 0, "------": 0} {
		observe("origin-2", states)
		if actual := writer.BuildStatus().Renditions["720p"].SavedMSN; (actual == nil) != (expected == 0) || actual != nil && *actual != expected {
			t.Errorf("origin-2 holds %s: saved MSN is %v, expected %d", states, actual, expected)
		}
	}
}

func TestPublishedMSNIsNeverBelowSavedMSN(t *testing.T) {
	var inventory Inventory
	previous := describeSegment(sealSegment(epochB, 100))
	previous.IsDurable = true
	inventory.AddEntry("720p", previous)
	writer, grant := newGrantedWriter(ClaimResponse{Inventory: inventory}, memoryDisk{})
	if err := writer.Append(sealSegment(grant.Epoch, 101), startTime); err != nil {
		t.Fatal(err)
	}
	writer.ObserveInventory("origin-1", "incarnation", inventory)
	writer.ObserveInventory("origin-2", "incarnation", inventory)
	expected := RenditionStatus{SealedMSN: new(uint64(101)), PublishedMSN: new(uint64(100)), SavedMSN: new(uint64(100))}
	if actual := writer.BuildStatus().Renditions["720p"]; !reflect.DeepEqual(actual, expected) {
		t.Errorf("expected sealed 101, published 100 and saved 100, got %+v", actual)
	}
}

func TestSpoolIsBoundedAndExpires(t *testing.T) {
	disk := memoryDisk{}
	writer, grant := newGrantedWriter(ClaimResponse{}, disk)
	var sealed *segment.Segment
	for msn := uint64(100); msn < 200; msn++ {
		sealed = sealSegment(grant.Epoch, msn)
		if disk.Put(sealed); writer.Append(sealed, startTime) != nil {
			t.Fatalf("MSN %d was refused", msn)
		}
	}
	if err := writer.Append(sealed, startTime); err == nil || len(disk) != 7 {
		t.Errorf("expected a refusal of the repeated MSN and 7 files, got %v and %d", err, len(disk))
	}
	if writer.TrimSpool(2 * sealed.FrameSize()); len(disk) != 2 {
		t.Errorf("%d files within the byte limit, expected 2", len(disk))
	}
	if writer.ExpireSpool(startTime) || !writer.ExpireSpool(startTime.Add(time.Minute)) || len(disk) > 0 {
		t.Error("expected the spool to expire only after the cutoff has passed its last segment")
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
		r.advanceTime(expected - TickInterval)
		if r.GetStage() == StageCaughtUp || r.IsRecovered() && r.BeginClaim("final", Claim{Epoch: epochA}, r.now).Refusal == "" {
			t.Errorf("contact %d: ready or granting before %v", contact, expected)
		}
		r.advanceTime(TickInterval)
		if refusal := r.BeginClaim("final", Claim{Epoch: epochA}, r.now).Refusal; r.GetStage() != StageCaughtUp || refusal != "" {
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
	var offered Inventory
	for msn := range uint64(offeredCount) {
		sealed := sealSegment(epochA, msn)
		held[sealed.FileName()] = sealed
		offered.AddEntry("720p", describeSegment(sealed))
	}
	r.ObservePeerUpdate(neighbor.Name, map[string]Inventory{"final": offered}, true, r.now)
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
	r.RestoreSegment(sealSegment(epochA, 100), r.now)
	newest := sealSegment(epochA, 102)
	var offered Inventory
	for _, saved := range []*segment.Segment{sealSegment(epochA, 101), newest} {
		entry := describeSegment(saved)
		entry.IsDurable = true
		offered.AddEntry("720p", entry)
	}
	r.ObservePeerUpdate("peer", map[string]Inventory{"final": offered}, true, r.now)
	repairs := r.StartRepairs(r.now)
	r.advanceTime(20 * time.Second)
	if r.BeginClaim("final", Claim{Epoch: epochB}, r.now).Refusal == "" {
		t.Fatal("the claim may proceed with the head at MSN 100")
	}
	r.FinishRepair(repairs[0], newest, r.now)
	if refusal := r.BeginClaim("final", Claim{Epoch: epochB}, r.now).Refusal; refusal != "" {
		t.Fatalf("refused with the head at MSN 102: %s", refusal)
	}
}

func TestSlowWriterIsReplacedOnlyWithThePeersConsent(t *testing.T) {
	claim := Claim{Epoch: epochB}
	startSlowWriter := func() *testReplica {
		r := newTestReplica(0, nil)
		r.uploadSegment(sealSegment(epochA, 100))
		r.advanceTime(12 * time.Second)
		if refusal := r.BeginClaim("final", claim, r.now).Refusal; refusal != "" {
			t.Fatalf("refused although the highest MSN stands still: %s", refusal)
		}
		// Another rendition of the same MSN arrives during the survey.
		r.uploadSegment(sealRecord(segment.Record{Stream: "final", Rendition: "1080p", Epoch: epochA, MSN: 100, TargetDuration: 6}))
		return r
	}
	r := startSlowWriter()
	if refusal := r.ConcludeClaim("final", claim, []ClaimResponse{{}}, r.now).Refusal; refusal != "" {
		t.Errorf("refused with the peer's consent: %s", refusal)
	}
	r = startSlowWriter()
	if r.ConcludeClaim("final", claim, nil, r.now).Refusal == "" {
		t.Fatal("granted without consent, directly after the writer's upload")
	}
	r.advanceTime(12 * time.Second)
	if refusal := r.ConcludeClaim("final", claim, nil, r.now).Refusal; refusal != "" {
		t.Errorf("refused after two target durations without an upload: %s", refusal)
	}
}
