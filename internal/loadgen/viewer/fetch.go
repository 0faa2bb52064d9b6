package viewer

import (
	"errors"
	"fmt"
	"time"

	"github.com/segrelay/segrelay/internal/loadgen/httpclient"
	"github.com/segrelay/segrelay/internal/loadgen/report"
)

const (
	// maxRedirectCount is that of ffmpeg, the lowest among the players.
	maxRedirectCount = 8
	// probeInterval is the number of segments between two probes of the window.
	probeInterval = 10
)

// fetchURL follows redirects and returns the final URL and its 200 response.
// Errors name only the host and the file, since a path may contain a token.
func (v *viewer) fetchURL(url location, timeouts httpclient.Timeouts, sink httpclient.Sink) (location, httpclient.Response, error) {
	redirectCount := 0
	if v.pending != nil {
		url, redirectCount, v.pending = v.pending.url, v.pending.redirectCount, nil
	}
	for ; ; redirectCount++ {
		if handoff := v.options.Handoff; handoff != nil && !handoff.IsLocal(url.server.Host) {
			v.pending = &pendingRequest{url, redirectCount, time.Now()}
			return url, httpclient.Response{}, errRemoteServer
		}
		v.lastServer = url.server
		start := time.Now()
		response, err := v.client.Get(url.server, url.target, timeouts, sink)
		v.traceRequest(url, start, response.Status, err)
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

// playSegment fetches the next segment of t, which must be listed.
func (v *viewer) playSegment(t *track) error {
	msn := t.nextMSN
	listed, isPreloaded := t.findNext(), false
	var verified *verifiedSegment
	if !listed.gap {
		err := v.fetchResource(t, listed.mapURI, &t.mapURI)
		if err == nil {
			err = v.fetchResource(t, listed.keyURI, &t.keyURI)
		}
		if isPreloaded = listed.uri == t.preload.uri && t.preload.verified != nil; isPreloaded {
			verified = t.preload.verified
		} else if err == nil {
			v.prefetchParts(t, listed)
			verified, err = v.fetchSegment(t, listed)
		}
		if err != nil {
			return err
		}
	}
	if t.advancePosition(listed); t == &v.video {
		v.completeSwitch()
	}
	arrivedAt := time.Now()
	if isPreloaded {
		arrivedAt = t.preload.arrivedAt
	}
	t.preload = preload{}
	v.history.recordSegment(t, msn, listed, verified, arrivedAt)
	v.finishPlayedSegment(t)
	return nil
}

// fetchSegment fetches listed, the next entry of t. An adaptive viewer samples the video's throughput.
func (v *viewer) fetchSegment(t *track, listed *entry) (*verifiedSegment, error) {
	if !v.options.Adaptive || t != &v.video || v.load.highestOnly.Load() {
		return v.fetchVerified(t, t.nextMSN, listed, report.ListedDeliverable, &v.verifier)
	}
	sink := &adaptiveSink{viewer: v, requestTime: time.Now(), listed: listed}
	verified, err := v.fetchVerified(t, t.nextMSN, listed, report.ListedDeliverable, sink)
	if err == nil {
		v.adaptation.recordTransfer(sink.transfer)
	}
	return verified, err
}

// fetchResource fetches an initialization section or a key unless it is current.
func (v *viewer) fetchResource(t *track, uri string, current *string) error {
	if uri == "" || uri == *current {
		return nil
	}
	_, err := v.fetchVerified(t, resourceMSN, &entry{uri: uri}, report.ListedDeliverable, &v.verifier)
	if err == nil {
		*current = uri
	}
	return err
}

// fetchVerified fetches listed into sink, which feeds v.verifier. An error
// status other than a refusal breaks availability, except for a hint.
func (v *viewer) fetchVerified(t *track, msn int64, listed *entry, availability report.Promise, sink httpclient.Sink) (*verifiedSegment, error) {
	uri := listed.uri
	url, err := t.finalURL.resolveURI(uri)
	if err != nil {
		return nil, err
	}
	v.verifier = verifier{rendition: t.rendition, key: referenceKey{msn, getFileName(uri)}}
	defer func() { v.verifier = verifier{} }()
	_, _, err = v.fetchURL(url, v.options.getMediaTimeouts(), sink)
	if err != nil {
		if _, isStatus := errors.AsType[*statusError](err); isStatus && findRefusal(err) == nil && !listed.isHint {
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
	if listed.isPart {
		v.recorder.AddCounters(v.edge, report.Counters{Parts: 1, Bytes: int64(verified.size)})
	} else if msn != resourceMSN {
		if first {
			v.recorder.AddChecksum(t.rendition.name, msn, verified.checksum)
		}
		v.recorder.AddCounters(v.edge, report.Counters{Segments: 1, Bytes: int64(verified.size)})
	}
	return verified, nil
}

// probeWindow periodically fetches the oldest segment of the whole playlist.
func (v *viewer) probeWindow() error {
	if !v.profile.probesWindow || v.profile.slow || v.video.usesParts || v.history.segmentCount%probeInterval != 0 {
		return nil
	}
	probe := track{trackSource: trackSource{v.video.finalURL, v.video.rendition}}
	if err := v.reloadPlaylist(&probe); err != nil || len(probe.playlist.entries) == 0 || probe.playlist.entries[0].gap {
		return err
	}
	if probe.finalURL.server != v.video.finalURL.server && !v.options.ForgetRedirects {
		v.video.setSource(trackSource{probe.finalURL, v.video.rendition}) // A return redirects a playlist only once.
	}
	_, err := v.fetchVerified(&probe, probe.playlist.getFirstMSN(), &probe.playlist.entries[0], report.StaysFetchable, &v.verifier)
	return err
}
