package viewer

import (
	"slices"
	"time"

	"github.com/segrelay/segrelay/internal/loadgen/report"
)

const (
	// tracedRequestCount requests cover about 1 s of parts, or 6 segments.
	tracedRequestCount = 12
	// minIncidentDuration is the shortest startup or delivery delay that is an incident. Every stall is one.
	minIncidentDuration = time.Second
)

// traceRequest keeps the request for url, which began at start and ends now, if Options.OnIncident is set.
func (v *viewer) traceRequest(url location, start time.Time, status int, err error) {
	if v.options.OnIncident == nil {
		return
	}
	if err != nil {
		status = 0
	}
	if len(v.recentRequests) == tracedRequestCount {
		v.recentRequests = slices.Delete(v.recentRequests, 0, 1)
	}
	v.recentRequests = append(v.recentRequests, report.Request{
		StartMilliseconds: start.Add(-v.options.ClockOffset).UnixMilli(), DurationMilliseconds: time.Since(start).Milliseconds(),
		Host: url.server.Host, FileName: getFileName(url.target), Status: status,
	})
}

// reportIncident passes an event of kind that lasted for interval to Options.OnIncident.
func (v *viewer) reportIncident(kind report.IncidentKind, interval report.Interval) {
	if v.options.OnIncident != nil && (kind == report.IncidentStall || interval.Duration() >= minIncidentDuration) {
		v.options.OnIncident(report.Incident{
			Kind: kind, ViewerIndex: v.profile.index, UsesParts: v.video.usesParts,
			End: interval.End.Add(-v.options.ClockOffset), Duration: interval.Duration(), Requests: slices.Clone(v.recentRequests),
		})
	}
}
