package viewer

import (
	"context"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/loadgen/report"
)

func TestSessionWaitsForTheSegmentAfterOneThatStayedOpen(t *testing.T) {
	for name, isRunStopped := range map[string]bool{"end of the session": false, "end of the run": true} {
		t.Run(name, func(t *testing.T) {
			now := time.Now()
			endTime := now.Add(-4 * time.Second)
			running, stopRunning := context.WithCancel(t.Context())
			defer stopRunning()
			if isRunStopped {
				stopRunning()
			}
			v := newViewer(&Load{running: running, stopTime: endTime, stallWait: t.Context()}, viewerProfile{}, nil)
			v.ctx, v.video.rendition, v.video.positioned = t.Context(), newRenditionState("low", "final", 0), true
			v.history.segmentCount, v.history.bufferEnd = 4, now.Add(time.Second/2) // The late segment has just refilled the buffer.
			for uploadOffset, isExpectedOver := range map[time.Duration]bool{-5 * time.Second: false, time.Second: true} {
				v.history.deferred = &deferredSegment{sample: report.DelaySample{UploadStart: endTime.Add(uploadOffset)}}
				if _, isOver := v.findEndTime(endTime); isOver != isExpectedOver {
					t.Errorf("upload %v after endTime: expected the session to be over: %t, got %t", uploadOffset, isExpectedOver, isOver)
				}
			}
		})
	}
}
