package edgecall

import (
	"errors"
	"net/http"
	"sync"
	"syscall"
	"time"

	"github.com/segrelay/segrelay/internal/delivery/reply"
)

const (
	probeInterval = 300 * time.Millisecond
	// ProbeRetention is how long an edge is probed after the last question about it.
	ProbeRetention = 10 * time.Second
	// EarlyProbeRetention replaces it for a check that no player has asked for yet. If none does, this edge may be
	// the one that is cut off, and the result would be wrong when the players reach it again.
	EarlyProbeRetention = 1200 * time.Millisecond
)

// Prober checks other edges' /livez before an optional move. The reports travel through the tree, so they
// prove neither that an edge has failed nor that its public URL is reachable.
type Prober struct {
	client    *Client
	onFailure func()

	mu     sync.Mutex
	probes map[string]*Probe // by URL
}

// NewProber returns a prober that calls onFailure, which must not block, when an edge may have failed.
func NewProber(client *Client, onFailure func()) *Prober {
	return &Prober{client: client, onFailure: onFailure, probes: map[string]*Probe{}}
}

// Probe is the state of the checks of one edge.
type Probe struct {
	expiresAt time.Time
	// startedAt is the start of the check in progress, or zero.
	startedAt time.Time
	// Both are false until the first check ends.
	IsDown, IsUp bool
	// IsDraining is true if the edge is down only because it drains, and so still serves its viewers.
	IsDraining bool
	// isRefused is true if the latest check's connection was refused, and wasUp if any check has succeeded.
	isRefused, wasUp bool
	// restartedAt is the time of the latest response that followed a refused connection.
	restartedAt time.Time
}

// HasExited requires wasUp, because a firewall would refuse the first check too.
func (p Probe) HasExited() bool { return p.wasUp && p.isRefused }

// IsOverdue reports whether the check in progress has used half of its timeout.
func (p Probe) IsOverdue() bool {
	return !p.startedAt.IsZero() && time.Since(p.startedAt) > Timeout/2
}

// HasRestarted reports whether the checks of the edge at baseURL have found a restart within maxAge. It starts no check.
func (p *Prober) HasRestarted(baseURL string, maxAge time.Duration) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	state := p.probes[baseURL]
	return state != nil && time.Since(state.restartedAt) < maxAge
}

// ExtendProbe returns the result of the latest check of the edge at baseURL, and keeps checking it for at least retention.
func (p *Prober) ExtendProbe(baseURL string, retention time.Duration) Probe {
	p.mu.Lock()
	defer p.mu.Unlock()
	state := p.probes[baseURL]
	if state == nil {
		state = &Probe{}
		p.probes[baseURL] = state
		go p.runProbe(baseURL, state)
	}
	state.expiresAt = time.Now().Add(max(retention, time.Until(state.expiresAt)))
	return *state
}

func (p *Prober) runProbe(baseURL string, state *Probe) {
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
		if !isUp && !state.IsDown || isRefused != state.isRefused {
			p.onFailure()
		}
		state.isRefused, state.wasUp = isRefused, state.wasUp || isUp
		state.IsDown, state.IsUp, state.IsDraining, state.startedAt = !isUp, isUp, isDraining, time.Time{}
		isExpired := time.Now().After(state.expiresAt)
		if isExpired {
			delete(p.probes, baseURL)
		}
		p.mu.Unlock()
		if isExpired {
			return
		}
		select {
		case <-p.client.Context.Done():
			return
		case <-time.After(probeInterval):
		}
	}
}

// fetchHealth reports whether a request for url gets 200 within Timeout, or else the refusal of a draining edge.
func (p *Prober) fetchHealth(url string) (isUp, isDraining bool, err error) {
	status, reasonName, err := p.client.FetchStatus(p.client.Context, url)
	return status == http.StatusOK, reasonName == reply.ReasonDraining.String(), err
}
