package fleet

import (
	"fmt"
	"slices"
	"strings"
	"time"
)

// counters holds events. Each stands for a cohort.
type counters struct {
	stallCount, moveCount, stepDownCount, handshakeCount, closedHandshakeCount   int
	refusedJoinCount, refusedSessionCount, timeoutCount, abortCount, rejoinCount int
	// bystanderStallCount omits the viewers who have lost a connection.
	bystanderStallCount int
	stallTime, busyTime time.Duration
	// longestGap is the longest time between two segments in a stall. longestFailoverGap omits the viewers who have lost both edges.
	longestGap, longestFailoverGap time.Duration
	// delays run from the listing of a segment on the edges to its last byte. startupTimes include any refusals.
	delays, startupTimes []time.Duration
	// The stalls and delays of viewers of parts count only here.
	partStallCount int
	partStallTime  time.Duration
	partDelays     []time.Duration
}

func (c *counters) add(other *counters) {
	c.stallCount, c.moveCount, c.stepDownCount = c.stallCount+other.stallCount, c.moveCount+other.moveCount, c.stepDownCount+other.stepDownCount
	c.handshakeCount, c.refusedJoinCount = c.handshakeCount+other.handshakeCount, c.refusedJoinCount+other.refusedJoinCount
	c.refusedSessionCount, c.timeoutCount = c.refusedSessionCount+other.refusedSessionCount, c.timeoutCount+other.timeoutCount
	c.closedHandshakeCount, c.bystanderStallCount = c.closedHandshakeCount+other.closedHandshakeCount, c.bystanderStallCount+other.bystanderStallCount
	c.abortCount, c.rejoinCount = c.abortCount+other.abortCount, c.rejoinCount+other.rejoinCount
	c.stallTime, c.longestGap, c.busyTime = c.stallTime+other.stallTime, max(c.longestGap, other.longestGap), c.busyTime+other.busyTime
	c.longestFailoverGap = max(c.longestFailoverGap, other.longestFailoverGap)
	c.partStallCount, c.partStallTime = c.partStallCount+other.partStallCount, c.partStallTime+other.partStallTime
	c.partDelays = append(c.partDelays, other.partDelays...)
	c.delays, c.startupTimes = append(c.delays, other.delays...), append(c.startupTimes, other.startupTimes...)
}

func computeP99(values []time.Duration) time.Duration {
	if len(values) == 0 {
		return 0
	}
	return slices.Sorted(slices.Values(values))[len(values)*99/100].Round(time.Millisecond)
}

// second is one second of a run. The counts of viewers and edges are those at its end.
type second struct {
	counters
	playingCount, stalledCount, waitingCount, lateEdgeCount int
	// edgeViewerCounts and edgeUtilizations, in percent, have the order of fleet.edges.
	edgeViewerCounts, edgeUtilizations []int
}

type result struct {
	scenario
	seconds []second
}

func (r *result) recordSecond(f *fleet) {
	var s second
	for _, e := range f.edges {
		status := e.controller.GetStatus()
		if e.isDown {
			status.Viewers = 0
		} else if e.controller.IsLate() {
			s.lateEdgeCount++
		}
		s.add(&e.counters)
		s.edgeViewerCounts = append(s.edgeViewerCounts, status.Viewers)
		s.edgeUtilizations = append(s.edgeUtilizations, int(100*status.Utilization))
		e.counters = counters{}
	}
	for _, v := range f.viewers {
		switch {
		case v.bufferEnd.After(f.now):
			s.playingCount++
		case !v.bufferEnd.IsZero():
			s.stalledCount++
		case !v.joinedAt.IsZero():
			s.waitingCount++
		}
	}
	r.seconds = append(r.seconds, s)
}

// sum returns the events from the given time until the end, with the counts of the last second. A stall that has not ended counts too.
func (r *result) sum(from time.Duration) second {
	total := r.seconds[len(r.seconds)-1]
	total.counters = counters{stallCount: total.stalledCount}
	for index := range r.seconds[from/time.Second:] {
		total.add(&r.seconds[int(from/time.Second)+index].counters)
	}
	return total
}

// listViewerCounts returns the cohorts of one edge in each second from the given time.
func (r *result) listViewerCounts(edgeIndex int, from time.Duration) (counts []int) {
	for _, s := range r.seconds[from/time.Second:] {
		counts = append(counts, s.edgeViewerCounts[edgeIndex])
	}
	return counts
}

// checkRecovery returns an error unless, from the given time, nobody stalls and no edge is late. The delays must be
// those of edges whose reserves are full: 0.9 segment durations and the round trips.
func (r *result) checkRecovery(from time.Duration) error {
	if total := r.sum(from); total.stallCount+total.lateEdgeCount+total.refusedSessionCount > 0 || computeP99(total.delays) > r.segmentDuration*5/4 {
		return fmt.Errorf("from %v: %s", from, r.formatSecond(total))
	}
	return nil
}

// computeUsedShare returns the share of the fleet's capacity that the playing viewers of s would need at their first renditions.
func (r *result) computeUsedShare(s second) float64 {
	return float64(s.playingCount*r.cohortSize) / r.computeCapacity()
}

func (r *result) formatSecond(s second) string {
	size, partText := r.cohortSize, ""
	if r.partShare > 0 {
		viewerTime := time.Duration(max(len(s.partDelays), 1)) * partDuration
		partText = fmt.Sprintf("; parts: %d stalls, %.4f%% of the time, p99 delay %v",
			size*s.partStallCount, 100*s.partStallTime.Seconds()/viewerTime.Seconds(), computeP99(s.partDelays))
	}
	return fmt.Sprintf("%d play (%.0f%% of capacity), %d are stalled, %d wait; %d stalls of %.0f s, longest gap %.1f s; p99 delay %v, startup %v; "+
		"%d moves, %d step-downs, %d handshakes, %d closed; refused %d joins, %d sessions; %d timeouts, %d aborts, %d rejoins; %d late edges%s",
		size*s.playingCount, 100*r.computeUsedShare(s), size*s.stalledCount, size*s.waitingCount, size*s.stallCount, float64(size)*s.stallTime.Seconds(),
		s.longestGap.Seconds(), computeP99(s.delays), computeP99(s.startupTimes), size*s.moveCount, size*s.stepDownCount, size*s.handshakeCount, size*s.closedHandshakeCount,
		size*s.refusedJoinCount, size*s.refusedSessionCount, size*s.timeoutCount, size*s.abortCount, size*s.rejoinCount, s.lateEdgeCount, partText)
}

// formatTimeline returns one line for each second, with the viewers of the first edges.
func (r *result) formatTimeline() string {
	var text strings.Builder
	for index, s := range r.seconds {
		busyShare := s.busyTime.Seconds() / float64(len(s.edgeViewerCounts))
		count := min(len(s.edgeViewerCounts), 12)
		fmt.Fprintf(&text, "%3d s: %s; CPU %.0f%%; cohorts %v; utilizations %v\n",
			index+1, r.formatSecond(s), 100*busyShare, s.edgeViewerCounts[:count], s.edgeUtilizations[:count])
	}
	return text.String()
}
