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
