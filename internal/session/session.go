package session

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/segrelay/segrelay/internal/admission"
	"github.com/segrelay/segrelay/internal/audience"
)

const (
	// holdBackCount is the number of segments that a player buffers.
	holdBackCount = 3
	// minIdleTimeout, or holdBackCount segment durations, ends a session that fetches no segments.
	minIdleTimeout = 4 * time.Second
	// waitingTimeoutFactor multiplies that timeout for a session that waits for a download, for the
	// encoder or for a paused node. Players lengthen the intervals between their retries.
	waitingTimeoutFactor = 4
	// maxTimerDelay is how long after its deadline a busy node may answer a held request.
	maxTimerDelay = time.Second
	// inactiveRetention keeps an inactive session that has fetched media, and with it the byte count of its token.
	inactiveRetention = 30 * time.Second
	// initialWindowBytes is what TCP sends in its first round trip.
	initialWindowBytes = 14_600
)

// Session is one token's state on this node. Only the token's own requests and Table.Tick take its lock.
type Session struct {
	// Record is the audience's record that receives the session's deliveries.
	Record   atomic.Pointer[audience.Record]
	Script   ScriptState
	Failover FailoverState
	// HasSingleVariant is set once the session has played parts of a stream with one variant.
	HasSingleVariant atomic.Bool

	table         *Table
	token, stream string
	// action holds an admission.Action, which Tick last set at its markCount.
	action            atomic.Int32
	markCount         uint64
	usesParts         atomic.Bool
	hasFixedRendition atomic.Bool
	isRemoved         atomic.Bool // no longer in the table

	mu sync.Mutex
	// isActive means that the session has a reservation and counts as a viewer.
	// hasMoved means that Release ended it, and hasExpired that its idle timeout did.
	isActive, hasMoved, hasExpired bool
	isWaitingForEncoder            bool
	// isArriving lasts from the activation of a session that was admitted earlier until its first segment of a variant.
	// isStarting lasts from a join until the session has filled its buffer.
	isArriving, isStarting  bool
	startedAt, lastActiveAt time.Time
	// isDisconnected lasts from ObserveDisconnection until the next request.
	isDisconnected bool
	startMSN       uint64
	// fetchableMSN is the newest listed entry of a variant that is no gap. A reload may be held until heldUntil.
	fetchableMSN uint64
	heldUntil    time.Time
	renditionState
	played    playState
	buffer    playbackBuffer
	transfers transferTimer
	receipts  receiptState
	pathShare pathShare
	sentBytes byteCounter
	// openedRenditions holds those whose playlists a session with hasFixedRendition has received.
	openedRenditions []string
	// served is nil until SetServedPlaylist, which only one kind of player needs.
	served *servedPlaylists
}

// Stream returns the stream that the session's token is valid for.
func (s *Session) Stream() string { return s.stream }

// IsActive reports whether the session has a reservation on this node.
func (s *Session) IsActive() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.isActive
}

// Release ends the reservation of a session that was sent to another edge. Its segments are still served.
func (s *Session) Release(now time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.hasMoved {
		s.table.redirectCount.Add(1)
	}
	s.hasMoved, s.hasExpired, s.lastActiveAt = true, false, now
	s.played.presentAt, s.played.isPinned = time.Time{}, false
	if s.isActive {
		s.deactivate()
	}
}

// ObserveDisconnection implements transport.SessionState. A player that has closed a connection and requests nothing more has left.
func (s *Session) ObserveDisconnection() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.isDisconnected, s.heldUntil = true, time.Time{}
}

// RequestPlaylist decides on a request for the media playlist whose newest segment is media. Call it once per request,
// or again after it has refused the variant.
func (s *Session) RequestPlaylist(media *Media, now time.Time) admission.Verdict {
	s.mu.Lock()
	defer s.mu.Unlock()
	media, s.isDisconnected = new(s.classifyMedia(media, now)), false
	s.extendPresence(media, now)
	if !s.isActive && s.hasExpired && s.table.controller.GetStatus().SessionRoom > 0 {
		s.lastActiveAt = now
		return admission.Admit // A paused player keeps reloading. It is a viewer again with its next segment.
	}
	if s.exceedsArrivalClaim(media, now) {
		s.deactivate() // This is no switch: the viewer's audio, or another variant's playlist, arrived first.
	}
	if !s.isActive && !s.resume(media, now) {
		s.reserved = *media
		return admission.RefuseFull
	}
	s.yieldExcessRate(media)
	switch {
	case s.selectRendition(media, now):
		s.recordOpenedRendition(media.Rendition)
		return admission.Admit
	case s.claim.IsJoining && media.Demand.ByteRate <= media.MinDemand.ByteRate:
		s.deactivate()
		return admission.RefuseFull
	case s.keepFixedRendition(media):
		return admission.Admit
	case s.mustStepDown():
		return admission.StepDown
	}
	return admission.RefuseSwitch
}

// RecordPlaylist records that the session gets the playlist whose newest segment is media.
// hasEnded is true if no segment will follow.
func (s *Session) RecordPlaylist(media *Media, hasEnded bool, now time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.isDisconnected = false; !s.classifyMedia(media, now).IsVariant {
		return
	}
	if s.hasNothingToFetch() && now.Before(s.heldUntil) {
		s.lastActiveAt = now
	}
	if s.fetchableMSN = media.MSN - media.gapCount; media.MSN != s.transfers.listedMSN {
		s.transfers.listedMSN, s.receipts.listedAt = media.MSN, now
	}
	if s.hasNothingToFetch() {
		s.lastActiveAt, s.isWaitingForEncoder = now, !hasEnded && now.Sub(s.transfers.progressedAt) > 2*media.Duration
	}
}

// HoldPlaylist records a blocking reload for what follows media, which the node answers by deadline. Call it once per request.
func (s *Session) HoldPlaylist(media *Media, deadline, now time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.receipts.hasWaited = true; s.classifyMedia(media, now).IsVariant {
		s.heldUntil = deadline.Add(maxTimerDelay)
		s.inferReceiptFromReload(media, now)
		s.updatePathShare(now)
	}
}

func (s *Session) hasNothingToFetch() bool {
	return s.isActive && s.fetchableMSN <= max(s.buffer.requestedMSN, s.startMSN)
}

// Schedule tells when to send a segment.
type Schedule struct {
	// RetryDelay is positive if the token is over its byte rate. The caller then asks again.
	RetryDelay time.Duration
	// DueAt is when the viewer's buffer becomes too short without the segment.
	DueAt time.Time
	// IsLowPriority is true for a viewer who fetches a rendition although its playlist was refused.
	IsLowPriority bool
	// IsFirstSegment is true for a new viewer, whose playback has not begun.
	IsFirstSegment bool
}

// RequestSegment schedules byteCount bytes of media. It refuses nothing, because the node has listed
// the segment. Unless the result has a RetryDelay, the caller must call RecordDelivery once.
func (s *Session) RequestSegment(media *Media, byteCount int, roundTripTime time.Duration, now time.Time) Schedule {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.isRemoved.Load() {
		return Schedule{RetryDelay: time.Millisecond} // The caller will find or adopt another session.
	}
	media, s.isDisconnected = new(s.classifyMedia(media, now)), false
	isReserved := (s.isActive || !s.hasMoved && s.resume(media, now)) && s.selectRendition(media, now)
	if !s.isActive {
		s.reserved = *media
	}
	if s.isWaitingForEncoder && now.Sub(s.buffer.playsAt) > media.Duration && s.lastActiveAt.After(s.table.findResumeTime(now)) {
		s.buffer.playsAt = now.Add(media.Duration) // The player refills its buffer before it resumes, except after a pause of the node.
	}
	s.lastActiveAt, s.isWaitingForEncoder = now, false
	if isReserved && media.IsVariant {
		// An audio-only variant may be the audio of a video whose first request is still on its way.
		mayPrecedeVideo := media.isInAudioGroup && now.Sub(s.startedAt) <= s.getIdleTimeout()
		s.isArriving, s.playedRendition = s.isArriving && mayPrecedeVideo, media.Rendition
	}
	if media.IsVariant && (isReserved || !s.isActive) {
		s.recordPlayedSegment(media, now)
	}
	if retryDelay := s.sentBytes.chargeBytes(byteCount, computeByteLimit(s, media), now); retryDelay > 0 {
		return Schedule{RetryDelay: retryDelay}
	}
	isStarting := s.isActive && s.isStarting
	dueAt := s.buffer.addSegment(media, isStarting, s.table.findResumeTime(now), s.transfers.estimateReceipt(now), now)
	if byteCount <= initialWindowBytes && media.PartDuration == 0 {
		dueAt = dueAt.Add(-media.Duration / 2) // A longer buffer costs the others less than one lost packet would cost this viewer.
	}
	s.inferReceiptFromSegment(media, now)
	s.transfers.beginTransfer(media, byteCount, roundTripTime, isStarting, now)
	if isStarting {
		s.isStarting = !media.IsVariant || media.MSN < s.transfers.listedMSN
	}
	s.updatePathShare(now)
	// A player fetches the listed media before it acts on the reload that moves it or steps it down, even if that is answered first.
	return Schedule{
		DueAt: dueAt, IsLowPriority: !isReserved && !s.hasMoved && !s.isAwaitingReload(),
		IsFirstSegment: isStarting && s.buffer.segmentCount <= 1 && media.PartDuration == 0,
	}
}

// resume activates a session that was admitted earlier or elsewhere, if media fits.
func (s *Session) resume(media *Media, now time.Time) bool {
	s.lastActiveAt = now
	claim := admission.Claim{Demand: media.Demand}
	fits := !s.isRemoved.Load() && s.table.controller.AdmitWatching(claim)
	if fits {
		s.activate(media, claim, now)
	}
	return fits
}

// activate records that the controller has reserved claim for media.
func (s *Session) activate(media *Media, claim admission.Claim, now time.Time) {
	s.isActive, s.hasMoved, s.startedAt, s.lastActiveAt = true, false, now, now
	s.startMSN, s.isArriving, s.isStarting = media.MSN, !claim.IsJoining, claim.IsJoining
	s.renditionState = renditionState{claim: claim, reserved: *media, variantRequestedAt: now}
	if claim.IsJoining {
		s.played.presentAt = now
	}
}

func (s *Session) deactivate() {
	s.isActive, s.isWaitingForEncoder = false, false
	s.action.Store(int32(admission.ActionNone))
	s.table.controller.Release(s.claim)
	s.pathShare.highestRate = 0
	s.updatePathShare(s.lastActiveAt)
}

func (s *Session) getIdleTimeout() time.Duration {
	return max(minIdleTimeout, holdBackCount*s.reserved.Duration, 3*s.reserved.targetDuration/2) // A player may poll once in a target duration.
}

// applyTimeouts does not count a pause of the process as idle time.
func (s *Session) applyTimeouts(now time.Time) {
	idleTime := min(now.Sub(s.lastActiveAt), now.Sub(*s.table.resumedAt.Load()))
	if !s.isActive {
		s.isRemoved.Store(idleTime > inactiveRetention || idleTime > minIdleTimeout*3/2 && s.sentBytes.updatedAt.IsZero())
		return
	}
	timeout := s.getIdleTimeout()
	if !s.claim.IsJoining && now.Sub(s.startedAt) > timeout {
		s.isStarting = false // The viewer's own line is too slow to fill a buffer.
	}
	if s.isDisconnected {
		timeout = 3 * max(s.reserved.Duration, s.reserved.targetDuration) / 2
	}
	if s.isWaitingForEncoder || s.transfers.openCount > 0 || s.lastActiveAt.Before(s.table.interruptedUntil) {
		timeout *= waitingTimeoutFactor
	}
	if isHeld := now.Before(s.heldUntil) && s.hasNothingToFetch(); idleTime > timeout && !isHeld {
		s.hasExpired = true
		s.deactivate()
	}
}
