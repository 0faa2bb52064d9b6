package sequencer

import (
	"cmp"
	"slices"
	"time"

	"github.com/segrelay/segrelay/internal/segment"
)

// Two encoders share no media time, but they see the same event. A run's eventClock maps its media time to the time of that
// event, as the arrivals at a publisher show it. Arrivals are only ever late, so the most punctual one counts. Where a delay
// and a hole in the input look the same, the mapping makes a takeover repeat media rather than omit it.
// See journal/design/storage/one-time-axis.md.

const (
	// maxBurstPause is the longest wait for more of a backlog. It covers the round trips of an encoder that awaits each response.
	maxBurstPause = 500 * time.Millisecond
	// minClockHistory is the time from a clock's first arrival in which all count as earlier ones. A run may start with a burst.
	minClockHistory = 2 * time.Second
)

// arrival is the time, on this publisher's clock, at which the media up to the media time end had arrived.
type arrival struct {
	at  time.Time
	end time.Duration
}

// getOrigin returns when media time 0 would have arrived with the delay of a.
func (a arrival) getOrigin() time.Time { return a.at.Add(-a.end) }

// eventClock holds the arrivals of one run in the order of their media times. It is not empty.
type eventClock []arrival

// findMediaTime returns the media time that the encoder had reached at eventTime. The input may have had a hole before that time, so only
// the later arrivals count. They count only as far as one up to comparedUntil was as punctual: after it, they may make up for a delay
// of the common source, which the other encoder had too. Beyond its arrivals, the encoder is taken to run in real time.
func (c eventClock) findMediaTime(eventTime, comparedUntil time.Time) time.Duration {
	index := slices.IndexFunc(c, func(next arrival) bool { return !next.at.Before(eventTime) })
	if index < 0 {
		return eventTime.Sub(c[len(c)-1].getOrigin())
	}
	earlierCount, limit := 1, getLaterTime(comparedUntil, c[0].at.Add(minClockHistory))
	for earlierCount < len(c) && !c[earlierCount].at.After(limit) {
		earlierCount++
	}
	mediaTime := eventTime.Sub(getLaterTime(c[:earlierCount].findEarliestOrigin(), c[index:].findEarliestOrigin()))
	if index > 0 {
		mediaTime = max(mediaTime, c[index-1].end)
	}
	return mediaTime
}

// findEarliestOrigin returns the origin of the most punctual arrival.
func (c eventClock) findEarliestOrigin() time.Time {
	return slices.MinFunc(c, func(a, b arrival) int { return a.getOrigin().Compare(b.getOrigin()) }).getOrigin()
}

// isCatchingUp reports whether the newest media is late and does not arrive in real time, so that later arrivals may still correct
// findMediaTime. interval is the duration of a segment.
func (c eventClock) isCatchingUp(interval time.Duration) bool {
	newest := c[len(c)-1]
	if newest.getOrigin().Sub(c.findEarliestOrigin()) <= interval/2 {
		return false
	}
	for _, earlier := range slices.Backward(c) {
		if elapsed := newest.at.Sub(earlier.at); elapsed >= interval/2 {
			return (newest.end - earlier.end - elapsed).Abs() > elapsed/2
		}
	}
	return true
}

// measureOffset returns what converts the media times of other, the clock of another encoder, to those of c. Each arrival of other
// gives a value, and a late one gives a greater value. A pause of the encoders' common source affects both clocks, and so none.
func (c eventClock) measureOffset(other eventClock) time.Duration {
	offsets := make([]time.Duration, len(other))
	for index, next := range other {
		offsets[index] = c.findMediaTime(next.at, other[len(other)-1].at) - next.end
	}
	return slices.Min(offsets)
}

// measurePunctualOffset is measureOffset for an encoder of c that has no hole. It is free of the jitter of either's last arrivals.
func (c eventClock) measurePunctualOffset(other eventClock) time.Duration {
	index := slices.IndexFunc(c, func(next arrival) bool { return !next.at.Before(other[0].at) })
	return other.findEarliestOrigin().Sub(c[max(index, 0):].findEarliestOrigin())
}

func sortArrivals(arrivals eventClock) eventClock {
	slices.SortStableFunc(arrivals, func(a, b arrival) int { return cmp.Compare(a.end, b.end) })
	return arrivals
}

// buildOwnClock returns the clock of the media of selectedType that is queued for run, or nil.
func (s *Sequencer) buildOwnClock(run *Run, selectedType mediaType) (own eventClock) {
	for _, current := range s.listQueuedTracks() {
		for _, queued := range current.queue {
			if current.mediaType == selectedType && queued.Run == run && !queued.IsAbsent {
				own = append(own, arrival{queued.IngestedAt, queued.getEnd()})
			}
		}
	}
	// Of the renditions that have a media time, the first to arrive counts.
	slices.SortFunc(own, func(a, b arrival) int { return a.at.Compare(b.at) })
	return slices.CompactFunc(sortArrivals(own), func(a, b arrival) bool { return a.end == b.end })
}

// buildWriterClock returns the clock of the previous writer from heads, which share a period, and from the records before them that
// arrived after since. Its media times are program date-times, counted from dateOrigin.
func buildWriterClock(heads map[string]*segment.Record, grant Grant, dateOrigin, since time.Time) (writer eventClock) {
	for name, head := range heads {
		epoch, end, nextMSN := head.GetMediaEpoch(), getEndDate(head).Sub(dateOrigin), head.MSN
		writer, end = append(writer, arrival{grant.ConvertTime(epoch, head.IngestedAt), end}), end-head.Duration
		for _, earlier := range slices.Backward(grant.Arrivals[name]) {
			if earlier.MSN+1 != nextMSN || earlier.DiscontinuitySequence != head.DiscontinuitySequence {
				continue
			}
			if at := grant.ConvertTime(epoch, earlier.IngestedAt); at.After(since) {
				writer = append(writer, arrival{at, end})
			}
			end, nextMSN = end-earlier.Duration, earlier.MSN
		}
	}
	slices.SortFunc(writer, func(a, b arrival) int { return a.at.Compare(b.at) })
	return sortArrivals(writer)
}
