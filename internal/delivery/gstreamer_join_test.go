package delivery

import (
	"net/http"
	"testing"

	"github.com/segrelay/segrelay/internal/delivery/wait"
	"github.com/segrelay/segrelay/internal/segment"
	"github.com/segrelay/segrelay/internal/transport"
)

func TestJoinOfGStreamerWaitsForThreeSegments(t *testing.T) {
	request := transport.Request{UserAgent: "GStreamer souphttpsrc 1.22.0", Authorization: cacheRequest.Authorization}
	for _, path := range []string{joinPath, cdnJoinPath + "?player=gstreamer"} {
		startJoin := func() (*encoderRun, *exchange) {
			f := newColdFixture(t, "edge-1")
			f.enableCDN()
			run := f.startRun(0, 100, "low")
			run.appendRecords(segment.KindMedia, 1, "low")
			f.start(joinPath, transport.Request{}).finishAfter(0, http.StatusOK)
			return run, f.start(path, request).requireHeld()
		}
		run, join := startJoin()
		run.appendRecords(segment.KindMedia, 1, "low")
		run.f.start(path, request).requireHeld()
		run.appendRecords(segment.KindMedia, 1, "low")
		join.finish(http.StatusOK)
		run.f.start(path, request).finishAfter(0, http.StatusOK)

		run, join = startJoin()
		run.appendRecords(segment.KindEnd, 1, "low")
		join.finish(http.StatusOK)
		run.f.start(path, request).finishAfter(0, http.StatusOK)

		_, join = startJoin() // The encoder has stopped.
		join.finishAfter(wait.GstreamerJoinTimeout, http.StatusOK)
	}
}
