package admission

import (
	"math"
	"testing"
	"time"
)

// phoneDemand and phoneCosts are those of a viewer at a tenth of the reference load. One core carries 8,000.
var (
	phoneDemand = Demand{ByteRate: 50e3, RequestRate: 2}
	phoneCosts  = Costs{Byte: 1e-9, Request: 37.5e-6, Connection: 500e-6}
)

func measurePhones(count int, cores float64, lag time.Duration) *Measurements {
	budget := Budget{Cores: cores, Costs: phoneCosts, LinkRate: math.Inf(1)}
	return &Measurements{
		Limits: Limits{IsMeasured: true}, Budget: budget, JoinBudget: budget, JoinDemand: phoneDemand, Lag: lag,
		Load: Load{Count: count, Watching: phoneDemand.multiply(float64(count))},
	}
}

func TestExcessFollowsTheBudgetAndNotTheLag(t *testing.T) {
	for name, test := range map[string]struct {
		previous     Decision
		measurements *Measurements
		excess       float64
		mustStepDown bool
	}{
		"an overload that buffers cover":   {Decision{}, measurePhones(4000, 0.4, slowLag), 0, false},
		"a lasting overload":               {Decision{}, measurePhones(4000, 0.4, lateLag), 0.36, false},
		"moves have not sufficed":          {Decision{}, measurePhones(4000, 0.4, 3*time.Second), 0.36, true},
		"a pause of an edge with room":     {Decision{}, measurePhones(4000, 1, 3*time.Second), 0, false},
		"half of the excess has left":      {Decision{Status: Status{IsLate: true}}, measurePhones(3200, 0.4, 0), 0.2, false},
		"all of it has left":               {Decision{Status: Status{IsLate: true}}, measurePhones(2550, 0.4, time.Second), 0, false},
		"the budget has returned meantime": {Decision{Status: Status{IsLate: true}}, measurePhones(4000, 1, time.Second), 0, false},
	} {
		actual := Decide(test.previous, test.measurements)
		if math.Abs(actual.Excess-test.excess) > 1e-6 || actual.IsLate != (test.excess > 0) || actual.MustStepDown != test.mustStepDown {
			t.Errorf("%s: expected an excess of %g and MustStepDown %t, got %+v", name, test.excess, test.mustStepDown, actual)
		}
	}
}

func TestStandingBacklogMovesTheExcessWithoutStepDowns(t *testing.T) {
	for count, isLate := range map[int]bool{7000: false, 7600: true} {
		m := measurePhones(count, 1, 0)
		m.BacklogAge = standingBacklogAge
		if actual := Decide(Decision{}, m); actual.IsLate != isLate || actual.MustStepDown {
			t.Errorf("%d viewers: expected IsLate %t without step-downs, got %+v", count, isLate, actual)
		}
	}
}

func TestSheddingSelectsOnlyTheExcessOfPhones(t *testing.T) {
	m := measurePhones(4000, 0.4, lateLag)
	shedding, count := newShedding(Decide(Decision{}, m), m), 0
	for ; !shedding.IsComplete(); count++ {
		shedding.SelectAction(Claim{Demand: phoneDemand}, phoneDemand)
	}
	if count < 1440 || count > 1441 {
		t.Errorf("expected 1,440 of 4,000 sessions to move, got %d", count)
	}
}

func TestArrivalRateIsWhatTheSpareBudgetPaysFor(t *testing.T) {
	// An arrival costs 500 µs and 2 s of playback, which is 750 µs.
	for name, test := range map[string]struct {
		measurements *Measurements
		expected     int
	}{
		"empty":     {measurePhones(0, 1, 0), 1200},
		"half full": {measurePhones(4000, 1, 0), 533},
		"lagging":   {measurePhones(4000, 1, MaxJoinDelay/2), 266},
		"late":      {measurePhones(4000, 0.4, lateLag), 0},
	} {
		if actual := Decide(Decision{}, test.measurements).ArrivalRate; actual < test.expected-1 || actual > test.expected {
			t.Errorf("%s: expected %d arrivals a second, got %d", name, test.expected, actual)
		}
	}
}

func TestReserveCoversTheHandshakesOfItsViewers(t *testing.T) {
	m := measurePhones(100, 1, 0)
	m.Limits.ReserveRatio = 1
	count := float64(100 + Decide(Decision{}, m).JoinRoom)
	// While as many again reconnect, one and a half times as many play.
	seconds := count * phoneCosts.Connection / (1 - 1.5*count*phoneCosts.computeCores(phoneDemand))
	if math.Abs(seconds-reconnectionTime.Seconds()) > 0.01 {
		t.Errorf("expected a join limit whose reserve reconnects in %v, got %g viewers and %.2f s", reconnectionTime, count, seconds)
	}
}

func TestOpenFilesBoundTheRoom(t *testing.T) {
	m := measurePhones(1000, 4, 0)
	m.Limits.MaxSessions, m.Limits.ReserveRatio = 10_000, 0.25
	if actual := Decide(Decision{}, m); actual.JoinRoom != 6760 || actual.SessionRoom != 8700 {
		t.Errorf("expected room for 6,760 joins and 8,700 sessions, got %+v", actual)
	}
}

func TestQuotaBoundsTheBudgetOfShortBursts(t *testing.T) {
	var meter cpuMeter
	for range 200 {
		usage := Usage{BytesSent: 1e6, RequestCount: 40, BusyTime: 10 * time.Millisecond, CPUTime: 11 * time.Millisecond, WorkerCount: 2}
		meter.addSample(usage, Audience{IsPlaying: true}, Demand{16e6, 640}, TickInterval)
	}
	if _, actual := meter.computeCores(meter.computeCosts(), 0.5); math.Abs(actual-0.5) > 1e-6 {
		t.Errorf("expected 0.5 cores, got %g", actual)
	}
}
