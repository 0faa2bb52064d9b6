package viewer

import (
	"time"

	"github.com/segrelay/segrelay/internal/loadgen/report"
)

// selectRecorder files v under the displaced viewers and the edge that has failed it, for
// report.IncidentDuration after a failed request. At other times v counts for the edge from which it plays.
func (v *viewer) selectRecorder() {
	switch {
	case !v.options.SeparateDisplaced:
	case v.history.hasStarted() && time.Since(v.history.failureTime) < report.IncidentDuration:
		v.recorder = v.load.displacedRecorder
	case v.video.playlist != nil:
		v.recorder, v.edge = v.load.recorder, v.video.finalURL.server.Host
	}
}

// selectFailedEdge is selectRecorder after a failed request. After a redirect, its server is not the edge from which v played.
func (v *viewer) selectFailedEdge() {
	if v.selectRecorder(); v.options.SeparateDisplaced {
		v.edge = v.lastServer.Host
	}
}
