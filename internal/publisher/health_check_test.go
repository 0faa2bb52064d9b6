package publisher

import (
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"

	gosrt "github.com/datarhei/gosrt"

	"github.com/segrelay/segrelay/internal/ingest/srt"
	"github.com/segrelay/segrelay/internal/testutil"
)

func TestRTMPHealthCheckIsNoFailure(t *testing.T) {
	t.Parallel()
	f := newProtectedFixture(t)
	certified := httptest.NewTLSServer(nil)
	defer certified.Close()
	trusting := certified.Client().Transport.(*http.Transport).TLSClientConfig.Clone()
	trusting.ServerName = "127.0.0.1"
	socket, err := net.Listen("tcp", "127.0.0.1:0")
	testutil.Must(t, err)
	defer socket.Close()
	shakeHands := func(client net.Conn) {
		_, _ = client.Write(append([]byte{3}, make([]byte, 1536)...))
		_, _ = io.ReadFull(client, make([]byte, 1+2*1536))
	}
	for name, test := range map[string]struct {
		hasTLS, isFailure bool
		runClient         func(net.Conn)
	}{
		"TCP":                   {runClient: func(net.Conn) {}},
		"RTMP handshake":        {runClient: shakeHands},
		"TCP at RTMPS":          {hasTLS: true, runClient: func(net.Conn) {}},
		"TLS handshake":         {hasTLS: true, runClient: func(client net.Conn) { _ = tls.Client(client, trusting).Handshake() }},
		"encoder without TLS":   {hasTLS: true, isFailure: true, runClient: shakeHands},
		"untrusted certificate": {hasTLS: true, isFailure: true, runClient: func(client net.Conn) { _ = tls.Client(client, &tls.Config{ServerName: "a"}).Handshake() }},
	} {
		for _, lingerSeconds := range []int{-1, 0} { // With 0, Close sends RST.
			client, err := net.DialTCP("tcp", nil, socket.Addr().(*net.TCPAddr))
			testutil.Must(t, err)
			testutil.Must(t, client.SetLinger(lingerSeconds))
			transport, err := socket.Accept()
			testutil.Must(t, err)
			if test.hasTLS {
				transport = tls.Server(transport, certified.TLS)
			}
			go func() { test.runClient(client); client.Close() }()
			if err := f.serveRTMP(f.newConnection("RTMP", name), transport); (err != nil) != test.isFailure {
				t.Errorf("%s with linger %d: expected failure %t, got %v", name, lingerSeconds, test.isFailure, err)
			}
		}
	}
}

func TestHTTPAndSRTHealthChecksAreNoFailures(t *testing.T) {
	t.Parallel()
	f := startReloadFixture(t)
	for _, path := range []string{"/", "/healthz", "/ingest/", "/ingest/final/", "/fmp4/final"} {
		for _, method := range []string{http.MethodGet, http.MethodHead, http.MethodOptions} {
			f.publisher.ServeHTTP(httptest.NewRecorder(), httptest.NewRequest(method, path, nil))
		}
	}
	socket, err := srt.Listen("127.0.0.1:0", func(err error) { t.Errorf("a handshake was rejected: %v", err) })
	testutil.Must(t, err)
	defer socket.Close()
	prober, err := net.Dial("udp", socket.Addr().String())
	testutil.Must(t, err)
	defer prober.Close()
	_, err = prober.Write([]byte("Health check"))
	testutil.Must(t, err)
	go func() {
		settings := gosrt.DefaultConfig()
		settings.StreamId, settings.Passphrase = "final", srtPassphrase
		if caller, err := gosrt.Dial("srt", socket.Addr().String(), settings); err == nil {
			caller.Close()
		}
	}()
	request, err := socket.Accept2()
	testutil.Must(t, err)
	testutil.Must(t, f.publisher.serveSRT(f.publisher.newConnection("SRT", "a health check"), request))
	if problems := f.publisher.getStatus().Problems; len(problems) > 0 {
		t.Errorf("expected no problem, got %+v", problems)
	}
}
