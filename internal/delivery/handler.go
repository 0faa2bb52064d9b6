// Package delivery answers viewers' HTTP requests from a node's cache. Every tier uses it.
//
// A blocking reload or a segment request of a known session allocates nothing, takes only that
// session's lock, and returns a response that was prepared once for all viewers.
package delivery

import (
	"context"
	"crypto/tls"
	"log/slog"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/segrelay/segrelay/internal/admission"
	"github.com/segrelay/segrelay/internal/audience"
	"github.com/segrelay/segrelay/internal/cache"
	"github.com/segrelay/segrelay/internal/playlist"
	"github.com/segrelay/segrelay/internal/routing"
	"github.com/segrelay/segrelay/internal/segment"
	"github.com/segrelay/segrelay/internal/session"
	"github.com/segrelay/segrelay/internal/session/jwtauth"
	"github.com/segrelay/segrelay/internal/transport"
)

const (
	multivariantName = "master.m3u8"
	steeringName     = "steering.json"
	// sessionDirectory is the path element before the token.
	sessionDirectory = "s/"

	// missTimeout bounds the wait for something that the node is fetching.
	missTimeout = 3 * time.Second
)

// Settings are the options that a reload may change. A Handler never modifies them.
type Settings struct {
	// Self is this node. OtherEdges is empty unless it is an edge.
	Self       routing.Edge
	OtherEdges []routing.Edge
	Locator    routing.Locator
	Limits     admission.Limits
	// IsDisabled is true for an edge that the cluster file disables. It admits a routed join only if no other edge has room.
	IsDisabled bool

	CDN CDNSettings

	// Verifiers holds the verifier of each stream that requires a JWT.
	Verifiers map[string]*jwtauth.Verifier
	// LowLatencyStreams lists the streams whose joins get parts by default.
	LowLatencyStreams []string
	// SessionLifetime is the age up to which a token is accepted from a viewer that the node does not know.
	SessionLifetime time.Duration
	// RecordsAddresses adds viewers' addresses to their audience records.
	RecordsAddresses bool

	// HasBackupVariants lists each variant again on another edge. HasContentSteering adds steering between the two.
	HasBackupVariants, HasContentSteering bool
	// SharedURL is the node's shared_url, or "".
	SharedURL string
	// ReloadTimeout is the longest hold of a blocking reload, in target durations.
	ReloadTimeout float64
	// FailsReloadOnTimeout answers a reload that timed out with 503 instead of the present playlist.
	FailsReloadOnTimeout bool
}

// Source is a cache.Source that also has a state for each stream. State decides the health checks, and
// StreamState the answers to viewers, so a stream that cannot be fetched does not affect the others.
type Source interface {
	cache.Source
	// StreamState does not block and does not keep the string. The store's channel signals a change.
	StreamState(stream string) cache.State
	// IsAnnounced reports whether a parent has heard of the whole segment msn. It does not block.
	IsAnnounced(stream, rendition string, msn uint64) bool
	// FindLiveEdge returns a rendition's live edge as of since or later, or else a channel that closes when it may be known. It does not block.
	FindLiveEdge(stream, rendition string, since time.Time) (cache.LiveEdge, <-chan struct{})
	// GetLiveStatus does not block.
	GetLiveStatus() cache.LiveStatus
	// SetLocalFault records a cache.LiveStatus.Fault that another edge does not have, one with IsCommon, or the zero value. It does not block.
	SetLocalFault(fault cache.Fault)
}

// Options are the fixed dependencies of a Handler.
type Options struct {
	Store    *cache.Store
	Source   Source
	Audience *audience.Tracker
	// GetSessionKeys returns the keys of the session tokens. The first signs, and all verify.
	GetSessionKeys func() [][]byte
	// IsRenditionOffered reports whether the node or a parent holds any of a rendition. It must not block.
	IsRenditionOffered func(stream, rendition string) bool
	// NewEdgeTLS returns the configuration for a call to the edge at host.
	NewEdgeTLS func(host string) *tls.Config
	Logger     *slog.Logger
}

// Handler implements transport.Handler.
type Handler struct {
	options    Options
	settings   atomic.Pointer[Settings]
	controller *admission.Controller
	sessions   *session.Table
	// ticked wakes the requests that wait for a rate limit.
	ticked     cache.Notifier
	router     *routing.Router
	prober     *prober
	cdn        cdnReservation
	responses  fixedResponses
	metrics    *metrics
	compressor compressor

	// errorLimiter bounds the rate of errors that are answered without delay, and floodLimiter with a short one.
	errorLimiter, floodLimiter *rate.Limiter
	retries                    retrySchedule
	isDraining                 atomic.Bool
	drain                      drainState
	steered                    steeredSessions
	followCalls                followCalls
	// isComparingFault is true while runFaultComparison runs.
	isComparingFault atomic.Bool
	// lagComparisons maps a lagKey to its *lagComparison.
	lagComparisons sync.Map
	// coverageCallCount is the number of coverageCall requests in progress.
	coverageCallCount atomic.Int32
	// incompleteSince maps a missingRendition to the time at which a join first found it missing.
	incompleteSince sync.Map
}

// NewHandler returns a handler whose background work stops when ctx ends. The caller registers ListCollectors and calls Tick.
func NewHandler(ctx context.Context, options Options, settings Settings, now time.Time) *Handler {
	h := &Handler{
		options:      options,
		controller:   admission.NewController(settings.Limits),
		prober:       newProber(ctx, options),
		responses:    newFixedResponses(),
		floodLimiter: rate.NewLimiter(floodErrorRate, floodErrorBurst),
		errorLimiter: rate.NewLimiter(immediateErrorRate, immediateErrorBurst),
	}
	h.router = routing.NewRouter(h.getLoad)
	h.sessions, h.metrics = session.NewTable(h.controller), newMetrics(h)
	h.Configure(settings, now)
	return h
}

// Configure replaces the settings. No session is affected.
func (h *Handler) Configure(settings Settings, now time.Time) {
	h.controller.SetLimits(settings.Limits)
	h.router.SetNetwork(routing.NewNetwork(append([]routing.Edge{settings.Self}, settings.OtherEdges...)), settings.Self.Name)
	h.settings.Store(&settings)
}

// Tick passes the transport's usage to admission. Call it every admission.TickInterval.
// It returns the transport's send rate in bytes a second, or 0 for no limit.
func (h *Handler) Tick(now time.Time, usage admission.Usage) (sendRate int64) {
	sendRate = h.sessions.Tick(now, usage, h.metrics.observeDelay)
	h.reserveForCDN(now)
	h.ticked.Notify()
	h.metrics.tick(now, usage)
	h.removeRenditionTimeouts(now)
	return sendRate
}

// Handle routes a request. See docs/http.md.
func (h *Handler) Handle(request *transport.Request, now time.Time) transport.Result {
	if delayed, isDelayed := request.State.(*transport.Response); isDelayed {
		return respond(delayed)
	}
	switch request.Method {
	case http.MethodGet, http.MethodHead:
	case http.MethodOptions:
		return h.serveOptions(request, now)
	default:
		return h.refuse(request, reasonMethodNotAllowed, now)
	}
	if route, isViewerRoute := parseViewerRoute(request.Path); isViewerRoute {
		return h.serveViewer(request, &route, now)
	} else if rest, isCall := strings.CutPrefix(request.Path, edgeCallDirectory); isCall {
		return h.serveEdgeCall(request, rest, now)
	} else if isHealthPath(request.Path) {
		return h.serveHealth(request.Path == "/healthz", now)
	}
	return h.refuse(request, reasonNotFound, now)
}

func (h *Handler) serveViewer(request *transport.Request, route *viewerRoute, now time.Time) transport.Result {
	if refusal, isAuthorized := h.authorize(request, route, now); !isAuthorized {
		return refusal
	}
	switch route.kind {
	case entryRoute, joinRoute:
		return h.routeJoin(request, route, now)
	case cdnRoute:
		return h.serveCDN(request, route.stream, route.path, now)
	}
	return h.serveSession(request, route, now)
}

// target is a parsed request for a rendition. Under /cdn/ it has no token and no session. Its strings belong to the request.
type target struct {
	stream, token, rendition, fileName string
	session                            *session.Session
}

// serveSession handles the URLs that contain a token.
func (h *Handler) serveSession(request *transport.Request, route *viewerRoute, now time.Time) transport.Result {
	stream, token, path, session := route.stream, route.token, route.path, route.session
	if path == steeringName {
		return h.serveSteering(request, stream, token, now)
	}
	if session == nil {
		if session = h.sessions.Adopt(strings.Clone(token), strings.Clone(stream), now); session == nil {
			return h.refuse(request, reasonReserveFull, now)
		}
		session.Failover.AdoptedAt.CompareAndSwap(nil, new(now))
		h.metrics.transfers.Inc()
	}
	session.Record.Store(h.recordRequest(request, session.Record.Load(), stream, token, now))
	rendition, fileName, _ := strings.Cut(path, "/")
	parsed := target{stream: stream, token: token, rendition: rendition, fileName: fileName, session: session}
	var result transport.Result
	switch {
	case fileName == playlist.MediaPlaylistName, fileName == playlist.PartPlaylistName:
		recordReturn(request, session)
		result = h.serveMediaPlaylist(request, &parsed, now)
	case segment.IsResourceFileName(fileName):
		result = h.serveResource(request, &parsed, resourceCacheControl, now)
	default:
		h.steered.recordSegmentRequest(token, rendition)
		result = h.serveSegment(request, &parsed, now)
	}
	result.HasSession, result.SessionState = true, session
	return result
}

// followStream records demand for stream. Unless the node can serve the stream's playlists, it
// returns false and the result for the request. changed is the store's channel from before the call.
func (h *Handler) followStream(request *transport.Request, stream string, changed <-chan struct{}, now time.Time) (transport.Result, bool) {
	exists := h.options.Source.Follow(stream)
	switch state := h.options.Source.StreamState(stream); {
	case state == cache.StateCatchingUp:
		return h.waitOrRefuse(request, changed, missTimeout+h.sessions.GetPauseBacklog(now), reasonCatchingUp, now), false
	case state == cache.StateIsolated:
		return h.refuse(request, reasonIsolated, now), false
	case !exists:
		// A new stream's announcement may still be between the tiers, and players do not retry a 404.
		return h.waitOrRefuse(request, changed, speculativeTimeout, reasonUnknownStream, now), false
	}
	return transport.Result{}, true
}

// waitOrRefuse waits for changed until the request is timeout old, and then refuses it.
func (h *Handler) waitOrRefuse(request *transport.Request, changed <-chan struct{}, timeout time.Duration, cause reason, now time.Time) transport.Result {
	if deadline := request.ReceivedAt.Add(timeout); now.Before(deadline) {
		return transport.Result{Wait: changed, Deadline: deadline}
	}
	if (cause == reasonNotFound || cause == reasonUnknownStream) && h.options.Source.GetLiveStatus().IsOriginCutOff {
		cause = reasonIsolated
	}
	return h.refuse(request, cause, now)
}

func respond(response *transport.Response) transport.Result {
	return transport.Result{Response: response}
}
