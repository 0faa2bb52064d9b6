package admission

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"
)

// playerKind is the order in which a player makes its requests.
type playerKind string

const (
	// sequential players send a blocking reload when they have the newest segment.
	sequential playerKind = "sequential"
	// parallel players keep a blocking reload open beside their downloads, as hls.js does.
	parallel playerKind = "parallel"
	// polling players reload once per segment duration.
	polling playerKind = "polling"
	// timed players poll exactly once per segment duration, and not as soon as they have a segment.
	timed playerKind = "timed"

	simulationStep    = 5 * time.Millisecond
	referenceByteRate = 3.7e6 / 8
)

// scenario is an edge's link and its audience. Segments last 1 s.
type scenario struct {
	kind playerKind
	// linkCapacity is the link's rate in viewers at the reference load.
	linkCapacity float64
	viewerCount  int
	joinRate     float64
	roundTrip    time.Duration
	// jitter is the greatest random addition to roundTrip.
	jitter time.Duration
	// switchProbability is the chance that a viewer draws a new rendition after a segment.
	switchProbability float64
	// drawAccessRate returns a viewer's own link rate in bytes a second.
	drawAccessRate func(*rand.Rand) float64
	// rateVariation is the standard deviation of the logarithm of each transfer's rate, as packet loss causes it.
	rateVariation float64
	// Until floodDuration, TLS handshakes and startups keep the CPU busy, which then sends a third of linkCapacity.
	floodDuration time.Duration
	duration      time.Duration
	limits        Limits
}

func (s *scenario) drawRoundTrip(random *rand.Rand) time.Duration {
	if s.jitter == 0 {
		return s.roundTrip
	}
	return s.roundTrip + time.Duration(random.Int64N(int64(s.jitter)))
}

type simulatedViewer struct {
	session                   *Session
	rendition                 int
	meanRate, accessRate      float64
	arrivedAt, wakeAt, pollAt time.Time
	nextMSN, listedMSN        uint64
	isAwaiting                bool
	remainingBytes            float64
	bufferEndsAt              time.Time
}

type outcome struct {
	admitted, refused, stalls int
	usedShare                 float64
	longestWait               time.Duration
}

// simulate runs a fluid model in which the transfers share the link fairly.
func simulate(s scenario, seed uint64) outcome {
	random := rand.New(rand.NewPCG(seed, 1))
	rates := []int64{100e3, 200e3, 375e3, 750e3}
	start := time.Unix(1e9, 0)
	describe := func(rendition int, msn uint64) *Media {
		return &Media{Rendition: strconv.Itoa(rendition), MSN: msn, Rate: rates[rendition], StreamRate: 1425e3, Duration: time.Second}
	}
	viewers := make([]*simulatedViewer, s.viewerCount)
	for index := range viewers {
		arrivedAt := start.Add(time.Duration((1 + float64(index)/s.joinRate) * float64(time.Second)))
		v := &simulatedViewer{rendition: []int{0, 1, 1, 2, 2, 2, 3, 3, 3, 3}[random.IntN(10)], accessRate: s.drawAccessRate(random), arrivedAt: arrivedAt, wakeAt: arrivedAt}
		for v.rendition > 0 && float64(rates[v.rendition]) > 0.7*v.accessRate {
			v.rendition--
		}
		v.meanRate, viewers[index] = v.accessRate, v
	}

	controller := NewController(s.limits)
	var result outcome
	var usage Usage
	for elapsed := time.Duration(0); elapsed < s.duration; elapsed += simulationStep {
		now, head := start.Add(elapsed), uint64(100+elapsed/time.Second)
		budget := s.linkCapacity * referenceByteRate * simulationStep.Seconds()
		if elapsed < s.floodDuration {
			budget, usage.BusyTime, usage.SessionlessTime = budget/3, elapsed, elapsed/4
		}
		if elapsed%TickInterval == 0 {
			controller.Tick(now, usage, func(time.Duration) {})
		}
		var receivers []*simulatedViewer
		for index, v := range viewers {
			switch {
			case v.remainingBytes > 0:
				receivers = append(receivers, v)
			case now.Before(v.wakeAt):
			case v.session == nil:
				token := strconv.Itoa(index)
				verdict := controller.Join("final", describe(3, head), now, func() string { return token })
				if waitTime := now.Sub(v.arrivedAt); verdict == Admit {
					v.session, v.nextMSN, v.listedMSN, v.wakeAt = controller.Find(token), head-2, head, now.Add(2*s.roundTrip)
					v.pollAt = v.wakeAt.Add(time.Second)
					result.admitted, result.longestWait = result.admitted+1, max(result.longestWait, waitTime)
				} else if verdict == Defer && waitTime < MaxJoinDelay {
					v.wakeAt = now.Add(waitTime / 6)
				} else {
					result.refused++
					v.arrivedAt = now.Add(time.Duration(3+random.IntN(10)) * time.Second)
					v.wakeAt = v.arrivedAt
				}
			case v.nextMSN <= v.listedMSN:
				v.remainingBytes = float64(rates[v.rendition]) * (0.8 + 0.4*float64(v.nextMSN*7%11)/10)
				v.accessRate = v.meanRate * math.Exp(s.rateVariation*random.NormFloat64())
				v.session.RequestSegment(describe(v.rendition, v.nextMSN), int(v.remainingBytes), v.nextMSN == head, now, now)
			default:
				v.reloadPlaylist(s, describe(v.rendition, head), now, random)
			}
		}
		slices.SortFunc(receivers, func(a, b *simulatedViewer) int { return cmp.Compare(a.accessRate, b.accessRate) })
		for index, v := range receivers {
			sent := min(v.remainingBytes, v.accessRate*simulationStep.Seconds(), budget/float64(len(receivers)-index))
			budget, v.remainingBytes, usage.BytesSent = budget-sent, v.remainingBytes-sent, usage.BytesSent+int64(sent)
			if elapsed >= s.duration*2/3 {
				result.usedShare += sent / (s.linkCapacity * referenceByteRate * s.duration.Seconds() / 3)
			}
			if v.remainingBytes > 0 {
				continue
			}
			if v.finishSegment(now, s.drawRoundTrip(random)) {
				result.stalls++
			}
			if s.switchProbability > 0 && random.Float64() < s.switchProbability {
				v.rendition = random.IntN(len(rates))
			}
		}
	}
	return result
}

func (v *simulatedViewer) reloadPlaylist(s scenario, newest *Media, now time.Time, random *rand.Rand) {
	switch {
	case s.kind == timed && now.Before(v.pollAt):
		v.wakeAt = v.pollAt
		return
	case s.kind == timed:
		v.session.RequestPlaylist(newest, 0, now)
		v.listedMSN, v.wakeAt, v.pollAt = newest.MSN, now.Add(s.roundTrip), now.Add(time.Second)
		return
	case s.kind == polling:
		v.session.RequestPlaylist(newest, 0, now)
		if v.listedMSN, v.wakeAt = newest.MSN, now.Add(s.roundTrip); v.nextMSN > v.listedMSN {
			v.wakeAt = now.Add(time.Duration((0.5 + random.Float64()/2) * float64(time.Second)))
		}
		return
	case s.kind == sequential && !v.isAwaiting:
		v.session.RequestPlaylist(newest, v.nextMSN, now)
	}
	if newest.MSN < v.nextMSN {
		v.isAwaiting = true
		return
	}
	if v.isAwaiting {
		v.session.ReleaseReload(newest.MSN, now)
	}
	v.isAwaiting, v.listedMSN, v.wakeAt = false, newest.MSN, now.Add(s.drawRoundTrip(random))
}

// finishSegment reports whether the player, which buffers two segments before it plays, had stalled.
func (v *simulatedViewer) finishSegment(now time.Time, roundTrip time.Duration) (hasStalled bool) {
	v.session.ResponseFinished(now, true)
	if v.bufferEndsAt.IsZero() {
		v.bufferEndsAt = now.Add(time.Second)
	} else if hasStalled = now.After(v.bufferEndsAt); hasStalled {
		v.bufferEndsAt = now
	}
	v.bufferEndsAt, v.nextMSN, v.wakeAt = v.bufferEndsAt.Add(time.Second), v.nextMSN+1, now.Add(roundTrip)
	return hasStalled
}

func drawUnlimitedRate(*rand.Rand) float64 { return 1e12 }

// drawHouseholdRate is log-normal with a median of 30 Mbps. One viewer in ten has less than 8 Mbps.
func drawHouseholdRate(random *rand.Rand) float64 {
	return max(30e6*math.Exp(random.NormFloat64()), 2e6) / 8
}

func TestSimulatedOverloadStallsNobody(t *testing.T) {
	for _, kind := range []playerKind{sequential, parallel, polling} {
		for _, capacity := range []int{30, 300} {
			for _, roundTrip := range []time.Duration{0, 50 * time.Millisecond} {
				t.Run(fmt.Sprintf("%s/%d/%v", kind, capacity, roundTrip), func(t *testing.T) {
					t.Parallel()
					s := scenario{
						kind: kind, linkCapacity: float64(capacity), viewerCount: 3 * capacity, joinRate: 1000, roundTrip: roundTrip,
						drawAccessRate: drawUnlimitedRate, duration: time.Minute, limits: Limits{IsMeasured: true},
					}
					if roundTrip > 0 {
						s.drawAccessRate = drawHouseholdRate
					}
					for seed := range uint64(3) {
						actual := simulate(s, seed)
						t.Logf("seed %d: %+v", seed, actual)
						if actual.stalls != 0 || actual.usedShare < 0.6 {
							t.Errorf("seed %d: expected no stall and 60%% of the link in use, got %+v", seed, actual)
						}
					}
				})
			}
		}
	}
}

func TestSimulatedOverloadStallsViewersWithoutMeasurement(t *testing.T) {
	s := scenario{kind: sequential, linkCapacity: 30, viewerCount: 90, joinRate: 1000, drawAccessRate: drawUnlimitedRate, duration: 20 * time.Second}
	if actual := simulate(s, 0); actual.stalls == 0 {
		t.Errorf("expected the simulation to detect stalls, got %+v", actual)
	}
}

// Distant viewers on slow links look like a loaded edge in several ways.
func TestSimulatedHouseholdsAreNotRefused(t *testing.T) {
	for _, kind := range []playerKind{sequential, parallel, polling} {
		for _, audience := range []struct {
			name           string
			joinRate       float64
			drawAccessRate func(*rand.Rand) float64
			rateVariation  float64
		}{
			{"Mixed", 22, drawHouseholdRate, 0},
			{"MixedSurge", 200, drawHouseholdRate, 0},
			{"Uniform12Mbps", 50, func(*rand.Rand) float64 { return 12e6 / 8 }, 0},
			{"MixedLossy", 22, drawHouseholdRate, 0.5},
			{"UniformLossy", 22, func(*rand.Rand) float64 { return 20e6 / 8 }, 0.7},
		} {
			t.Run(fmt.Sprintf("%s/%s", kind, audience.name), func(t *testing.T) {
				t.Parallel()
				s := scenario{
					kind: kind, linkCapacity: 2700, viewerCount: 1300, joinRate: audience.joinRate, roundTrip: 50 * time.Millisecond,
					drawAccessRate: audience.drawAccessRate, rateVariation: audience.rateVariation, limits: Limits{IsMeasured: true, ReserveRatio: 1.0 / 14},
				}
				s.duration = time.Duration(float64(s.viewerCount)/s.joinRate+10) * time.Second
				for seed := range uint64(3) {
					actual := simulate(s, seed)
					t.Logf("seed %d: %+v", seed, actual)
					// Loss causes stalls of its own. Heavy loss on every path also delays a cold edge's first
					// joins, as docs/admission.md says.
					if actual.admitted != s.viewerCount || actual.refused != 0 && s.rateVariation <= 0.5 || actual.stalls != 0 && s.rateVariation == 0 {
						t.Errorf("seed %d: expected no refusal or stall, got %+v", seed, actual)
					}
				}
			})
		}
	}
}

// A round trip lengthens every wait and every confirmed transfer, whatever the load.
func TestSimulatedRoundTripsAreNoLoad(t *testing.T) {
	for _, kind := range []playerKind{sequential, parallel, polling} {
		for _, roundTrip := range []time.Duration{100 * time.Millisecond, 200 * time.Millisecond, 300 * time.Millisecond} {
			t.Run(fmt.Sprintf("%s/%v", kind, roundTrip), func(t *testing.T) {
				t.Parallel()
				s := scenario{
					kind: kind, linkCapacity: 2700, viewerCount: 300, joinRate: 20, roundTrip: roundTrip, jitter: roundTrip / 4, switchProbability: 0.1,
					drawAccessRate: func(*rand.Rand) float64 { return 1e8 }, duration: 23 * time.Second, limits: Limits{IsMeasured: true, ReserveRatio: 0.5},
				}
				for seed := range uint64(3) {
					if actual := simulate(s, seed); actual.refused != 0 {
						t.Errorf("seed %d: expected no refusal, got %+v", seed, actual)
					}
				}
			})
		}
	}
}

// Viewers who poll on a timer confirm their transfers up to a segment duration late.
func TestSimulatedTimedPollingFillsTheLink(t *testing.T) {
	t.Parallel()
	s := scenario{
		kind: timed, linkCapacity: 300, viewerCount: 900, joinRate: 1000, drawAccessRate: drawUnlimitedRate,
		duration: 45 * time.Second, limits: Limits{IsMeasured: true},
	}
	for seed := range uint64(3) {
		if actual := simulate(s, seed); actual.stalls != 0 || actual.usedShare < 0.73 {
			t.Errorf("seed %d: expected no stall and 73%% of the link in use, got %+v", seed, actual)
		}
	}
}

func TestSimulatedBusyCPUIsNotRememberedAsASlowLink(t *testing.T) {
	t.Parallel()
	s := scenario{
		kind: timed, linkCapacity: 1800, viewerCount: 3600, joinRate: 1000, drawAccessRate: drawUnlimitedRate,
		floodDuration: 7 * time.Second, duration: 45 * time.Second, limits: Limits{IsMeasured: true},
	}
	for seed := range uint64(3) {
		if actual := simulate(s, seed); actual.stalls != 0 || actual.usedShare < 0.6 {
			t.Errorf("seed %d: expected no stall and 60%% of the link in use, got %+v", seed, actual)
		}
	}
}
