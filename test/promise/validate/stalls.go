package validate

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/segrelay/segrelay/test/promise/history"
)

const (
	// segmentHoldBack is the buffer of a player that starts three segments from the live edge.
	segmentHoldBack = 3 * history.TickDuration
	// resumeDelay is the time from the arrival of media in an empty buffer until playback continues.
	resumeDelay = 200 * time.Millisecond
	// encoderResumeAllowance is how long a stall is exempt after an outage of every encoder.
	encoderResumeAllowance = 2 * time.Second
)

// StallCause is the kind of fault during which a stall began.
type StallCause string

// The values of StallCause. The first that applies is the cause.
const (
	CauseOutage       StallCause = "outage"
	CauseEncoders     StallCause = "every encoder failed (exempt)"
	CauseTakeover     StallCause = "one encoder or publisher failed"
	CauseEdge         StallCause = "its edge failed"
	CauseOtherFault   StallCause = "another node failed"
	CauseOverload     StallCause = "overload"
	CauseWithoutFault StallCause = "no fault"
)

// Stall is a period in which the buffer of one viewer's video was empty.
type Stall struct {
	history.Interval
	Session *history.Session
	Cause   StallCause
}

// ListStalls plays each session's video from the recorded receipts, and returns every stall, exempt or not.
func (r *Report) ListStalls() []Stall {
	x := r.index
	var stalls []Stall
	for i := range x.Sessions {
		if session := &x.Sessions[i]; session.Kind == history.KindVideo {
			for _, interval := range x.simulatePlayback(session) {
				stalls = append(stalls, Stall{interval, session, x.findStallCause(session, interval)})
			}
		}
	}
	return stalls
}

// simulatePlayback returns when the buffer of session was empty. The player starts with its hold-back
// and never keeps more, as one that returns to the live edge. An earlier stall thus hides no later one.
func (x *index) simulatePlayback(session *history.Session) []history.Interval {
	var stalls []history.Interval
	var emptyAt, capturedEnd time.Duration
	holdBack := segmentHoldBack
	for _, exchange := range x.exchangesByClient[session.Client] {
		if media := x.getMedia(exchange); media != nil && session.UsesParts && media.PartHoldBack > 0 {
			holdBack = time.Duration(media.PartHoldBack * float64(time.Second))
		}
		upload := x.getMediaUpload(exchange)
		if upload == nil || upload.Captured.End <= capturedEnd {
			continue
		}
		duration := upload.Captured.End - max(upload.Captured.Start, capturedEnd)
		switch {
		case capturedEnd == 0:
			emptyAt = exchange.End + holdBack
		case exchange.End > emptyAt:
			stalls = append(stalls, history.Interval{Start: emptyAt, End: exchange.End + resumeDelay})
			emptyAt = exchange.End + resumeDelay
		}
		// A viewer of parts that gets a whole segment needs time for the next one.
		emptyAt, capturedEnd = min(emptyAt+duration, exchange.End+max(holdBack, duration+resumeDelay)), upload.Captured.End
	}
	if capturedEnd > 0 && emptyAt < session.End {
		stalls = append(stalls, history.Interval{Start: emptyAt, End: session.End})
	}
	return stalls
}

func (x *index) findStallCause(session *history.Session, stall history.Interval) StallCause {
	// A fault drains the buffer before the stall begins.
	start, end := stall.Start-segmentHoldBack, stall.Start
	hasWorkingEncoder := false
	for publisher, streams := range x.streamsByPublisher {
		hasWorkingEncoder = hasWorkingEncoder || streams[session.Stream] && !x.hasFault(end-encoderResumeAllowance, end, func(fault history.Fault) bool {
			return fault.Kind == history.FaultEncoder && fault.Target == publisher
		})
	}
	switch {
	case x.hasOutage(start, end):
		return CauseOutage
	case !hasWorkingEncoder:
		return CauseEncoders
	case x.hasFault(start, end, func(fault history.Fault) bool { return fault.Target != "" && x.isIngestFault(fault, session.Stream) }):
		return CauseTakeover
	case x.hasFault(start, end, x.isEdgeFault) && x.usedFailingEdge(session, start, stall.End):
		return CauseEdge
	case x.hasProcessFault(start, end):
		return CauseOtherFault
	case x.hasOverload(start, end):
		return CauseOverload
	}
	return CauseWithoutFault
}

// printStalls writes the count and duration of all stalls, and of those of each cause and kind of viewer.
func (r *Report) printStalls(output io.Writer) {
	getDuration := func(stall Stall) time.Duration { return stall.End - stall.Start }
	formatTotal := func(stalls []Stall) string {
		var total time.Duration
		for _, stall := range stalls {
			total += getDuration(stall)
		}
		return fmt.Sprintf("%d stalls, %.1f s", len(stalls), total.Seconds())
	}
	stalls, groups := r.ListStalls(), map[string][]Stall{}
	for _, stall := range stalls {
		name := "segments, " + string(stall.Cause)
		if stall.Session.UsesParts {
			name = "parts, " + string(stall.Cause)
		}
		groups[name] = append(groups[name], stall)
	}
	fmt.Fprintf(output, "All stalls, exempt ones included: %s\n", formatTotal(stalls))
	for _, name := range sortKeys(groups) {
		longest := slices.MaxFunc(groups[name], func(a, b Stall) int { return cmp.Compare(getDuration(a), getDuration(b)) })
		fmt.Fprintf(output, "  %-42s %s; longest %.2f s from %.2fs, %s of %s\n",
			name+":", formatTotal(groups[name]), getDuration(longest).Seconds(), longest.Start.Seconds(), longest.Session.Client, longest.Session.Stream)
	}
}
