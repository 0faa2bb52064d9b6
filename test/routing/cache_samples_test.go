package routing

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"github.com/segrelay/segrelay/internal/testutil"
)

// startMockEdge answers with status, and counts the requests under /cdn/.
func startMockEdge(t *testing.T, status, requestCount *atomic.Int64) *httptest.Server {
	status.Store(http.StatusOK)
	server := httptest.NewTLSServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if strings.HasPrefix(request.URL.Path, "/cdn/") {
			requestCount.Add(1)
		}
		writer.Header().Set("Access-Control-Allow-Origin", "*")
		writer.Header().Set("Cache-Control", map[bool]string{true: "public, max-age=3600", false: "no-store"}[status.Load() == http.StatusOK])
		writer.WriteHeader(int(status.Load()))
	}))
	t.Cleanup(server.Close)
	return server
}

func TestSampleCachesShareCopiesAndSurviveAnEdge(t *testing.T) {
	testutil.RunInParallel(t)
	for _, configName := range []string{"varnish.vcl", "nginx.conf", "nginx-jwt.conf"} {
		t.Run(configName, func(t *testing.T) {
			var firstStatus, secondStatus, requestCount atomic.Int64
			first, second := startMockEdge(t, &firstStatus, &requestCount), startMockEdge(t, &secondStatus, &requestCount)
			baseURL := startSampleCache(t, configName, first, second)
			requireResponse := func(expectedStatus int, fileName string) {
				t.Helper()
				response, _ := fetchURL(t, baseURL+fileName, "")
				if origins := response.Header.Values("Access-Control-Allow-Origin"); response.StatusCode/100 != expectedStatus/100 || len(origins) != 1 {
					t.Errorf("%s: expected the class of status %d and one allowed origin, got %d and %q", fileName, expectedStatus, response.StatusCode, origins)
				}
			}
			for index := range 3 {
				for _, format := range []string{"1.ts?CMCD=bl%%3D%d", "index.m3u8?_HLS_msn=1&CMCD=bl%%3D%d", "index.m3u8?CMCD=bl%%3D%d&_HLS_msn=1"} {
					requireResponse(http.StatusOK, fmt.Sprintf(format, index))
				}
			}
			if requestCount.Load() != 2 {
				t.Errorf("expected 2 requests to the edge whatever CMCD says, got %d", requestCount.Load())
			}
			firstStatus.Store(http.StatusServiceUnavailable)
			requireResponse(http.StatusOK, "2.ts")
			first.Close()
			requireResponse(http.StatusOK, "3.ts")
			second.Close()
			requireResponse(http.StatusBadGateway, "4.ts")
		})
	}
}

func TestSampleCacheVerifiesJWTsAsAnEdgeDoes(t *testing.T) {
	testutil.RunInParallel(t)
	address := reserveAddress(t)
	startCache(t, "nginx-jwt.conf", address, startMockEdge(t, new(atomic.Int64), new(atomic.Int64)))
	critical := jwt.NewWithClaims(jwt.SigningMethodHS256, jwt.MapClaims{"exp": time.Now().Add(time.Hour).Unix()})
	critical.Header["crit"] = []string{"extension"}
	criticalToken, err := critical.SignedString([]byte(jwtSecret))
	testutil.Must(t, err)
	for token, expected := range map[string]int{
		criticalToken: http.StatusForbidden, signJWT(t, jwtSecret, "exp", "Infinity"): http.StatusForbidden,
		signJWT(t, jwtSecret, "exp", time.Now().Unix()-1): http.StatusOK,
	} {
		requireStatus(t, expected, "http://"+address+"/jwt/"+token+cdnJoinPath, "")
	}
}

func TestDocumentedHAProxyLetsFullEdgesAnswerJoins(t *testing.T) {
	testutil.RunInParallel(t)
	var healthCheckCount atomic.Int64
	edge := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/healthz" {
			healthCheckCount.Add(1)
		}
		if request.URL.Path != "/livez" {
			writer.Header().Set("Retry-After", "3")
			writer.WriteHeader(http.StatusServiceUnavailable)
		}
	}))
	address := startDocumentedHAProxy(t, edge)
	testutil.WaitUntil(t, waitTimeout, func() error {
		if count := healthCheckCount.Load(); count < 6 {
			return fmt.Errorf("expected three health checks of each server, got %d in all", count)
		}
		return nil
	})
	if response, body := fetchURL(t, "http://"+address+"/join/"+streamName+".m3u8", ""); response.Header.Get("Retry-After") == "" {
		t.Fatalf("expected the edge's Retry-After, got status %d: %s", response.StatusCode, body)
	}
}

func TestSampleCachesCoalesceAReloadOfALongSegment(t *testing.T) {
	t.Parallel()
	for _, configName := range []string{"nginx.conf", "nginx-jwt.conf"} {
		t.Run(configName, func(t *testing.T) {
			t.Parallel()
			var requestCount atomic.Int64
			edge := httptest.NewTLSServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				if request.URL.Path != "/livez" && requestCount.Add(1) == 1 {
					time.Sleep(6 * time.Second)
				}
				writer.Header().Set("Cache-Control", "public, s-maxage=36")
			}))
			t.Cleanup(edge.Close)
			baseURL := startSampleCache(t, configName, edge)
			var viewers sync.WaitGroup
			for range 5 {
				viewers.Go(func() { requireStatus(t, http.StatusOK, baseURL+"index.m3u8?_HLS_msn=1", "") })
			}
			if viewers.Wait(); requestCount.Load() != 1 {
				t.Errorf("expected 1 request to the edge, got %d", requestCount.Load())
			}
		})
	}
}

// startSampleCache returns the URL of a rendition's directory at the cache.
func startSampleCache(t *testing.T, configName string, edges ...*httptest.Server) string {
	address := reserveAddress(t)
	startCache(t, configName, address, edges...)
	if strings.Contains(configName, "jwt") {
		address += "/jwt/" + signJWT(t, jwtSecret, "sub", "viewer")
	}
	return "http://" + address + "/cdn/" + streamName + "/720p/"
}

// startDocumentedHAProxy returns the address of the manual's load balancer, with edge as both of its servers.
func startDocumentedHAProxy(t *testing.T, edge *httptest.Server) string {
	t.Cleanup(edge.Close)
	manual, err := os.ReadFile("../../docs/players.md")
	testutil.Must(t, err)
	address, edgeAddress, configPath := reserveAddress(t), edge.Listener.Addr().String(), filepath.Join(t.TempDir(), "haproxy.cfg")
	replacer := strings.NewReplacer("bind :80", "bind "+address, "192.0.2.1:8000", edgeAddress, "192.0.2.2:8000", edgeAddress)
	documented := regexp.MustCompile("(?s)```haproxy\n(.*?)```").FindStringSubmatch(string(manual))[1]
	testutil.Must(t, os.WriteFile(configPath, []byte(replacer.Replace(documented)), 0o600))
	startListener(t, exec.Command(testutil.RequireProgram(t, "/usr/sbin/haproxy"), "-db", "-f", configPath), address)
	return address
}

func TestDocumentedHAProxyWaitsForAReloadOfALongSegment(t *testing.T) {
	testutil.RunInParallel(t)
	var reloadCount atomic.Int64
	address := startDocumentedHAProxy(t, httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		if request.URL.RawQuery != "" && reloadCount.Add(1) == 1 {
			time.Sleep(6 * time.Second)
		}
	})))
	if requireStatus(t, http.StatusOK, "http://"+address+"/live/final/s/token/720p/index.m3u8?_HLS_msn=1", ""); reloadCount.Load() != 1 {
		t.Errorf("expected 1 request to the edges, got %d", reloadCount.Load())
	}
}

func TestDocumentedHAProxyWaitsForAHeldSteeringRequest(t *testing.T) {
	testutil.RunInParallel(t)
	address := startDocumentedHAProxy(t, httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		if strings.HasSuffix(request.URL.Path, "/steering.json") {
			time.Sleep(1250 * time.Millisecond)
		}
	})))
	requireStatus(t, http.StatusOK, "http://"+address+"/live/final/s/token/steering.json?_HLS_pathway=home", "")
}

func TestDocumentedHAProxyRepeatsOnlyAPollAfterA503(t *testing.T) {
	testutil.RunInParallel(t)
	var isRefusing atomic.Bool
	address := startDocumentedHAProxy(t, httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if strings.HasPrefix(request.URL.Path, "/live/") && isRefusing.Swap(false) {
			writer.WriteHeader(http.StatusServiceUnavailable)
		}
	})))
	for _, test := range []struct {
		target, acceptEncoding string
		expectedStatus         int
	}{
		{"index.m3u8", "", http.StatusOK}, {"index.m3u8", "identity;q=1, *;q=0", http.StatusOK},
		{"index.m3u8?_HLS_msn=1", "", http.StatusServiceUnavailable}, {"1.0-hint.m4s", "", http.StatusServiceUnavailable},
	} {
		isRefusing.Store(true)
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+address+"/live/final/s/token/720p/"+test.target, nil)
		testutil.Must(t, err)
		request.Header.Set("Accept-Encoding", test.acceptEncoding)
		response, err := http.DefaultClient.Do(request)
		testutil.Must(t, err)
		if response.Body.Close(); response.StatusCode != test.expectedStatus {
			t.Errorf("%+v: got status %d", test, response.StatusCode)
		}
	}
}

func TestVerifyingCacheServesOnlyItsOpenStreamsWithoutAJWT(t *testing.T) {
	testutil.RunInParallel(t)
	address := reserveAddress(t)
	startCache(t, "nginx-jwt.conf", address, startMockEdge(t, new(atomic.Int64), new(atomic.Int64)))
	for path, expected := range map[string]int{
		"/cdn/OPEN_STREAM/master.m3u8": http.StatusOK, cdnJoinPath: http.StatusNotFound,
		"/cdn/open_stream/master.m3u8": http.StatusNotFound, "/cdn/OPEN_STREAM2/master.m3u8": http.StatusNotFound,
		"/cdn/OPEN_STREAM/%2e%2e/" + streamName + "/master.m3u8": http.StatusNotFound,
	} {
		requireStatus(t, expected, "http://"+address+path, "")
	}
}
