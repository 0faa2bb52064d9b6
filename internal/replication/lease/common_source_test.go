package lease

import (
	"testing"
	"time"
)

func TestClaimBetweenTheRenditionsOfAResumedSourceWaitsForTheWriter(t *testing.T) {
	for _, pause := range []time.Duration{5 * time.Second, 40 * time.Second} {
		writer, standby, now := newSource(0, nil), newSource(0, nil), startTime.Add(pause)
		for _, name := range renditions {
			standby.Renew(Segment{Rendition: name, Number: 100, Duration: time.Second}, renditions, now)
			if actual := writer.GetRemaining(standby.GetDeficit(now), now); actual != time.Second {
				t.Errorf("pause of %v: after the segment of %s, expected a remaining lease of 1s, got %v", pause, name, actual)
			}
		}
	}
}
