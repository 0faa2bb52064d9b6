package viewer

import (
	"cmp"
	"time"

	"github.com/segrelay/segrelay/internal/loadgen/encoder"
	"github.com/segrelay/segrelay/internal/loadgen/report"
)

// history judges what one session receives: its startup, its playback buffer,
// the order of its segments and their delay. It performs no I/O.
type history struct {
	viewer *viewer
	// joinTime is the start of the first join request since the last refusal.
	joinTime time.Time
	// segmentCount counts the video segments, of which the last arrived at lastArrival.
	segmentCount int
	lastArrival  time.Time
	playback
	hasStalled bool
	// stallTime is the end of the last stall that no outage exempts.
	stallTime time.Time
	// failureTime and failoverTime are the times of the last failed request and of the last failover.
	failureTime, failoverTime time.Time
	deferred                  *deferredSegment
}

func (h *history) hasStarted() bool { return h.segmentCount > 0 }

func (h *history) addCounters(counters report.Counters) {
	h.viewer.recorder.AddCounters(h.viewer.edge, counters)
}

func (h *history) addViolation(promise report.Promise, format string, arguments ...any) {
	h.viewer.recorder.AddViolation(promise, h.viewer.edge, format, arguments...)
}

func (h *history) recordJoinAttempt() {
	if h.joinTime.IsZero() {
		h.joinTime = time.Now()
		h.viewer.editSession(func(session *report.Session) { session.JoinTime = h.joinTime })
	}
}

func (h *history) recordRefusal() {
	h.joinTime = time.Time{}
	h.viewer.editSession(func(session *report.Session) { session.JoinTime, session.Refusals = h.joinTime, session.Refusals+1 })
	h.addCounters(report.Counters{Refusals: 1})
}

func (h *history) recordFailure(err error) {
	h.failureTime = time.Now()
	h.viewer.selectFailedEdge()
	h.viewer.editSession(func(session *report.Session) {
		session.Failures = append(session.Failures, report.Failure{Time: h.failureTime, Status: getStatus(err), Message: err.Error()})
	})
	h.viewer.recorder.AddError(h.viewer.edge, err)
}

// recordSwitch records a switch that succeeded, or that was refused with a refusalStatus other than 0.
func (h *history) recordSwitch(fromBandwidth, toBandwidth, refusalStatus int) {
	h.viewer.editSession(func(session *report.Session) {
		session.Switches = append(session.Switches, report.Switch{Time: time.Now(), FromBandwidth: fromBandwidth, ToBandwidth: toBandwidth, RefusalStatus: refusalStatus})
	})
	if refusalStatus == 0 {
		h.addCounters(report.Counters{Switches: 1})
	} else {
		h.addCounters(report.Counters{SwitchesRefused: 1})
	}
}

func (h *history) recordFailover() {
	h.failoverTime = time.Now()
	h.addCounters(report.Counters{Failovers: 1})
}

// checkReload checks that current only appends to previous, which is the last
// playlist from the same URL or nil. After a redirect, the other server's window may start earlier.
func (h *history) checkReload(previous, current *playlist, isSameServer bool) {
	if previous == nil {
		return
	}
	if current.getEndMSN() < previous.getEndMSN() || isSameServer && current.mediaSequence < previous.mediaSequence {
		h.addViolation(report.IncreasingNumbers, "playlist moved back from MSN %d-%d to %d-%d",
			previous.mediaSequence, previous.getEndMSN()-1, current.mediaSequence, current.getEndMSN()-1)
		return
	}
	h.checkParts(previous, current)
	msn := previous.getEndMSN() - 1
	if before, after := previous.findEntry(msn), current.findEntry(msn); before != nil && after != nil && getFileName(before.uri) != getFileName(after.uri) {
		h.addViolation(report.IncreasingNumbers, "MSN %d changed from %s to %s", msn, getFileName(before.uri), getFileName(after.uri))
	}
}

// recordSkip records that the window has passed the segments from t's position up to endMSN.
func (h *history) recordSkip(t *track, endMSN int64) {
	if t.continuous = false; h.viewer.profile.slow {
		return
	}
	h.addViolation(report.IncreasingNumbers, "MSN %d to %d skipped", t.nextMSN, endMSN-1)
	if t == &h.viewer.video {
		h.recordMissing(t.nextMSN, endMSN-t.nextMSN, time.Now())
	}
}

// recordMissing records count segments from firstMSN on that never arrived. In
// the time series they belong to their first listing, or else to fallbackTime.
func (h *history) recordMissing(firstMSN, count int64, fallbackTime time.Time) {
	h.addViolation(report.BoundedDelay, "%d segments never arrived", count)
	h.viewer.editSession(func(session *report.Session) { session.MaxDelay = report.Infinite })
	sample := report.DelaySample{Delay: report.Infinite, Count: 1, Blocking: h.isBlocking(), UsesParts: h.viewer.video.usesParts}
	for ; count > 0; firstMSN, count = firstMSN+1, count-sample.Count {
		if sample.UploadStart = h.viewer.video.rendition.getListingTime(firstMSN); sample.UploadStart.IsZero() {
			sample.UploadStart, sample.Count = fallbackTime, count
		}
		h.viewer.recorder.AddDelay(h.viewer.edge, sample)
	}
}

func (h *history) isBlocking() bool { return h.viewer.video.canBlock && !h.viewer.profile.polling }

// recordSegment records the arrival at now of the segment that t lists with msn. verified is nil for a gap.
func (h *history) recordSegment(t *track, msn int64, listed *entry, verified *verifiedSegment, now time.Time) {
	if t == &h.viewer.video {
		h.resolveDeferredSegment(verified, listed.duration)
	}
	t.continuous = t.continuous && !listed.discontinuity
	if verified != nil && verified.synthetic {
		if t.previous != nil && t.previous.Instance != verified.info.Instance && t == &h.viewer.video {
			h.recordTakeover(verified.firstResponseTime)
		}
		h.checkOrder(t, msn, listed, &verified.info)
	} else if verified != nil && t == &h.viewer.video {
		// Real video carries neither its encoder nor its upload time, so only a discontinuity shows an outage.
		if listed.discontinuity && !h.lastUpload.IsZero() {
			h.recordRealOutage(t, listed, verified.firstResponseTime)
		}
		h.lastUpload, h.lastDate = verified.firstResponseTime, listed.startTime
	}
	if t == &h.viewer.video {
		if listed.discontinuity {
			h.addCounters(report.Counters{Discontinuities: 1})
		}
		if verified == nil {
			h.addCounters(report.Counters{Gaps: 1})
		} else {
			h.recordDelay(msn, listed, verified, now)
		}
	}
	if !h.hasStarted() && t.isBelowStartBuffer() {
		return
	}
	if h.updateBuffer(t, now); t == &h.viewer.video && verified != nil {
		h.recordArrival(now)
	}
}

// recordRealOutage records the outage before listed, real video after a discontinuity, which arrived at arrivalTime. It lasts at most
// as long as the dates show, or as a takeover may. The rest of the wait is the network's.
func (h *history) recordRealOutage(t *track, listed *entry, arrivalTime time.Time) {
	var dateInterval time.Duration
	if !h.lastDate.IsZero() && !listed.startTime.IsZero() {
		dateInterval = listed.startTime.Sub(h.lastDate)
	}
	end := h.lastUpload.Add(min(arrivalTime.Sub(h.lastUpload), max(h.viewer.getMaxDelay(), dateInterval+listed.duration)))
	if dateInterval > listed.duration*3/2 {
		h.recordUpload(end, listed.duration, t.getHoldBack(listed))
	} else if end.Sub(h.lastUpload) > listed.duration*3/2 {
		h.recordTakeover(end)
	}
}

// updateBuffer adds the media that t received at now to the playback buffer.
func (h *history) updateBuffer(t *track, now time.Time) {
	v := h.viewer
	playableDuration := v.video.bufferedDuration
	if v.audio.isActive() && h.hasStarted() {
		playableDuration = min(playableDuration, v.audio.bufferedDuration)
	}
	// Playback begins with the first video segment and its audio.
	if !h.hasStarted() || h.segmentCount == 1 && t == &v.audio {
		h.startPlayback(playableDuration, now)
	} else if stall, hasStalled := h.extendBuffer(playableDuration, now); hasStalled {
		h.recordStall(stall)
	}
	v.editSession(func(session *report.Session) { session.BufferEnd = h.bufferEnd })
}

// recordDelay records the delivery delay of a video segment.
func (h *history) recordDelay(msn int64, listed *entry, verified *verifiedSegment, now time.Time) {
	v := h.viewer
	sample := report.DelaySample{Count: 1, Blocking: h.isBlocking(), UsesParts: v.video.usesParts, FromListing: !verified.synthetic}
	if verified.synthetic {
		sample.UploadStart = verified.info.UploadStart.Add(v.options.ClockOffset)
		h.recordUpload(sample.UploadStart, listed.duration, v.video.getHoldBack(listed))
	} else if listed.isPart {
		sample.UploadStart = verified.firstResponseTime
	} else {
		sample.UploadStart = v.video.rendition.getListingTime(msn)
	}
	if !v.video.isLive(msn, listed) || v.profile.slow {
		return
	}
	sample.Delay = now.Sub(sample.UploadStart)
	if sample.Blocking && verified.synthetic && !sample.UsesParts && msn >= v.video.firstNewMSN {
		v.recorder.AddListingDelay(v.edge, sample.UploadStart, v.video.loadTime)
	}
	if h.mayHaveStayedOpen(listed, verified, sample.Delay) {
		h.deferred = &deferredSegment{msn: msn, instance: verified.info.Instance, sample: sample}
	} else {
		h.addDelaySample(msn, sample)
	}
}

func (h *history) addDelaySample(msn int64, sample report.DelaySample) {
	v := h.viewer
	v.recorder.AddDelay(v.edge, sample)
	v.reportIncident(report.IncidentDelay, report.Interval{Start: sample.UploadStart, End: sample.UploadStart.Add(sample.Delay)})
	v.editSession(func(session *report.Session) { session.MaxDelay = max(session.MaxDelay, sample.Delay) })
	if limit := v.getMaxDelay(); sample.Delay > limit {
		h.addViolation(report.BoundedDelay, "MSN %d arrived after %s, limit %v", msn, report.FormatDelay(sample.Delay), limit)
	}
}

// recordArrival records the start or the move that the arrival of a video segment at now completes.
func (h *history) recordArrival(now time.Time) {
	v := h.viewer
	v.editSession(func(session *report.Session) {
		server := v.video.finalURL.server.Host
		if server != session.Server {
			session.Moves = append(session.Moves, report.Move{Time: now, From: session.Server, To: server, Redirected: !h.failureTime.After(h.lastArrival)})
		}
		session.StartTime, session.Server, session.UsesParts = cmp.Or(session.StartTime, now), server, v.video.usesParts
		session.Bandwidth, session.HasSlowLink = v.levels[v.levelIndex].bandwidth, h.hasSlowLink()
	})
	if !h.hasStarted() {
		h.addCounters(report.Counters{Joins: 1})
		if v.video.usesParts {
			h.addCounters(report.Counters{PartJoins: 1})
		}
		v.load.recorder.AddPlaying(1)
		if !v.profile.slow {
			v.recorder.AddStartup(now.Sub(h.joinTime))
			v.reportIncident(report.IncidentStartup, report.Interval{Start: h.joinTime, End: now})
		}
	}
	h.lastArrival = now
	h.segmentCount++
	v.selectRecorder()
}

// hasSlowLink reports whether the viewer's own link exempts its stalls.
func (h *history) hasSlowLink() bool {
	v := h.viewer
	return v.profile.slow || v.options.GetLinkRate != nil && v.options.GetLinkRate(v.profile.index) < float64(v.levels[v.levelIndex].bandwidth)
}

// checkOrder checks that the encoder's numbers advance with the MSNs, which
// detects a stale or misplaced segment whose checksum is valid.
func (h *history) checkOrder(t *track, msn int64, listed *entry, info *encoder.SegmentInfo) {
	if listed.isPart && info.Part != listed.partIndex {
		h.addViolation(report.RightBytes, "MSN %d: expected encoder part %d, got %d", msn, listed.partIndex, info.Part)
	}
	if previous := t.previous; previous != nil {
		expected := previous.Number + uint64(msn-t.previousMSN)
		switch sameInstance := info.Instance == previous.Instance; {
		case sameInstance && info.Number == previous.Number && info.PartSize > 0 && (msn == t.previousMSN || !t.continuous):
			// It is a later part, or a restarted publisher has resumed at the start of the interrupted segment.
		case sameInstance && info.Number <= previous.Number:
			h.addViolation(report.IncreasingNumbers, "MSN %d holds encoder segment %d, after segment %d", msn, info.Number, previous.Number)
		case t.continuous && !sameInstance:
			h.addViolation(report.RightBytes, "MSN %d is from another encoder instance, without a discontinuity", msn)
		case t.continuous && info.Number != expected:
			h.addViolation(report.RightBytes, "MSN %d: expected encoder segment %d, got %d", msn, expected, info.Number)
		}
	}
	t.previous, t.previousMSN, t.continuous = info, msn, true
}

// recordStall records a buffer that was empty during stall.
func (h *history) recordStall(stall report.Interval) {
	if h.deferred != nil {
		h.deferred.stalls = append(h.deferred.stalls, stall)
		return
	}
	if h.hasSlowLink() {
		h.addCounters(report.Counters{SlowViewerStalls: 1})
		return
	}
	h.viewer.editSession(func(session *report.Session) {
		session.Stalls, session.BufferEnd = append(session.Stalls, stall), h.bufferEnd
	})
	h.viewer.reportIncident(report.IncidentStall, stall)
	counters := report.Counters{Stalls: 1, StallTime: stall.Duration()}
	if h.viewer.video.usesParts {
		counters.PartStalls = 1
	}
	var countedDuration time.Duration
	for _, part := range stall.ExcludeOutages(h.outage) {
		countedDuration += part.Duration()
	}
	if countedDuration > 0 {
		if stall.Start.Sub(h.stallTime) < report.IncidentDuration {
			counters.RepeatedStalls = 1
		}
		h.stallTime = stall.End
		h.viewer.recorder.AddStall(h.viewer.edge, countedDuration)
	}
	switch {
	case countedDuration == 0:
		counters.EncoderStalls = 1
	case h.failoverTime.After(h.lastArrival):
		counters.FailoverStalls = 1
	default:
		h.addViolation(report.RefusesJoinsOnly, "playback stalled for %s", report.FormatDelay(stall.Duration()))
	}
	if !h.hasStalled {
		h.hasStalled, counters.StalledViewers = true, 1
	}
	h.addCounters(counters)
}

// recordEnd closes a session that was to end at endTime, which is zero if the
// stream ended. Whatever it still lacks counts as infinitely late.
func (h *history) recordEnd(endTime time.Time) {
	v := h.viewer
	h.resolveDeferredSegment(nil, 0)
	v.editSession(func(session *report.Session) { session.EndTime = cmp.Or(endTime, time.Now()) })
	if !h.hasStarted() {
		h.addCounters(report.Counters{NeverStarted: 1})
		if !h.joinTime.IsZero() && !v.profile.slow {
			v.recorder.AddStartup(report.Infinite)
		}
		if !h.joinTime.IsZero() && h.failureTime.Sub(h.joinTime) > v.getMaxDelay() {
			h.addViolation(report.RefusesJoinsOnly, "a viewer was neither refused nor served for %s", report.FormatDelay(h.failureTime.Sub(h.joinTime)))
		}
		return
	}
	v.load.recorder.AddPlaying(-1)
	h.addCounters(report.Counters{Completions: 1})
	if endTime.IsZero() || v.profile.slow {
		return
	}
	missingCount := v.video.rendition.countListedBefore(v.video.nextMSN, endTime)
	if silence := endTime.Sub(h.lastArrival); v.failureCount > 0 && silence > v.getMaxDelay() {
		// No server answers, so nobody may have seen the missing segments listed.
		missingCount = max(missingCount, int64(silence/v.targetDuration))
	}
	if missingCount > 0 {
		h.recordMissing(v.video.nextMSN, missingCount, h.lastArrival.Add(v.targetDuration))
	}
	if endTime.After(h.bufferEnd) {
		h.failoverTime = time.Time{}
		h.recordStall(report.Interval{Start: h.bufferEnd, End: endTime})
	}
}
