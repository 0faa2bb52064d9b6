// Package admit is the stage that spends the node's capacity: it admits joins and reloads, steps viewers down and paces their media.
// Packages admission and session have the policy, and this one applies it to requests.
package admit

import (
	"sync/atomic"
	"time"

	"github.com/segrelay/segrelay/internal/admission"
	"github.com/segrelay/segrelay/internal/cache"
	"github.com/segrelay/segrelay/internal/delivery/catalog"
	"github.com/segrelay/segrelay/internal/delivery/edgecall"
	"github.com/segrelay/segrelay/internal/delivery/hls"
	"github.com/segrelay/segrelay/internal/delivery/reply"
	"github.com/segrelay/segrelay/internal/routing"
	"github.com/segrelay/segrelay/internal/session"
)

// Fleet is what the stage needs from the route stage.
type Fleet interface {
	// GetOtherEdgeID returns the edge other than this one that the session with token lists.
	GetOtherEdgeID(token string) routing.EdgeID
	FindOtherEdge(id routing.EdgeID) (edge routing.Edge, isHealthy, exists bool)
	FindForwardTarget(token string) (target routing.EdgeID, wasForwarded bool)
	LimitJoinRoom(load routing.Load) int
}

// Options are the fixed dependencies of an Stage.
type Options struct {
	Controller *admission.Controller
	Sessions   *session.Table
	Catalog    *catalog.Catalog
	Renderer   *hls.Renderer
	Refuser    *reply.Refuser
	Calls      *edgecall.Client
	Fleet      Fleet
}

// Settings are the options that a reload may change.
type Settings struct {
	Limits admission.Limits
	// CDNCopies is the bandwidth that is reserved for caches, as a multiple of each stream's rate.
	CDNCopies int
}

// Stage decides what the node serves of the requests that are routed to it.
type Stage struct {
	Options
	settings atomic.Pointer[Settings]
	metrics  *metrics
	// ticked wakes the requests that wait for a rate limit.
	ticked  cache.Notifier
	cdn     cdnReservation
	retries retrySchedule
	// coverageCallCount is the number of CoverageCall requests in progress.
	coverageCallCount atomic.Int32
}

// Outcome is the result of an admission.
type Outcome uint8

const (
	outcomeAdmitted Outcome = iota
	// Answered means that the accompanying transport.Result holds, redirects or refuses the request.
	Answered
	// NoRoom leaves the request to the route stage.
	NoRoom
)

// NewStage returns a stage that needs Configure before its first request.
func NewStage(options Options) *Stage {
	s := &Stage{Options: options}
	s.metrics = newMetrics(s)
	return s
}

// Configure replaces the settings. No session is affected.
func (s *Stage) Configure(settings Settings) {
	s.Controller.SetLimits(settings.Limits)
	s.settings.Store(&settings)
}

// Tick passes the transport's usage to admission. Call it every admission.TickInterval.
// It returns the transport's send rate in bytes a second, or 0 for no limit.
func (s *Stage) Tick(now time.Time, usage admission.Usage) (sendRate int64) {
	sendRate = s.Sessions.Tick(now, usage, s.metrics.observeDelay)
	s.reserveForCDN(now)
	s.ticked.Notify()
	s.metrics.tick(now, usage)
	return sendRate
}
