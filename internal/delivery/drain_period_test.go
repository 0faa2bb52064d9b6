package delivery

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/segrelay/segrelay/internal/segment"
)

func TestDrainOutlastsTheReloadIntervalOfLongSegments(t *testing.T) {
	for targetSeconds, expected := range map[int]time.Duration{1: 8 * time.Second, 10: 12 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			f := newColdFixture(t, "edge-1")
			run := f.startRun(0, 100, "high", "low")
			run.template.Duration, run.template.TargetDuration = time.Duration(targetSeconds)*time.Second, targetSeconds
			run.appendRecords(segment.KindMedia, 5, "high", "low")
			f.join("")
			f.reportOtherEdges(loadWithRoom)
			ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
			defer cancel()
			startedAt := time.Now()
			if f.handler.Drain(ctx); time.Since(startedAt).Truncate(time.Second) != expected {
				t.Errorf("target duration %d s: expected a drain of %v, got %v", targetSeconds, expected, time.Since(startedAt))
			}
		})
	}
}
