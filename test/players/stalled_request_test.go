package players

import (
	"maps"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"sync/atomic"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/config"
)

// insertProxy sets the url of node to a server that calls handle, whose parameter edge forwards a request to node.
func insertProxy(t *testing.T, node *config.Node, handle func(writer http.ResponseWriter, request *http.Request, edge http.Handler)) {
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: node.Listen})
	proxy.ErrorHandler = func(http.ResponseWriter, *http.Request, error) { panic(http.ErrAbortHandler) }
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) { handle(writer, request, proxy) }))
	t.Cleanup(server.Close)
	node.URL = server.URL
}

// TestHLSJSLeavesEdgeThatHangsDuringSegment pauses the home edge from a proxy in front of it, which
// passes on only a part of one segment's response.
func TestHLSJSLeavesEdgeThatHangsDuringSegment(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct {
		format          streamFormat
		sendsHalfOfBody bool
	}{
		"before the header": {streamFormat{}, false},
		"in the body":       {streamFormat{isFragmentedMP4: true, hasSeparateAudio: true}, true},
	} {
		t.Run(name, func(t *testing.T) {
			runInParallel(t)
			var armed atomic.Pointer[broadcast]
			live := startBroadcast(t, broadcastOptions{format: testCase.format, configure: func(settings *config.Cluster) {
				insertProxy(t, &settings.Nodes[1], func(writer http.ResponseWriter, request *http.Request, edge http.Handler) {
					if id, isSegment := parseSegmentID(request.URL.Path); !isSegment || id.isAudio || armed.Load() == nil {
						edge.ServeHTTP(writer, request)
						return
					}
					response := httptest.NewRecorder()
					edge.ServeHTTP(response, request)
					if err := armed.Load().home.Pause(); err != nil {
						t.Error(err)
					}
					if testCase.sendsHalfOfBody {
						maps.Copy(writer.Header(), response.Header())
						writer.Write(response.Body.Next(response.Body.Len() / 2))
						writer.(http.Flusher).Flush()
					}
					<-request.Context().Done()
				})
			}})
			viewers := startViewers(t, live.getJoinURL(), defaultHLSJS)
			waitUntilPlaying(t, viewers)
			faultTime := markEvent(viewers, "hang at the next segment")
			armed.Store(live)
			time.Sleep(8 * time.Second)
			requireDelivery(t, live, viewers[0], faultTime, pauseFault.maxDelay)
			requirePlayback(t, viewers[0], faultTime, computeMaxFreeze(pauseFault.maxDelay))
		})
	}
}
