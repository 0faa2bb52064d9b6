package viewer

import (
	"cmp"
	"errors"
	"net/http"
	"time"

	"github.com/segrelay/segrelay/internal/loadgen/report"
)

// switchRetryDelay separates attempts to switch to a level that the server refused.
const switchRetryDelay = 5 * time.Second

var errAbandoned = errors.New("segment abandoned for a lower rendition")

// switchOrigin is the state to which a viewer returns if its switch fails before the first segment.
type switchOrigin struct {
	levelIndex int
	video      track
}

// chooseLevel returns the level of the next video request.
func (v *viewer) chooseLevel() int {
	now, highestIndex := time.Now(), len(v.levels)-1
	isSteady := v.history.hasStarted() && v.failureCount == 0 && v.switchOrigin == nil
	isInsideSegment := v.video.nextPart > 0 || v.video.preload.verified != nil
	switch highestOnly := v.load.highestOnly.Load(); {
	case !isSteady || isInsideSegment:
	case v.options.Adaptive && !highestOnly:
		return v.adaptation.chooseLevel(v.levels, v.levelIndex, now)
	case v.video.hasSegment():
	case highestOnly:
		if !now.Before(v.levels[highestIndex].retryTime) {
			return highestIndex
		}
	case v.options.SwitchInterval > 0 && !now.Before(v.nextSwitch):
		v.nextSwitch = v.drawTime(v.options.SwitchInterval)
		return v.load.selectLevel(len(v.levels), v.random.Float64())
	}
	return v.levelIndex
}

// beginSwitch selects levelIndex. The switch is complete with that level's first segment.
func (v *viewer) beginSwitch(levelIndex int) {
	v.switchOrigin = cmp.Or(v.switchOrigin, &switchOrigin{v.levelIndex, v.video})
	v.levelIndex = levelIndex
	v.video.setSource(v.getSource().video)
	v.video.needsAlignment = !v.video.mediaTime.IsZero() && v.video.nextPart == 0
}

func (v *viewer) completeSwitch() {
	if v.switchOrigin == nil {
		return
	}
	v.history.recordSwitch(v.levels[v.switchOrigin.levelIndex].bandwidth, v.levels[v.levelIndex].bandwidth, 0)
	v.switchOrigin = nil
	if audio := v.getSource().audio; audio.url != v.audio.url {
		v.audio = track{trackSource: audio, bufferedDuration: v.video.bufferedDuration}
	}
}

// stepDown switches to the next lower level and returns true if err withdraws the level in use.
func (v *viewer) stepDown(err error) bool {
	isSwitchingUp := v.switchOrigin != nil && v.levelIndex > v.switchOrigin.levelIndex
	if getStatus(err) != http.StatusGone || isSwitchingUp || v.levelIndex == 0 {
		return false
	}
	v.history.addCounters(report.Counters{StepDowns: 1})
	v.editSession(func(session *report.Session) { session.StepDowns = append(session.StepDowns, time.Now()) })
	v.levels[v.levelIndex].retryTime = time.Now().Add(switchRetryDelay)
	v.beginSwitch(v.levelIndex - 1)
	return true
}

// revertSwitch returns to the previous level after err. It reports whether err refuses a higher
// level, which is not a failure.
func (v *viewer) revertSwitch(err error) (isRefused bool) {
	origin, attempted := v.switchOrigin, &v.levels[v.levelIndex]
	if origin == nil {
		return false
	}
	status := getStatus(err)
	if isRefused = (findRefusal(err) != nil || status == http.StatusGone) && v.levelIndex > origin.levelIndex; isRefused {
		attempted.retryTime = time.Now().Add(switchRetryDelay)
		v.history.recordSwitch(v.levels[origin.levelIndex].bandwidth, attempted.bandwidth, status)
	}
	v.levelIndex, v.video, v.switchOrigin = origin.levelIndex, origin.video, nil
	return isRefused
}

// adaptiveSink verifies a video segment while it times the transfer, and abandons a slow one.
type adaptiveSink struct {
	viewer      *viewer
	requestTime time.Time
	listed      *entry
	transfer
}

func (s *adaptiveSink) Begin(contentLength int64) {
	if s.listed.isHint { // The wait for the part is no transfer time.
		s.requestTime = time.Now().Add(-s.viewer.adaptation.estimateLatency())
	}
	s.transfer = transfer{latency: time.Since(s.requestTime), totalBytes: int(contentLength)}
	s.viewer.verifier.Begin(contentLength)
}

func (s *adaptiveSink) Consume(chunk []byte) error {
	v := s.viewer
	s.elapsed, s.receivedBytes = time.Since(s.requestTime), s.receivedBytes+len(chunk)
	bufferLength := v.history.bufferEnd.Sub(s.requestTime) - s.elapsed
	if v.history.hasStarted() && !s.listed.isPart && v.adaptation.abandonTransfer(v.levels, v.levelIndex, s.transfer, s.listed.duration, bufferLength) {
		return errAbandoned
	}
	return v.verifier.Consume(chunk)
}
