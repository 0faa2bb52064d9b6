// Package route is the stage that decides which edge serves a viewer: joins, moves, drains, content steering and the overflow to
// a CDN. Package routing has the policy, and this one applies it to requests.
package route

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/segrelay/segrelay/internal/admission"
	"github.com/segrelay/segrelay/internal/cache"
	"github.com/segrelay/segrelay/internal/delivery/authorize"
	"github.com/segrelay/segrelay/internal/delivery/catalog"
	"github.com/segrelay/segrelay/internal/delivery/edgecall"
	"github.com/segrelay/segrelay/internal/delivery/hls"
	"github.com/segrelay/segrelay/internal/delivery/player"
	"github.com/segrelay/segrelay/internal/delivery/reply"
	"github.com/segrelay/segrelay/internal/routing"
	"github.com/segrelay/segrelay/internal/session"
)

// Capacity is what the stage needs from admission control.
type Capacity interface {
	GetStatus() admission.Status
	IsLate() bool
	GetReserve() admission.Resources
	GetViewerDemand() admission.Resources
	ExpectJoin(demand admission.Demand)
	HasRoomForSmallerJoin() bool
}

// HealthProber is the part of edgecall.Prober that the stage uses.
type HealthProber interface {
	ExtendProbe(baseURL string, retention time.Duration) edgecall.Probe
	HasRestarted(baseURL string, maxAge time.Duration) bool
}

// Options are the fixed dependencies of a Stage.
type Options struct {
	Catalog    *catalog.Catalog
	Renderer   *hls.Renderer
	Refuser    *reply.Refuser
	Authorizer *authorize.Stage
	Calls      *edgecall.Client
	Capacity   Capacity
	Sessions   interface {
		Find(token string) *session.Session
	}
	Steered *player.SteeredSessions
}

// Settings are the options that a reload may change.
type Settings struct {
	// Self is this node. OtherEdges is empty unless it is an edge.
	Self       routing.Edge
	OtherEdges []routing.Edge
	// DisabledEdges are the other edges that the cluster file disables.
	DisabledEdges []routing.Edge
	Locator       routing.Locator
	// IsDisabled is true for an edge that the cluster file disables. It admits a routed join only if no other edge has room.
	IsDisabled bool
	// HasBackupVariants lists each variant again on another edge. HasContentSteering adds steering between the two.
	HasBackupVariants, HasContentSteering bool
	// SharedURL is the node's shared_url, or "".
	SharedURL string
	// FallbackURL is routing.fallback_url, or "".
	FallbackURL string
	// CDNURL is the base URL for viewers for whom no edge has room, or "".
	CDNURL string
}

// Stage sends viewers to edges.
type Stage struct {
	Options
	Router     *routing.Router
	Prober     HealthProber
	DrainState DrainState

	settings                     atomic.Pointer[Settings]
	redirects, overflows, aborts prometheus.Counter
	// otherHosts caches Settings.listOtherHosts.
	otherHosts atomic.Pointer[map[string]bool]
	// hasReplacement caches Settings.hasReplacement.
	hasReplacement atomic.Bool
	// edgeFailed signals that another edge may have failed, or that this one drains.
	edgeFailed cache.Notifier
	// steeredAt maps the routing.EdgeID of each edge whose players this one steers to the time.Time of their last request.
	steeredAt   sync.Map
	followCalls followCalls
	// isComparingFault is true while runFaultComparison runs.
	isComparingFault atomic.Bool
	// lagComparisons maps a lagKey to its *lagComparison.
	lagComparisons sync.Map
}

// NewStage returns a stage that needs Configure before its first request.
func NewStage(options Options) *Stage {
	s := &Stage{
		Options: options,
		aborts: prometheus.NewCounter(prometheus.CounterOpts{Name: "segrelay_viewer_late_aborts_total",
			Help: "Responses that this edge aborted while it was late, so that their players failed over to their other edge."}),
		overflows: prometheus.NewCounter(prometheus.CounterOpts{Name: "segrelay_cdn_redirects_total",
			Help: "Joins and playlist requests that were redirected to the CDN because no edge had room."}),
		redirects: prometheus.NewCounter(prometheus.CounterOpts{Name: "segrelay_viewer_redirects_total",
			Help: "Playlist requests that were redirected to another edge, because this one is draining or has no room, or is outside their zone."}),
	}
	s.Router, s.Prober = routing.NewRouter(s.GetLoad), edgecall.NewProber(options.Calls, s.edgeFailed.Notify)
	return s
}

// Configure replaces the settings. No session is affected.
func (s *Stage) Configure(settings Settings) {
	s.Router.SetNetwork(routing.NewNetwork(append([]routing.Edge{settings.Self}, settings.OtherEdges...)), settings.Self.Name)
	s.otherHosts.Store(new(settings.listOtherHosts()))
	s.hasReplacement.Store(settings.hasReplacement())
	s.settings.Store(&settings)
}

// ListCollectors returns the stage's Prometheus metrics.
func (s *Stage) ListCollectors() []prometheus.Collector {
	return []prometheus.Collector{s.redirects, s.overflows, s.aborts}
}
