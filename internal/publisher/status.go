package publisher

import (
	"encoding/json"
	"net/http"
	"slices"
	"time"

	"github.com/segrelay/segrelay/internal/publisher/spool"
)

// Status is the body of /v1/status.
type Status struct {
	Streams    map[string]StreamStatus `json:"streams"`
	Origins    []spool.OriginStatus    `json:"origins"`
	SpoolError string                  `json:"spool_error,omitempty"`
	// RejectedUploads counts the uploads that were refused since the process started.
	RejectedUploads uint64 `json:"rejected_uploads"`
	// ReloadError is the error of the last reload, if it failed.
	ReloadError string `json:"reload_error,omitempty"`
	// TrackProblems describes, by stream, each track of its encoder that is not carried at present.
	TrackProblems map[string][]string `json:"track_problems,omitempty"`
	// Problems holds the newest problems of each kind, newest first.
	Problems []Problem `json:"problems"`
}

// StreamStatus is the state of one stream.
type StreamStatus struct {
	spool.StreamStatus
	// Ended is true from the published EXT-X-ENDLIST until the encoder restarts.
	Ended bool `json:"ended,omitempty"`
	// EndsAt is when the encoder's withheld EXT-X-ENDLIST will be published.
	EndsAt time.Time `json:"ends_at,omitzero"`
	// EncoderLive is true while the encoder supplies complete segments.
	EncoderLive bool `json:"encoder_live"`
}

func (p *Publisher) getStatus() Status {
	report := p.problems.buildReport()
	status := Status{
		Streams: map[string]StreamStatus{}, Origins: p.replicator.Origins(),
		RejectedUploads: report.RejectedUploads, ReloadError: report.ReloadError, TrackProblems: report.TrackProblems, Problems: p.problems.listProblems(),
	}
	if err := p.replicator.SpoolError(); err != nil {
		status.SpoolError = err.Error()
	}
	for name, replicated := range p.replicator.Status() {
		status.Streams[name] = StreamStatus{StreamStatus: replicated}
	}
	for _, current := range p.listStreams() {
		reported, isClaimed := status.Streams[current.name]
		if current.addStatus(&reported); isClaimed || len(reported.Renditions) > 0 {
			status.Streams[current.name] = reported
		}
	}
	return status
}

// addStatus adds what only the sequencer knows to status, including the renditions without a record.
func (s *stream) addStatus(status *StreamStatus) {
	s.mu.Lock()
	defer s.mu.Unlock()
	status.Ended, status.EndsAt, status.EncoderLive = s.timeline.IsEnded(), s.timeline.GetEndTime(), s.timeline.IsSupplied(time.Now())
	if status.Role == "" {
		status.Role, status.StandbyReason = spool.RoleStandby, "the encoder has not supplied a complete segment"
	}
	if status.Renditions == nil {
		status.Renditions = map[string]spool.RenditionStatus{}
	}
	for _, name := range slices.Concat(s.timeline.ListRenditions(), s.uploads.ListRenditionNames()) {
		if _, found := status.Renditions[name]; !found {
			status.Renditions[name] = spool.RenditionStatus{}
		}
	}
}

func (p *Publisher) serveStatus(writer http.ResponseWriter, _ *http.Request) {
	writer.Header().Set("Content-Type", "application/json")
	writer.Header().Set("Cache-Control", "no-store")
	_ = json.NewEncoder(writer).Encode(p.getStatus()) // It fails only if the client has gone.
}
