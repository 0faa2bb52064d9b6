package delivery

import (
	"crypto/tls"
	"log/slog"
	"time"

	"github.com/segrelay/segrelay/internal/access"
	"github.com/segrelay/segrelay/internal/admission"
	"github.com/segrelay/segrelay/internal/audience"
	"github.com/segrelay/segrelay/internal/cache"
	"github.com/segrelay/segrelay/internal/delivery/admit"
	"github.com/segrelay/segrelay/internal/delivery/authorize"
	"github.com/segrelay/segrelay/internal/delivery/catalog"
	"github.com/segrelay/segrelay/internal/delivery/route"
	"github.com/segrelay/segrelay/internal/delivery/wait"
	"github.com/segrelay/segrelay/internal/routing"
)

// Settings are the options that a reload may change. A Handler never modifies them.
type Settings struct {
	// Self is this node. OtherEdges is empty unless it is an edge.
	Self       routing.Edge
	OtherEdges []routing.Edge
	// DisabledEdges are the other edges that the cluster file disables.
	DisabledEdges []routing.Edge
	Locator       routing.Locator
	Limits        admission.Limits
	// IsDisabled is true for an edge that the cluster file disables. It admits a routed join only if no other edge has room.
	IsDisabled bool

	CDN CDNSettings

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
	// FallbackURL is routing.fallback_url, or "".
	FallbackURL string
	// ReloadTimeout is the longest hold of a blocking reload, in target durations.
	ReloadTimeout float64
	// FailsReloadOnTimeout answers a reload that timed out with 503 instead of the present playlist.
	FailsReloadOnTimeout bool
}

// CDNSettings configure /cdn/ and the overflow to it. The zero value disables both.
type CDNSettings struct {
	// AcceptsToken reports whether a Bearer token is that of a downstream cache.
	AcceptsToken func(token string) bool
	// URL is the base URL for viewers for whom no edge has room, or empty.
	URL string
	// Copies is the reserved bandwidth, as a multiple of each stream's rate.
	Copies int
}

// Source is what a Handler needs from the node's parents.
type Source = catalog.Source

// Options are the fixed dependencies of a Handler.
type Options struct {
	Store    *cache.Store
	Source   Source
	Audience *audience.Tracker
	// GetPolicy returns nil for a stream that anyone may play. It must not block or allocate.
	GetPolicy func(stream string) *access.Policy
	// GetSessionKeys returns the keys of the session tokens. The first signs, and all verify.
	GetSessionKeys func() [][]byte
	// IsRenditionOffered reports whether the node or a parent holds any of a rendition. It must not block.
	IsRenditionOffered func(stream, rendition string) bool
	// NewEdgeTLS returns the configuration for a call to the edge at host.
	NewEdgeTLS func(host string) *tls.Config
	Logger     *slog.Logger
}

// Configure replaces the settings. No session is affected.
func (h *Handler) Configure(settings Settings, now time.Time) {
	h.authorizer.Configure(authorize.Settings{
		SessionLifetime: settings.SessionLifetime, AcceptsCDNToken: settings.CDN.AcceptsToken,
	})
	h.admit.Configure(admit.Settings{Limits: settings.Limits, CDNCopies: settings.CDN.Copies})
	h.route.Configure(route.Settings{
		Self: settings.Self, OtherEdges: settings.OtherEdges, DisabledEdges: settings.DisabledEdges,
		Locator: settings.Locator, IsDisabled: settings.IsDisabled,
		HasBackupVariants: settings.HasBackupVariants, HasContentSteering: settings.HasContentSteering,
		SharedURL: settings.SharedURL, FallbackURL: settings.FallbackURL, CDNURL: settings.CDN.URL,
	})
	h.wait.Configure(wait.Settings{ReloadTimeout: settings.ReloadTimeout, FailsReloadOnTimeout: settings.FailsReloadOnTimeout})
	h.settings.Store(&settings)
}
