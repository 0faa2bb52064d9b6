package publisher

import (
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/testutil"
	"github.com/segrelay/segrelay/internal/testutil/memorynetwork"
)

const ingestToken = "final-secret"

// newProtectedFixture returns a publisher that requires ingestToken for the stream final.
func newProtectedFixture(t *testing.T) *fixture {
	return newFixture(t, Options{RequireToken: true}, func(cluster *config.Cluster) {
		cluster.Streams = []config.Stream{{Name: "final", IngestTokenSHA256: []string{config.HashIngestToken(ingestToken)}}}
	})
}

// serveProtectedPublisher serves newProtectedFixture on socket until the test ends, and returns its URL.
func serveProtectedPublisher(t *testing.T, socket net.Listener) string {
	server := &Server{options: Options{Logger: slog.New(slog.DiscardHandler)}, publisher: newProtectedFixture(t).Publisher}
	server.serve(socket)
	t.Cleanup(func() { server.httpServer.Close() })
	return server.URL()
}

func expectAcceptedUpload(t *testing.T, network *memorynetwork.Network, baseURL string) {
	t.Helper()
	client := &http.Client{Timeout: time.Second, Transport: &http.Transport{DialContext: network.DialContext, DisableKeepAlives: true}}
	response, err := client.Post(strings.Replace(baseURL, "://", "://encoder:"+ingestToken+"@", 1)+"/ingest/final/0.ts", "", strings.NewReader("segment"))
	testutil.Must(t, err)
	if response.Body.Close(); response.StatusCode != http.StatusOK {
		t.Errorf("expected status 200, got %s", response.Status)
	}
}

// failingListener returns ENOBUFS from its first Accept.
type failingListener struct {
	net.Listener
	hasFailed bool
}

func (l *failingListener) Accept() (net.Conn, error) {
	if !l.hasFailed {
		l.hasFailed = true
		return nil, &net.OpError{Op: "accept", Err: syscall.ENOBUFS}
	}
	return l.Listener.Accept()
}

func TestIngestPortSurvivesAFailedAccept(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var network memorynetwork.Network
		expectAcceptedUpload(t, &network, serveProtectedPublisher(t, &failingListener{Listener: network.Listen()}))
	})
}

func TestIdleConnectionsWithoutATokenDoNotBlockAnEncoder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var network memorynetwork.Network
		socket := network.Listen()
		baseURL := serveProtectedPublisher(t, socket)
		for range 8192 {
			idle, err := network.DialContext(t.Context(), "tcp", socket.Addr().String())
			testutil.Must(t, err)
			defer idle.Close()
			fmt.Fprint(idle, "GET /healthz HTTP/1.1\r\nHost: publisher\r\n\r\n")
			go io.Copy(io.Discard, idle)
		}
		expectAcceptedUpload(t, &network, baseURL)
	})
}
