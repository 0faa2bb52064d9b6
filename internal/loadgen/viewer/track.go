package viewer

import (
	"slices"
	"time"

	"github.com/segrelay/segrelay/internal/loadgen/encoder"
)

const (
	// holdBackCount is the distance in segments from the live edge at which playback starts.
	holdBackCount = 3
	// maxBoundaryTolerance is hls.js's maxFragLookUpTolerance: boundaries that are closer count as equal.
	maxBoundaryTolerance = 250 * time.Millisecond
)

// track is a viewer's position in one media playlist.
type track struct {
	trackSource
	// playlist is the last one received, at loadTime, or nil. Redirects led from url to finalURL.
	playlist *playlist
	loadTime time.Time
	finalURL location
	// firstNewMSN is the first MSN of playlist that no other viewer had seen on this server.
	firstNewMSN int64
	// nextPoll is the earliest time of the next reload that does not block.
	nextPoll time.Time
	// canBlock is kept across sources, so that a new one is asked for nextMSN at once.
	canBlock bool
	// isPolling is set from the 503 that ends a blocking reload until the playlist advances. A viewer of parts polls once.
	isPolling bool
	// requestedMSN is the _HLS_msn of the last blocking reload.
	requestedMSN int64

	positioned bool
	nextMSN    int64
	partPosition
	// liveMSN is the first MSN that was not listed when the session started.
	liveMSN int64
	// mediaTime is the program date-time of the position, or zero. While needsAlignment is set,
	// it determines nextMSN, because each rendition may have its own numbers.
	mediaTime      time.Time
	needsAlignment bool
	// bufferedDuration is the media received since the start of the session.
	bufferedDuration time.Duration
	// mapURI and keyURI name the resources that were fetched last.
	mapURI, keyURI string

	// previous is the last synthetic segment, which had previousMSN. continuous
	// is false if a discontinuity or a skip has occurred since.
	previous    *encoder.SegmentInfo
	previousMSN int64
	continuous  bool
}

func (t *track) setSource(selected trackSource) {
	t.trackSource, t.playlist, t.nextPoll, t.isPolling = selected, nil, time.Time{}, false
	t.preload = preload{}
}

// hasSegment reports whether a recent playlist lists the next segment.
func (t *track) hasSegment() bool {
	return t.positioned && t.playlist != nil && t.findNext() != nil &&
		(t.playlist.ended || time.Since(t.loadTime) < holdBackCount*t.playlist.targetDuration)
}

// isActive reports whether t has a playlist that it has not played to its end.
func (t *track) isActive() bool {
	return t.rendition != nil && (t.playlist == nil || !t.playlist.ended || t.hasSegment())
}

// predictNextEnd returns the time at which the next segment will be complete: its program date-time,
// or else the time of its listing. It is zero if t must reload at once, or plays parts.
func (t *track) predictNextEnd() time.Time {
	if t.playlist == nil || t.usesParts || len(t.playlist.entries) == 0 || t.nextMSN < t.playlist.getEndMSN() {
		return time.Time{}
	}
	last := t.playlist.entries[len(t.playlist.entries)-1]
	if last.startTime.IsZero() {
		return t.rendition.getListingTime(t.playlist.getEndMSN() - 1).Add(last.duration)
	}
	return last.startTime.Add(2 * last.duration)
}

// alignPosition moves t to the segment that continues at t.mediaTime. If that segment is not listed
// yet, t.needsAlignment stays set.
func (t *track) alignPosition() {
	msn := t.playlist.getEndMSN()
	for _, listed := range slices.Backward(t.playlist.entries) {
		if listed.startTime.IsZero() {
			t.needsAlignment = false
			return
		}
		tolerance := min(maxBoundaryTolerance, listed.duration/2)
		offset := t.mediaTime.Sub(listed.startTime) + tolerance
		if offset < listed.duration {
			msn--
		}
		if offset >= 0 {
			break
		}
	}
	if msn != t.nextMSN {
		t.nextMSN, t.liveMSN, t.previous = msn, t.liveMSN+msn-t.nextMSN, nil
	}
	if next := t.findNext(); next != nil {
		t.needsAlignment = false
		if !next.discontinuity {
			t.bufferedDuration += min(next.startTime.Sub(t.mediaTime), maxBoundaryTolerance)
		}
	}
}

// advancePosition moves t past listed, its next entry.
func (t *track) advancePosition(listed *entry) {
	if t.bufferedDuration += listed.duration; listed.isPart {
		t.nextPart, t.partOffset = t.nextPart+1, t.partOffset+listed.duration
	} else {
		t.nextMSN, t.nextPart, t.partOffset, t.bufferedDuration = t.nextMSN+1, 0, 0, t.bufferedDuration-t.partOffset
	}
	if t.mediaTime = listed.startTime; !t.mediaTime.IsZero() {
		t.mediaTime = t.mediaTime.Add(listed.duration)
	}
}

// getHoldBack returns the distance from the live edge at which entries like listed are played.
func (t *track) getHoldBack(listed *entry) time.Duration {
	if listed.isPart {
		return t.playlist.partHoldBack
	}
	return holdBackCount * listed.duration
}
