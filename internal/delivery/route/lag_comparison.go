package route

import (
	"crypto/tls"
	"errors"
	"net/http"
	"net/http/httptrace"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/segrelay/segrelay/internal/delivery/inbound"
	"github.com/segrelay/segrelay/internal/delivery/reply"
	"github.com/segrelay/segrelay/internal/delivery/sessiontoken"
	"github.com/segrelay/segrelay/internal/playlist"
	"github.com/segrelay/segrelay/internal/routing"
	"github.com/segrelay/segrelay/internal/transport"
)

// A player that waits for a preload hint follows no redirect of its reload, so only an error moves it off a lagging edge.
// That gains nothing if its other edge lags too, and a second error there can end playback.
const (
	// lagCall precedes STREAM/RENDITION/END, where END is a inbound.ListedEnd. It gets 200 from an edge whose playlist ends no later.
	lagCall = "lag/"
	// LagCallTimeout is how long a request waits for each handshake, and for the answer. The lagging edge's own link may have failed.
	LagCallTimeout = 200 * time.Millisecond
	// CommonLagRetention and LocalLagRetention are how long a result applies.
	CommonLagRetention, LocalLagRetention = 100 * time.Millisecond, time.Second
)

type lagKey struct{ stream, rendition string }

// lagComparison is one lagCall, which all requests for a rendition share.
type lagComparison struct {
	deadline          time.Time
	isCommon, isLocal atomic.Bool
	// handshakeDuration is the time from the call's start to its last completed handshake. It extends deadline.
	handshakeDuration atomic.Int64
}

func (c *lagComparison) indicatesLocalLag(now time.Time) bool {
	return c.isLocal.Load() || !c.isCommon.Load() && now.Sub(c.deadline) >= time.Duration(c.handshakeDuration.Load())
}

// IsLagLocal reports whether the other edge of the session with token is ahead of this one on a lagging rendition.
func (s *Stage) IsLagLocal(stream, rendition, token string, now time.Time) bool {
	comparison := s.startLagComparison(&inbound.Target{Stream: stream, Rendition: rendition, Token: token}, now)
	return comparison != nil && comparison.indicatesLocalLag(now)
}

// startLagComparison returns the present comparison of t's rendition, and starts one with the other edge of t's session if there is none.
// It returns nil if that edge is down, because the viewer has nowhere to go.
func (s *Stage) startLagComparison(t *inbound.Target, now time.Time) *lagComparison {
	other, isHealthy, _ := s.Router.Find(s.GetOtherEdgeID(t.Token))
	if _, hasExited := s.lagComparisons.Load(other.ID); hasExited || !isHealthy {
		return nil
	}
	if stored, exists := s.lagComparisons.Load(lagKey{t.Stream, t.Rendition}); exists {
		return stored.(*lagComparison)
	}
	key, comparison := lagKey{strings.Clone(t.Stream), strings.Clone(t.Rendition)}, &lagComparison{deadline: now.Add(LagCallTimeout)}
	end := s.Catalog.GetListedEnd(&inbound.Target{Stream: t.Stream, Rendition: t.Rendition, FileName: playlist.PartPlaylistName})
	if end.MSN == 0 { // A name from a request makes no entry unless the node lists that rendition.
		comparison.isLocal.Store(true)
		return comparison
	}
	stored, exists := s.lagComparisons.LoadOrStore(key, comparison)
	if !exists {
		go s.runLagComparison(key, comparison, other, end, now)
	}
	return stored.(*lagComparison)
}

func (s *Stage) runLagComparison(key lagKey, comparison *lagComparison, other routing.Edge, end inbound.ListedEnd, now time.Time) {
	startedAt := time.Now()
	recordHandshake := func(err error) {
		if err == nil {
			comparison.handshakeDuration.Store(int64(time.Since(startedAt)))
		}
	}
	ctx := httptrace.WithClientTrace(s.Calls.Context, &httptrace.ClientTrace{
		ConnectDone:      func(_, _ string, err error) { recordHandshake(err) },
		TLSHandshakeDone: func(_ tls.ConnectionState, err error) { recordHandshake(err) },
	})
	status, _, err := s.Calls.FetchStatus(ctx, s.Calls.FormatCallURL(other, lagCall+key.stream+"/"+key.rendition+"/"+end.String(), now))
	if errors.Is(err, syscall.ECONNREFUSED) {
		// The reports do not show the exit yet. A session with another edge starts the next comparison.
		s.lagComparisons.Store(other.ID, nil)
		s.lagComparisons.Delete(key)
		time.AfterFunc(LocalLagRetention, func() { s.lagComparisons.Delete(other.ID) })
		return
	}
	result, retention := &comparison.isLocal, LocalLagRetention
	if status == http.StatusOK {
		result, retention = &comparison.isCommon, CommonLagRetention
	}
	result.Store(true)
	time.AfterFunc(retention, func() { s.lagComparisons.Delete(key) })
}

// serveLagComparison answers lagCall. arguments follows it. The call causes no demand for the stream.
func (s *Stage) serveLagComparison(arguments string) transport.Result {
	stream, rest, _ := strings.Cut(arguments, "/")
	rendition, endText, _ := strings.Cut(rest, "/")
	end := s.Catalog.GetListedEnd(&inbound.Target{Stream: stream, Rendition: rendition, FileName: playlist.PartPlaylistName})
	if end.MSN == 0 || inbound.ParseListedEnd(endText).Precedes(end) {
		return reply.Respond(s.Refuser.GetError(reply.ReasonNotFound))
	}
	return reply.Respond(s.Refuser.Healthy)
}

// CanFailOver reports whether an error would take the session with token to another edge that has room.
func (s *Stage) CanFailOver(token string) bool {
	return sessiontoken.ReadClaims(token).Backup != 0 && s.canRedirect() && s.Router.HasSessionRoom()
}
