package neighbor

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"sync/atomic"
	"time"

	"github.com/segrelay/segrelay/internal/tick"
)

const (
	connectTimeout = 2 * time.Second
	// reconnectInterval is shorter than a restarted edge takes to become ready.
	reconnectInterval = 250 * time.Millisecond
)

// Replica is a copy of the neighbor's Table. It keeps the last copy while the neighbor is unreachable, which
// is when the copy is needed.
type Replica struct {
	url         string
	client      *http.Client
	table       atomic.Pointer[Table]
	isConnected atomic.Bool
}

// NewReplica returns an empty copy of the table at the peer port address.
func NewReplica(address string, tlsConfig *tls.Config) *Replica {
	// The keep-alive probes end the connection to a lost machine, so that its successor is followed.
	dialer := &net.Dialer{Timeout: connectTimeout, KeepAliveConfig: net.KeepAliveConfig{Enable: true, Idle: time.Second, Interval: time.Second, Count: 3}}
	r := &Replica{url: "https://" + address + ConnectionsPath, client: &http.Client{Transport: &http.Transport{
		DialContext: dialer.DialContext, TLSClientConfig: tlsConfig, TLSHandshakeTimeout: connectTimeout, DisableKeepAlives: true,
	}}}
	r.table.Store(NewTable(nil))
	return r
}

// IsConnected reports whether the copy is current.
func (r *Replica) IsConnected() bool { return r.isConnected.Load() }

func (r *Replica) listConnections(address netip.Addr) []connection {
	return r.table.Load().listConnections(address)
}

// Follow keeps the copy current until ctx ends. It logs the first failure of each series.
func (r *Replica) Follow(ctx context.Context, logger *slog.Logger) {
	for isFirst := true; ; isFirst = false {
		err := r.receiveChanges(ctx)
		if wasConnected := r.isConnected.Swap(false); (wasConnected || isFirst) && ctx.Err() == nil {
			logger.Warn("cannot follow the neighbor's connections", "error", err)
		}
		if !tick.SleepUntil(ctx, time.Now().Add(reconnectInterval)) {
			return
		}
	}
}

// receiveChanges makes one request, and returns the error that ends it.
func (r *Replica) receiveChanges(ctx context.Context) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, r.url, nil)
	if err != nil {
		return err
	}
	response, err := r.client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("GET %s: expected status 200 from an edge that has a neighbor, got %s", r.url, response.Status)
	}
	for table, decoder := NewTable(nil), json.NewDecoder(response.Body); ; {
		var changes []change
		if err := decoder.Decode(&changes); err != nil {
			return fmt.Errorf("read %s: %w", r.url, err)
		}
		table.applyChanges(changes...)
		r.table.Store(table)
		r.isConnected.Store(true)
	}
}
