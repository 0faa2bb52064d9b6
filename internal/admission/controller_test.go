package admission

import (
	"strconv"
	"testing"
	"time"

	"pgregory.net/rapid"
)

// driver calls a controller on virtual time.
type driver struct {
	*Controller
	now        time.Time
	usage      Usage
	tokenCount int
}

func newDriver(limits Limits) *driver {
	return &driver{Controller: NewController(limits), now: time.Unix(1e9, 0)}
}

func (d *driver) describe(rate int64) *Media {
	return &Media{Rendition: strconv.FormatInt(rate, 10), MSN: uint64(d.now.Unix()), Rate: rate, StreamRate: 1e6, Duration: time.Second}
}

func (d *driver) issueToken() string {
	d.tokenCount++
	return strconv.Itoa(d.tokenCount)
}

// join returns nil unless the viewer is admitted.
func (d *driver) join(rate int64) *Session {
	if d.Join("final", d.describe(rate), d.now, d.issueToken) != Admit {
		return nil
	}
	return d.Find(strconv.Itoa(d.tokenCount))
}

func (d *driver) adopt() *Session { return d.Adopt(d.issueToken(), "final", d.now) }

func (d *driver) fetch(session *Session, rate int64) Verdict {
	verdict, _ := session.RequestSegment(d.describe(rate), int(rate), true, d.now, d.now)
	if verdict == Admit {
		session.ResponseFinished(d.now, true)
		d.usage.BytesSent += rate
	}
	return verdict
}

func (d *driver) advance(duration time.Duration) {
	for range duration / TickInterval {
		d.now = d.now.Add(TickInterval)
		d.Tick(d.now, d.usage, func(time.Duration) {})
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
	for otherEdgeCount, expectedReserve := range map[int]int{1: 100, 2: 100, 4: 50, 15: 25} {
		d := newDriver(Limits{MaxViewers: 100, ReserveRatio: 1 / float64(otherEdgeCount)})
		first := d.join(1e5)
		joinCount := 1 + countAdmissions(func() bool { return d.join(1e5) != nil })
		reserve := countAdmissions(func() bool { return d.fetch(d.adopt(), 1e5) == Admit })
		if joinCount != 100 || reserve != expectedReserve {
			t.Errorf("%d other edges: expected 100 joins and a reserve of %d, got %d and %d", otherEdgeCount, expectedReserve, joinCount, reserve)
		}
		if d.adopt().RequestPlaylist(d.describe(1e5), 0, d.now) != RefuseFull || d.fetch(first, 1e5) != Admit {
			t.Error("expected a full edge to refuse an arriving session and to serve an active one")
		}
	}
}

func TestSessionsCountBySegmentDelivery(t *testing.T) {
	d := newDriver(Limits{MaxViewers: 3})
	watching, polling, awaitingEncoder := d.join(1e5), d.join(1e5), d.join(1e5)
	frozen := d.describe(1e5)
	d.fetch(awaitingEncoder, 1e5)
	for range 10 {
		d.advance(time.Second)
		d.fetch(watching, 1e5)
		polling.RequestPlaylist(d.describe(1e5), 0, d.now)
		awaitingEncoder.RequestPlaylist(frozen, 0, d.now)
	}
	if status := d.GetStatus(d.now); status.Viewers != 2 || status.Headroom != 1 || polling.isActive {
		t.Errorf("expected only the session without segments to expire, got %+v", status)
	}
	d.advance(time.Minute)
	if status := d.GetStatus(d.now); status.Viewers != 0 || status.SessionCount != 0 || d.Find(watching.token) != nil {
		t.Errorf("expected an empty table, got %+v", status)
	}
}

func TestOnlySwitchesUpAreHeldBack(t *testing.T) {
	d := newDriver(Limits{MaxBitsPerSecond: 8e6}) // With its reserve, 1.25 MB a second.
	var sessions []*Session
	for range 10 {
		sessions = append(sessions, d.join(1e5))
	}
	for range 3 {
		for _, session := range sessions {
			d.fetch(session, 1e5)
		}
		d.advance(time.Second)
	}
	for index, step := range []struct {
		session  int
		rate     int64
		expected Verdict
	}{{0, 3e5, Admit}, {1, 3e5, RefuseSwitch}, {1, 1e5, Admit}, {1, 2e4, Admit}, {1, 1e5, Admit}, {0, 3e5, Admit}} {
		if actual := d.fetch(sessions[step.session], step.rate); actual != step.expected {
			t.Errorf("step %d: expected verdict %d, got %d", index, step.expected, actual)
		}
	}
}

func TestTokenRateIsCapped(t *testing.T) {
	d := newDriver(Limits{})
	session := d.join(1e6)
	isServed := func() bool { return d.fetch(session, 1e6) == Admit }
	burst := countAdmissions(isServed)
	d.advance(2 * time.Second)
	if sustained := countAdmissions(isServed); burst != 68 || sustained != 6 {
		t.Errorf("expected a burst of 64 MiB and then three times the stream's rate, got %d and %d segments of 1 MB", burst, sustained)
	}
}

func TestBusyTimeLimitsJoins(t *testing.T) {
	const capacity = 1000
	d := newDriver(Limits{IsMeasured: true})
	var sessions []*Session
	for tickIndex := range 60 * 8 {
		for range 20 {
			if session := d.join(1e5); session != nil {
				sessions = append(sessions, session)
			}
		}
		for index := tickIndex % 8; index < len(sessions); index += 8 {
			d.fetch(sessions[index], 1e5)
			d.usage.BusyTime += time.Second / capacity
		}
		d.advance(TickInterval)
	}
	if status := d.GetStatus(d.now); status.Viewers < 0.8*capacity || status.Viewers > 0.9*capacity || !status.IsFull {
		t.Errorf("expected a full edge at 80 to 90%% of %d viewers, got %+v", capacity, status)
	}
}

// The first viewers may be silent only because their machine paused, so the ramp must not open at once.
func TestClientsThatOnlyJoinOpenTheRampInSteps(t *testing.T) {
	d := newDriver(Limits{IsMeasured: true})
	var counts [5]int
	for index := range counts {
		counts[index] = countAdmissions(func() bool { return d.join(1e5) != nil })
		d.advance(3 * TickInterval)
	}
	if counts[0] != minStartingCount || counts[1] > 16 || counts[4] < 1500 {
		t.Errorf("expected %d joins at once, at most 16 after 375 ms and 1500 after 1.5 s, got %v", minStartingCount, counts)
	}
}

func TestClientsThatLeaveBeforeTheLiveEdgeAreNotRamped(t *testing.T) {
	d := newDriver(Limits{IsMeasured: true})
	joinAndLeave := func() bool {
		session := d.join(1e5)
		for index := 0; session != nil && index < 2; index++ {
			session.RequestSegment(d.describe(1e5), 1e3, false, d.now, d.now)
			session.ResponseFinished(d.now, true)
		}
		return session != nil
	}
	countAdmissions(joinAndLeave)
	d.advance(500 * time.Millisecond)
	if count := countAdmissions(joinAndLeave); count < 1000 {
		t.Errorf("expected a surge after 500 ms, got %d joins", count)
	}
}

func TestTotalsReturnToZero(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		d := newDriver(Limits{MaxViewers: 5, MaxBitsPerSecond: 2e7, IsMeasured: rapid.Bool().Draw(t, "isMeasured")})
		sessions := []*Session{d.adopt()}
		drawRate := func(t *rapid.T) int64 { return rapid.SampledFrom([]int64{0, 1e4, 1e5, 75e4}).Draw(t, "rate") }
		drawSession := func(t *rapid.T) *Session { return rapid.SampledFrom(sessions).Draw(t, "session") }
		t.Repeat(map[string]func(*rapid.T){
			"join": func(t *rapid.T) {
				if session := d.join(drawRate(t)); session != nil {
					sessions = append(sessions, session)
				}
			},
			"adopt": func(*rapid.T) { sessions = append(sessions, d.adopt()) },
			"fetch": func(t *rapid.T) { d.fetch(drawSession(t), drawRate(t)) },
			"reload": func(t *rapid.T) {
				drawSession(t).RequestPlaylist(d.describe(drawRate(t)), uint64(d.now.Unix()+1), d.now)
			},
			"advance": func(t *rapid.T) {
				d.advance(rapid.SampledFrom([]time.Duration{125e6, 1e9, 5e9, 40e9}).Draw(t, "duration"))
			},
			"": func(t *rapid.T) {
				if count := d.viewerCount.Load(); count > 7 {
					t.Fatalf("expected at most 7 viewers with the reserve, got %d", count)
				}
			},
		})
		d.advance(time.Minute)
		totals := [...]int64{d.viewerCount.Load(), d.demand.Load(), d.startingCount.Load(), d.startingDemand.Load(), d.downloadingCount.Load(), d.unusedDemand.Load(), d.sessions.count.Load()}
		if totals != [len(totals)]int64{} {
			t.Fatalf("expected zero totals, got %v", totals)
		}
	})
}

func TestOneFastTransferDoesNotOpenTheRamp(t *testing.T) {
	const highestRate, lowestRate = 75e4, 1e5
	d := newDriver(Limits{IsMeasured: true})
	d.advance(TickInterval)
	var sessions []*Session
	startTransfer := func(session *Session) { session.RequestSegment(d.describe(lowestRate), 6e5, false, d.now, d.now) }
	for range 8 {
		for session := d.join(highestRate); session != nil; session = d.join(highestRate) {
			sessions = append(sessions, session)
			startTransfer(session)
		}
		// Only the first viewer makes progress, at 6.4 times the highest rate.
		d.advance(TickInterval)
		sessions[0].ResponseFinished(d.now, true)
		startTransfer(sessions[0])
	}
	// Twelve startups, each counted three times, fill provenShare of that throughput.
	if len(sessions) > 12 {
		t.Errorf("expected at most 12 sessions, got %d", len(sessions))
	}
}
