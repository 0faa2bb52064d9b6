package workload

import (
	"context"
	"io"
	"maps"
	"net/http"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/segrelay/segrelay/test/promise/history"
)

const (
	healthCheckInterval = 250 * time.Millisecond
	// cacheFillTimeout exceeds every timeout of a viewer.
	cacheFillTimeout = joinTimeout + time.Second
)

// CDN is the cache that the cluster file's cdn section names.
type CDN struct {
	// Address is the host and port of cdn.url, at which the workload listens.
	Address string
	// Token is the Bearer token for /cdn/.
	Token string
}

// cdnCache is a shared cache as docs/cdn.md specifies it: it coalesces requests, obeys
// Cache-Control, and uses one edge for as long as that passes its health check.
type cdnCache struct {
	workload  *Workload
	transport *http.Transport
	origin    atomic.Pointer[cdnOrigin]
	// fills maps a request URI to a func() *cachedResponse, which fetches at its first call.
	fills sync.Map
}

// cdnOrigin is the edge in use. ctx ends when it fails its health check.
type cdnOrigin struct {
	ctx context.Context
	url string
}

type cachedResponse struct {
	*http.Response
	body []byte
}

// checkHealth moves to the next edge whenever /livez fails.
func (c *cdnCache) checkHealth(ctx context.Context) {
	client := c.workload.newMonitorClient()
	defer client.CloseIdleConnections()
	for index := 0; ctx.Err() == nil; index++ {
		edge := c.workload.edges[index%len(c.workload.edges)]
		originContext, cancel := context.WithCancel(ctx)
		c.origin.Store(&cdnOrigin{originContext, edge.URL})
		for err := error(nil); err == nil && sleep(ctx, healthCheckInterval); {
			_, err = readURL(ctx, client, edge.URL+"/livez", "")
		}
		cancel()
	}
}

func (c *cdnCache) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	uri, _, _ := strings.Cut(request.RequestURI, "?"+nonceParameter)
	fill, _ := c.fills.LoadOrStore(uri, sync.OnceValue(func() *cachedResponse {
		response, lifetime := c.fetchWithRetries(uri), time.Duration(0)
		if response != nil {
			lifetime = min(parseSharedLifetime(response.Header), history.WindowLength*history.SegmentDuration)
		}
		time.AfterFunc(lifetime, func() { c.fills.Delete(uri) })
		return response
	}))
	response := fill.(func() *cachedResponse)()
	if response == nil {
		panic(http.ErrAbortHandler)
	}
	maps.Copy(writer.Header(), response.Header)
	writer.WriteHeader(response.StatusCode)
	writer.Write(response.body)
}

// fetchWithRetries returns the first answer of an edge that has not failed, or nil after cacheFillTimeout.
func (c *cdnCache) fetchWithRetries(uri string) *cachedResponse {
	for deadline := time.Now().Add(cacheFillTimeout); time.Now().Before(deadline); time.Sleep(retryDelay / 2) {
		response, err := c.fetchFromOrigin(uri)
		if err == nil && (response.StatusCode != http.StatusServiceUnavailable || response.Header.Get("Segrelay-Reason") == "cdn-rate") {
			return response
		}
	}
	return nil
}

func (c *cdnCache) fetchFromOrigin(uri string) (*cachedResponse, error) {
	origin := c.origin.Load()
	request, err := http.NewRequestWithContext(origin.ctx, http.MethodGet, origin.url+uri, nil)
	if err != nil {
		return nil, err
	}
	setBearerToken(request, c.workload.options.CDN.Token)
	reply, err := c.transport.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	defer reply.Body.Close()
	body, err := io.ReadAll(reply.Body)
	return &cachedResponse{reply, body}, err
}

var (
	unsharedDirective = regexp.MustCompile(`private|no-store|no-cache`)
	// lifetimeDirectives are in order of precedence.
	lifetimeDirectives = []*regexp.Regexp{regexp.MustCompile(`s-maxage=(\d+)`), regexp.MustCompile(`max-age=(\d+)`)}
)

// parseSharedLifetime returns how long a shared cache may serve a response with header.
func parseSharedLifetime(header http.Header) time.Duration {
	directives := header.Get("Cache-Control")
	for _, pattern := range lifetimeDirectives {
		if match := pattern.FindStringSubmatch(directives); match != nil && !unsharedDirective.MatchString(directives) {
			seconds, _ := strconv.Atoi(match[1])
			return time.Duration(seconds) * time.Second
		}
	}
	return 0
}
