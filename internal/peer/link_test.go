package peer

import (
	"crypto/tls"
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/testutil"
)

func TestRoundTripTimeRecoversAfterASlowConnect(t *testing.T) {
	const connectDelay = time.Second
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/v1/watch" {
			time.Sleep(connectDelay)
			w.Write(new(feed).getLines(nil, true))
			http.NewResponseController(w).Flush()
			<-r.Context().Done()
		}
	}))
	server.EnableHTTP2, server.TLS = true, &tls.Config{GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) {
		time.Sleep(connectDelay)
		return nil, nil
	}}
	server.StartTLS()
	defer server.Close()
	link := OpenLink(LinkOptions{Address: server.Listener.Addr().String(), TLS: server.Client().Transport.(*http.Transport).TLSClientConfig})
	defer link.Close()
	testutil.WaitUntil(t, time.Minute, func() error {
		if state := link.State(); state.Conn == nil || state.RoundTripTime >= connectDelay {
			return fmt.Errorf("expected a RoundTripTime below %v, got %+v", connectDelay, state)
		}
		return nil
	})
}
