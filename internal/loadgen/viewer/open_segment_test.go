package viewer

import (
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/loadgen/encoder"
	"github.com/segrelay/segrelay/internal/loadgen/report"
)

func TestSegmentThatStayedOpenIsJudgedByTheNextUpload(t *testing.T) {
	const second = time.Second
	for name, test := range map[string]struct {
		// The segment after the late one is from nextInstance, or absent if that is 0. Its last upload starts at nextUpload.
		nextInstance uint64
		// nextNumber is that segment's number in its encoder.
		nextNumber   uint64
		nextUpload   time.Duration
		isRelayFault bool
	}{
		"encoder restarts late":           {2, 0, 12 * second, false},
		"slow takeover omits the backlog": {2, 11, 12 * second, true},
		"restart is published late":       {2, 7, 12 * second, true},
		"standby uploaded all along":      {2, 4, 5 * second, true},
		"same encoder uploaded on":        {1, 4, 4 * second, true},
		"session ends without another":    {0, 0, 0, true},
	} {
		t.Run(name, func(t *testing.T) {
			load, start := &Load{recorder: report.NewRecorder(1, 0)}, time.Now()
			v := newViewer(load, viewerProfile{}, nil)
			v.levels, v.video.rendition = []level{{}}, newRenditionState("low", "final", 0)
			receiveSegment := func(msn int64, instance, number uint64, duration, uploadedAfter, arrivedAfter time.Duration) {
				info := encoder.SegmentInfo{Instance: instance, Number: number, UploadStart: start.Add(uploadedAfter), PartSize: 1000}
				v.video.bufferedDuration += duration
				v.history.recordSegment(&v.video, msn, &entry{duration: duration, discontinuity: instance == 2},
					&verifiedSegment{synthetic: true, info: info, firstResponseTime: start.Add(arrivedAfter)}, start.Add(arrivedAfter))
			}
			for msn := range int64(3) {
				receiveSegment(msn, 1, uint64(msn), second, time.Duration(msn)*second, 2*second)
			}
			if receiveSegment(3, 1, 3, second/2, 5*second/2, 11*second+second/4); test.nextInstance > 0 {
				receiveSegment(4, test.nextInstance, test.nextNumber, second, test.nextUpload, 12*second)
			}
			v.history.recordEnd(time.Time{})
			result := load.recorder.FinishReport(start.Add(12 * second))
			for _, promise := range []report.Promise{report.BoundedDelay, report.RefusesJoinsOnly} {
				if result.Stalls == 0 || (result.Violations[promise].Count > 0) != test.isRelayFault {
					t.Errorf("expected a stall, and a violation of %v: %t, got:\n%v", promise, test.isRelayFault, result)
				}
			}
		})
	}
}
