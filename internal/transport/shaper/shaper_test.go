package shaper

import (
	"math"
	"testing"
	"time"

	"pgregory.net/rapid"
)

var start = time.Unix(1e9, 0)

func describeLine(megabitsPerSecond int64) SocketState {
	rate := megabitsPerSecond * 1e6 / 8
	return SocketState{PacingRate: 3 * rate, PeakDeliveryRate: rate, AcknowledgedBytes: 10e6, PacketBytes: 1448}
}

func TestBurstsFollowTheLine(t *testing.T) {
	blocked, starting := describeLine(80), describeLine(8)
	blocked.UnsentBytes, starting.AcknowledgedBytes = MaxBurstBytes, 0
	queued := describeLine(8)
	queued.InterfaceDelay = 20 * time.Millisecond
	for name, test := range map[string]struct {
		socket          SocketState
		segmentDuration time.Duration
		packetCount     int
		isPacedByLoop   bool
	}{
		"fast line":                {describeLine(80), time.Second, 45, true},
		"moderate line":            {describeLine(20), time.Second, 25, true},
		"moderate, long segments":  {describeLine(20), 6 * time.Second, 25, true},
		"slow line":                {describeLine(8), time.Second, 4, false},
		"slow line, long segments": {describeLine(8), 6 * time.Second, 4, false},
		"slow line, full link":     {queued, time.Second, 17, false},
		"faster than the timer":    {describeLine(1000), time.Second, 45, false},
		"full congestion window":   {blocked, time.Second, 45, false},
		"slow start":               {starting, time.Second, 24, true},
	} {
		actual := new(Shaper).PlanWrite(start, test.socket, int(750e3*test.segmentDuration.Seconds()), 2*test.segmentDuration)
		if actual.BurstBytes != 1448*test.packetCount || actual.NextAt.IsZero() == test.isPacedByLoop {
			t.Errorf("%s: expected %d packets and pacing by the loop %t, got %+v", name, test.packetCount, test.isPacedByLoop, actual)
		}
	}
}

func TestBurstsAreSmallWhileALineLosesManyPackets(t *testing.T) {
	shaper, socket := new(Shaper), describeLine(40)
	for index, step := range []struct {
		acknowledgedBytes, retransmittedBytes int64
		isSmall                               bool
	}{{10e6, 500e3, false}, {500e3, 200e3, true}, {10e6, 5e6, true}, {2e6, 0, true}, {2e6, 0, false}} {
		socket.AcknowledgedBytes += step.acknowledgedBytes
		socket.RetransmittedBytes += step.retransmittedBytes
		if actual := shaper.PlanWrite(start, socket, 375e3, time.Second); (actual.BurstBytes < MaxBurstBytes/2) != step.isSmall {
			t.Errorf("step %d: expected small bursts to be %t, got %+v", index, step.isSmall, actual)
		}
	}
}

func TestOnlyACollapsedRateCausesARestart(t *testing.T) {
	var shaper Shaper
	for second, step := range []struct {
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
		socket := SocketState{PacingRate: step.pacingRate, DeliveryRate: step.deliveryRate}
		if actual := shaper.PlanRestart(start.Add(time.Duration(second)*time.Second), socket, 750e3); actual != step.expected {
			t.Errorf("%s: expected restart %t, got %t", step.name, step.expected, actual)
		}
	}
}

func TestStartupBehindAQueueIsRepeatedOnce(t *testing.T) {
	var shaper Shaper
	for index, delay := range []time.Duration{0, 20 * time.Millisecond, 20 * time.Millisecond} {
		socket := SocketState{PacingRate: 500e3, DeliveryRate: 500e3, InterfaceDelay: delay}
		if actual := shaper.PlanRestart(start.Add(time.Duration(index)*time.Minute), socket, 750e3); actual != (index == 1) {
			t.Errorf("step %d: expected a restart only in step 1, got %t", index, actual)
		}
	}
}

func TestLateWritesDoNotLowerTheRate(t *testing.T) {
	var shaper Shaper
	byteCount := 0
	for now := start; now.Sub(start) < time.Second; {
		write := shaper.PlanWrite(now, describeLine(80), 750e3, time.Second)
		now, byteCount = write.NextAt.Add(2*time.Millisecond), byteCount+write.BurstBytes
	}
	if byteCount < 12.4e6 || byteCount > 12.6e6 {
		t.Errorf("expected 12.5 MB in a second, got %d bytes", byteCount)
	}
}

func TestAnySocketStateGivesABoundedWrite(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		socket := SocketState{
			PacingRate: rapid.Int64Range(0, math.MaxInt64).Draw(t, "pacingRate"), PeakDeliveryRate: rapid.Int64Range(0, 1e12).Draw(t, "peakRate"),
			AcknowledgedBytes: rapid.Int64Range(0, 4e6).Draw(t, "acknowledgedBytes"),
			UnsentBytes:       rapid.IntRange(0, 1e6).Draw(t, "unsentBytes"), PacketBytes: rapid.IntRange(0, 65535).Draw(t, "packetBytes"),
		}
		actual := new(Shaper).PlanWrite(start, socket, rapid.IntRange(1, 1<<30).Draw(t, "bodyBytes"), time.Duration(rapid.Int64().Draw(t, "bufferedTime")))
		if actual.BurstBytes < minBurstBytes/2 || actual.BurstBytes > MaxBurstBytes || actual.NextAt.After(start.Add(slowTransferTime)) {
			t.Fatalf("got %+v", actual)
		}
	})
}
