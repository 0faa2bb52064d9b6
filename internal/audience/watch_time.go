package audience

import "time"

const (
	// maxCountingDelay bounds the wait for the next media request, which shows whether a session has stayed on this node.
	// It is below recentSecondCount, so that viewers who wait for the encoder still count.
	maxCountingDelay = 8 * time.Second
	// minAbsence exceeds the reload interval of a player that waits for short segments.
	minAbsence = 2 * time.Second
	// countedShare of a segment's time counts as presence if the next segment came from elsewhere. The rest covers the requests' jitter.
	countedShare = 0.9
)

// MediaPosition identifies a segment of a rendition, or one of its parts.
type MediaPosition struct {
	MSN       uint64
	PartIndex int
	// PartDuration is zero for a whole segment.
	PartDuration time.Duration
}

// skipsAfter reports whether there is media between previous and p.
func (p MediaPosition) skipsAfter(previous MediaPosition) bool {
	return p.MSN > previous.MSN+1 || p.MSN == previous.MSN+1 && p.PartIndex > 0 || p.MSN == previous.MSN && p.PartIndex > previous.PartIndex+1
}

// watchTimer finds the time in which a session played from this node, and not from another one between two requests.
type watchTimer struct {
	// countedUntil is the end of the time that is in the stream's counter or in interrupted, or that is left out.
	countedUntil time.Time
	// position was requested at requestedAt. interrupted holds the uncounted times that a skip has ended.
	position    MediaPosition
	requestedAt time.Time
	interrupted []watchInterval
	// mayHaveLeft is true from a pause between two requests until the next media request.
	mayHaveLeft bool
}

type watchInterval struct{ start, presenceEnd, end time.Time }

func findLaterTime(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}

// interrupt leaves out the time from the end of the last requested media, which lasts duration, until now.
func (w *watchTimer) interrupt(duration time.Duration, now time.Time) {
	duration = min(duration, now.Sub(w.requestedAt))
	if presenceEnd := w.requestedAt.Add(time.Duration(countedShare * float64(duration))); presenceEnd.After(w.countedUntil) {
		w.interrupted = append(w.interrupted, watchInterval{w.countedUntil, presenceEnd, w.requestedAt.Add(duration)})
	}
	w.countedUntil = now
}

// resume ends the wait of a session from another node for its first media here, which lasts duration. The session
// played the previous media meanwhile, which is watch time. It adds no viewer, because the other node may still count it.
func (w *watchTimer) resume(duration time.Duration, now time.Time) {
	start := findLaterTime(w.countedUntil, now.Add(-duration))
	w.interrupted, w.countedUntil = append(w.interrupted, watchInterval{start, start, now}), now
}

// addToCounter counts the time up to the last media request, or to maxCountingDelay before lastRequestAt if that is later and the session has stayed.
// If hasEnded, the rest is added to the watch time but not to the viewers.
func (w *watchTimer) addToCounter(counter *streamCounter, lastRequestAt time.Time, hasEnded bool) {
	for _, interval := range w.interrupted {
		counter.addWatchTime(interval.start, interval.presenceEnd)
		counter.totals.WatchSeconds += interval.end.Sub(interval.presenceEnd).Seconds()
	}
	w.interrupted = nil
	end := w.requestedAt
	if !w.mayHaveLeft {
		end = findLaterTime(end, lastRequestAt.Add(-maxCountingDelay))
	}
	if end.After(w.countedUntil) {
		counter.addWatchTime(w.countedUntil, end)
		w.countedUntil = end
	}
	if hasEnded && lastRequestAt.After(w.countedUntil) {
		counter.totals.WatchSeconds += lastRequestAt.Sub(w.countedUntil).Seconds()
		w.countedUntil = lastRequestAt
	}
}
