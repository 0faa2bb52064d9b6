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

// retryDelay separates attempts after every server has failed.
const retryDelay = 250 * time.Millisecond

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
	client       *httpclient.Pool
	playlistSink playlistSink
	verifier     verifier
	// lastServer received the latest request. steering is nil unless the viewer follows content steering.
	lastServer httpclient.Server
	steering   *steering
	// pending is nil except from the start of a handoff until the next request.
	pending *pendingRequest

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
	adaptation   adaptation
	// switchOrigin is nil unless a switch is in progress.
	switchOrigin *switchOrigin

	history history
	// recentRequests is empty unless Options.OnIncident is set.
	recentRequests []report.Request
	// session is nil unless Options.KeepSessions is set. Only editSession accesses it.
	session *report.Session
}

type segmentPosition struct {
	rendition *renditionState
	msn       int64
	// unjudgedStart is the result of history.getUnjudgedStart.
	unjudgedStart time.Time
}

func newViewer(load *Load, profile viewerProfile, random *rand.Rand) *viewer {
	v := &viewer{
		load: load, options: &load.options, recorder: load.recorder, profile: profile, random: random,
		edge: profile.joinURL.server.Host, targetDuration: time.Second,
	}
	v.history.viewer = v
	if v.options.KeepSessions {
		v.session = &report.Session{Index: profile.index, Edge: v.edge}
		load.log.addSession(v.session)
	}
	return v
}

// runSession joins and plays until the session's time is up or the Load stops. It returns
// true if the stream ends first, or the viewer continues in another Load.
func (v *viewer) runSession() (isLastSession bool) {
	ctx, abort := context.WithCancel(context.Background())
	defer abort()
	v.ctx = ctx
	clientOptions := httpclient.Options{
		DialContext: v.options.DialContext,
		TLS:         v.options.TLS, HTTP2: v.options.HTTP2, Gzip: !v.options.DisableGzip, Headers: &v.load.headers,
		DisableKeepAlive: v.options.DisableKeepAlive, SourceAddress: v.options.getSourceAddress(v.profile.index),
	}
	if v.profile.slow {
		clientOptions.BitsPerSecond = v.options.SlowBitsPerSecond
	}
	v.client = httpclient.NewPool(ctx, clientOptions)
	defer v.client.Close()
	abortIfComplete := func() {
		waiting := v.idle.Load()
		if v.profile.slow || waiting != nil && !v.load.awaitsStallCause(waiting.unjudgedStart) && waiting.rendition.countListedBefore(waiting.msn, v.load.stopTime) == 0 {
			abort()
		}
	}
	defer context.AfterFunc(v.load.running, func() {
		if abortIfComplete(); v.load.stallWait != nil {
			context.AfterFunc(v.load.stallWait, abortIfComplete)
		}
	})()

	if v.levels == nil && !v.join() {
		if v.pending != nil && !v.options.Handoff.IsLocal(v.pending.url.server.Host) {
			v.sendHandoff()
			return true
		}
		v.history.recordEnd(time.Now())
		return false
	}
	if v.steering != nil {
		go v.steering.reloadManifests(ctx, clientOptions)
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
		case errors.Is(err, errRemoteServer):
			v.sendHandoff()
			return true
		case errors.Is(err, errStreamEnded):
			v.history.recordEnd(time.Time{})
			return true
		case ctx.Err() != nil: // The stop has judged the rendition that the viewer waits for, so a switch is not reverted.
		case v.stepDown(err), v.revertSwitch(err), errors.Is(err, errAbandoned):
			v.failureCount = 0
		default:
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
	// Only the next segment or EXT-X-ENDLIST shows whether the encoder has caused a stall.
	awaitsStallCause := caughtUp && !v.profile.slow && v.history.getUnjudgedStart().Before(endTime)
	if v.load.running.Err() != nil {
		awaitsStallCause = v.load.awaitsStallCause(v.history.getUnjudgedStart())
	}
	if awaitsStallCause && v.failureCount == 0 && v.ctx.Err() == nil {
		return endTime, false
	}
	hasTimedOut := v.ctx.Err() != nil || time.Since(endTime) > v.getMaxDelay()
	hasFailedToStart := !v.video.positioned && (v.failureCount > 0 || v.video.playlist != nil)
	return endTime, caughtUp || v.profile.slow || hasTimedOut || hasFailedToStart
}

func (v *viewer) getMaxDelay() time.Duration { return cmp.Or(v.options.MaxDelay, 6*v.targetDuration) }

// join requests the join URL until it is admitted. It returns false if the Load stops first, or a handoff is due.
func (v *viewer) join() bool {
	for v.load.running.Err() == nil {
		v.history.recordJoinAttempt()
		err := v.requestJoin()
		if err == nil || errors.Is(err, errRemoteServer) {
			return err == nil
		}
		pause := retryDelay
		if refusal := findRefusal(err); refusal != nil {
			v.history.recordRefusal()
			if pause = refusal.response.RetryAfter; v.options.IgnoreRetryAfter {
				continue
			}
			v.client.Close()
		} else if v.ctx.Err() == nil {
			v.history.recordFailure(err)
			if isRefusalStatus(getStatus(err)) {
				v.history.addViolation(report.RefusesJoinsOnly, "join refused without Retry-After: %v", err)
			}
		}
		tick.SleepUntil(v.load.running, time.Now().Add(pause))
	}
	return false
}

func (v *viewer) requestJoin() error {
	base, parsed, err := v.fetchPlaylist(v.profile.joinURL, joinTimeouts)
	if err != nil {
		return err
	}
	if v.levels, err = v.load.buildLevels(v.profile.joinURL, base, parsed); err != nil {
		return err
	}
	v.edge = base.server.Host
	if v.options.FollowSteering {
		v.steering = newSteering(base, parsed)
	}
	if v.options.Adaptive && len(parsed.variants) > 0 {
		v.levelIndex = v.adaptation.chooseFirstLevel(v.levels, parsed.variants[0].bandwidth)
	} else {
		v.levelIndex = v.load.selectLevel(len(v.levels), v.profile.renditionFraction)
	}
	v.selectSource(0)
	v.editSession(func(session *report.Session) {
		session.Edge, session.Server = v.edge, v.getSource().video.url.server.Host
	})
	return nil
}

// selectSource continues at the same MSN on another server.
func (v *viewer) selectSource(sourceIndex int) {
	v.sourceIndex = sourceIndex
	v.video.setSource(v.getSource().video)
	v.audio.setSource(v.getSource().audio)
}

func (v *viewer) getSource() source {
	return v.levels[v.levelIndex].sources[v.sourceIndex%v.getSourceCount()]
}

func (v *viewer) getSourceCount() int { return len(v.levels[v.levelIndex].sources) }

// advancePlayback makes the next request, or the few that one segment needs.
func (v *viewer) advancePlayback() error {
	if v.steering != nil {
		v.applySteering()
	}
	if levelIndex := v.chooseLevel(); levelIndex != v.levelIndex {
		v.beginSwitch(levelIndex)
		return v.reloadPlaylist(&v.video)
	}
	t := v.chooseTrack()
	if !t.hasSegment() {
		return v.reloadPlaylist(t)
	}
	if err := v.playSegment(t); err != nil || t == &v.audio || t.hasSegment() {
		return err
	}
	return v.probeWindow()
}

// chooseTrack returns the track of the next request: one that need not wait, the emptier one first,
// or else the one whose next segment is due first. The video wins a tie.
func (v *viewer) chooseTrack() *track {
	if !v.audio.isActive() || !v.history.hasStarted() {
		return &v.video
	}
	audioDue, videoDue := v.audio.predictNextEnd(), v.video.predictNextEnd()
	areBothReady := audioDue.IsZero() && videoDue.IsZero()
	if areBothReady && v.audio.bufferedDuration < v.video.bufferedDuration || audioDue.Add(maxBoundaryTolerance).Before(videoDue) {
		return &v.audio
	}
	return &v.video
}

// handleFailure records err and moves to the next server, if there is one.
func (v *viewer) handleFailure(err error) {
	v.history.recordFailure(err)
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
	// After a redirect, the next source may be the server that has just failed.
	if v.selectSource(v.sourceIndex + 1); v.getSource().video.url.server == v.lastServer {
		v.selectSource(v.sourceIndex + 1)
	}
}

// statusError is a response other than 200.
type statusError struct{ response httpclient.Response }

func (e *statusError) Error() string { return fmt.Sprintf("status %d", e.response.Status) }

// getStatus returns the HTTP status in err, or 0.
func getStatus(err error) int {
	if failure, ok := errors.AsType[*statusError](err); ok {
		return failure.response.Status
	}
	return 0
}

// findRefusal returns the statusError in err if it reports overload, or nil.
func findRefusal(err error) *statusError {
	failure, ok := errors.AsType[*statusError](err)
	if ok && failure.response.HasRetryAfter && isRefusalStatus(failure.response.Status) {
		return failure
	}
	return nil
}

func isRefusalStatus(status int) bool {
	return status == http.StatusServiceUnavailable || status == http.StatusTooManyRequests
}
