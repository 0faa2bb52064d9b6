package viewer

import (
	"fmt"
	"net/http"
	"strconv"
	"time"

	"github.com/segrelay/segrelay/internal/tick"
)

// reloadPlaylist blocks or polls for the segment after t's position.
func (v *viewer) reloadPlaylist(t *track) error {
	if t.playlist != nil && t.playlist.ended {
		return errStreamEnded
	}
	url := t.url
	if t.playlist != nil && !v.options.ForgetRedirects {
		url = t.finalURL
	}
	if v.video.positioned && v.failureCount == 0 && !(v.video.needsAlignment && v.video.playlist == nil) {
		v.idle.Store(&segmentPosition{v.video.rendition, v.video.nextMSN, v.history.getUnjudgedStart()})
		defer v.idle.Store(nil)
	}
	if t.needsPreload() {
		v.client.Prefetch(url.server, url.addQuery(v.formatDirectives(t, t.nextMSN)).target)
		return v.fetchHint(t)
	}
	directives, waitTime := v.planReload(t)
	if time.Now().Before(waitTime) && !tick.SleepUntil(v.ctx, waitTime) {
		return v.ctx.Err()
	}
	requestTime := time.Now()
	finalURL, media, err := v.fetchPlaylist(url.addQuery(directives), v.options.getPlaylistTimeouts())
	switch {
	// A reload of parts may have been sent earlier, with the preload hint.
	case directives != "" && isReloadTimeout(err) && (t.usesParts || time.Since(requestTime) >= v.targetDuration):
		t.isPolling, t.nextPoll = true, time.Time{}
		return nil
	case err != nil:
		return err
	case len(media.variants) > 0:
		return fmt.Errorf("get %s from %s: expected a media playlist, got a multivariant playlist", getFileName(url.target), url.server.Host)
	}
	v.history.checkReload(t.playlist, media, finalURL.server == t.finalURL.server)
	t.finalURL = finalURL.removeDirectives()
	v.acceptPlaylist(t, media, requestTime)
	return nil
}

// isReloadTimeout reports whether err can be the server's timeout of a blocking reload.
func isReloadTimeout(err error) bool {
	return getStatus(err) == http.StatusServiceUnavailable && findRefusal(err) == nil
}

// planReload returns the delivery directives of t's next reload and the time to request it.
func (v *viewer) planReload(t *track) (directives string, waitTime time.Time) {
	if t.positioned && t.playlist != nil && t.nextMSN < t.playlist.getEndMSN() {
		return "", time.Time{}
	}
	knowsNextMSN := t.playlist != nil || t.positioned && !t.needsAlignment
	if !t.canBlock || v.profile.polling || t.isPolling || !knowsNextMSN {
		return "", t.nextPoll
	}
	msn := t.nextMSN
	if !t.positioned {
		msn = t.playlist.getEndMSN()
	}
	// A server that answers a blocking reload early must not cause a busy loop.
	if t.playlist != nil && t.requestedMSN == msn && t.requestedPart == t.nextPart {
		waitTime = t.loadTime.Add(retryDelay / 5)
	}
	t.requestedMSN, t.requestedPart = msn, t.nextPart
	return v.formatDirectives(t, msn), waitTime
}

// formatDirectives returns the query of a reload of t that blocks for msn.
func (v *viewer) formatDirectives(t *track, msn int64) string {
	directives := "_HLS_msn=" + strconv.FormatInt(msn, 10)
	if t.usesParts && t.positioned {
		directives += "&_HLS_part=" + strconv.Itoa(t.nextPart)
	}
	if t.playlist != nil && t.playlist.canSkip && t.positioned && !v.options.DisableDeltaUpdates {
		directives += "&_HLS_skip=YES"
	}
	return directives
}

// acceptPlaylist makes media, which was requested at requestTime, the playlist of t.
func (v *viewer) acceptPlaylist(t *track, media *playlist, requestTime time.Time) {
	previous := t.playlist
	t.playlist, t.loadTime, t.canBlock = media, time.Now(), media.canBlock
	t.usesParts = media.partTarget > 0 && media.canBlock && !media.hasByteRanges && !v.profile.polling && !v.profile.slow
	if t != &v.audio {
		v.targetDuration = media.targetDuration
	}
	t.firstNewMSN = t.rendition.observePlaylist(t.finalURL.server.Host, media, t.loadTime)
	if previous == nil {
		// Segments in the first playlist from a source may have been listed for long.
		t.firstNewMSN = media.getEndMSN()
	}
	// RFC 8216, section 6.3.4: poll after one segment duration, or half of it
	// if the playlist has not changed.
	interval := media.targetDuration
	if len(media.entries) > 0 {
		interval = max(media.entries[len(media.entries)-1].duration, 10*time.Millisecond)
	}
	if previous != nil && media.getEndMSN() <= previous.getEndMSN() {
		interval /= 2
	}
	t.nextPoll = requestTime.Add(interval)
	v.finishPlayedSegment(t)
	if v.updatePosition(t); t.hasSegment() || t.usesParts {
		t.isPolling = false
	}
}

// updatePosition chooses the first segment, or a new one after a switch or if the window has passed t.
func (v *viewer) updatePosition(t *track) {
	media := t.playlist
	startMSN := max(media.getFirstMSN(), media.getEndMSN()-holdBackCount)
	switch {
	case t.positioned:
	case t == &v.audio:
		// The audio starts at the time of the video's first segment.
		t.positioned, t.nextMSN, t.needsAlignment = true, startMSN, !v.video.mediaTime.IsZero()
		t.mediaTime = v.video.mediaTime.Add(t.bufferedDuration - v.video.bufferedDuration)
	case t.usesParts && !media.ended:
		t.positionAtPartHoldBack()
	case len(media.entries) >= holdBackCount || media.ended:
		t.positioned, t.nextMSN, t.liveMSN = true, startMSN, media.getEndMSN()
	}
	if t.needsAlignment {
		t.alignPosition()
	}
	if t.positioned && t.nextMSN < media.mediaSequence {
		v.history.recordSkip(t, startMSN)
		t.nextMSN, t.nextPart, t.partOffset = startMSN, 0, 0
	}
}
