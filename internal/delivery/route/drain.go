package route

import (
	"context"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"github.com/segrelay/segrelay/internal/admission"
	"github.com/segrelay/segrelay/internal/delivery/inbound"
	"github.com/segrelay/segrelay/internal/delivery/ladder"
	"github.com/segrelay/segrelay/internal/delivery/player"
	"github.com/segrelay/segrelay/internal/delivery/reply"
	"github.com/segrelay/segrelay/internal/delivery/sessiontoken"
	"github.com/segrelay/segrelay/internal/playlist"
	"github.com/segrelay/segrelay/internal/transport"
)

// A draining edge redirects media playlists, but most players ask it again on every reload. Each is moved
// for good by what it reacts to. See journal/design/players/single-host-players.md.
const (
	// Every player is redirected for redirectPeriod, or for reloadMargin more than the longest target duration. Scripts in
	// a browser then fail over when the listener closes.
	redirectPeriod, reloadMargin = 8 * time.Second, 2 * time.Second
	// backupTimeout is how long a drain waits for a healthy edge. The report of one that has just started lags.
	backupTimeout = 2 * time.Second
	// handoverTime covers the delay of the reports and a steering request that another edge has sent here until then.
	handoverTime = 3 * time.Second
	// replacementTime adds the further steering requests with which a player moves to a replacement.
	replacementTime = handoverTime + 2*steeringTTL*time.Second
	// maxReloadIntervalMultiple bounds the time between a player's reloads, in target durations.
	maxReloadIntervalMultiple = 4
)

// DrainState is the progress of a drain.
type DrainState struct {
	HasStarted, HasRedirectPeriodEnded atomic.Bool
	// requiredUntil is when the next reload is overdue from a player that a closed listener would stop.
	requiredUntil atomic.Pointer[time.Time]
}

// Drain fails the health checks, and redirects joins and media playlists to other edges. It returns
// when ctx ends, the viewers have moved, or they have no edge to move to. Tick must keep running.
func (s *Stage) Drain(ctx context.Context) {
	s.DrainState.HasStarted.Store(true)
	s.Catalog.Store.Notify()
	s.edgeFailed.Notify()
	if s.hasReplacement.Load() { // Any edge may just have chosen this one as a standby.
		s.DrainState.requireUntil(time.Now().Add(replacementTime))
	}
	ticker := time.NewTicker(admission.TickInterval)
	defer ticker.Stop()
	backupFoundAt, backupMissedAt := time.Now(), time.Now()
	for ; ctx.Err() == nil; <-ticker.C {
		now, settings := time.Now(), s.settings.Load()
		if exists, canRedirect := s.Router.HasHealthyEdge(); !exists {
			backupMissedAt = now
		} else if backupFoundAt = now; settings.HasBackupVariants && canRedirect && now.Sub(backupMissedAt) > s.computeRedirectPeriod() {
			s.DrainState.HasRedirectPeriodEnded.Store(true)
		}
		haveViewersMoved := (s.DrainState.HasRedirectPeriodEnded.Load() || s.Capacity.GetStatus().Viewers == 0) && !s.DrainState.IsRequired(now)
		if len(settings.OtherEdges) == 0 || haveViewersMoved || now.Sub(backupFoundAt) > backupTimeout {
			return
		}
	}
}

// IsDraining reports whether Drain has been called.
func (s *Stage) IsDraining() bool { return s.DrainState.HasStarted.Load() }

// computeRedirectPeriod returns the time within which every player reloads, also one that polls once in a target duration.
func (s *Stage) computeRedirectPeriod() time.Duration {
	period := redirectPeriod
	for _, stream := range s.Catalog.Store.Streams() {
		for _, rendition := range stream.Renditions {
			if window := rendition.Window(); window != nil && !window.Ended {
				period = max(period, time.Duration(playlist.GetTargetDuration(window.Segments))*time.Second+reloadMargin)
			}
		}
	}
	return period
}

// IsRequired reports whether a player at now still needs the listener.
func (d *DrainState) IsRequired(now time.Time) bool {
	requiredUntil := d.requiredUntil.Load()
	return requiredUntil != nil && now.Before(*requiredUntil)
}

func (d *DrainState) requireUntil(requiredUntil time.Time) {
	if !d.IsRequired(requiredUntil) {
		d.requiredUntil.Store(&requiredUntil)
	}
}

// isAwaitingSegmentStart reports whether waitForSegmentStart has held request.
func isAwaitingSegmentStart(request *transport.Request) bool {
	return inbound.GetState(request).AwaitedMSN != 0
}

// waitForSegmentStart holds the steering request that moves a player off a draining edge until half a part after the
// first part of a segment is listed, if stream has parts. hls.js and video.js freeze if they change their pathway
// later in a segment, or while they append a part. See journal/design/players/takeover.md.
func (s *Stage) waitForSegmentStart(request *transport.Request, stream string, now time.Time) (result transport.Result, isHeld bool) {
	deadline, multivariant := request.ReceivedAt.Add(ExtendedHoldTime), ladder.FindMultivariant(s.Catalog.Store.Stream(stream))
	if multivariant == nil || !now.Before(deadline) || inbound.GetState(request).HasSegmentStarted {
		return transport.Result{}, false
	}
	for _, entry := range multivariant.Entries {
		variant := s.Catalog.Store.Rendition(stream, entry.Rendition)
		if entry.Tag != playlist.TagStreamInf || variant == nil {
			continue
		}
		changed, listed := variant.PartsChanged(), variant.PartWindow()
		if listed == nil || listed.Window.Last().PartTarget == 0 {
			continue
		}
		awaited := inbound.GetState(request).AwaitedMSN
		if awaited == 0 {
			awaited = listed.Window.Last().MSN + 1 + uint64(min(len(listed.Open), 1))
			inbound.SetState(request, inbound.State{AwaitedMSN: awaited})
		}
		if !listed.HasPart(awaited, 0) {
			return transport.Result{Wait: changed, Deadline: deadline}, true
		}
		inbound.SetState(request, inbound.State{AwaitedMSN: awaited, HasSegmentStarted: true})
		return transport.Result{Deadline: now.Add(min(listed.Window.Last().PartTarget/2, deadline.Sub(now)))}, true
	}
	return transport.Result{}, false
}

// drainWithoutRoom is RedirectSession on a draining edge while no other edge has room. The viewer moves to the CDN if a healthy
// edge can supply that. Otherwise it stays, and prolongs the drain if the closed listener would end its player.
func (s *Stage) drainWithoutRoom(request *transport.Request, t *inbound.Target, targetDuration time.Duration, now time.Time) (transport.Result, bool) {
	// A script reaches the CDN through its backup. video.js freezes if a redirect makes its present playlist start earlier.
	if hasHealthyEdge, _ := s.Router.HasHealthyEdge(); hasHealthyEdge && !player.IsBrowserScript(request) && s.canOverflowSession(t.Stream) {
		t.Session.Release(now)
		return reply.Respond(s.adaptDrainRedirect(request, s.redirectToCDN(request, t), sessiontoken.ReadClaims(t.Token).Backup != 0, targetDuration, now)), true
	}
	hasBackup := player.CanFailOver(request) && sessiontoken.ReadClaims(t.Token).Backup != 0
	if !hasBackup && !inbound.HasHost(s.settings.Load().SharedURL, request.Host) {
		s.DrainState.requireUntil(now.Add(maxReloadIntervalMultiple * targetDuration))
	}
	return transport.Result{}, false
}

// adaptDrainRedirect returns what a draining edge sends in place of redirect, the 302 of a media playlist.
func (s *Stage) adaptDrainRedirect(request *transport.Request, redirect *transport.Response, hasBackup bool, targetDuration time.Duration, now time.Time) *transport.Response {
	if player.IsBrowserScript(request) && strings.HasSuffix(request.Path, "/"+playlist.PartPlaylistName) && !s.DrainState.HasRedirectPeriodEnded.Load() {
		s.DrainState.requireUntil(now.Add(targetDuration)) // A closed listener would move the player within a segment.
	}
	if player.IsBrowserScript(request) && hasBackup || inbound.HasHost(s.settings.Load().SharedURL, request.Host) {
		return redirect // The player reacts to the closed listener.
	}
	if hasBackup && s.DrainState.HasRedirectPeriodEnded.Load() {
		// ExoPlayer takes its backup after an HTTP error, but not after a refused connection.
		s.Refuser.CountRefusal(reply.ReasonDraining)
		return s.Refuser.GetError(reply.ReasonDraining)
	}
	s.DrainState.requireUntil(now.Add(maxReloadIntervalMultiple * targetDuration))
	if player.Identify(request) == player.GStreamer { // It remembers only a permanent redirect.
		return reply.NewResponse(http.StatusMovedPermanently, "", "no-store", nil, transport.HeaderField{Name: "Location", Value: redirect.HeaderValue("Location")})
	}
	return redirect
}
