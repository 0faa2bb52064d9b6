package admission

import (
	"cmp"
	"math/rand/v2"
	"testing"
	"time"
)

// shapedLink is a traffic shaper outside the machine, whose sockets always have more to send.
type shapedLink struct {
	meter  linkMeter
	random *rand.Rand
	// rate is in bytes a second. queuedBytes wait in the sockets and the shaper.
	rate, queuedBytes float64
}

// newShapedLink returns a link whose meter has seen the number of flows double at a constant rate.
func newShapedLink(seed uint64) *shapedLink {
	l := &shapedLink{random: rand.New(rand.NewPCG(seed, 0)), rate: 100e6}
	for _, flowCount := range []int64{50, 120, 120} {
		l.runTick(flowCount)
	}
	return l
}

func (l *shapedLink) runTick(flowCount int64) (deliveredBytes float64) {
	sentBytes := cmp.Or(float64(l.meter.getSendRate()), 1.3*l.rate) * TickInterval.Seconds()
	deliveredBytes = min(l.queuedBytes+sentBytes, (0.95+0.1*l.random.Float64())*l.rate*TickInterval.Seconds())
	l.queuedBytes += sentBytes - deliveredBytes
	byteCount := int64(deliveredBytes)
	l.meter.addSample(Usage{
		BytesSent: int64(sentBytes), BytesAcknowledged: byteCount, DistantBytes: byteCount, DistantByteSquares: byteCount * byteCount / flowCount,
		PathSamples: flowCount, StartedWorkerCount: 1, HasLinkWaiters: l.meter.getSendRate() > 0,
	}, Load{Count: 200}, TickInterval)
	return deliveredBytes
}

func TestQueueOfATrafficShaperStaysInTheTransport(t *testing.T) {
	const duration = 30 * time.Second
	for seed := range uint64(20) {
		l := newShapedLink(seed)
		var deliveredBytes float64
		for index := range duration / TickInterval {
			if deliveredBytes += l.runTick(60); index*TickInterval > time.Second && l.queuedBytes/l.rate > 0.05 {
				t.Fatalf("seed %d: expected at most 50 ms outside the transport, got %.3f s in tick %d", seed, l.queuedBytes/l.rate, index)
			}
		}
		usedShare, capacityRatio := deliveredBytes/duration.Seconds()/l.rate, l.meter.usual.getRate()/l.rate
		if usedShare < watchingShare || capacityRatio < 0.95 || capacityRatio > 1.05 {
			t.Errorf("seed %d: expected a full link of known capacity, got %.2f of it in use, and %.2f times its capacity", seed, usedShare, capacityRatio)
		}
	}
}

func TestSendRateFollowsATrafficShaperThatBecomesFaster(t *testing.T) {
	l := newShapedLink(1)
	l.rate *= 10
	for range 2 * time.Second / TickInterval {
		l.runTick(60)
	}
	if rate := l.meter.getSendRate(); rate != 0 {
		t.Errorf("expected no limit after 2 s, got %d bytes a second", rate)
	}
}

func TestLateSampleRaisesNoCapacity(t *testing.T) {
	const byteCount = 6_000_000
	var meter linkMeter
	meter.usual.addSample(byteCount/provisionalDivisor, TickInterval/provisionalDivisor, TickInterval, averagingTime)
	expected := meter.usual.getRate()
	for _, acknowledgedCount := range []int64{0, 3 * byteCount / 2} {
		meter.addSample(Usage{BytesAcknowledged: acknowledgedCount}, Load{}, TickInterval)
	}
	if actual := meter.usual.getRate(); actual != expected {
		t.Errorf("expected a capacity of %.0f, got %.0f", expected, actual)
	}
}

func TestPacingOfASurgeEndsUnderAStillPicture(t *testing.T) {
	var meter proxyMeter
	limits, reserved := &Limits{MaxBitsPerSecond: 8e8}, Load{Count: 100, Watching: Demand{ByteRate: 5e7}}
	for _, isPaced := range []bool{true, false} {
		for range 4 * time.Second / TickInterval {
			meter.addSample(&byteLog{}, Audience{IsPlaying: true}, reserved, TickInterval, time.Unix(1e9, 0))
		}
		if rate := meter.computeSurgeRate(limits, reserved); (rate > 0) != isPaced {
			t.Errorf("expected pacing to be %t, got %d bytes a second", isPaced, rate)
		}
	}
}

func TestCapacityRecoversFromAPartitionWithShortBursts(t *testing.T) {
	const partitionRate, burstRate = 1e6, 100e6
	var meter linkMeter
	meter.usual.addSample(partitionRate*averagingTime.Seconds(), averagingTime, 0, averagingTime)
	for index := range 20 * time.Second / TickInterval {
		var increase Usage
		if index*TickInterval%time.Second == 0 {
			increase.BytesAcknowledged = int64(2 * burstRate * TickInterval.Seconds())
		}
		meter.addSample(increase, Load{}, TickInterval)
	}
	if actual := meter.usual.getRate(); actual < burstRate {
		t.Errorf("expected a capacity of at least %.0f after 20 s, got %.0f", burstRate, actual)
	}
}
