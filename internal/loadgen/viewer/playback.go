package viewer

import (
	"slices"
	"time"

	"github.com/segrelay/segrelay/internal/loadgen/report"
)

// playback models a player's buffer. It performs no I/O.
type playback struct {
	// playableDuration is the media that all tracks have received, and bufferEnd the time at which
	// playback consumes the last of it.
	playableDuration time.Duration
	bufferEnd        time.Time
	// lastUpload is the upload start of the latest video segment, and outage the encoder's latest outage.
	lastUpload time.Time
	outage     report.Interval
	// lastDate is the program date-time of the latest segment of real video, or zero.
	lastDate time.Time
	// resumeTime is the earliest time at which the media after outage plays.
	resumeTime time.Time
}

// startPlayback plays the first playableDuration of media from now.
func (p *playback) startPlayback(playableDuration time.Duration, now time.Time) {
	p.playableDuration, p.bufferEnd = playableDuration, now.Add(playableDuration)
}

// extendBuffer raises the playable media to playableDuration at now. It returns the stall that this ends, if any.
func (p *playback) extendBuffer(playableDuration time.Duration, now time.Time) (stall report.Interval, hasStalled bool) {
	added := playableDuration - p.playableDuration
	if added <= 0 {
		return stall, false
	}
	stall = report.Interval{Start: p.bufferEnd, End: now}
	p.playableDuration, p.bufferEnd = playableDuration, slices.MaxFunc([]time.Time{p.bufferEnd, p.resumeTime, now}, time.Time.Compare).Add(added)
	return stall, stall.Duration() > 0
}

// recordTakeover notes that another encoder's media has resumed the stream at resumeTime. A standby
// uploads during the outage too, so its upload times do not show one.
func (p *playback) recordTakeover(resumeTime time.Time) {
	p.outage = report.Interval{Start: p.lastUpload, End: resumeTime}
}

// recordUpload notes the upload of the next video segment, which has duration. An upload that is over
// half a segment late ends an outage. The outage has consumed holdBack, which the player restores
// within the exempt time. Otherwise any jitter would stall it for the rest of the session.
func (p *playback) recordUpload(uploadStart time.Time, duration, holdBack time.Duration) {
	if dueTime := p.lastUpload.Add(duration); !p.lastUpload.IsZero() && uploadStart.Sub(dueTime) > duration/2 {
		p.outage = report.Interval{Start: p.lastUpload, End: uploadStart}
		p.resumeTime = uploadStart.Add(min(holdBack-duration, report.RecoveryDuration))
	}
	p.lastUpload = uploadStart
}
