package session

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/segrelay/segrelay/internal/admission"
)

// driver calls a table on virtual time. The encoder makes a segment each second, unless stoppedMSN is set.
type driver struct {
	*admission.Controller
	table      *Table
	now        time.Time
	usage      admission.Usage
	tokenCount int
	stoppedMSN uint64
}

func newDriver(limits admission.Limits) *driver {
	d := &driver{Controller: admission.NewController(limits), now: time.Unix(1e9, 0)}
	d.table = NewTable(d.Controller)
	d.advance(time.Second)
	return d
}

func (d *driver) describeMedia(rate float64) *Media {
	media := &Media{
		Rendition: fmt.Sprint(rate), MSN: uint64(d.now.Unix()), IsVariant: true, StreamRate: 1e6, Duration: time.Second,
		Demand: admission.Demand{ByteRate: rate, RequestRate: 1}, MinDemand: admission.Demand{ByteRate: min(rate, 2e4), RequestRate: 1},
	}
	if d.stoppedMSN > 0 {
		media.MSN = d.stoppedMSN
	}
	return media
}

func (d *driver) issueToken() string {
	d.tokenCount++
	return strconv.Itoa(d.tokenCount)
}

// joinStream returns nil unless the viewer is admitted.
func (d *driver) joinStream(highest *Media) *Session {
	if !d.table.Join("final", highest, d.now, d.issueToken) {
		return nil
	}
	return d.table.Find(strconv.Itoa(d.tokenCount))
}

func (d *driver) join(rate float64) *Session { return d.joinStream(d.describeMedia(rate)) }

func (d *driver) adopt() *Session { return d.table.Adopt(d.issueToken(), "final", d.now) }

func (d *driver) reload(session *Session, rate float64) admission.Verdict {
	verdict := session.RequestPlaylist(d.describeMedia(rate), d.now)
	if verdict == admission.Admit {
		session.RecordPlaylist(d.describeMedia(rate), false, d.now)
	}
	return verdict
}

func (d *driver) fetchSegment(session *Session, media *Media, byteCount int) Schedule {
	schedule := session.RequestSegment(media, byteCount, 30*time.Millisecond, d.now)
	if schedule.RetryDelay == 0 {
		session.RecordDelivery(Delivery{IsComplete: true, ByteCount: byteCount, ReadyAt: d.now, StartedAt: d.now, WrittenAt: d.now, EndedAt: d.now})
		d.usage.RequestCount += 2
		d.usage.BytesSent += int64(byteCount)
		d.usage.BytesAcknowledged += int64(byteCount)
	}
	return schedule
}

// play reloads a rendition and, if that is admitted, fetches its newest segment.
func (d *driver) play(session *Session, rate float64) admission.Verdict {
	verdict := d.reload(session, rate)
	if verdict == admission.Admit {
		d.fetchSegment(session, d.describeMedia(rate), int(rate))
	}
	return verdict
}

func (d *driver) advance(duration time.Duration) {
	for range duration / admission.TickInterval {
		d.now = d.now.Add(admission.TickInterval)
		d.table.Tick(d.now, d.usage, func(time.Duration) {})
	}
}

func countAdmissions(isAdmitted func() bool) int {
	count := 0
	for count < 1e4 && isAdmitted() {
		count++
	}
	return count
}

func TestReserveHoldsAFailedEdgesViewersAndNoJoin(t *testing.T) {
	for reserveRatio, expectedReserve := range map[float64]int{2: 200, 1: 100, 0.5: 100, 0.25: 50, 0: 25} {
		d := newDriver(admission.Limits{MaxViewers: 100, ReserveRatio: reserveRatio})
		first := d.join(1e5)
		joinCount := 1 + countAdmissions(func() bool { return d.join(1e5) != nil })
		reserve := countAdmissions(func() bool { return d.reload(d.adopt(), 1e5) == admission.Admit })
		if status := d.GetStatus(); joinCount != 100 || reserve != expectedReserve || status.JoinRoom != -reserve || status.SessionRoom != 0 {
			t.Errorf("ratio %g: expected 100 joins and a reserve of %d, got %d and %d with %+v", reserveRatio, expectedReserve, joinCount, reserve, status)
		}
		if d.play(first, 1e5) != admission.Admit || !d.fetchSegment(d.adopt(), d.describeMedia(1e5), 1e5).IsLowPriority {
			t.Error("expected a full edge to serve an active session, and another one's segment last")
		}
	}
}

func TestBandwidthLimitCountsEachJoinAtItsOwnStreamsRate(t *testing.T) {
	d := newDriver(admission.Limits{MaxBitsPerSecond: 10e6})
	for range 100 {
		d.play(d.join(4e3), 4e3)
	}
	joinCount := countAdmissions(func() bool { return d.join(1e5) != nil })
	if demand := d.GetStatus().DemandBitsPerSecond; joinCount != 8 || demand != 9.6e6 {
		t.Errorf("expected 8 video viewers beside the audio viewers and 9.6 Mbps, got %d and %d", joinCount, demand)
	}
}

func TestSessionEndsWhenItStopsFetchingOrMoves(t *testing.T) {
	d := newDriver(admission.Limits{})
	watching, polling, moving := d.join(1e5), d.join(1e5), d.join(1e5)
	moving.Release(d.now)
	for range 10 {
		d.advance(time.Second)
		d.play(watching, 1e5)
		d.reload(polling, 1e5)
		d.fetchSegment(moving, d.describeMedia(1e5), 1e5)
	}
	if !watching.IsActive() || watching.hasExpired || polling.IsActive() || moving.IsActive() {
		t.Errorf("expected only the watching session to have stayed active, got %+v", d.GetStatus())
	}
	if d.play(polling, 1e5); !polling.IsActive() {
		t.Error("expected a segment request to activate an expired session")
	}
	if d.advance(time.Minute); d.GetStatus().Viewers != 0 || d.table.Find(watching.token) != nil {
		t.Errorf("expected an empty table, got %+v", d.GetStatus())
	}
}

func TestReservationOutlastsAnEncoderOutageAndAPause(t *testing.T) {
	d := newDriver(admission.Limits{MaxViewers: 1})
	session := d.join(1e5)
	d.play(session, 1e5)
	d.stoppedMSN = uint64(d.now.Unix())
	for _, seconds := range []time.Duration{3, 4, 8, 15, 15, 15} {
		d.advance(seconds * time.Second)
		d.reload(session, 1e5)
	}
	d.stoppedMSN = 0
	d.play(session, 1e5)
	d.now = d.now.Add(time.Minute)
	if d.advance(10 * time.Second); d.join(1e5) != nil || session.hasExpired {
		t.Error("expected the session to keep the only reservation")
	}
}

func TestOnlySwitchesUpAreHeldBack(t *testing.T) {
	d := newDriver(admission.Limits{MaxBitsPerSecond: 8e6}) // With its reserve, 1.25 MB a second.
	var sessions []*Session
	for index := range 10 {
		sessions = append(sessions, d.join(1e5))
		d.play(sessions[index], 1e5)
	}
	for index, step := range []struct {
		session    int
		rate       float64
		isAdmitted bool
	}{{0, 3e5, true}, {1, 3e5, false}, {1, 1e5, true}, {1, 2e4, true}, {1, 1e5, true}, {0, 3e5, true}} {
		if verdict := d.play(sessions[step.session], step.rate); (verdict == admission.Admit) != step.isAdmitted {
			t.Errorf("step %d: got verdict %d", index, verdict)
		}
	}
}

func TestArrivingViewerIsNeverTakenForASwitch(t *testing.T) {
	d := newDriver(admission.Limits{MaxBitsPerSecond: 8e6})
	audio := d.describeMedia(1e4)
	audio.IsVariant = false
	for _, expected := range []admission.Verdict{admission.Admit, admission.RefuseFull} {
		session := d.adopt()
		session.RequestPlaylist(audio, d.now)
		if actual := d.play(session, 1e6); actual != expected {
			t.Errorf("expected verdict %d for the video after the audio, got %d", expected, actual)
		}
	}
}

func TestOnlyALowerVariantReplacesTheReservation(t *testing.T) {
	for isVariant, expectedDemand := range map[bool]int64{false: 8 * 75e4, true: 8 * 2e4} {
		d := newDriver(admission.Limits{})
		session := d.join(75e4)
		d.play(session, 75e4)
		for range 4 {
			d.advance(time.Second)
			lower := d.describeMedia(2e4)
			lower.IsVariant = isVariant
			d.fetchSegment(session, lower, 2e4)
		}
		if actual := d.GetStatus().DemandBitsPerSecond; actual != expectedDemand {
			t.Errorf("isVariant %v: expected a demand of %d, got %d", isVariant, expectedDemand, actual)
		}
	}
}

func TestSegmentsAreDueWhenTheBufferEmpties(t *testing.T) {
	d := newDriver(admission.Limits{})
	session, start := d.join(1e5), d.now
	d.reload(session, 1e5)
	var dueTimes []time.Duration
	for index := range uint64(3) {
		media := d.describeMedia(1e5)
		media.MSN += index - 2
		schedule := d.fetchSegment(session, media, 1e5)
		if dueTimes = append(dueTimes, schedule.DueAt.Sub(start)); schedule.IsLowPriority {
			t.Errorf("segment %d: got %+v", index, schedule)
		}
		d.advance(250 * time.Millisecond)
	}
	if expected := []time.Duration{time.Second, 0, time.Second}; !slices.Equal(dueTimes, expected) {
		t.Errorf("expected the first three segments to be due at %v, got %v", expected, dueTimes)
	}
}

func TestPauseAfterAnOutageLeavesNoBuffer(t *testing.T) {
	d := newDriver(admission.Limits{})
	session := d.join(1e5)
	d.play(session, 1e5)
	d.stoppedMSN = uint64(d.now.Unix())
	d.advance(3 * time.Second)
	d.reload(session, 1e5)
	d.stoppedMSN, d.now = 0, d.now.Add(7*time.Second)
	if actual := d.fetchSegment(session, d.describeMedia(1e5), 1e5).DueAt; !actual.Equal(d.now) {
		t.Errorf("expected the segment to be due at once, got a delay of %v", actual.Sub(d.now))
	}
}

func TestOlderPartsAreDueByTheViewersBuffer(t *testing.T) {
	const partDuration = 200 * time.Millisecond
	d := newDriver(admission.Limits{})
	session := d.join(1e5)
	var actual []int
	for index := range 10 {
		media := d.describeMedia(1e5)
		media.MSN += uint64(index / 5)
		part := media.DescribePart(index%5, partDuration)
		if index < 9 {
			part = part.DescribeOlderPart()
		}
		actual = append(actual, int(d.fetchSegment(session, &part, 2e4).DueAt.Sub(d.now)/partDuration))
	}
	// Playback may start at the last part of the first segment. The newest part is due at once.
	if expected := []int{-5, -5, -5, -5, -5, -5, -4, -3, -2, 0}; !slices.Equal(actual, expected) {
		t.Errorf("expected the parts to be due after %v part durations, got %v", expected, actual)
	}
}

func TestTokenRateIsCapped(t *testing.T) {
	d := newDriver(admission.Limits{})
	session := d.join(1e6)
	isServed := func() bool { return d.fetchSegment(session, d.describeMedia(1e6), 1e6).RetryDelay == 0 }
	burst := countAdmissions(isServed)
	d.advance(2 * time.Second)
	if sustained := countAdmissions(isServed); burst != 68 || sustained != 6 {
		t.Errorf("expected a burst of 64 MiB and then three times the stream's rate, got %d and %d segments of 1 MB", burst, sustained)
	}
}

// measureCPU plays viewerCount viewers of 100 kB a second for 5 s on a CPU for 1,000, and returns their sessions.
func (d *driver) measureCPU(viewerCount int) []*Session {
	sessions := make([]*Session, viewerCount)
	for index := range sessions {
		sessions[index] = d.adopt()
	}
	for range 5 {
		for _, session := range sessions {
			d.play(session, 1e5)
			d.usage.BusyTime += time.Millisecond
		}
		d.advance(time.Second)
	}
	return sessions
}

func TestRequestsCountAgainstTheCPU(t *testing.T) {
	counts := map[float64]int{}
	for _, requestRate := range []float64{2, 10} { // Whole segments, and five parts a second.
		d := newDriver(admission.Limits{IsMeasured: true})
		d.measureCPU(200)
		d.advance(time.Minute)
		media := d.describeMedia(1e5)
		media.Demand.RequestRate = requestRate
		counts[requestRate] = countAdmissions(func() bool { return d.adopt().RequestPlaylist(media, d.now) == admission.Admit })
	}
	if counts[2] < 880 || counts[2] > 900 || counts[10] > counts[2]*6/10 {
		t.Errorf("expected an idle edge to remember room for 880 to 900 viewers, and for far fewer viewers of parts, got %v", counts)
	}
}

func TestJoinFloodDoesNotHoldBackSwitches(t *testing.T) {
	d := newDriver(admission.Limits{IsMeasured: true})
	sessions := d.measureCPU(200)
	for range 24 {
		countAdmissions(func() bool { return d.join(3e5) != nil })
		d.advance(admission.TickInterval)
	}
	for index, session := range sessions {
		if d.play(session, 5e5) != admission.Admit {
			t.Fatalf("expected every switch to be admitted, got %d with %+v", index, d.GetStatus())
		}
	}
}

func TestTotalsReturnToZero(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		d := newDriver(admission.Limits{MaxViewers: 5, MaxBitsPerSecond: 2e7, IsMeasured: rapid.Bool().Draw(t, "isMeasured")})
		sessions := []*Session{d.adopt()}
		drawRate := func(t *rapid.T) float64 { return rapid.SampledFrom([]float64{0, 1e4, 1e5, 75e4}).Draw(t, "rate") }
		drawSession := func(t *rapid.T) *Session { return rapid.SampledFrom(sessions).Draw(t, "session") }
		t.Repeat(map[string]func(*rapid.T){
			"join": func(t *rapid.T) {
				if session := d.join(drawRate(t)); session != nil {
					sessions = append(sessions, session)
				}
			},
			"adopt":   func(*rapid.T) { sessions = append(sessions, d.adopt()) },
			"fetch":   func(t *rapid.T) { d.fetchSegment(drawSession(t), d.describeMedia(drawRate(t)), 1e4) },
			"reload":  func(t *rapid.T) { d.reload(drawSession(t), drawRate(t)) },
			"release": func(t *rapid.T) { drawSession(t).Release(d.now) },
			"advance": func(t *rapid.T) {
				d.advance(rapid.SampledFrom([]time.Duration{125e6, 1e9, 5e9, 40e9}).Draw(t, "duration"))
			},
			"": func(t *rapid.T) {
				var activeCount int
				var demand float64
				for _, session := range sessions {
					if session.isActive {
						activeCount, demand = activeCount+1, demand+8*session.claim.Demand.ByteRate
					}
				}
				if status := d.GetStatus(); status.Viewers != activeCount || activeCount > 7 || status.DemandBitsPerSecond != int64(demand+0.5) {
					t.Fatalf("expected %d viewers, at most 7, with a demand of %.0f, got %+v", activeCount, demand, status)
				}
			},
		})
		d.advance(time.Minute)
		if status := d.GetStatus(); status.Viewers != 0 || d.table.sessions.count.Load() != 0 {
			t.Fatalf("expected no session, got %+v", status)
		}
	})
}

func TestJoinsThatFetchNothingLeaveNoStateAndDisplaceNobody(t *testing.T) {
	d := newDriver(admission.Limits{IsMeasured: true})
	d.measureCPU(200)
	joinCount := countAdmissions(func() bool { return d.join(3e5) != nil })
	if verdict := d.play(d.adopt(), 3e5); verdict != admission.Admit || d.GetStatus().IsLate {
		t.Errorf("expected room for a viewer from another edge beside %d joins, got verdict %d with %+v", joinCount, verdict, d.GetStatus())
	}
	if d.advance(2 * minIdleTimeout); d.table.sessions.count.Load() != 201 || d.join(3e5) == nil {
		t.Errorf("expected room, and only the 201 sessions that have fetched media, got %d with %+v", d.table.sessions.count.Load(), d.GetStatus())
	}
}

func TestConcurrentJoinsFillALimitExactly(t *testing.T) {
	d := newDriver(admission.Limits{MaxViewers: 500})
	var group sync.WaitGroup
	var tokenCount atomic.Int64
	for range 8 {
		group.Go(func() {
			for range 200 {
				d.table.Join("final", d.describeMedia(1e5), d.now, func() string { return fmt.Sprint(tokenCount.Add(1)) })
			}
		})
	}
	if group.Wait(); tokenCount.Load() != 500 || d.GetStatus().Viewers != 500 {
		t.Errorf("expected 500 sessions, got %d with %+v", tokenCount.Load(), d.GetStatus())
	}
}

// playBehindProxy plays 100 kB a second for 10 s, over lines that take getInterval for each segment. TCP sees no queue.
func (d *driver) playBehindProxy(sessions []*Session, getInterval func(index int, elapsed time.Duration) time.Duration) (wasLate bool) {
	start, nextMSNs, requestTimes := d.now, make([]uint64, len(sessions)), make([]time.Time, len(sessions))
	for d.now.Sub(start) < 10*time.Second {
		for index, session := range sessions {
			media := d.describeMedia(1e5)
			if nextMSNs[index] = cmp.Or(nextMSNs[index], media.MSN-2); d.now.Before(requestTimes[index]) || nextMSNs[index] > media.MSN {
				continue
			}
			d.reload(session, 1e5)
			media.MSN, requestTimes[index] = nextMSNs[index], d.now.Add(getInterval(index, d.now.Sub(start)))
			d.fetchSegment(session, media, 1e5)
			nextMSNs[index]++
		}
		d.advance(admission.TickInterval)
		wasLate = wasLate || d.GetStatus().IsLate
	}
	return wasLate
}

func TestOnlyASharedSlowdownBehindAProxyMakesTheNodeLate(t *testing.T) {
	for _, test := range []struct {
		name string
		// The first slowCount of 40 viewers need 1.5 s for a segment from slowFrom on.
		slowCount int
		slowFrom  time.Duration
		expected  bool
	}{
		{"all lines are slow from the start", 40, 0, false},
		{"a third of the lines slow down", 13, 3 * time.Second, false},
		{"all lines slow down", 40, 3 * time.Second, true},
	} {
		d := newDriver(admission.Limits{IsMeasured: true})
		var sessions []*Session
		for range 40 {
			sessions = append(sessions, d.join(1e5))
		}
		actual := d.playBehindProxy(sessions, func(index int, elapsed time.Duration) time.Duration {
			if index < test.slowCount && elapsed >= test.slowFrom {
				return 1500 * time.Millisecond
			}
			return 100 * time.Millisecond
		})
		if actual != test.expected || sessions[0].GetMoveReason() != admission.MoveNone {
			t.Errorf("%s: expected lateness %t that spares the oldest session, got %t", test.name, test.expected, actual)
		}
	}
}

func TestViewerWhoFitsNowhereStepsDownBeforeItIsRefused(t *testing.T) {
	d := newDriver(admission.Limits{IsMeasured: true})
	d.measureCPU(200)
	countAdmissions(func() bool { return d.reload(d.adopt(), 1e5) == admission.Admit })
	session := d.adopt()
	actual := []admission.Verdict{d.reload(session, 3e5)}
	session.ReserveLowestRendition(d.now)
	for _, rate := range []float64{3e5, 1e5, 2e4, 1e5} {
		actual = append(actual, d.play(session, rate))
	}
	if expected := []admission.Verdict{admission.RefuseFull, admission.StepDown, admission.StepDown, admission.Admit, admission.RefuseSwitch}; !slices.Equal(actual, expected) {
		t.Errorf("expected the verdicts %v, got %v", expected, actual)
	}
	countAdmissions(func() bool {
		session := d.adopt()
		return d.reload(session, 2e4) == admission.Admit || session.ReserveLowestRendition(d.now)
	})
	// The CPU carries about 3,100 viewers of the lowest rendition.
	if count := d.GetStatus().Viewers; count < 2000 || count > 3100 {
		t.Errorf("expected refusals to begin between 2,000 and 3,100 viewers, got %d", count)
	}
}

func TestNodeAlwaysTakesBackAViewerThatItHasMoved(t *testing.T) {
	d := newDriver(admission.Limits{IsMeasured: true})
	d.measureCPU(200)
	moved := d.adopt()
	d.play(moved, 1e5)
	moved.Release(d.now)
	isAdmitted := func(session *Session) bool {
		return d.reload(session, 2e4) == admission.Admit || session.ReserveLowestRendition(d.now)
	}
	if countAdmissions(func() bool { return isAdmitted(d.adopt()) }); !isAdmitted(moved) {
		t.Error("expected the moved session to be admitted with its lowest rendition")
	}
}

func TestNodeIsOnTimeAgainWhenItsViewersKeepUp(t *testing.T) {
	d := newDriver(admission.Limits{IsMeasured: true})
	var sessions []*Session
	for range 40 {
		sessions = append(sessions, d.join(1e5))
	}
	// These players ignore step-downs, so the demand stays above the capacity that the slowdown has shown.
	wasLate := d.playBehindProxy(sessions, func(_ int, elapsed time.Duration) time.Duration {
		return map[bool]time.Duration{false: 100 * time.Millisecond, true: 1500 * time.Millisecond}[elapsed > 3*time.Second]
	})
	d.playBehindProxy(sessions, func(int, time.Duration) time.Duration { return 100 * time.Millisecond })
	if status := d.GetStatus(); !wasLate || status.IsLate {
		t.Errorf("expected lateness that ends, got %t and %+v", wasLate, status)
	}
}

// A player reloads its playlist beside its downloads, and changes the rendition only after them.
func TestListedMediaKeepsItsPriorityAfterAStepDownWasAnnounced(t *testing.T) {
	d := newDriver(measuredLimits)
	session := d.join(1e5)
	d.play(session, 1e5)
	session.action.Store(int32(admission.ActionStepDown))
	if verdict, schedule := d.reload(session, 1e5), d.fetchSegment(session, d.describeMedia(1e5), 1e5); verdict != admission.StepDown || schedule.IsLowPriority {
		t.Errorf("expected a step-down and the normal priority, got %v and %+v", verdict, schedule)
	}
}

func TestViewerWhoStepsDownOwesNothingForItsHigherRendition(t *testing.T) {
	var counter byteCounter
	now, high, low := time.Unix(1e9, 0), byteLimit{rate: 2e6, burst: 28e6}, byteLimit{rate: 2.5e5, burst: 3.5e6}
	for range 8 {
		counter.chargeBytes(8e5, high, now)
	}
	if delay := counter.chargeBytes(1e5, low, now.Add(time.Millisecond)); delay != 0 {
		t.Errorf("expected no delay after 8 segments of a burst of 35, got %v", delay)
	}
}

func TestVideoIsNotChargedAtTheRateOfAReservedAudioRendition(t *testing.T) {
	d := newDriver(admission.Limits{MaxBitsPerSecond: 8e6})
	d.play(d.join(9e5), 9e5)
	d.advance(admission.TickInterval)
	session, audio := d.adopt(), d.describeMedia(16e3)
	audio.IsVariant = false
	for index, media := range []*Media{audio, d.describeMedia(8e5), d.describeMedia(8e5), audio} {
		if schedule := d.fetchSegment(session, media, int(media.Demand.ByteRate)); schedule.RetryDelay > 0 || !d.IsConstrained() {
			t.Errorf("request %d: expected no delay on a constrained edge, got %+v", index, schedule)
		}
	}
}
