package lease

import (
	"testing"
	"time"
)

func TestNextBroadcastDoesNotWaitForAWriterThatHasEnded(t *testing.T) {
	for hasEnded, expected := range map[bool]time.Duration{false: time.Second, true: 0} {
		writer, standby, now := newSource(0, nil), newSource(0, nil), startTime.Add(15*time.Second)
		for _, name := range renditions {
			writer.Renew(Segment{Rendition: name, Number: 100, IsEnd: hasEnded}, renditions, startTime.Add(time.Second))
			standby.Renew(Segment{Rendition: name, Number: 100, Duration: time.Second}, renditions, now)
		}
		if actual := writer.GetRemaining(standby.GetDeficit(now), now); actual != expected {
			t.Errorf("hasEnded=%t: expected a remaining lease of %v, got %v", hasEnded, expected, actual)
		}
	}
}

func TestNextBroadcastHasItsOwnPeriod(t *testing.T) {
	var writer Lease
	now := startTime
	for number := range uint64(10) {
		now = now.Add(6 * time.Second)
		writer.Renew(Segment{Rendition: "video", Number: number, Duration: 6 * time.Second, TargetDuration: 6 * time.Second}, nil, now)
	}
	writer.Renew(Segment{Rendition: "video", Number: 10, IsEnd: true, TargetDuration: 6 * time.Second}, nil, now)
	writer.Renew(Segment{Rendition: "video", Number: 11, Duration: time.Second, TargetDuration: time.Second}, nil, now)
	if actual := writer.GetSilenceTimeout(); actual != silencePeriods*time.Second {
		t.Errorf("expected a silence timeout of %d segments of 1s, got %v", silencePeriods, actual)
	}
}

func TestNextBroadcastDoesNotWaitForAStandbyThatClaimedTheEndedStream(t *testing.T) {
	for hasBegun, expectsWait := range map[bool]bool{false: false, true: true} {
		var writer Lease
		writer.Renew(Segment{Rendition: "video", Number: 100, IsEnd: true}, nil, startTime)
		if writer.Transfer(startTime); hasBegun {
			writer.Renew(Segment{Rendition: "video", Number: 101, Duration: time.Second}, nil, startTime)
		}
		if remaining := writer.GetRemaining(Deficit{Overdue: 10 * time.Second}, startTime.Add(5*time.Second)); remaining > 0 != expectsWait {
			t.Errorf("hasBegun=%t: expected a remaining lease: %t, got %v", hasBegun, expectsWait, remaining)
		}
	}
}
