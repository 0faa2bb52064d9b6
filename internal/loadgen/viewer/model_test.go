package viewer

import (
	"testing"
	"time"

	"pgregory.net/rapid"
)

func newReferenceLevels() []level {
	return []level{{bandwidth: 800_000}, {bandwidth: 1_600_000}, {bandwidth: 3_000_000}, {bandwidth: 6_000_000}}
}

func TestLevelFollowsThroughputWithHysteresis(t *testing.T) {
	for _, test := range []struct{ bitsPerSecond, currentIndex, expected int }{
		{100_000, 3, 0}, {8_500_000, 0, 2}, {8_600_000, 0, 3}, {6_400_000, 3, 3}, {6_300_000, 3, 2},
	} {
		var a adaptation
		a.recordTransfer(transfer{latency: 50 * time.Millisecond, elapsed: 1050 * time.Millisecond, receivedBytes: test.bitsPerSecond / 8})
		if actual := a.chooseLevel(newReferenceLevels(), test.currentIndex, time.Now()); actual != test.expected {
			t.Errorf("%+v: got level %d", test, actual)
		}
	}
	for firstListedBandwidth, expected := range map[int]int{800_000: 0, 6_000_000: 2} {
		if actual := new(adaptation).chooseFirstLevel(newReferenceLevels(), firstListedBandwidth); actual != expected {
			t.Errorf("first variant %d: expected level %d, got %d", firstListedBandwidth, expected, actual)
		}
	}
}

func TestSlowTransferIsAbandonedOnlyIfTheBufferWouldRunEmpty(t *testing.T) {
	// At 2.4 Mbit/s, the remainder takes 1.9 s.
	partial := transfer{elapsed: 600 * time.Millisecond, receivedBytes: 180_000, totalBytes: 750_000}
	a, levels := adaptation{initialEstimate: 50e6}, newReferenceLevels()
	if a.abandonTransfer(levels, 3, partial, time.Second, 2*time.Second) {
		t.Error("abandoned with 2 s of buffer")
	}
	if !a.abandonTransfer(levels, 3, partial, time.Second, 1500*time.Millisecond) || a.chooseLevel(levels, 3, time.Now()) != 1 {
		t.Error("expected level 1 with 1.5 s of buffer")
	}
}

func TestSwitchContinuesAtTheSameMediaTime(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		origin, duration := time.Unix(1000, 0), time.Duration(rapid.IntRange(500, 6000).Draw(t, "duration"))*time.Millisecond
		position := time.Duration(rapid.IntRange(0, 60_000).Draw(t, "position")) * time.Millisecond
		video := track{
			playlist: &playlist{mediaSequence: rapid.Int64Range(0, 500).Draw(t, "first MSN")},
			nextMSN:  100, mediaTime: origin.Add(position), bufferedDuration: position, needsAlignment: true,
		}
		for video.needsAlignment {
			for range rapid.IntRange(1, 30).Draw(t, "added entries") {
				startTime := origin.Add(time.Duration(len(video.playlist.entries)) * duration)
				video.playlist.entries = append(video.playlist.entries, entry{startTime: startTime, duration: duration})
			}
			video.alignPosition()
		}
		start := video.playlist.findEntry(video.nextMSN).startTime.Sub(origin)
		if expected := (position + maxBoundaryTolerance).Truncate(duration); start != expected || video.bufferedDuration != start {
			t.Fatalf("expected the segment at %v, got %v with %v buffered", expected, start, video.bufferedDuration)
		}
	})
}

func TestOutageExemptsStallsForTwoSecondsAndRestoresTheHoldBack(t *testing.T) {
	for _, test := range []struct {
		delaysMilliseconds []time.Duration
		expected           time.Duration
	}{
		{[]time.Duration{100, 900, 1900}, 0},
		{[]time.Duration{2300, 1400, 500}, 300 * time.Millisecond},
		{[]time.Duration{100, 100, 2500}, 500 * time.Millisecond},
	} {
		var p playback
		var actual time.Duration
		p.recordUpload(time.Unix(1, 0), time.Second, holdBackCount*time.Second)
		p.startPlayback(time.Second, time.Unix(3, 0))
		for index, delay := range test.delaysMilliseconds {
			uploadStart := time.Unix(int64(12+index), 0)
			p.recordUpload(uploadStart, time.Second, holdBackCount*time.Second)
			stall, _ := p.extendBuffer(p.playableDuration+time.Second, uploadStart.Add(delay*time.Millisecond))
			for _, part := range stall.ExcludeOutages(p.outage) {
				actual += part.Duration()
			}
		}
		if actual != test.expected {
			t.Errorf("delays %d: expected %v of stalls, got %v", test.delaysMilliseconds, test.expected, actual)
		}
	}
}
