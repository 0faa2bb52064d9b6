package viewer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/segrelay/segrelay/internal/loadgen/httpclient"
	"github.com/segrelay/segrelay/internal/loadgen/report"
	"github.com/segrelay/segrelay/internal/tick"
)

const (
	// retryDelay separates attempts after every server has failed.
	retryDelay = 250 * time.Millisecond
	// switchRetryDelay separates attempts to switch after a refusal.
	switchRetryDelay = 5 * time.Second
	joinTimeout      = 5 * time.Second
)

var errStreamEnded = errors.New("stream ended")

// viewer is one playback session on its own connection.
type viewer struct {
	load     *Load
	options  *Options
	recorder *report.Recorder
	profile  viewerProfile
	random   *rand.Rand

	// ctx aborts the request in flight. idle is set while that request waits
	// for a segment that does not exist yet, so that Stop need not wait for it.
	ctx          context.Context
	idle         atomic.Pointer[segmentPosition]
	client       *httpclient.Client
	playlistSink playlistSink
	verifier     verifier

	// edge is the server at which the session joined.
	edge           string
	levels         []level
	levelIndex     int
	sourceIndex    int
	video, audio   track
	targetDuration time.Duration
	// failureCount counts the failed requests since the last success.
	failureCount int
	nextSwitch   time.Time

	history history
}

type segmentPosition struct {
	rendition *renditionState
	msn       int64
}

func newViewer(load *Load, profile viewerProfile, random *rand.Rand) *viewer {
	v := &viewer{
		load: load, options: &load.options, recorder: load.recorder, profile: profile, random: random,
		edge: profile.joinURL.server.Host, targetDuration: time.Second,
	}
	v.history.viewer = v
	return v
}

// runSession joins and plays until the session's time is up, the Load stops or
// the stream ends. It returns true in the last case.
func (v *viewer) runSession() (streamEnded bool) {
	ctx, abort := context.WithCancel(context.Background())
	defer abort()
	v.ctx = ctx
	clientOptions := httpclient.Options{TLS: v.options.TLS, HTTP2: v.options.HTTP2, Gzip: v.options.Gzip, SourceAddress: v.options.getSourceAddress(v.profile.index)}
	if v.profile.slow {
		clientOptions.BitsPerSecond = v.options.SlowBitsPerSecond
	}
	v.client = httpclient.New(ctx, clientOptions)
	defer v.client.Close()
	defer context.AfterFunc(v.load.running, func() {
		if waiting := v.idle.Load(); v.profile.slow || waiting != nil && waiting.rendition.countListedBefore(waiting.msn, v.load.stopTime) == 0 {
			abort()
		}
	})()

	if !v.join() {
		v.history.recordEnd(time.Now())
		return false
	}
	var leaveTime time.Time
	if v.options.SessionDuration > 0 {
		leaveTime = v.drawTime(v.options.SessionDuration)
	}
	v.nextSwitch = v.drawTime(v.options.SwitchInterval)
	for {
		if endTime, over := v.findEndTime(leaveTime); over {
			v.history.recordEnd(endTime)
			return false
		}
		switch err := v.advancePlayback(); {
		case err == nil:
			v.failureCount = 0
		case errors.Is(err, errStreamEnded):
			v.history.recordEnd(time.Time{})
			return true
		case ctx.Err() == nil:
			v.handleFailure(err)
		}
	}
}

// drawTime returns a time that is exponentially distributed with mean from now.
func (v *viewer) drawTime(mean time.Duration) time.Time {
	return time.Now().Add(time.Duration(v.random.ExpFloat64() * float64(mean)))
}

// findEndTime returns the time at which the session was to end, and whether it
// has since received the segments listed until then or exceeded the maximum delay.
func (v *viewer) findEndTime(leaveTime time.Time) (endTime time.Time, over bool) {
	switch {
	case v.load.running.Err() != nil:
		endTime = v.load.stopTime
	case !leaveTime.IsZero() && v.history.hasStarted() && time.Now().After(leaveTime):
		endTime = leaveTime
	default:
		return endTime, false
	}
	caughtUp := v.video.positioned && v.video.rendition.countListedBefore(v.video.nextMSN, endTime) == 0
	return endTime, caughtUp || v.profile.slow || v.ctx.Err() != nil || time.Since(endTime) > v.getMaxDelay() ||
		!v.video.positioned && (v.failureCount > 0 || v.video.playlist != nil)
}

func (v *viewer) getMaxDelay() time.Duration { return cmp.Or(v.options.MaxDelay, 6*v.targetDuration) }

// join requests the join URL until it is admitted. It returns false if the Load stops first.
func (v *viewer) join() bool {
	for v.load.running.Err() == nil {
		v.history.recordJoinAttempt()
		err := v.requestJoin()
		if err == nil {
			return true
		}
		pause := retryDelay
		if refusal := findRefusal(err); refusal != nil {
			v.history.recordRefusal()
			if pause = refusal.response.RetryAfter; v.options.IgnoreRetryAfter {
				continue
			}
			v.client.Close()
		} else if v.ctx.Err() == nil {
			v.recorder.AddError(v.edge, err)
		}
		tick.SleepUntil(v.load.running, time.Now().Add(pause))
	}
	return false
}

func (v *viewer) requestJoin() error {
	base, parsed, err := v.fetchPlaylist(v.profile.joinURL, httpclient.Timeouts{Idle: joinTimeout, Total: 2 * joinTimeout})
	if err != nil {
		return err
	}
	if v.levels, err = v.load.buildLevels(base, parsed); err != nil {
		return err
	}
	v.edge = base.server.Host
	v.selectSource(v.load.selectLevel(len(v.levels), v.profile.renditionFraction), 0)
	return nil
}

// selectSource continues at the same MSN on another rendition or server.
func (v *viewer) selectSource(levelIndex, sourceIndex int) {
	sources := v.levels[levelIndex].sources
	v.levelIndex, v.sourceIndex = levelIndex, sourceIndex%len(sources)
	v.video.setSource(sources[v.sourceIndex].video)
	v.audio.setSource(sources[v.sourceIndex].audio)
}

func (v *viewer) getSourceCount() int { return len(v.levels[v.levelIndex].sources) }

// advancePlayback makes the next request, or the few that one segment needs.
func (v *viewer) advancePlayback() error {
	if !v.video.hasSegment() {
		if levelIndex := v.chooseLevel(); levelIndex != v.levelIndex {
			return v.switchLevel(levelIndex)
		}
		return v.reloadPlaylist(&v.video)
	}
	if err := v.playSegment(&v.video); err != nil || v.video.hasSegment() {
		return err
	}
	if err := v.catchUpAudio(); err != nil {
		return err
	}
	return v.probeWindow()
}

// chooseLevel returns the level at which to request the next playlist.
func (v *viewer) chooseLevel() int {
	highestOnly := v.load.highestOnly.Load()
	if !highestOnly && v.options.SwitchInterval == 0 || !v.history.hasStarted() || v.failureCount > 0 || time.Now().Before(v.nextSwitch) {
		return v.levelIndex
	}
	if highestOnly {
		return len(v.levels) - 1
	}
	v.nextSwitch = v.drawTime(v.options.SwitchInterval)
	return v.load.selectLevel(len(v.levels), v.random.Float64())
}

// switchLevel changes the rendition. A server may refuse a higher one; the
// viewer then stays where it was.
func (v *viewer) switchLevel(levelIndex int) error {
	previousIndex := v.levelIndex
	v.selectSource(levelIndex, v.sourceIndex)
	err := v.reloadPlaylist(&v.video)
	if err == nil && v.video.hasSegment() {
		err = v.playSegment(&v.video)
	}
	if levelIndex > previousIndex && findRefusal(err) != nil {
		v.recorder.AddCounters(v.edge, report.Counters{SwitchesRefused: 1})
		v.selectSource(previousIndex, v.sourceIndex)
		v.nextSwitch = time.Now().Add(switchRetryDelay)
		return nil
	}
	v.recorder.AddCounters(v.edge, report.Counters{Switches: 1})
	return err
}

// handleFailure records err and moves to the next server, if there is one.
func (v *viewer) handleFailure(err error) {
	v.recorder.AddError(v.edge, err)
	if findRefusal(err) != nil && !v.profile.slow {
		v.recorder.AddViolation(report.RefusesJoinsOnly, v.edge, "admitted viewer refused: %v", err)
	}
	v.failureCount++
	if v.failureCount%v.getSourceCount() == 0 {
		tick.SleepUntil(v.ctx, time.Now().Add(retryDelay))
	}
	if v.getSourceCount() > 1 {
		v.history.recordFailover()
	}
	v.selectSource(v.levelIndex, v.sourceIndex+1)
}

// statusError is a response other than 200.
type statusError struct{ response httpclient.Response }

func (e *statusError) Error() string { return fmt.Sprintf("status %d", e.response.Status) }

// findRefusal returns the statusError in err if it reports overload, or nil.
func findRefusal(err error) *statusError {
	failure, ok := errors.AsType[*statusError](err)
	if ok && failure.response.HasRetryAfter &&
		(failure.response.Status == http.StatusServiceUnavailable || failure.response.Status == http.StatusTooManyRequests) {
		return failure
	}
	return nil
}
