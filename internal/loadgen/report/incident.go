package report

import "time"

// IncidentKind is what an Incident measures.
type IncidentKind string

// The kinds of incidents.
const (
	IncidentStall   IncidentKind = "stall"
	IncidentDelay   IncidentKind = "delay"
	IncidentStartup IncidentKind = "startup"
)

// Incident is one stall, late delivery or slow startup of one viewer. Its times are on the encoder's clock.
type Incident struct {
	Kind        IncidentKind  `json:"kind"`
	ViewerIndex int           `json:"viewer"`
	UsesParts   bool          `json:"uses_parts,omitzero"`
	End         time.Time     `json:"end"`
	Duration    time.Duration `json:"duration_ns"`
	// Requests are the viewer's last ones before End, the oldest first.
	Requests []Request `json:"requests"`
}

// Request is one request of a viewer. Each redirect begins another.
type Request struct {
	// StartMilliseconds is the Unix time on the encoder's clock.
	StartMilliseconds    int64  `json:"start_ms"`
	DurationMilliseconds int64  `json:"ms"`
	Host                 string `json:"host"`
	FileName             string `json:"file"`
	// Status is 0 if the request failed without a complete response.
	Status int `json:"status"`
}
