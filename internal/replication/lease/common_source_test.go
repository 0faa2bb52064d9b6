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

func TestFillersKeepTheLeaseOnlyAgainstFillers(t *testing.T) {
	writer, standby, now := newSource(0, nil), newSource(0, nil), startTime
	supplyFillers := func(sources ...*source) {
		now = now.Add(time.Second)
		for _, filling := range sources {
			filling.number++
			for _, name := range renditions {
				filling.Renew(Segment{Rendition: name, Number: filling.number, IsFiller: true}, renditions, now)
			}
		}
	}
	for range 40 {
		if supplyFillers(writer, standby); writer.GetRemaining(standby.GetDeficit(now), now) == 0 {
			t.Fatalf("a standby without video may take over after %v", now.Sub(startTime))
		}
	}
	if actual := writer.GetRemaining(Deficit{}, now); actual != 0 {
		t.Errorf("a standby with video waits %v, expected 0", actual)
	}
	if writer.Release(now); writer.GetRemaining(standby.GetDeficit(now), now) != 0 {
		t.Error("expected an immediate takeover from a writer that has disconnected")
	}
	writer.CancelRelease()
	supplyFillers(standby)
	if supplyFillers(standby); writer.GetRemaining(standby.GetDeficit(now), now) != 0 {
		t.Error("expected a takeover two periods after the writer's last filler")
	}
}
