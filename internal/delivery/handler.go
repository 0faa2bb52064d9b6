// Package delivery answers viewers' HTTP requests from a node's cache. Every tier uses it.
//
// A request passes five stages, each a package with its own state: authorize, route, admit, wait and hls (render). This package
// only orders them. A stage that answers, redirects or holds a request ends its pass, and a held request starts again at authorize.
//
// A blocking reload or a segment request of a known session allocates nothing, takes only that
// session's lock, and returns a response that was prepared once for all viewers.
package delivery

import (
	"context"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/segrelay/segrelay/internal/admission"
	"github.com/segrelay/segrelay/internal/audience"
	"github.com/segrelay/segrelay/internal/delivery/admit"
	"github.com/segrelay/segrelay/internal/delivery/authorize"
	"github.com/segrelay/segrelay/internal/delivery/catalog"
	"github.com/segrelay/segrelay/internal/delivery/edgecall"
	"github.com/segrelay/segrelay/internal/delivery/hls"
	"github.com/segrelay/segrelay/internal/delivery/inbound"
	"github.com/segrelay/segrelay/internal/delivery/player"
	"github.com/segrelay/segrelay/internal/delivery/reply"
	"github.com/segrelay/segrelay/internal/delivery/route"
	"github.com/segrelay/segrelay/internal/delivery/wait"
	"github.com/segrelay/segrelay/internal/routing"
	"github.com/segrelay/segrelay/internal/session"
	"github.com/segrelay/segrelay/internal/transport"
)

// Handler implements transport.Handler.
type Handler struct {
	authorizer *authorize.Stage
	route      *route.Stage
	admit      *admit.Stage
	wait       *wait.Stage
	renderer   *hls.Renderer

	catalog  *catalog.Catalog
	refuser  *reply.Refuser
	audience *audience.Tracker
	steered  player.SteeredSessions
	settings atomic.Pointer[Settings]
}

// NewHandler returns a handler whose background work stops when ctx ends. The caller registers ListCollectors and calls Tick.
func NewHandler(ctx context.Context, options Options, settings Settings, now time.Time) *Handler {
	controller := admission.NewController(settings.Limits)
	sessions := session.NewTable(controller)
	calls := edgecall.NewClient(ctx, options.GetSessionKeys, options.NewEdgeTLS, options.Logger)
	h := &Handler{audience: options.Audience}
	h.catalog = &catalog.Catalog{Store: options.Store, Source: options.Source, IsRenditionOffered: options.IsRenditionOffered}
	h.refuser = reply.NewRefuser(controller.IsConstrained, func() bool { return h.catalog.Source.GetLiveStatus().IsOriginCutOff })
	h.renderer = &hls.Renderer{Catalog: h.catalog, GetPauseBacklog: sessions.GetPauseBacklog}
	h.authorizer = authorize.NewStage(authorize.Options{
		Audience: options.Audience, Sessions: sessions, Refuser: h.refuser, GetSessionKeys: options.GetSessionKeys, GetPolicy: options.GetPolicy,
		HasStream: func(stream string) bool { return options.Store.Stream(stream) != nil },
	})
	h.route = route.NewStage(route.Options{
		Catalog: h.catalog, Renderer: h.renderer, Refuser: h.refuser, Authorizer: h.authorizer, Calls: calls,
		Capacity: controller, Sessions: sessions, Steered: &h.steered,
	})
	h.admit = admit.NewStage(admit.Options{
		Controller: controller, Sessions: sessions, Catalog: h.catalog, Renderer: h.renderer, Refuser: h.refuser, Calls: calls, Fleet: h.route,
	})
	h.wait = wait.NewStage(wait.Options{
		Catalog: h.catalog, Renderer: h.renderer, Refuser: h.refuser, Fleet: h.route, GetPauseBacklog: sessions.GetPauseBacklog,
	})
	h.Configure(settings, now)
	return h
}

// Handle routes a request. See docs/http.md.
func (h *Handler) Handle(request *transport.Request, now time.Time) transport.Result {
	if refusal := inbound.GetState(request).Refusal; refusal != nil {
		return reply.Respond(refusal)
	}
	switch request.Method {
	case http.MethodGet, http.MethodHead:
	case http.MethodOptions:
		return h.serveOptions(request, now)
	default:
		return h.refuser.Refuse(request, reply.ReasonMethodNotAllowed, now)
	}
	if parsed, isViewerRoute := inbound.ParseRoute(request.Path); isViewerRoute {
		return h.serveViewer(request, &parsed, now)
	} else if rest, isCall := strings.CutPrefix(request.Path, edgecall.Directory); isCall {
		return h.serveCall(request, rest, now)
	} else if isHealthPath(request.Path) {
		return h.route.ServeHealth(request.Path == "/healthz", now)
	}
	return h.refuser.Refuse(request, reply.ReasonNotFound, now)
}

func (h *Handler) serveViewer(request *transport.Request, parsed *inbound.Route, now time.Time) transport.Result {
	if parsed.Kind != inbound.CDNRoute && h.route.IsMisdirected(request) {
		return h.refuser.Refuse(request, reply.ReasonMisdirected, now)
	}
	if refusal, isAuthorized := h.authorizer.Authorize(request, parsed, now); !isAuthorized {
		return refusal
	}
	switch parsed.Kind {
	case inbound.EntryRoute, inbound.JoinRoute:
		return h.serveJoin(request, parsed, now)
	case inbound.CDNRoute:
		return h.serveCDN(request, parsed.Stream, parsed.Path, now)
	}
	return h.serveSession(request, parsed, now)
}

// serveCall answers another edge. path follows edgecall.Directory.
func (h *Handler) serveCall(request *transport.Request, path string, now time.Time) transport.Result {
	token, call, _ := strings.Cut(path, "/")
	if _, isValid := h.authorizer.VerifyToken(token, edgecall.Directory+call, now); !isValid {
		return h.refuser.Refuse(request, reply.ReasonNotFound, now)
	}
	if arguments, isCoverage := strings.CutPrefix(call, admit.CoverageCall); isCoverage {
		return h.admit.ServeCoverageCall(request, arguments, now)
	}
	return h.route.ServeEdgeCall(request, call, now)
}

// serveOptions answers a CORS preflight, or HAProxy's default health check.
func (h *Handler) serveOptions(request *transport.Request, now time.Time) transport.Result {
	if isHealthPath(request.Path) {
		if result := h.route.ServeHealth(request.Path == "/healthz", now); result.Response != h.refuser.Healthy {
			return result
		}
	}
	return reply.Respond(h.refuser.Preflight)
}

func isHealthPath(path string) bool { return path == "/healthz" || path == "/livez" }

// Tick passes the transport's usage to admission. Call it every admission.TickInterval.
// It returns the transport's send rate in bytes a second, or 0 for no limit.
func (h *Handler) Tick(now time.Time, usage admission.Usage) (sendRate int64) {
	sendRate = h.admit.Tick(now, usage)
	h.wait.RemoveRenditionTimeouts(now)
	return sendRate
}

// ExchangeLoads is route.Stage.ExchangeLoads.
func (h *Handler) ExchangeLoads(table *routing.Table, now time.Time) {
	h.route.ExchangeLoads(table, now)
}

// Drain is route.Stage.Drain.
func (h *Handler) Drain(ctx context.Context) { h.route.Drain(ctx) }

// IsLate reports whether the node cannot keep up with its sessions.
func (h *Handler) IsLate() bool { return h.admit.Controller.IsLate() }

// ApproveAbort implements transport.Options.ApproveAbort.
func (h *Handler) ApproveAbort(result *transport.Result, readyAt, now time.Time) bool {
	return h.route.ApproveAbort(admit.GetScheduledSession(result), readyAt, result.DueAt, now)
}

// Status is a snapshot of the viewer side of a node.
type Status = admit.Status

// GetStatus returns the present state.
func (h *Handler) GetStatus(now time.Time) Status { return h.admit.GetStatus(now) }

// ListCollectors returns the handler's Prometheus metrics.
func (h *Handler) ListCollectors() []prometheus.Collector {
	return slices.Concat(h.admit.ListCollectors(), h.route.ListCollectors(), []prometheus.Collector{h.refuser.Refusals})
}
