// Package wait is the stage that finds what a request asks for. It holds the request until the node can answer it, and decides
// which error, or which other rendition, a request gets for something that will not arrive.
package wait

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/segrelay/segrelay/internal/cache"
	"github.com/segrelay/segrelay/internal/delivery/catalog"
	"github.com/segrelay/segrelay/internal/delivery/hls"
	"github.com/segrelay/segrelay/internal/delivery/reply"
	"github.com/segrelay/segrelay/internal/transport"
)

// Fleet is what the stage needs from the route stage.
type Fleet interface {
	// IsLoadingReports is true while the node cannot yet choose a join's backup edge.
	IsLoadingReports(now time.Time) bool
	// CanFailOver reports whether an error would take the session with token to another edge that has room.
	CanFailOver(token string) bool
	// IsLagLocal reports whether the other edge of the session with token is further ahead on a lagging rendition.
	IsLagLocal(stream, rendition, token string, now time.Time) bool
}

// Options are the fixed dependencies of a Stage.
type Options struct {
	Catalog  *catalog.Catalog
	Renderer *hls.Renderer
	Refuser  *reply.Refuser
	Fleet    Fleet
	// GetPauseBacklog returns how far the viewers may be behind after a pause of the node.
	GetPauseBacklog func(now time.Time) time.Duration
}

// Settings are the options that a reload may change.
type Settings struct {
	// ReloadTimeout is the longest hold of a blocking reload, in target durations.
	ReloadTimeout float64
	// FailsReloadOnTimeout answers a reload that timed out with 503 instead of the present playlist.
	FailsReloadOnTimeout bool
}

// Stage holds requests. A method that returns nil returns the answer to the request beside it.
type Stage struct {
	Options
	settings atomic.Pointer[Settings]
	// incompleteSince maps a missingRendition to the time at which a join first found it missing.
	incompleteSince sync.Map
}

// NewStage returns a stage that needs Configure before its first request.
func NewStage(options Options) *Stage { return &Stage{Options: options} }

// Configure replaces the settings.
func (s *Stage) Configure(settings Settings) { s.settings.Store(&settings) }

// followStream records demand for stream. Unless the node can serve the stream's playlists, it
// returns false and the result for the request. changed is the store's channel from before the call.
func (s *Stage) followStream(request *transport.Request, stream string, changed <-chan struct{}, now time.Time) (transport.Result, bool) {
	exists := s.Catalog.Source.Follow(stream)
	switch state := s.Catalog.Source.StreamState(stream); {
	case state == cache.StateCatchingUp:
		return s.Refuser.WaitOrRefuse(request, changed, reply.MissTimeout+s.GetPauseBacklog(now), reply.ReasonCatchingUp, now), false
	case state == cache.StateIsolated:
		return s.Refuser.Refuse(request, reply.ReasonIsolated, now), false
	case !exists:
		// A new stream's announcement may still be between the tiers, and players do not retry a 404.
		return s.Refuser.WaitOrRefuse(request, changed, reply.SpeculativeTimeout, reply.ReasonUnknownStream, now), false
	}
	return transport.Result{}, true
}
