package delivery

import (
	"context"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"github.com/segrelay/segrelay/internal/admission"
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
	// maxReloadIntervalMultiple bounds the time between a player's reloads, in target durations.
	maxReloadIntervalMultiple = 4
)

// drainState is the progress of a drain.
type drainState struct {
	hasRedirectPeriodEnded atomic.Bool
	// requiredUntil is when the next reload is overdue from a player that a closed listener would stop.
	requiredUntil atomic.Pointer[time.Time]
}

// Drain fails the health checks, and redirects joins and media playlists to other edges. It returns
// when ctx ends, the viewers have moved, or they have no edge to move to. Tick must keep running.
func (h *Handler) Drain(ctx context.Context) {
	h.isDraining.Store(true)
	h.options.Store.Notify()
	ticker := time.NewTicker(admission.TickInterval)
	defer ticker.Stop()
	backupFoundAt, backupMissedAt := time.Now(), time.Now()
	for ; ctx.Err() == nil; <-ticker.C {
		now, settings := time.Now(), h.settings.Load()
		if exists, canRedirect := h.router.HasHealthyEdge(); !exists {
			backupMissedAt = now
		} else if backupFoundAt = now; settings.HasBackupVariants && canRedirect && now.Sub(backupMissedAt) > h.computeRedirectPeriod() {
			h.drain.hasRedirectPeriodEnded.Store(true)
		}
		haveViewersMoved := (h.drain.hasRedirectPeriodEnded.Load() || h.controller.GetStatus().Viewers == 0) && !h.drain.isRequired(now)
		if len(settings.OtherEdges) == 0 || haveViewersMoved || now.Sub(backupFoundAt) > backupTimeout {
			return
		}
	}
}

// computeRedirectPeriod returns the time within which every player reloads, also one that polls once in a target duration.
func (h *Handler) computeRedirectPeriod() time.Duration {
	period := redirectPeriod
	for _, stream := range h.options.Store.Streams() {
		for _, rendition := range stream.Renditions {
			if window := rendition.Window(); window != nil && !window.Ended {
				period = max(period, time.Duration(playlist.GetTargetDuration(window.Segments))*time.Second+reloadMargin)
			}
		}
	}
	return period
}

func (d *drainState) isRequired(now time.Time) bool {
	requiredUntil := d.requiredUntil.Load()
	return requiredUntil != nil && now.Before(*requiredUntil)
}

func (d *drainState) requireUntil(requiredUntil time.Time) {
	if !d.isRequired(requiredUntil) {
		d.requiredUntil.Store(&requiredUntil)
	}
}

// awaitedMSN and then segmentStarted are the Request.State of a steering request that waitForSegmentStart holds.
type (
	awaitedMSN     uint64
	segmentStarted struct{}
)

// waitForSegmentStart holds the steering request that moves a player off a draining edge until half a part after the
// first part of a segment is listed, if stream has parts. hls.js and video.js freeze if they change their pathway
// later in a segment, or while they append a part. See journal/design/players/takeover.md.
func (h *Handler) waitForSegmentStart(request *transport.Request, stream string, now time.Time) (result transport.Result, isHeld bool) {
	deadline, multivariant := request.ReceivedAt.Add(extendedHoldTime), findMultivariant(h.options.Store.Stream(stream))
	if multivariant == nil || !now.Before(deadline) || request.State == (segmentStarted{}) {
		return transport.Result{}, false
	}
	for _, entry := range multivariant.Entries {
		variant := h.options.Store.Rendition(stream, entry.Rendition)
		if entry.Tag != playlist.TagStreamInf || variant == nil {
			continue
		}
		changed, listed := variant.PartsChanged(), variant.PartWindow()
		if listed == nil || listed.Window.Last().PartTarget == 0 {
			continue
		}
		awaited, wasHeld := request.State.(awaitedMSN)
		if !wasHeld {
			awaited = awaitedMSN(listed.Window.Last().MSN + 1 + uint64(min(len(listed.Open), 1)))
			request.State = awaited
		}
		if !listed.HasPart(uint64(awaited), 0) {
			return transport.Result{Wait: changed, Deadline: deadline}, true
		}
		request.State = segmentStarted{}
		return transport.Result{Deadline: now.Add(min(listed.Window.Last().PartTarget/2, deadline.Sub(now)))}, true
	}
	return transport.Result{}, false
}

// drainWithoutRoom is redirectSession on a draining edge while no other edge has room. The viewer moves to the CDN if a healthy
// edge can supply that. Otherwise it stays, and prolongs the drain if the closed listener would end its player.
func (h *Handler) drainWithoutRoom(request *transport.Request, t *target, targetDuration time.Duration, now time.Time) (transport.Result, bool) {
	// A script reaches the CDN through its backup. video.js freezes if a redirect makes its present playlist start earlier.
	if hasHealthyEdge, _ := h.router.HasHealthyEdge(); hasHealthyEdge && !isBrowserScript(request) && h.settings.Load().canOverflowSession(t.stream) {
		t.session.Release(now)
		return respond(h.adaptDrainRedirect(request, h.redirectToCDN(request, t), readClaims(t.token).backup != 0, targetDuration, now)), true
	}
	if !canFailOver(request) && !hasHost(h.settings.Load().SharedURL, request.Host) {
		h.drain.requireUntil(now.Add(maxReloadIntervalMultiple * targetDuration))
	}
	return transport.Result{}, false
}

// adaptDrainRedirect returns what a draining edge sends in place of redirect, the 302 of a media playlist.
func (h *Handler) adaptDrainRedirect(request *transport.Request, redirect *transport.Response, hasBackup bool, targetDuration time.Duration, now time.Time) *transport.Response {
	if isBrowserScript(request) && strings.HasSuffix(request.Path, "/"+playlist.PartPlaylistName) && !h.drain.hasRedirectPeriodEnded.Load() {
		h.drain.requireUntil(now.Add(targetDuration)) // A closed listener would move the player within a segment.
	}
	if isBrowserScript(request) || hasHost(h.settings.Load().SharedURL, request.Host) {
		return redirect // The player reacts to the closed listener.
	}
	if hasBackup && h.drain.hasRedirectPeriodEnded.Load() {
		// ExoPlayer takes its backup after an HTTP error, but not after a refused connection.
		h.metrics.refusals[reasonDraining].Inc()
		return h.responses.errors[reasonDraining].choose()
	}
	h.drain.requireUntil(now.Add(maxReloadIntervalMultiple * targetDuration))
	if identifyPlayer(request) == gstreamerPlayer { // It remembers only a permanent redirect.
		return newResponse(http.StatusMovedPermanently, "", "no-store", nil, transport.HeaderField{Name: "Location", Value: redirect.HeaderValue("Location")})
	}
	return redirect
}
