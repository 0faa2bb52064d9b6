package delivery

import (
	"crypto/tls"
	"errors"
	"net/http"
	"net/http/httptrace"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/segrelay/segrelay/internal/playlist"
	"github.com/segrelay/segrelay/internal/routing"
	"github.com/segrelay/segrelay/internal/transport"
)

// A player that waits for a preload hint follows no redirect of its reload, so only an error moves it off a lagging edge.
// That gains nothing if its other edge lags too, and a second error there can end playback.
const (
	// lagCall precedes STREAM/RENDITION/END, where END is a listedEnd. It gets 200 from an edge whose playlist ends no later.
	lagCall = "lag/"
	// lagCallTimeout is how long a request waits for each handshake, and for the answer. The lagging edge's own link may have failed.
	lagCallTimeout = 200 * time.Millisecond
	// commonLagRetention and localLagRetention are how long a result applies.
	commonLagRetention, localLagRetention = 100 * time.Millisecond, time.Second
	// lagPollInterval is how often a held request examines the comparison.
	lagPollInterval = 25 * time.Millisecond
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

// refuseIfLagIsLocal answers request, which waits for media of t's lagging stream. changed closes when that may have arrived.
func (h *Handler) refuseIfLagIsLocal(request *transport.Request, t *target, changed <-chan struct{}, now time.Time) transport.Result {
	if comparison := h.startLagComparison(t, now); comparison != nil && comparison.indicatesLocalLag(now) {
		return h.refuse(request, reasonIsolated, now)
	}
	result := h.waitOrRefuse(request, changed, missTimeout, reasonUpstreamTimeout, now)
	if pollAt := now.Add(lagPollInterval); result.Wait != nil && pollAt.Before(result.Deadline) {
		result.Deadline = pollAt
	}
	return result
}

// startLagComparison returns the present comparison of t's rendition, and starts one with the other edge of t's session if there is none.
// It returns nil if that edge is down, because the viewer has nowhere to go.
func (h *Handler) startLagComparison(t *target, now time.Time) *lagComparison {
	other, isHealthy, _ := h.router.Find(h.getOtherEdgeID(t.token))
	if _, hasExited := h.lagComparisons.Load(other.ID); hasExited || !isHealthy {
		return nil
	}
	if stored, exists := h.lagComparisons.Load(lagKey{t.stream, t.rendition}); exists {
		return stored.(*lagComparison)
	}
	key, comparison := lagKey{strings.Clone(t.stream), strings.Clone(t.rendition)}, &lagComparison{deadline: now.Add(lagCallTimeout)}
	end := h.getListedEnd(&target{stream: t.stream, rendition: t.rendition, fileName: playlist.PartPlaylistName})
	if end.msn == 0 { // A name from a request makes no entry unless the node lists that rendition.
		comparison.isLocal.Store(true)
		return comparison
	}
	stored, exists := h.lagComparisons.LoadOrStore(key, comparison)
	if !exists {
		go h.runLagComparison(key, comparison, other, end, now)
	}
	return stored.(*lagComparison)
}

func (h *Handler) runLagComparison(key lagKey, comparison *lagComparison, other routing.Edge, end listedEnd, now time.Time) {
	startedAt := time.Now()
	recordHandshake := func(err error) {
		if err == nil {
			comparison.handshakeDuration.Store(int64(time.Since(startedAt)))
		}
	}
	ctx := httptrace.WithClientTrace(h.prober.ctx, &httptrace.ClientTrace{
		ConnectDone:      func(_, _ string, err error) { recordHandshake(err) },
		TLSHandshakeDone: func(_ tls.ConnectionState, err error) { recordHandshake(err) },
	})
	status, _, err := h.prober.fetchStatusWithContext(ctx, h.formatCallURL(other, lagCall+key.stream+"/"+key.rendition+"/"+end.String(), now))
	if errors.Is(err, syscall.ECONNREFUSED) {
		// The reports do not show the exit yet. A session with another edge starts the next comparison.
		h.lagComparisons.Store(other.ID, nil)
		h.lagComparisons.Delete(key)
		time.AfterFunc(localLagRetention, func() { h.lagComparisons.Delete(other.ID) })
		return
	}
	result, retention := &comparison.isLocal, localLagRetention
	if status == http.StatusOK {
		result, retention = &comparison.isCommon, commonLagRetention
	}
	result.Store(true)
	time.AfterFunc(retention, func() { h.lagComparisons.Delete(key) })
}

// serveLagComparison answers lagCall. arguments follows it. The call causes no demand for the stream.
func (h *Handler) serveLagComparison(arguments string) transport.Result {
	stream, rest, _ := strings.Cut(arguments, "/")
	rendition, endText, _ := strings.Cut(rest, "/")
	end := h.getListedEnd(&target{stream: stream, rendition: rendition, fileName: playlist.PartPlaylistName})
	if end.msn == 0 || parseListedEnd(endText).precedes(end) {
		return respond(h.responses.errors[reasonNotFound].choose())
	}
	return respond(h.responses.healthy)
}
