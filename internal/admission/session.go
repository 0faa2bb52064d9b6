package admission

import (
	"cmp"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// minIdleTimeout, or three segment durations, ends the count of a session that fetches no segments.
	minIdleTimeout = 4 * time.Second
	// inactiveRetention keeps an inactive session, and with it the debt of its token.
	inactiveRetention = 30 * time.Second
	// renditionChoicePeriod is the time after activation in which a session may choose any rendition.
	renditionChoicePeriod = 2 * time.Second
)

// Media describes a rendition as of one segment. It is immutable.
type Media struct {
	Rendition string
	MSN       uint64
	// Rate is the rendition's recent mean, and StreamRate the sum over the stream's renditions, in bytes a second.
	Rate, StreamRate int64
	// Duration is the rendition's usual segment duration. It is positive.
	Duration   time.Duration
	IngestedAt time.Time
}

// Session is one token's state on this node. Only the token's own requests and Tick take its lock.
type Session struct {
	controller    *Controller
	token, stream string
	isShed        atomic.Bool // see ShouldMove
	isRemoved     atomic.Bool // no longer in the table

	mu                        sync.Mutex
	isActive                  bool // counted as a viewer
	activatedAt, lastActiveAt time.Time

	// rendition is the highest one that the session fetched recently, last for renditionMSN. rate is its
	// Media.Rate. Since replacedAt, unless that is zero, only lower renditions have advanced.
	rendition    string
	renditionMSN uint64
	replacedAt   time.Time
	rate         int64
	duration     time.Duration
	fetchedMSN   uint64

	debt     debt
	startup  startup
	transfer transfer
}

// Stream returns the stream that the session's token is valid for.
func (s *Session) Stream() string { return s.stream }

// RequestPlaylist decides on a request for the media playlist whose newest segment is media.
// Call it once per request. Playlist requests do not make a session active. awaitedMSN is the MSN
// that a blocking reload asks for, or 0 if the player polls or may send its reloads on a timer.
func (s *Session) RequestPlaylist(media *Media, awaitedMSN uint64, now time.Time) Verdict {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.isActive {
		s.lastActiveAt = now
		s.controller.mu.Lock()
		defer s.controller.mu.Unlock()
		if !s.controller.hasReserve(media.Rate, now) {
			return RefuseFull
		}
		return Admit
	}
	t := &s.transfer
	t.isSequential = awaitedMSN == s.fetchedMSN+1 && awaitedMSN != t.awaitedMSN && t.isFollowedBy(awaitedMSN) && t.responseCount == 0
	t.awaitedMSN = awaitedMSN
	if s.confirmTransfer(now) && s.transfer.isAtLiveEdge {
		s.finishStartup()
	}
	if s.fetchedMSN >= media.MSN {
		s.lastActiveAt = now // The encoder is late or down, so the viewer has nothing to fetch.
	}
	if media.Rendition == s.rendition {
		s.replacedAt = time.Time{}
	} else if media.Rate > s.rate && s.rendition != "" {
		return s.selectRendition(media, now)
	}
	return Admit
}

// ReleaseReload records that a blocking reload waited for msn, which this node listed at listedAt.
func (s *Session) ReleaseReload(msn uint64, listedAt time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.transfer.releasedMSN, s.transfer.releasedAt = msn, listedAt
}

// RequestSegment decides on sending byteCount bytes of media. With Defer, the token is over its byte
// rate for retryDelay. After Admit, the caller must call ResponseFinished once.
func (s *Session) RequestSegment(media *Media, byteCount int, isNewest bool, receivedAt, now time.Time) (verdict Verdict, retryDelay time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.isRemoved.Load() {
		return Defer, time.Millisecond // The caller will find or adopt another session.
	}
	if !s.isActive && !s.enterReserve(media, now) {
		return RefuseFull, 0
	}
	if verdict := s.selectRendition(media, now); verdict != Admit {
		return verdict, 0
	}
	s.lastActiveAt = now
	if retryDelay := s.debt.charge(byteCount, computeByteLimit(s, media), now); retryDelay > 0 {
		return Defer, retryDelay
	}
	s.fetchedMSN = max(s.fetchedMSN, media.MSN)
	s.beginTransfer(media, byteCount, isNewest, receivedAt, now)
	return Admit, 0
}

// enterReserve activates a session that was admitted earlier or elsewhere, if it fits.
func (s *Session) enterReserve(media *Media, now time.Time) bool {
	s.controller.mu.Lock()
	defer s.controller.mu.Unlock()
	if !s.controller.hasReserve(media.Rate, now) {
		return false
	}
	s.rate, s.rendition = media.Rate, ""
	s.activate(media, now)
	return true
}

// selectRendition updates the session's demand. Audio and subtitles are fetched beside the video, and
// after a pause before it. So a lower rendition replaces the present one only when it has advanced alone for a while.
func (s *Session) selectRendition(media *Media, now time.Time) Verdict {
	isOther := media.Rendition != s.rendition && s.rendition != ""
	if isOther && media.Rate <= s.rate {
		if s.replacedAt.IsZero() && media.MSN > s.renditionMSN {
			s.replacedAt = now
		}
		if s.replacedAt.IsZero() || now.Sub(s.replacedAt) < 3*media.Duration/2 {
			return Admit
		}
	}
	if isOther && media.Rate > s.rate && now.Sub(s.activatedAt) > renditionChoicePeriod {
		s.controller.mu.Lock()
		defer s.controller.mu.Unlock()
		if !s.controller.hasRoomForSwitch(media.Rate - s.rate) {
			return RefuseSwitch
		}
	}
	s.releaseUnusedDemand()
	// Small changes are ignored, so that most requests write nothing that other sessions share.
	if change := media.Rate - s.rate; max(change, -change) > s.rate/64 {
		s.controller.demand.Add(change)
		if s.startup.isRunning {
			s.controller.startingDemand.Add(change)
		}
		s.rate = media.Rate
	}
	s.rendition, s.renditionMSN, s.replacedAt, s.duration = media.Rendition, media.MSN, time.Time{}, media.Duration
	return Admit
}

// releaseUnusedDemand is called before an active session selects a rendition or expires.
func (s *Session) releaseUnusedDemand() {
	if s.rendition == "" {
		s.controller.unusedDemand.Add(-s.rate)
	}
}

// activate counts a session that has no rendition. The caller holds controller.mu.
func (s *Session) activate(media *Media, now time.Time) {
	s.controller.highestRate.Store(max(s.controller.highestRate.Load(), media.Rate))
	s.controller.unusedDemand.Add(s.rate)
	s.isActive, s.activatedAt, s.lastActiveAt = true, now, now
	s.controller.viewerCount.Add(1)
	s.controller.demand.Add(s.rate)
	s.beginStartup()
}

// tick applies the session's timeouts and adds its latest delivery to deliveries.
func (s *Session) tick(now time.Time, deliveries *deliveryStatistics, observeDelay func(time.Duration)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	idleTime := now.Sub(s.lastActiveAt)
	if !s.isActive {
		s.isRemoved.Store(idleTime > inactiveRetention)
		return
	}
	duration := cmp.Or(s.duration, time.Second)
	s.transfer.report(now, duration, deliveries, observeDelay)
	if s.isCapable() {
		deliveries.capableCount++
		if s.isLate(now) {
			deliveries.lateCount++
		}
	}
	idleTimeout := max(minIdleTimeout, 3*duration)
	if s.transfer.responseCount > 0 {
		idleTimeout *= 4 // A slow download is a delivery too.
	}
	if idleTime > idleTimeout {
		s.deactivate()
	}
}

func (s *Session) deactivate() {
	s.finishStartup()
	s.releaseUnusedDemand()
	s.isActive = false
	s.controller.viewerCount.Add(-1)
	s.controller.demand.Add(-s.rate)
}
