package delivery

import (
	"time"

	"github.com/segrelay/segrelay/internal/transport"
)

// When Chromium's player starts or resumes playback with every listed segment loaded, it reloads the playlist at once,
// and ends with an error unless that lists a new segment. So that reload waits for one. See journal/chromium-resume.md.

// minPeriodicReloadInterval, in target durations, separates that reload from the periodic ones, which are one target
// duration apart except for network jitter. They are not held, because the player loads nothing else meanwhile.
const minPeriodicReloadInterval = 0.9

// holdEarlyReload returns true, and a result that holds request, while reload lists nothing new for an early reload of Chromium's player.
// Otherwise it records reload as served.
func holdEarlyReload(request *transport.Request, t *target, reload *reload, now time.Time) (transport.Result, bool) {
	if identifyPlayer(request) != chromiumPlayer || reload.hasEnded || reload.isBlocked {
		return transport.Result{}, false
	}
	media, targetDuration := &reload.prepared.media, reload.prepared.targetDuration
	previous := t.session.GetServedPlaylist(media)
	isUnchanged := previous.Rendition == media.Rendition && previous.LastMSN == media.MSN
	isEarly := request.ReceivedAt.Sub(previous.RequestedAt).Seconds() < minPeriodicReloadInterval*targetDuration.Seconds()
	if deadline := request.ReceivedAt.Add(standardReloadTimeout * targetDuration); isUnchanged && isEarly && now.Before(deadline) {
		return transport.Result{Wait: reload.changed, Deadline: deadline}, true
	}
	t.session.SetServedPlaylist(media, request.ReceivedAt)
	return transport.Result{}, false
}
