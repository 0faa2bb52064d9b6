package delivery

import (
	"strings"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/admission"
	"github.com/segrelay/segrelay/internal/routing"
	"github.com/segrelay/segrelay/internal/transport"
)

// busyFixture is an edge with 100 viewers of the high rendition, whose CPU the test controls.
type busyFixture struct {
	*fixture
	usage     admission.Usage
	startedAt time.Time
	// playlistPaths has the oldest session first.
	playlistPaths []string
}

func newBusyFixture(t *testing.T) *busyFixture {
	f := &busyFixture{fixture: newFixture(t)}
	for range 100 {
		session := f.join("")
		f.playlistPaths = append(f.playlistPaths, session+"high/index.m3u8")
		f.get(f.getSegmentPath(session, "high", 109), 200)
	}
	f.configure(func(s *Settings) { s.Limits = admission.Limits{IsMeasured: true, ReserveRatio: 0.1} })
	f.handler.Tick(f.now, f.usage)
	f.startedAt = f.now
	return f
}

// runBacklog runs tickCount ticks of tickInterval, in which the CPU is busy and sends demandShare of what the viewers need.
func (f *busyFixture) runBacklog(tickCount int, tickInterval time.Duration, demandShare float64) {
	for range tickCount {
		f.now = f.now.Add(tickInterval)
		f.usage.BusyTime, f.usage.BacklogAge = f.usage.BusyTime+tickInterval, f.usage.BacklogAge+tickInterval
		f.usage.BytesSent += int64(demandShare * 100 * 750_000 * tickInterval.Seconds())
		f.handler.Tick(f.now, f.usage)
		f.reportOtherEdges(routing.Load{JoinRoom: 100, SessionRoom: 200, IsHealthy: true})
	}
}

// playOnTime runs 4 s in which the CPU needs half of each second for the viewers.
func (f *busyFixture) playOnTime() {
	for range 4 {
		for _, path := range f.playlistPaths {
			f.get(f.getSegmentPath(strings.TrimSuffix(path, "high/index.m3u8"), "high", 109), 200)
		}
		f.runBacklog(8, admission.TickInterval, 2)
		for f.usage.BacklogAge = 0; f.now.Sub(f.startedAt)%time.Second != 0; f.handler.Tick(f.now, f.usage) {
			f.now = f.now.Add(admission.TickInterval)
		}
	}
}

func TestOnlyASevereAndLastingShortageMakesAnEdgeLateEarly(t *testing.T) {
	for name, test := range map[string]struct {
		tickCount   int
		demandShare float64
		isLate      bool
	}{"severe": {8, 0.3, true}, "mild": {8, 0.6, false}, "pause": {1, 0, false}} {
		f := newBusyFixture(t)
		f.playOnTime()
		f.runBacklog(test.tickCount, 500*time.Millisecond/time.Duration(test.tickCount), test.demandShare)
		if load := f.handler.route.GetLoad(); f.handler.IsLate() != test.isLate || !load.IsSlow {
			t.Errorf("%s: expected IsSlow and IsLate %t after 500 ms, got %+v and %t", name, test.isLate, load, f.handler.IsLate())
		}
	}
}

func TestEdgeThatHasRecoveredTakesArrivalsAgain(t *testing.T) {
	f := newBusyFixture(t)
	f.runBacklog(16, admission.TickInterval, 0.3)
	if status := f.handler.GetStatus(f.now); !status.IsLate || status.ArrivalRate != 0 {
		t.Errorf("expected a late edge that takes no arrival, got %+v", status)
	}
	for range 4 {
		f.playOnTime()
	}
	if status := f.handler.GetStatus(f.now); status.IsSlow || status.JoinRoom <= 0 || status.ArrivalRate <= 0 {
		t.Errorf("expected join room and an arrival rate after 16 s, got %+v", status)
	}
}

func TestLateEdgeMovesItsNewestViewersButNotThoseWhoAreOnlyBehind(t *testing.T) {
	f := newBusyFixture(t)
	if held := f.start(f.playlistPaths[0]+"?_HLS_msn=110", transport.Request{}).requireHeld(); !held.result.IsDeferrable {
		t.Error("expected a held reload to be deferrable")
	}
	f.runBacklog(14, admission.TickInterval, 0.4)
	f.get(f.playlistPaths[99]+"?_HLS_msn=109", 302)
	f.get(f.playlistPaths[0]+"?_HLS_msn=109", 200)
	f.get(f.playlistPaths[1]+"?_HLS_msn=108", 200)
}
