package session

import (
	"strconv"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/admission"
)

func TestPreloadHintsShowAProxyThatFillsUp(t *testing.T) {
	const partDuration, partCount, partBytes = 200 * time.Millisecond, 5, 150_000
	for name, test := range map[string]struct {
		// A hint follows its part by firstDelay for 4 s, and then by laterDelay for 3 s.
		firstDelay, laterDelay time.Duration
		isFull                 bool
	}{
		"growing queue":    {20 * time.Millisecond, 140 * time.Millisecond, true},
		"short queue":      {20 * time.Millisecond, 80 * time.Millisecond, false},
		"long round trips": {160 * time.Millisecond, 170 * time.Millisecond, false},
	} {
		controller, now := admission.NewController(measuredLimits), time.Unix(1e9, 0)
		table := NewTable(controller)
		var sessions []*Session
		for index := range 30 {
			table.Join("final", describeVariant(referenceLadder, 3, 100), now, func() string { return strconv.Itoa(index) })
			sessions = append(sessions, table.Find(strconv.Itoa(index)))
		}
		for index := range 7 * partCount {
			part, delay := describeVariant(referenceLadder, 3, uint64(100+index/partCount)).DescribePart(index%partCount, partDuration), test.firstDelay
			if index >= 4*partCount {
				delay = test.laterDelay
			}
			for _, session := range sessions {
				session.RequestSegment(&part, partBytes, 0, now)
				session.RecordDelivery(Delivery{IsComplete: true, ByteCount: partBytes, ReadyAt: now, StartedAt: now, WrittenAt: now, EndedAt: now})
				session.HoldPreloadHint(part.Rendition, now.Add(delay))
			}
			now = now.Add(partDuration)
			table.Tick(now, admission.Usage{}, func(time.Duration) {})
		}
		if status := controller.GetStatus(); status.IsFull != test.isFull {
			t.Errorf("%s: expected IsFull %t, got %+v", name, test.isFull, status)
		}
	}
}
