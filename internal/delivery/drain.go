package delivery

import (
	"context"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"github.com/segrelay/segrelay/internal/admission"
	"github.com/segrelay/segrelay/internal/transport"
)

// A draining edge redirects media playlists, but most players ask it again on every reload. Each is moved
// for good by what it reacts to. See journal/single-host-players.md.
const (
	// redirectPeriod is how long every player is redirected. Scripts in a browser then fail over when the
	// listener closes.
	redirectPeriod = 8 * time.Second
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
		} else if backupFoundAt = now; settings.HasBackupVariants && canRedirect && now.Sub(backupMissedAt) > redirectPeriod {
			h.drain.hasRedirectPeriodEnded.Store(true)
		}
		haveViewersMoved := (h.drain.hasRedirectPeriodEnded.Load() || h.controller.GetStatus().Viewers == 0) && !h.drain.isRequired(now)
		if len(settings.OtherEdges) == 0 || haveViewersMoved || now.Sub(backupFoundAt) > backupTimeout {
			return
		}
	}
}

func (d *drainState) isRequired(now time.Time) bool {
	requiredUntil := d.requiredUntil.Load()
	return requiredUntil != nil && now.Before(*requiredUntil)
}

// adaptDrainRedirect returns what a draining edge sends in place of redirect, the 302 of a media playlist.
func (h *Handler) adaptDrainRedirect(request *transport.Request, redirect *transport.Response, hasBackup bool, targetDuration time.Duration, now time.Time) *transport.Response {
	if isBrowserScript(request) || strings.Contains(h.settings.Load().SharedURL+"/", "://"+request.Host+"/") {
		return redirect // The player reacts to the closed listener.
	}
	if hasBackup && h.drain.hasRedirectPeriodEnded.Load() {
		// ExoPlayer takes its backup after an HTTP error, but not after a refused connection.
		h.metrics.refusals[reasonDraining].Inc()
		return h.responses.errors[reasonDraining].choose()
	}
	if requiredUntil := now.Add(maxReloadIntervalMultiple * targetDuration); !h.drain.isRequired(requiredUntil) {
		h.drain.requiredUntil.Store(&requiredUntil)
	}
	if identifyPlayer(request) == gstreamerPlayer { // It remembers only a permanent redirect.
		return newResponse(http.StatusMovedPermanently, "", "no-store", nil, transport.HeaderField{Name: "Location", Value: redirect.HeaderValue("Location")})
	}
	return redirect
}
