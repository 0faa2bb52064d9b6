// Package treepage serves the web page that shows a cluster's live tree.
package treepage

import (
	"context"
	"embed"
	"encoding/json"
	"io/fs"
	"net/http"
	"net/netip"
	"net/url"
	"sync"
	"time"

	"github.com/segrelay/segrelay/internal/localcluster"
	"github.com/segrelay/segrelay/internal/status"
	"github.com/segrelay/segrelay/internal/tick"
)

//go:embed assets
var assetFiles embed.FS

const (
	// minCollectInterval bounds the load on the cluster, however many pages are open.
	minCollectInterval = 500 * time.Millisecond
	// historyInterval is the period of collection while no page is open.
	historyInterval = 2 * time.Second
)

// Options configures the page.
type Options struct {
	// Collect is status.Collector.Collect. It returns a tree also with an error.
	Collect func(context.Context) (*status.Tree, error)
	// Cluster, if not nil, adds buttons that kill, pause and restart its nodes.
	Cluster *localcluster.Cluster
	// Player, if not nil, is served under /watch/ and shown beside the tree.
	Player http.Handler
}

// state is the response of /v1/tree.
type state struct {
	*status.Tree
	Error     string `json:"error,omitempty"`
	HasPlayer bool   `json:"has_player"`
	// Histories is keyed by node name.
	Histories map[string]nodeHistory `json:"histories"`
	// Processes is present only with Options.Cluster.
	Processes map[string]localcluster.State `json:"processes,omitempty"`
}

type page struct {
	options Options

	mutex       sync.Mutex
	collected   state
	collectedAt time.Time
}

// NewHandler returns the page at "/". It has no authentication, so it answers only requests that
// name an IP address or localhost, and it accepts actions only from its own origin.
// It records the nodes' histories until ctx ends.
func NewHandler(ctx context.Context, options Options) http.Handler {
	page := &page{options: options}
	go page.recordHistories(ctx)
	assets, _ := fs.Sub(assetFiles, "assets") // Sub fails only for an invalid path.
	files := http.FileServerFS(assets)
	mux := http.NewServeMux()
	mux.HandleFunc("GET /", func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Content-Security-Policy", "default-src 'self'; img-src data:; frame-ancestors 'none'")
		files.ServeHTTP(writer, request)
	})
	mux.HandleFunc("GET /v1/tree", page.serveTree)
	if options.Cluster != nil {
		mux.HandleFunc("POST /v1/nodes/{name}/{action}", page.serveAction)
	}
	if options.Player != nil {
		mux.Handle("GET /watch/", http.StripPrefix("/watch", options.Player))
	}
	return requireLiteralHost(http.NewCrossOriginProtection().Handler(mux))
}

// requireLiteralHost refuses DNS names, because another site can resolve its own name to this address.
func requireLiteralHost(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		host := (&url.URL{Host: request.Host}).Hostname()
		if _, err := netip.ParseAddr(host); err != nil && host != "localhost" {
			http.Error(writer, "expected an IP address or localhost in the Host header", http.StatusForbidden)
			return
		}
		writer.Header().Set("Cache-Control", "no-store")
		next.ServeHTTP(writer, request)
	})
}

func (p *page) serveTree(writer http.ResponseWriter, request *http.Request) {
	current := p.collectState(context.WithoutCancel(request.Context()))
	if p.options.Cluster != nil {
		current.Processes = map[string]localcluster.State{}
		for _, node := range p.options.Cluster.ListNodes() {
			current.Processes[node.Name] = node.GetState()
		}
	}
	writer.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(writer).Encode(current) // Encode fails only if the client disconnected.
}

func (p *page) recordHistories(ctx context.Context) {
	for tick.SleepUntil(ctx, time.Now().Add(historyInterval)) {
		p.collectState(ctx)
	}
}

func (p *page) collectState(ctx context.Context) state {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if time.Since(p.collectedAt) >= minCollectInterval {
		tree, err := p.options.Collect(ctx)
		p.collectedAt = time.Now()
		p.collected = state{Tree: tree, HasPlayer: p.options.Player != nil, Histories: updateHistories(p.collected.Histories, tree.Nodes, p.collectedAt)}
		if err != nil {
			p.collected.Error = err.Error()
		}
	}
	return p.collected
}

func (p *page) serveAction(writer http.ResponseWriter, request *http.Request) {
	node := p.options.Cluster.GetNode(request.PathValue("name"))
	if node == nil {
		http.Error(writer, "unknown node", http.StatusNotFound)
		return
	}
	var err error
	switch request.PathValue("action") {
	case "kill":
		node.Kill()
	case "pause":
		err = node.Pause()
	case "resume":
		err = node.Resume()
	case "restart":
		node.Kill()
		err = node.Start()
	default:
		http.Error(writer, "expected the action kill, pause, resume or restart", http.StatusNotFound)
		return
	}
	if err != nil {
		http.Error(writer, err.Error(), http.StatusConflict)
		return
	}
	writer.WriteHeader(http.StatusNoContent)
}
