package viewer

import (
	"cmp"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/segrelay/segrelay/internal/loadgen/httpclient"
	"github.com/segrelay/segrelay/internal/loadgen/report"
	"github.com/segrelay/segrelay/internal/tick"
)

const (
	maxRedirectCount = 5
	// holdBackCount is the distance in segments from the live edge at which playback starts.
	holdBackCount = 3
	// probeInterval is the number of segments between two probes of the window.
	probeInterval = 10
)

// track is a viewer's position in one media playlist.
type track struct {
	trackSource
	// playlist is the last one received from url, at loadTime, or nil.
	playlist *playlist
	loadTime time.Time
	// firstNewMSN is the first MSN of playlist that no other viewer had seen on this server.
	firstNewMSN int64
	// nextPoll is the earliest time of the next reload that does not block.
	nextPoll time.Time
	// canBlock is kept across sources, so that a new one is asked for nextMSN at once.
	canBlock bool

	// requestedMSN is the _HLS_msn of the last blocking reload.
	requestedMSN int64

	positioned bool
	nextMSN    int64
	// mapURI and keyURI name the resources that were fetched last.
	mapURI, keyURI string
}

func (t *track) setSource(selected trackSource) {
	t.trackSource, t.playlist, t.nextPoll = selected, nil, time.Time{}
}

// hasSegment reports whether a recent playlist lists the next segment.
func (t *track) hasSegment() bool {
	return t.positioned && t.playlist != nil && t.playlist.findEntry(t.nextMSN) != nil &&
		(t.playlist.ended || time.Since(t.loadTime) < holdBackCount*t.playlist.targetDuration)
}

// fetchURL follows redirects and returns the final URL and its 200 response.
// Errors name only the host and the file, since a path may contain a token.
func (v *viewer) fetchURL(url location, timeouts httpclient.Timeouts, sink httpclient.Sink) (location, httpclient.Response, error) {
	for redirectCount := 0; ; redirectCount++ {
		response, err := v.client.Get(url.server, url.target, timeouts, sink)
		if err == nil && response.Status/100 == 3 && response.Location != "" && redirectCount < maxRedirectCount {
			if next, err := url.resolveURI(response.Location); err == nil {
				url = next
				continue
			}
		}
		if err == nil && response.Status != 200 {
			err = &statusError{response}
		}
		if err != nil {
			err = fmt.Errorf("get %s from %s: %w", getFileName(url.target), url.server.Host, err)
		}
		return url, response, err
	}
}

func (v *viewer) fetchPlaylist(url location, timeouts httpclient.Timeouts) (location, *playlist, error) {
	url, response, err := v.fetchURL(url, timeouts, &v.playlistSink)
	if err != nil {
		return url, nil, err
	}
	parsed, err := v.load.playlists.parseBody(v.playlistSink.body, response.Gzip)
	return url, parsed, err
}

// computeTimeouts returns the timeouts for a tolerated silence of idle.
func (v *viewer) computeTimeouts(idle time.Duration) httpclient.Timeouts {
	if v.profile.slow {
		return httpclient.Timeouts{Idle: 3 * idle, Total: time.Hour}
	}
	if v.getSourceCount() == 1 {
		idle *= 3
	}
	return httpclient.Timeouts{Idle: idle, Total: idle + 2*v.targetDuration}
}

// reloadPlaylist blocks or polls for the segment after t's position.
func (v *viewer) reloadPlaylist(t *track) error {
	previous := t.playlist
	if previous != nil && previous.ended {
		return errStreamEnded
	}
	url := t.url
	if t == &v.video {
		var waitTime time.Time
		if url, waitTime = v.planReload(t); t.positioned && v.failureCount == 0 {
			v.idle.Store(&segmentPosition{t.rendition, t.nextMSN})
			defer v.idle.Store(nil)
		}
		if time.Now().Before(waitTime) && !tick.SleepUntil(v.ctx, waitTime) {
			return v.ctx.Err()
		}
	}
	requestTime := time.Now()
	finalURL, media, err := v.fetchPlaylist(url, v.computeTimeouts(cmp.Or(v.options.PlaylistTimeout, 2*v.targetDuration)))
	if err != nil {
		return err
	}
	if len(media.variants) > 0 {
		return fmt.Errorf("get %s from %s: expected a media playlist, got a multivariant playlist", getFileName(url.target), url.server.Host)
	}
	if finalURL != url {
		t.url = location{finalURL.server, finalURL.getPath()}
	}
	t.playlist, t.loadTime, t.canBlock = media, time.Now(), media.canBlock
	v.targetDuration = media.targetDuration
	t.firstNewMSN = t.rendition.observePlaylist(t.url.server.Host, media, t.loadTime)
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
	v.history.checkReload(previous, media)
	v.updatePosition(t)
	return nil
}

// planReload returns the URL of t's next reload and the time to request it.
func (v *viewer) planReload(t *track) (location, time.Time) {
	behind := t.positioned && t.playlist != nil && t.nextMSN < t.playlist.getEndMSN()
	if behind {
		return t.url, time.Time{}
	}
	if !t.canBlock || v.profile.polling || !t.positioned && t.playlist == nil {
		return t.url, t.nextPoll
	}
	msn := t.nextMSN
	if !t.positioned {
		msn = t.playlist.getEndMSN()
	}
	separator, skip := "?", ""
	if strings.Contains(t.url.target, "?") {
		separator = "&"
	}
	var waitTime time.Time
	if t.playlist != nil && t.playlist.canSkip && t.positioned && !v.options.DisableDeltaUpdates {
		skip = "&_HLS_skip=YES"
	}
	// A server that answers a blocking reload early must not cause a busy loop.
	if t.playlist != nil && t.requestedMSN == msn {
		waitTime = t.loadTime.Add(retryDelay / 5)
	}
	t.requestedMSN = msn
	return location{t.url.server, t.url.target + separator + "_HLS_msn=" + strconv.FormatInt(msn, 10) + skip}, waitTime
}

// updatePosition chooses the first segment, or a new one if the window has passed t.
func (v *viewer) updatePosition(t *track) {
	media := t.playlist
	startMSN := max(media.getFirstMSN(), media.getEndMSN()-holdBackCount)
	switch {
	case !t.positioned && (len(media.entries) >= holdBackCount || media.ended):
		t.positioned, t.nextMSN = true, startMSN
		if t == &v.video {
			v.history.liveMSN = media.getEndMSN()
		}
	case t.positioned && t.nextMSN < media.mediaSequence:
		if t == &v.video {
			v.history.recordSkip(t.nextMSN, startMSN)
		}
		t.nextMSN = startMSN
	}
}

// playSegment fetches the next segment of t, which must be listed.
func (v *viewer) playSegment(t *track) error {
	msn := t.nextMSN
	listed := t.playlist.findEntry(msn)
	var verified *verifiedSegment
	if !listed.gap {
		err := v.fetchResource(t, listed.mapURI, &t.mapURI)
		if err == nil {
			err = v.fetchResource(t, listed.keyURI, &t.keyURI)
		}
		if err == nil {
			verified, err = v.fetchVerified(t, msn, listed.uri, report.ListedDeliverable)
		}
		if err != nil {
			return err
		}
	}
	t.nextMSN++
	if t == &v.video {
		v.history.recordSegment(msn, listed, verified, time.Now())
	}
	return nil
}

// fetchResource fetches an initialization section or a key unless it is current.
func (v *viewer) fetchResource(t *track, uri string, current *string) error {
	if uri == "" || uri == *current {
		return nil
	}
	_, err := v.fetchVerified(t, resourceMSN, uri, report.ListedDeliverable)
	if err == nil {
		*current = uri
	}
	return err
}

// fetchVerified fetches a listed uri and verifies it. An error status other
// than a refusal breaks availability.
func (v *viewer) fetchVerified(t *track, msn int64, uri string, availability report.Promise) (*verifiedSegment, error) {
	url, err := t.url.resolveURI(uri)
	if err != nil {
		return nil, err
	}
	v.verifier = verifier{rendition: t.rendition, key: referenceKey{msn, getFileName(uri)}}
	defer func() { v.verifier = verifier{} }()
	_, _, err = v.fetchURL(url, v.computeTimeouts(cmp.Or(v.options.SegmentTimeout, v.targetDuration*3/2)), &v.verifier)
	if err != nil {
		if _, isStatus := errors.AsType[*statusError](err); isStatus && findRefusal(err) == nil {
			v.recorder.AddViolation(availability, v.edge, "%v", err)
		}
		return nil, err
	}
	verified, first, err := v.verifier.finishBody()
	if err != nil {
		err = fmt.Errorf("verify %s from %s: %w", getFileName(uri), url.server.Host, err)
		v.recorder.AddViolation(report.RightBytes, v.edge, "%v", err)
		return nil, err
	}
	if msn != resourceMSN {
		if first {
			v.recorder.AddChecksum(t.rendition.name, msn, verified.checksum)
		}
		v.recorder.AddCounters(v.edge, report.Counters{Segments: 1, Bytes: int64(verified.size)})
	}
	return verified, nil
}

// catchUpAudio fetches the listed segments of a separate audio rendition. They
// are verified, but the video alone determines delay and stalls.
func (v *viewer) catchUpAudio() error {
	if v.audio.rendition == nil {
		return nil
	}
	err := v.reloadPlaylist(&v.audio)
	for err == nil && v.audio.hasSegment() {
		err = v.playSegment(&v.audio)
	}
	if errors.Is(err, errStreamEnded) {
		return nil
	}
	return err
}

// probeWindow periodically fetches the oldest segment of the whole playlist.
func (v *viewer) probeWindow() error {
	if !v.profile.probesWindow || v.profile.slow || v.history.segmentCount%probeInterval != 0 {
		return nil
	}
	probe := track{trackSource: v.video.trackSource}
	if err := v.reloadPlaylist(&probe); err != nil || len(probe.playlist.entries) == 0 || probe.playlist.entries[0].gap {
		return err
	}
	_, err := v.fetchVerified(&probe, probe.playlist.getFirstMSN(), probe.playlist.entries[0].uri, report.StaysFetchable)
	return err
}
