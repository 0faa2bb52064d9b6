package sequencer

import (
	"cmp"
	"time"

	"github.com/segrelay/segrelay/internal/segment"
)

// inputSilenceMargin, added to a segment duration, is the silence after which another input replaces the selected one.
const inputSilenceMargin = 500 * time.Millisecond

// Input is one adapter's access to a Sequencer that several share. One input at a time is selected, and stays so until
// its encoder ends or falls silent. The media of the others is reported as lost, and their other calls are deferred.
type Input struct {
	output *Sequencer
	// newestRun, multivariant and hasEnded are from the adapter's last calls.
	newestRun    *Run
	multivariant *segment.Multivariant
	hasEnded     bool
	// suppliedAt is the time of the last media that was passed to output.
	suppliedAt time.Time
}

// inputSelection is the part of Sequencer that chooses among its inputs.
type inputSelection struct {
	// selectedInput is nil before the first StartRun.
	selectedInput *Input
	// rejectedAt is when another input last supplied media.
	rejectedAt time.Time
}

// NewInput returns a further input of s.
func (s *Sequencer) NewInput() *Input { return &Input{output: s} }

// hasWaitingInput reports whether an input that is not selected has a live encoder.
func (s *Sequencer) hasWaitingInput(now time.Time) bool {
	return now.Sub(s.rejectedAt) < 3*s.getSegmentInterval()
}

func (i *Input) isSelected() bool { return cmp.Or(i.output.selectedInput, i) == i }

// StartRun is Sequencer.StartRun.
func (i *Input) StartRun(isResumed bool, now time.Time) *Run {
	if i.isSelected() {
		i.output.selectedInput, i.newestRun = i, i.output.StartRun(isResumed, now)
	} else {
		i.newestRun = &Run{index: -1, StartedAt: now, isResumed: isResumed}
	}
	return i.newestRun
}

// Describe is Sequencer.Describe.
func (i *Input) Describe(multivariant *segment.Multivariant) {
	if i.multivariant = multivariant; i.isSelected() {
		i.output.Describe(multivariant)
	}
}

// SetEncoderEnded is Sequencer.SetEncoderEnded.
func (i *Input) SetEncoderEnded(hasEnded bool, now time.Time) {
	if i.hasEnded = hasEnded; i.isSelected() {
		i.output.SetEncoderEnded(hasEnded, now)
	}
}

// IsBroadcastOver reports whether the stream has ended, or the grace period after the end of the input's encoder.
// A standby knows only the latter.
func (i *Input) IsBroadcastOver(now time.Time) bool {
	return i.output.IsEnded() || i.hasEnded && !now.Before(i.output.GetEndTime())
}

// IsRunEnded reports whether an operator's end discards the media of run.
func (i *Input) IsRunEnded(run *Run) bool { return i.output.isRunEnded(cmp.Or(run.substitute, run)) }

// DiscardQueuedMedia removes the media of i that has no position yet, and reports it with reason.
func (i *Input) DiscardQueuedMedia(reason string) {
	if !i.isSelected() {
		return
	}
	for _, current := range i.output.listQueuedTracks() {
		first, last := current.queue[0], current.queue[len(current.queue)-1]
		i.ReportProblem("%s to %s of rendition %s were not published: %s", first.Label, last.Label, current.name, reason)
		current.queue = nil
	}
}

// ReportProblem is Sequencer.ReportProblem.
func (i *Input) ReportProblem(format string, arguments ...any) {
	i.output.ReportProblem(format, arguments...)
}

// Append is Sequencer.Append.
func (i *Input) Append(media Media, now time.Time) error {
	s := i.output
	if !i.isSelected() {
		if media.IsAbsent || s.discardIfEnded(&media, now) {
			return nil
		}
		if media.Part > 0 || s.selectedInput.isLive(now) {
			s.rejectedAt = now
			s.reportLoss(&media, "an encoder with another protocol is supplying the stream; use a second publisher for a standby")
			return nil
		}
		i.replaceSelectedInput(now)
	}
	if media.Run = cmp.Or(media.Run.substitute, media.Run); !media.IsAbsent {
		i.suppliedAt = now
	}
	return s.Append(media, now)
}

// isLive reports whether i, the selected input, keeps the stream.
func (i *Input) isLive(now time.Time) bool {
	s := i.output
	return !i.hasEnded && !s.isRunEnded(s.newestRun) && now.Sub(i.suppliedAt) < s.getSegmentInterval()+inputSilenceMargin
}

// replaceSelectedInput continues the newest run of i after all runs of the other inputs.
func (i *Input) replaceSelectedInput(now time.Time) {
	s, own := i.output, i.newestRun
	own.substitute = s.StartRun(false, cmp.Or(own.substitute, own).StartedAt)
	own.substitute.JoinParts, own.substitute.SpliceParts, own.substitute.IsContinuation = own.JoinParts, own.SpliceParts, own.IsContinuation
	s.inputSelection = inputSelection{selectedInput: i}
	s.Describe(i.multivariant)
	s.SetEncoderEnded(i.hasEnded, now)
}
