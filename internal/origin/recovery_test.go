package origin

import (
	"net/http"
	"net/http/httptest"
	"path"
	"sync/atomic"
	"testing"
	"time"

	dto "github.com/prometheus/client_model/go"

	"github.com/segrelay/segrelay/internal/replication"
	"github.com/segrelay/segrelay/internal/replication/protocol"
	"github.com/segrelay/segrelay/internal/replication/replica"
	"github.com/segrelay/segrelay/internal/segment"
)

func (f *fixture) describePeer(server *httptest.Server) Neighbor {
	return Neighbor{Neighbor: replica.Neighbor{Name: "origin-2", IsOrigin: true}, Address: server.Listener.Addr().String(), TLS: f.bundles["origin-1"].ClientTLS("origin-2")}
}

// startPeer serves handler as origin-2, and returns it as a neighbor of origin-1.
func (f *fixture) startPeer(handler http.HandlerFunc) Neighbor {
	server := httptest.NewUnstartedServer(handler)
	server.Config.TLSConfig = f.bundles["origin-2"].ServerTLS()
	go func() { _ = server.Config.ServeTLS(server.Listener, "", "") }()
	f.t.Cleanup(func() { server.Config.Close() })
	return f.describePeer(server)
}

func TestRecoveryWaitsForAPeerThatIsStillReadingItsDisk(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	const loadDuration = 4 * time.Second // exceeds the survey's timeout and that of one inventory request
	loadedAt := time.Now().Add(loadDuration)
	f.openOrigin("origin-1", f.startPeer(func(w http.ResponseWriter, _ *http.Request) {
		time.Sleep(time.Until(loadedAt))
		writeJSON(w, protocol.InventoryUpdate{IsComplete: true})
	}))
	if remaining := time.Until(loadedAt); remaining > 0 {
		t.Fatalf("recovered %v before the peer answered", remaining)
	}
}

func TestEmptyOriginRetriesAPeerThatRefusesConnections(t *testing.T) {
	t.Parallel()
	f, startedAt := newFixture(t), time.Now()
	stopped := httptest.NewServer(nil)
	stopped.Close()
	f.openOrigin("origin-1", f.describePeer(stopped))
	if elapsed := time.Since(startedAt); elapsed < replica.RecoverySurveyTimeout {
		t.Fatalf("gave up on the peer after %v, expected %v", elapsed, replica.RecoverySurveyTimeout)
	}
}

func TestSlowCopyDelaysReadinessAndDeniesNothing(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	const firstMSN, lastMSN = 10, 12
	var inventory replication.Inventory
	held := map[string]*segment.Segment{}
	for msn := uint64(firstMSN); msn <= lastMSN; msn++ {
		sealed := f.sealSegment(segment.Epoch{Counter: 1, Publisher: "p"}, msn, "body")
		held[sealed.FileName()] = sealed
		inventory.AddEntry("720p", replication.Entry{MSN: msn, Epoch: sealed.Epoch, FileName: sealed.FileName(), IsDurable: true})
	}
	release := make(chan struct{})
	var timeoutCount atomic.Int64
	target := f.startOrigin("origin-1", f.startPeer(func(w http.ResponseWriter, r *http.Request) {
		requested := held[path.Base(r.URL.Path)]
		switch {
		case requested == nil && r.URL.Query().Get("incarnation") == "":
			writeJSON(w, protocol.InventoryUpdate{Incarnation: "peer", IsComplete: true, Streams: map[string]replication.Inventory{"final": inventory}})
		case requested == nil:
			time.Sleep(protocol.InventoryWaitTimeout)
			writeJSON(w, protocol.InventoryUpdate{Incarnation: "peer"})
		case requested.MSN == lastMSN:
			_, _ = requested.WriteTo(w)
		default:
			_ = http.NewResponseController(w).Flush()
			select {
			case <-release:
				_, _ = requested.WriteTo(w)
			case <-r.Context().Done():
				timeoutCount.Add(1)
			}
		}
	}))
	f.waitUntil("both fetches have timed out", func() bool { return timeoutCount.Load() >= lastMSN-firstMSN })
	if target.CheckReady() == nil {
		t.Error("the origin is ready without the saved window")
	}
	if !target.Fetch("final", "720p", firstMSN) || target.Fetch("final", "720p", firstMSN-1) {
		t.Errorf("expected that MSN %d may arrive and MSN %d may not", firstMSN, firstMSN-1)
	}
	if actual := target.BuildCatalog()["final"]["720p"]; actual.First != firstMSN || actual.Last != lastMSN {
		t.Errorf("the catalog offers %+v, expected MSNs %d to %d", actual, firstMSN, lastMSN)
	}
	if actual := target.GetStatus().UnsavedSegments; actual < lastMSN-firstMSN {
		t.Errorf("%d segments are reported as unsaved, expected at least %d", actual, lastMSN-firstMSN)
	}

	close(release)
	f.waitUntil("the origin is ready", func() bool { return target.CheckReady() == nil })
	f.waitUntil("the timeouts are counted as retries", func() bool {
		var retries dto.Metric
		return target.metrics.retries.WithLabelValues("lag").Write(&retries) == nil && retries.GetCounter().GetValue() >= lastMSN-firstMSN
	})
	if window := target.options.Store.Rendition("final", "720p").Window(); window.First().MSN != firstMSN {
		t.Errorf("the playlist starts at MSN %d, expected %d", window.First().MSN, firstMSN)
	}
}
