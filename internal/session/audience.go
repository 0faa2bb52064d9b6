package session

import (
	"cmp"
	"slices"
	"time"

	"github.com/segrelay/segrelay/internal/admission"
)

const (
	// Without a probe, the timed downloads describe the path if minTimedShare of the demand has one. Otherwise quorumShare suffices.
	minTimedShare, quorumShare = 0.75, 0.4
	// Only lines that are faster than their share of a full path can show it. They must have minWitnessShare of the timed demand.
	minWitnessShare = 0.1
	// The slowest slowWitnessShare of their demand decides. The others may have run beside only a part of the burst, because each
	// kind of player downloads at another time, or may have had more than an equal share of the path.
	slowWitnessShare = 0.3
	// A burst counts as lasting at least minBusyShare of a segment's duration.
	minBusyShare = 0.3
	// An audience without such lines grows until most of its downloads take contendedRatio times as long as before.
	contendedRatio = 2
	// A download that takes up to lineRateRatio times as long as its line needs shows no contention at all.
	lineRateRatio = 1.1
	// minSlowedCount viewers rule out one household's own line.
	minSlowedCount = 3
	// A timed download counts for timingLifetime segment durations.
	timingLifetime = 2
)

// audienceSample accumulates an admission.Audience. Its rates are sums of the sessions' reserved rates.
type audienceSample struct {
	totalRate, playingRate, distantRate, overdueRate float64
	// steadyRate omits the sessions that are starting. timedRate of it has timings, and slowedRate of that is falling
	// behind in slowedCount sessions. All of them together receive receivedRate.
	steadyRate, timedRate, slowedRate, receivedRate float64
	slowedCount                                     int
	timings                                         []weightedTiming
}

// weightedTiming is the timing of a session that has reserved rate.
type weightedTiming struct {
	timing
	rate float64
	// isSequential is that of receiptState.
	isSequential bool
}

// addSession takes an active session, whose lock the caller holds.
func (a *audienceSample) addSession(session *Session, now time.Time) {
	t, rate, duration := &session.transfers, session.claim.Demand.ByteRate, session.reserved.Duration
	if t.requestedAt.IsZero() {
		return
	}
	if a.totalRate += rate; t.openCount > 0 || now.Sub(t.progressedAt) <= 2*duration {
		a.playingRate += rate
	}
	if t.isDistant() {
		a.distantRate += rate
	}
	if t.openCount > 0 && now.Sub(t.requestedAt) > t.getRequestedDuration() {
		a.overdueRate += rate
	}
	if session.isStarting {
		return
	}
	latest := session.getLatestTiming(now)
	if a.steadyRate += rate; now.Sub(latest.endedAt) > max(timingLifetime, time.Duration(latest.busyShare+1))*duration {
		a.receivedRate += rate
		return
	}
	a.timedRate, a.timings = a.timedRate+rate, append(a.timings, weightedTiming{latest, rate, session.receipts.isSequential})
	if latest.isFallingBehind() && latest.wasFallingBehind {
		a.slowedRate, a.slowedCount = a.slowedRate+rate, a.slowedCount+1
	}
	if t.wasBehind || latest.busyShare > 1 { // It downloads without a break.
		rate /= max(latest.busyShare, 1.0/holdBackCount)
	}
	a.receivedRate += rate
}

func (a *audienceSample) isPlaying() bool { return 2*a.playingRate > a.totalRate }

func (a *audienceSample) getAudience() admission.Audience {
	audience := admission.Audience{
		IsPlaying: a.isPlaying(), IsDistant: 2*a.distantRate > a.totalRate, SlowReaderShare: a.overdueRate / max(a.totalRate, 1),
	}
	if a.slowedRate > quorumShare*a.steadyRate && a.slowedCount >= minSlowedCount {
		audience.Downloads.ReceivedShare = a.receivedRate / a.steadyRate
	}
	return audience
}

// computeCarriedRate returns admission.Downloads.CarriedRate, IsContended and HasQueued. The sessions that have started need pathRate.
//
// A full path gives all downloads the same rate. When one ends, the path has thus carried all smaller ones and an equal part of each
// larger one, from which the length of the whole burst follows. The untimed downloads count as spread evenly.
func (a *audienceSample) computeCarriedRate(pathRate float64) (carriedRate float64, isContended, hasQueued bool) {
	slices.SortFunc(a.timings, func(a, b weightedTiming) int { return cmp.Compare(a.rate, b.rate) })
	var witnesses []weightedTiming
	var smallerRate, witnessRate, queuedRate, contendedRate float64
	timedShare := a.timedRate / a.steadyRate
	for index, timed := range a.timings {
		carriedShare := (smallerRate + timed.rate*float64(len(a.timings)-index)) / a.timedRate
		if smallerRate += timed.rate; timed.busyShare > max(1, contendedRatio*timed.fastestShare) {
			contendedRate += timed.rate
		}
		burstShare, isLineFast := timed.busyShare/carriedShare, slowedRatio*timed.fastestShare <= shortShare*carriedShare
		if burstShare <= admission.ContendedShare || isLineFast && !timed.isUpperBound {
			if timed.isSequential && timed.busyShare > slowedRatio*timed.fastestShare {
				queuedRate += timed.rate
			}
			showsRoom := timed.isUpperBound || timed.busyShare <= lineRateRatio*timed.fastestShare || burstShare <= minBusyShare
			if timed.busyShare = 1 / (timedShare/max(burstShare, minBusyShare) + 1 - timedShare); showsRoom {
				timed.busyShare = min(timed.busyShare, admission.ContendedShare)
			}
			witnesses, witnessRate = append(witnesses, timed), witnessRate+timed.rate
		}
	}
	if hasWitnesses := witnessRate >= minWitnessShare*a.timedRate && len(witnesses) >= minSlowedCount; !hasWitnesses && 2*contendedRate > a.timedRate {
		return pathRate, true, false
	} else if !hasWitnesses {
		return pathRate / admission.ContendedShare, false, false
	}
	slices.SortFunc(witnesses, func(a, b weightedTiming) int { return cmp.Compare(a.pathRate/a.busyShare, b.pathRate/b.busyShare) })
	quantile := witnesses[0]
	for index, rate := 1, quantile.rate; rate < slowWitnessShare*witnessRate; index++ {
		quantile, rate = witnesses[index], rate+witnesses[index].rate
	}
	return quantile.pathRate / quantile.busyShare, quantile.busyShare > admission.ContendedShare, 2*queuedRate > witnessRate
}
