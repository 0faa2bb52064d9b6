package packager

import (
	"slices"
	"time"
)

const (
	// maxArrivalSkew is how much later one connection of an encoder may deliver a timestamp than another.
	maxArrivalSkew = time.Second
	// clockInterval is the time of arrival over which arrivalClock takes each minimum.
	clockInterval = time.Second
	// maxArrivalJitter is how far that minimum may fall between two intervals of a track that has no backlog.
	maxArrivalJitter = 250 * time.Millisecond
	// backlogTimeout is how long a measured source waits for the end of a backlog.
	backlogTimeout = 5 * time.Second
)

// arrivalClock relates the source time of a track to the time of arrival. Fragments and backlogs only delay frames, so it
// follows the recent frame with the least delay.
type arrivalClock struct {
	// origins holds the least time of arrival minus DTS in each of the last intervals that had a frame, newest first.
	origins [3]time.Time
	// intervalStart is zero before the first frame.
	intervalStart time.Time
}

func (c *arrivalClock) observeSample(next sample) {
	switch origin := next.arrivedAt.Add(-next.dts); {
	case c.intervalStart.IsZero():
		*c = arrivalClock{[3]time.Time{origin, origin, origin}, next.arrivedAt}
	case next.arrivedAt.Sub(c.intervalStart) >= clockInterval:
		*c = arrivalClock{[3]time.Time{origin, c.origins[0], c.origins[1]}, next.arrivedAt}
	case origin.Before(c.origins[0]):
		c.origins[0] = origin
	}
}

// getOrigin returns when source time 0 would have arrived without a delay.
func (c *arrivalClock) getOrigin() time.Time { return slices.MinFunc(c.origins[:2], time.Time.Compare) }

// hasBacklog reports whether frames have recently arrived faster than real time, so that getOrigin may fall further.
func (c *arrivalClock) hasBacklog() bool { return c.origins[2].Sub(c.getOrigin()) > maxArrivalJitter }

// measureClockSkew returns the source time of reference minus that of s, for frames that were captured together.
func (s *Source) measureClockSkew(reference *Source) time.Duration {
	return s.newestClock.getOrigin().Sub(reference.newestClock.getOrigin())
}

// measureNewestSkew is measureClockSkew from the newest frames alone. It is also right just after an encoder's clock has paused.
func (s *Source) measureNewestSkew(reference *Source) time.Duration {
	return reference.newestDTS + s.newestAt.Sub(reference.newestAt) - s.newestDTS
}

// sharesClock reports whether equal timestamps of s and other, which both have a sample, mean the same instant.
func (s *Source) sharesClock(other *Source) bool {
	return min(s.measureClockSkew(other).Abs(), s.measureNewestSkew(other).Abs()) <= maxArrivalSkew
}

// awaitsBacklog reports whether s, which is measured, cannot yet be matched to other by the time of arrival.
func (s *Source) awaitsBacklog(other *Source, now time.Time) bool {
	isReference := other.label != s.label && other.err == nil && (s.packager.isRunning(other, now) || !other.measuredAt.IsZero())
	return isReference && (s.newestClock.hasBacklog() || other.newestClock.hasBacklog()) && !s.sharesClock(other) &&
		now.Sub(s.measuredAt) < backlogTimeout && s.mayExtendProbe()
}
