package delivery

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"sync"
	"syscall"
	"time"

	"golang.org/x/time/rate"

	"github.com/segrelay/segrelay/internal/cache"
)

const (
	probeTimeout  = 600 * time.Millisecond
	probeInterval = 300 * time.Millisecond
	// handshakeTimeout ends a connection attempt, which outlasts its request so that the next one can use it.
	handshakeTimeout = 5 * time.Second
	// probeRetention is how long an edge is probed after the last question about it.
	probeRetention = 10 * time.Second
	// earlyProbeRetention replaces it for a check that no player has asked for yet. If none does, this edge may be
	// the one that is cut off, and the result would be wrong when the players reach it again.
	earlyProbeRetention = 1200 * time.Millisecond
)

// prober checks other edges' /livez before an optional move. The reports travel through the tree, so they
// prove neither that an edge has failed nor that its public URL is reachable.
type prober struct {
	ctx    context.Context
	client *http.Client
	// changed signals that an edge may have failed.
	changed cache.Notifier
	// steeredAt maps the routing.EdgeID of each edge whose players this one steers to the time.Time of their last request.
	steeredAt sync.Map

	mu     sync.Mutex
	probes map[string]*probe // by URL
}

type probe struct {
	expiresAt time.Time
	// startedAt is the start of the check in progress, or zero.
	startedAt time.Time
	// Both are false until the first check ends.
	isDown, isUp bool
	// isDraining is true if the edge is down only because it drains, and so still serves its viewers.
	isDraining bool
	// isRefused is true if the latest check's connection was refused, and wasUp if any check has succeeded.
	isRefused, wasUp bool
	// restartedAt is the time of the latest response that followed a refused connection.
	restartedAt time.Time
}

// hasExited requires wasUp, because a firewall would refuse the first check too.
func (p probe) hasExited() bool { return p.wasUp && p.isRefused }

// isOverdue reports whether the check in progress has used half of its timeout.
func (p probe) isOverdue() bool {
	return !p.startedAt.IsZero() && time.Since(p.startedAt) > probeTimeout/2
}

// newProber returns a prober that stops when ctx ends. It uses options.NewEdgeTLS and options.Logger.
func newProber(ctx context.Context, options Options) *prober {
	logLimiter := rate.Sometimes{Interval: time.Minute}
	tcpDialer := &net.Dialer{Timeout: handshakeTimeout}
	dialTLS := func(ctx context.Context, network, address string) (net.Conn, error) {
		host, _, _ := net.SplitHostPort(address) // http.Transport passes a valid address.
		dialer := tls.Dialer{NetDialer: tcpDialer, Config: options.NewEdgeTLS(host)}
		connection, err := dialer.DialContext(ctx, network, address)
		if _, isRejected := errors.AsType[*tls.CertificateVerificationError](err); isRejected {
			logLimiter.Do(func() { options.Logger.Warn("call to another edge failed", "address", address, "error", err) })
		}
		return connection, err
	}
	client := &http.Client{Timeout: probeTimeout, Transport: &http.Transport{IdleConnTimeout: 5 * time.Second, DialContext: tcpDialer.DialContext, DialTLSContext: dialTLS}}
	client.CheckRedirect = func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }
	context.AfterFunc(ctx, client.CloseIdleConnections)
	return &prober{ctx: ctx, client: client, probes: map[string]*probe{}}
}

// getResult returns the result of the latest check of the edge at baseURL, and keeps checking it in the background.
func (p *prober) getResult(baseURL string) probe { return p.extendProbe(baseURL, probeRetention) }

// hasRestarted reports whether the checks of the edge at baseURL have found a restart within maxAge. It starts no check.
func (p *prober) hasRestarted(baseURL string, maxAge time.Duration) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	state := p.probes[baseURL]
	return state != nil && time.Since(state.restartedAt) < maxAge
}

// extendProbe is getResult with checks for at least retention.
func (p *prober) extendProbe(baseURL string, retention time.Duration) probe {
	p.mu.Lock()
	defer p.mu.Unlock()
	state := p.probes[baseURL]
	if state == nil {
		state = &probe{}
		p.probes[baseURL] = state
		go p.runProbe(baseURL, state)
	}
	state.expiresAt = time.Now().Add(max(retention, time.Until(state.expiresAt)))
	return *state
}

func (p *prober) runProbe(baseURL string, state *probe) {
	for {
		p.mu.Lock()
		state.startedAt = time.Now()
		p.mu.Unlock()
		isUp, isDraining, err := p.fetchHealth(baseURL + "/livez")
		p.mu.Lock()
		isRefused := errors.Is(err, syscall.ECONNREFUSED)
		if state.isRefused && err == nil {
			state.restartedAt = time.Now()
		}
		if !isUp && !state.isDown || isRefused != state.isRefused {
			p.changed.Notify()
		}
		state.isRefused, state.wasUp = isRefused, state.wasUp || isUp
		state.isDown, state.isUp, state.isDraining, state.startedAt = !isUp, isUp, isDraining, time.Time{}
		isExpired := time.Now().After(state.expiresAt)
		if isExpired {
			delete(p.probes, baseURL)
		}
		p.mu.Unlock()
		if isExpired {
			return
		}
		select {
		case <-p.ctx.Done():
			return
		case <-time.After(probeInterval):
		}
	}
}

// fetchHealth reports whether a request for url gets 200 within probeTimeout, or else the refusal of a draining edge.
func (p *prober) fetchHealth(url string) (isUp, isDraining bool, err error) {
	status, reasonName, err := p.fetchStatus(url)
	return status == http.StatusOK, reasonName == describeReasons()[reasonDraining].name, err
}

// fetchStatus returns the status and the Segrelay-Reason that a request for url gets within probeTimeout.
func (p *prober) fetchStatus(url string) (status int, reasonName string, err error) {
	return p.fetchStatusWithContext(p.ctx, url)
}

// fetchStatusWithContext is fetchStatus with a context that derives from p.ctx.
func (p *prober) fetchStatusWithContext(ctx context.Context, url string) (status int, reasonName string, err error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return 0, "", err
	}
	response, err := p.client.Do(request)
	if err != nil {
		return 0, "", err
	}
	defer response.Body.Close()
	_, _ = io.CopyN(io.Discard, response.Body, 1<<10) // Reading the body only permits reuse of the connection.
	return response.StatusCode, response.Header.Get("Segrelay-Reason"), nil
}
