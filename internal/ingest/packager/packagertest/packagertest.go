// Package packagertest connects ingest adapters to a packager in tests.
package packagertest

import (
	"fmt"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/ingest/packager"
	"github.com/segrelay/segrelay/internal/segment"
	"github.com/segrelay/segrelay/internal/sequencer"
	"github.com/segrelay/segrelay/internal/testutil"
)

// Recorder is a packager with a record of its output.
type Recorder struct {
	*packager.Packager
	// Media is keyed by rendition.
	Media        map[string][]sequencer.Media
	Multivariant *segment.Multivariant
	Problems     []string
	RunCount     int
	HasEnded     bool
	// IsEnded is the result of IsBroadcastOver until the next run starts.
	IsEnded bool
}

// NewRecorder returns a recorder with parts of 200 ms.
func NewRecorder() *Recorder {
	r := &Recorder{Media: map[string][]sequencer.Media{}}
	r.Packager = packager.New(r)
	r.PartDuration, r.MaxSegmentSize = 200*time.Millisecond, 64<<20
	return r
}

// StartRun implements packager.Output.
func (r *Recorder) StartRun(bool, time.Time) *sequencer.Run {
	r.RunCount++
	r.IsEnded = false
	return &sequencer.Run{}
}

// Describe implements packager.Output.
func (r *Recorder) Describe(multivariant *segment.Multivariant) { r.Multivariant = multivariant }

// Append implements packager.Output.
func (r *Recorder) Append(media sequencer.Media, _ time.Time) error {
	r.Media[media.Rendition] = append(r.Media[media.Rendition], media)
	return nil
}

// SetEncoderEnded implements packager.Output.
func (r *Recorder) SetEncoderEnded(hasEnded bool, _ time.Time) { r.HasEnded = hasEnded }

// IsBroadcastOver implements packager.Output.
func (r *Recorder) IsBroadcastOver(time.Time) bool { return r.IsEnded }

// DiscardQueuedMedia implements packager.Output.
func (r *Recorder) DiscardQueuedMedia(reason string) {
	clear(r.Media)
	r.ReportProblem("%s", reason)
}

// ReportProblem implements packager.Output.
func (r *Recorder) ReportProblem(format string, arguments ...any) {
	r.Problems = append(r.Problems, fmt.Sprintf(format, arguments...))
}

// Sink is a packager.Sink whose clock only the test advances.
type Sink struct {
	*Recorder
	source *packager.Source
	Now    time.Time
	// Frames holds the arguments of WriteFrame without their data.
	Frames []packager.Frame
}

// NewSink returns the only connection of a new recorder.
func NewSink() *Sink {
	recorder := NewRecorder()
	return &Sink{Recorder: recorder, source: recorder.AddSource("", "test"), Now: time.Now()}
}

// WriteFrame implements packager.Sink.
func (s *Sink) WriteFrame(frame packager.Frame) error {
	err := s.source.WriteFrame(frame, s.Now)
	frame.Data = nil
	s.Frames = append(s.Frames, frame)
	return err
}

// SetTracks implements packager.Sink.
func (s *Sink) SetTracks(tracks []packager.Track) { s.source.SetTracks(tracks, s.Now) }

// WriteCue implements packager.Sink.
func (s *Sink) WriteCue(cue packager.Cue) { s.source.WriteCue(cue, s.Now) }

// SkipTrack implements packager.Sink.
func (s *Sink) SkipTrack(name, reason string) error { return s.source.SkipTrack(name, reason, s.Now) }

// ListTrackProblems returns the standing problems.
func (s *Sink) ListTrackProblems() []string { return s.source.ListTrackProblems(s.Now) }

// Options of Encode that select a video codec with a keyframe every second.
const (
	H264 = "-c:v libx264 -g 5 -bsf:v filter_units=remove_types=6 "
	H265 = "-c:v libx265 -x265-params log-level=none:pools=1:info=0:keyint=5 "
)

// Encode returns 3 s of a tiny picture at 5 frames a second, with AAC, from ffmpeg with the given output options.
func Encode(t testing.TB, options string) []byte {
	t.Helper()
	arguments := "-loglevel error -f lavfi -i color=s=64x64:r=5:d=3[out0];anullsrc=r=8000:d=3[out1] -c:a aac " + options + " -"
	encoded, err := exec.Command(testutil.RequireProgram(t, "ffmpeg"), strings.Fields(arguments)...).Output()
	testutil.Must(t, err)
	return encoded
}
