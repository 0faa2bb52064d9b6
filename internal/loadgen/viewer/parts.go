package viewer

import (
	"net/http"
	"slices"
	"time"

	"github.com/segrelay/segrelay/internal/loadgen/report"
)

const (
	// startBufferDuration is the least with which Chromium begins to play.
	startBufferDuration = 200 * time.Millisecond
	// roundingTolerance covers the rounding of listed durations.
	roundingTolerance = time.Millisecond
)

// partPosition is a track's progress within the segment nextMSN.
type partPosition struct {
	// usesParts is true while the playlist has parts and the viewer plays them.
	usesParts bool
	// nextPart parts, of partOffset together, have been played.
	nextPart   int
	partOffset time.Duration
	// livePart is the first part of liveMSN that was not listed when the session started.
	livePart int
	// requestedPart is the _HLS_part of the last blocking reload.
	requestedPart int
	preload       preload
}

// preload is the answer to the last preload hint. verified is nil if the server did not supply the part.
type preload struct {
	uri       string
	verified  *verifiedSegment
	arrivedAt time.Time
}

func (p *playlistParser) addPart(attributes string) (err error) {
	if findAttribute(attributes, "BYTERANGE") != "" {
		p.hasByteRanges = true
	}
	parent := &p.nextEntry
	part := entry{
		uri: findAttribute(attributes, "URI"), isPart: true, partIndex: len(parent.parts), gap: findAttribute(attributes, "GAP") == "YES",
		discontinuity: parent.discontinuity && len(parent.parts) == 0, startTime: parent.startTime, mapURI: parent.mapURI, keyURI: parent.keyURI,
		isIndependent: findAttribute(attributes, "INDEPENDENT") == "YES",
	}
	if part.partIndex > 0 && !part.startTime.IsZero() {
		previous := parent.parts[part.partIndex-1]
		part.startTime = previous.startTime.Add(previous.duration)
	}
	part.duration, err = parseSeconds(findAttribute(attributes, "DURATION"))
	parent.parts = append(parent.parts, part)
	return err
}

// listParts returns the listed parts of msn, which may be the open segment.
func (p *playlist) listParts(msn int64) []entry {
	if listed := p.findEntry(msn); listed != nil {
		return listed.parts
	} else if msn == p.getEndMSN() {
		return p.openParts
	}
	return nil
}

// findNext returns the part or segment that t plays next, or nil if it is not listed.
func (t *track) findNext() *entry {
	if parts := t.playlist.listParts(t.nextMSN); t.usesParts && t.nextPart < len(parts) {
		return &parts[t.nextPart]
	}
	return t.playlist.findEntry(t.nextMSN)
}

// isLive reports whether listed, an entry of msn, was not listed yet when the session started.
func (t *track) isLive(msn int64, listed *entry) bool {
	return msn > t.liveMSN || msn == t.liveMSN && (!listed.isPart || listed.partIndex >= t.livePart)
}

// positionAtPartHoldBack starts t at PART-HOLD-BACK from the live edge, unless too little is listed. As in hls.js and
// Shaka Player, the download begins at the preceding keyframe, and the media before the start does not count as buffer.
func (t *track) positionAtPartHoldBack() {
	media, remaining := t.playlist, t.playlist.partHoldBack
	for msn := media.getEndMSN(); msn >= media.getFirstMSN(); msn-- {
		parts := media.listParts(msn)
		if whole := media.findEntry(msn); len(parts) == 0 && whole != nil {
			parts = []entry{*whole} // The players load a segment whose parts are not listed with one request.
		}
		for index, part := range slices.Backward(parts) {
			if remaining -= part.duration; remaining <= roundingTolerance && (part.isIndependent || index == 0) {
				t.positioned, t.nextMSN, t.nextPart, t.liveMSN, t.livePart = true, msn, index, media.getEndMSN(), len(media.openParts)
				t.bufferedDuration = min(remaining, 0)
				return
			}
		}
	}
}

// isBelowStartBuffer reports whether t has received too few parts for playback to begin.
func (t *track) isBelowStartBuffer() bool {
	return t.usesParts && t.bufferedDuration < startBufferDuration-roundingTolerance
}

// prefetchParts requests listed, the next part of t, together with its successor, as Shaka Player does.
// An adaptive viewer requests one part at a time, as hls.js does.
func (v *viewer) prefetchParts(t *track, listed *entry) {
	if !listed.isPart || v.options.Adaptive {
		return
	}
	following := t.playlist.listParts(t.nextMSN)[t.nextPart+1:]
	if len(following) == 0 {
		following = t.playlist.listParts(t.nextMSN + 1)
	}
	if len(following) == 0 || following[0].gap || following[0].mapURI != listed.mapURI {
		return
	}
	first, firstErr := t.finalURL.resolveURI(listed.uri)
	second, secondErr := t.finalURL.resolveURI(following[0].uri)
	if firstErr == nil && secondErr == nil && first.server == second.server {
		v.client.Prefetch(first.server, first.target)
		v.client.Prefetch(second.server, second.target)
	}
}

// finishPlayedSegment moves t to the next segment once the playlist shows that it has played the last part.
func (v *viewer) finishPlayedSegment(t *track) {
	if listed := t.playlist.findEntry(t.nextMSN); listed != nil && len(listed.parts) > 0 && t.nextPart >= len(listed.parts) {
		t.nextMSN, t.nextPart, t.partOffset = t.nextMSN+1, 0, 0
		v.history.addCounters(report.Counters{Segments: 1})
	}
}

// needsPreload reports whether the next request of t is for the preload hint.
func (t *track) needsPreload() bool {
	followsParts := t.usesParts && t.positioned && !t.isPolling
	if !followsParts || t.playlist == nil || t.findNext() != nil {
		return false
	}
	isAtLiveEdge := t.nextMSN == t.playlist.getEndMSN() && t.nextPart == len(t.playlist.openParts)
	hasNewHint := t.playlist.hintURI != "" && t.playlist.hintURI != t.preload.uri
	return isAtLiveEdge && hasNewHint
}

// fetchHint waits for the hinted part. A server may withdraw it, or time out in an encoder outage.
func (v *viewer) fetchHint(t *track) error {
	hinted := &entry{uri: t.playlist.hintURI, isPart: true, isHint: true, duration: t.playlist.partTarget}
	verified, err := v.fetchSegment(t, hinted)
	t.preload = preload{hinted.uri, verified, time.Now()}
	switch {
	case isReloadTimeout(err):
		t.isPolling, t.nextPoll = true, time.Time{}
	case getStatus(err) != http.StatusNotFound && getStatus(err) != http.StatusNoContent:
		return err
	}
	return nil
}

// checkParts checks that current has not withdrawn or replaced a part of the open segment of previous.
func (h *history) checkParts(previous, current *playlist) {
	msn := previous.getEndMSN()
	parts, isDelisted := current.listParts(msn), msn < current.getEndMSN()-1 && len(current.listParts(msn)) == 0
	for index, part := range previous.openParts {
		if !isDelisted && (index >= len(parts) || getFileName(parts[index].uri) != getFileName(part.uri)) {
			h.addViolation(report.IncreasingNumbers, "part %d of MSN %d, %s, was withdrawn", index, msn, getFileName(part.uri))
			return
		}
	}
}
