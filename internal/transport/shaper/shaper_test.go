package shaper

import (
	"math"
	"testing"
	"time"

	"pgregory.net/rapid"
)

const packetBytes = 1448

var start = time.Unix(1e9, 0)

// describeLine returns the state of a socket in BBR's startup phase that has delivered at megabitsPerSecond.
func describeLine(megabitsPerSecond int64) SocketState {
	rate := megabitsPerSecond * 1e6 / 8
	return SocketState{PacingRate: 3 * rate, DeliveryRate: rate, AcknowledgedBytes: 10e6, PacketBytes: packetBytes}
}

func newShaper(socket SocketState) *Shaper {
	shaper := new(Shaper)
	shaper.RecordSocket(socket)
	return shaper
}

func TestBurstsFollowTheLine(t *testing.T) {
	blocked, starting, queued := describeLine(80), describeLine(8), describeLine(8)
	blocked.UnsentBytes, starting.AcknowledgedBytes = MaxBurstBytes, 0
	queued.QueueingDelay, queued.HasInterfaceQueue = 20*time.Millisecond, true
	filling, playing := starting, describeLine(20)
	playing.AcknowledgedBytes = 800e3
	filling.QueueingDelay = 20 * time.Millisecond
	for name, test := range map[string]struct {
		socket          SocketState
		segmentDuration time.Duration
		packetCount     int
		isPacedByLoop   bool
	}{
		"fast line":                {describeLine(80), time.Second, 45, true},
		"moderate line":            {describeLine(20), time.Second, 21, true},
		"moderate, long segments":  {describeLine(20), 6 * time.Second, 20, true},
		"slow line":                {describeLine(8), time.Second, 4, false},
		"slow line, long segments": {describeLine(8), 6 * time.Second, 4, false},
		"slow line, full link":     {queued, time.Second, 9, false},
		"faster than the timer":    {describeLine(1000), time.Second, 45, false},
		"full congestion window":   {blocked, time.Second, 45, false},
		"initial window":           {SocketState{PacingRate: 400e3, PacketBytes: packetBytes}, time.Second, 10, true},
		"slow start":               {starting, time.Second, 24, true},
		"second segment":           {playing, time.Second, 31, true},
		"slow start with a queue":  {filling, time.Second, 12, true},
	} {
		actual := newShaper(test.socket).PlanWrite(start, int(750e3*test.segmentDuration.Seconds()), test.segmentDuration, false)
		if actual.BurstBytes != packetBytes*test.packetCount || actual.NextAt.IsZero() == test.isPacedByLoop {
			t.Errorf("%s: expected %d packets and pacing by the loop %t, got %+v", name, test.packetCount, test.isPacedByLoop, actual)
		}
	}
}

// A part per round trip is all that TCP can measure. Pacing at that rate would take a second round trip.
func TestPartLeavesAtOnceIfBurstsDoNotQueue(t *testing.T) {
	const partBytes = 37_000
	for delay, expected := range map[time.Duration]bool{time.Millisecond: true, 12 * time.Millisecond: false} {
		shaper, socket := new(Shaper), describeLine(5)
		shaper.RecordWrite(10*partBytes, 10*packetBytes)
		socket.QueueingDelay = delay
		shaper.RecordSocket(socket)
		if actual := shaper.PlanWrite(start, partBytes, time.Second, true); (actual.BodyBytes >= partBytes) != expected {
			t.Errorf("queueing delay %v: expected a single burst to be %t, got %+v", delay, expected, actual)
		}
	}
}

func TestPartHasNoShortLastBurst(t *testing.T) {
	const playlistBytes = 700
	// 20 Mbit/s gives bursts of 30,000 to 37,500 bytes.
	for partBytes, expectedCount := range map[int]int{40_000: 1, 60_000: 2, 75_000: 2, 150_000: 4} {
		write := newShaper(describeLine(20)).PlanWrite(start, partBytes, time.Second, true)
		if actual := (playlistBytes + partBytes + write.BodyBytes - 1) / write.BodyBytes; actual != expectedCount {
			t.Errorf("part of %d bytes: expected %d bursts, got %d of %d bytes", partBytes, expectedCount, actual, write.BodyBytes)
		}
	}
}

func TestFirstBurstHasTheRemainderOfTheBody(t *testing.T) {
	const fullBytes = MaxBurstBytes - FramingBytes
	shaper := newShaper(describeLine(80))
	first, second := shaper.PlanWrite(start, 2*fullBytes+5000, time.Second, true), shaper.PlanWrite(start, 2*fullBytes+5000, time.Second, false)
	if first.BodyBytes != 5000 || second.BodyBytes != fullBytes || !first.NextAt.Before(second.NextAt) {
		t.Errorf("expected 5000 bytes with a short pause and then %d, got %+v and %+v", fullBytes, first, second)
	}
}

func TestBurstsAreSmallWhileALineLosesManyPackets(t *testing.T) {
	shaper, socket := new(Shaper), describeLine(40)
	for index, step := range []struct {
		acknowledgedBytes, retransmittedBytes int64
		packetCount                           int
	}{{10e6, 500e3, 44}, {500e3, 200e3, 27}, {10e6, 5e6, 10}, {2e6, 0, 10}, {4e6, 0, 27}, {12e6, 0, 44}} {
		socket.AcknowledgedBytes += step.acknowledgedBytes
		socket.RetransmittedBytes += step.retransmittedBytes
		shaper.RecordSocket(socket)
		if actual := shaper.PlanWrite(start, 750e3, time.Second, false); actual.BurstBytes != step.packetCount*packetBytes {
			t.Errorf("step %d: expected %d packets, got %+v", index, step.packetCount, actual)
		}
	}
}

func TestOnlyACollapsedRateCausesARestartWhileTheKernelPaces(t *testing.T) {
	var shaper Shaper
	for index, step := range []struct {
		name                     string
		pacingRate, deliveryRate int64
		expected                 bool
	}{
		{"slow line", 500e3, 1e6, false},
		{"sufficient rate", 5e6, 100e6, false},
		{"collapse", 100e3, 100e3, true},
		{"within minRestartInterval", 100e3, 4e6, false},
		{"second collapse", 100e3, 100e3, true},
		{"line has slowed", 100e3, 100e3, false},
		{"line stays slow", 100e3, 100e3, false},
	} {
		shaper.RecordSocket(SocketState{PacingRate: step.pacingRate, DeliveryRate: step.deliveryRate})
		if actual := shaper.PlanRestart(start.Add(time.Duration(index)*250*time.Millisecond), 750e3); actual != step.expected {
			t.Errorf("%s: expected restart %t, got %t", step.name, step.expected, actual)
		}
	}
}

func TestStartupBehindAQueueIsRepeatedOnce(t *testing.T) {
	var shaper Shaper
	for index, hasQueue := range []bool{false, true, true} {
		shaper.RecordSocket(SocketState{PacingRate: 500e3, DeliveryRate: 500e3, HasInterfaceQueue: hasQueue})
		if actual := shaper.PlanRestart(start.Add(time.Duration(index)*time.Minute), 750e3); actual != (index == 1) {
			t.Errorf("step %d: expected a restart only in step 1, got %t", index, actual)
		}
	}
}

func TestRefreshBetweenBodiesFollowsALineThatSlowsDown(t *testing.T) {
	shaper, slowed := newShaper(describeLine(80)), describeLine(20)
	slowed.PacingRate, slowed.QueueingDelay = 100e6, 30*time.Millisecond
	var write Write
	for second := range 9 {
		now := start.Add(time.Duration(second) * time.Second)
		shaper.RecordWrite(MaxBurstBytes, MaxBurstBytes)
		duringBody := shaper.PlanRestart(now, 750e3)
		shaper.RecordSocket(slowed)
		if actual := shaper.PlanRestart(now, 750e3); duringBody || actual != (second == 4 || second == 8) {
			t.Errorf("second %d: expected a restart every 4 s between bodies, got %t, and %t during one", second, actual, duringBody)
		}
		write = shaper.PlanWrite(now, 750e3, time.Second, false)
	}
	if write.BurstBytes != 21*packetBytes {
		t.Errorf("expected the 21 packets of the slower line, got %+v", write)
	}
}

func TestLateWritesDoNotLowerTheRate(t *testing.T) {
	shaper, byteCount := newShaper(describeLine(80)), 0
	for now := start; now.Sub(start) < time.Second; {
		write := shaper.PlanWrite(now, 375e3, time.Second, false)
		now, byteCount = write.NextAt.Add(2*time.Millisecond), byteCount+write.BurstBytes
	}
	if byteCount < 12.4e6 || byteCount > 12.6e6 {
		t.Errorf("expected 12.5 MB in a second, got %d bytes", byteCount)
	}
}

func TestAnySocketStateGivesABoundedWrite(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var shaper Shaper
		for range 3 {
			shaper.RecordSocket(SocketState{
				PacingRate: rapid.Int64Range(0, math.MaxInt64).Draw(t, "pacingRate"), DeliveryRate: rapid.Int64Range(0, 1e12).Draw(t, "deliveryRate"),
				AcknowledgedBytes: rapid.Int64Range(0, 4e6).Draw(t, "acknowledgedBytes"), RetransmittedBytes: rapid.Int64Range(0, 1e6).Draw(t, "retransmittedBytes"),
				UnsentBytes: rapid.IntRange(0, 1e6).Draw(t, "unsentBytes"), PacketBytes: rapid.IntRange(0, 65535).Draw(t, "packetBytes"),
				QueueingDelay: time.Duration(rapid.Int64Range(-1e9, 1e12).Draw(t, "queueingDelay")), HasInterfaceQueue: rapid.Bool().Draw(t, "hasInterfaceQueue"),
			})
			actual := shaper.PlanWrite(start, rapid.IntRange(0, 1<<30).Draw(t, "bodyBytes"), time.Duration(rapid.Int64().Draw(t, "bufferedTime")), rapid.Bool().Draw(t, "isFirst"))
			hasValidBytes := actual.NextAt.IsZero() || actual.BodyBytes > 0 && actual.BodyBytes < actual.BurstBytes
			if actual.BurstBytes < minBurstBytes/2 || actual.BurstBytes > MaxBurstBytes || !hasValidBytes || actual.NextAt.After(start.Add(slowTransferTime)) {
				t.Fatalf("got %+v", actual)
			}
			shaper.RecordWrite(actual.BurstBytes, actual.BurstBytes)
		}
	})
}
