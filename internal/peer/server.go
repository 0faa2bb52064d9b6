package peer

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/segrelay/segrelay/internal/cache"
	"github.com/segrelay/segrelay/internal/credentials"
	"github.com/segrelay/segrelay/internal/listener"
	"github.com/segrelay/segrelay/internal/peer/datagram"
	"github.com/segrelay/segrelay/internal/segment"
)

// NodeRoles are the roles that may read segments.
var NodeRoles = []credentials.Role{credentials.RoleOrigin, credentials.RoleShield, credentials.RoleRegional, credentials.RoleEdge}

// Source is a cache.Source that can describe itself to watchers.
type Source interface {
	cache.Source
	// BuildCatalog returns the present catalog. The server asks after every change to the store, after
	// Refresh, and at every heartbeat.
	BuildCatalog() Catalog
}

// ServerOptions configure a Server.
type ServerOptions struct {
	Address    string
	TLS        *tls.Config
	Store      *cache.Store
	Registerer prometheus.Registerer
	Logger     *slog.Logger
	// IsOrigin is true if the node reports to the other origin instead of a parent.
	IsOrigin            bool
	ComputeTopicDigests TopicDigester
}

// Server answers other nodes, and on origins publishers and operators.
type Server struct {
	// Arrivals receives the frames that the node is fetching, to forward them as they arrive.
	Arrivals Arrivals
	// Control is for the links of the node too.
	Control *ControlCounters

	startedAt time.Time
	store     *cache.Store
	source    Source
	mux       *http.ServeMux
	server    *http.Server
	listener  net.Listener
	// rawListener is the socket of listener.
	rawListener      syscall.RawConn
	tlsConfig        *tls.Config
	datagramCounters *datagram.Counters
	// clients maps each open net.Conn to its *clientCredential.
	clients       sync.Map
	isOrigin      bool
	queries       *queryTable
	topicDigester TopicDigester

	segmentsSent prometheus.Counter
	bytesSent    prometheus.Counter
	watchBytes   prometheus.Counter

	isDraining                         atomic.Bool
	lacksOrigin, isOriginUnconfirmed   atomic.Bool
	needsAllSummaries, coversUpperTier atomic.Bool
	fetchCount                         atomic.Int64
	progressBytes                      atomic.Int64
	failoverMargin                     atomic.Int64
	stop                               context.CancelFunc

	feed        atomic.Pointer[feed]
	feedChanged cache.Notifier
	refreshDue  chan struct{}

	mu             sync.Mutex
	watchers       map[*watcher]struct{}
	newestWatchers map[string]*watcher // by name
	// lostSummaries holds the last Audience of each child whose watch has ended, with that time as ReportedAt.
	lostSummaries []Summary
	// batchSequence is the sequence of the newest summaryBatch, and forwardedSequence its value at the last takeAudienceStubs.
	batchSequence, forwardedSequence uint64
	topics                           Topics
}

// bindAddress returns a listener at address, and its socket. address may overlap that of overlapped, unless that is nil.
func bindAddress(address string, overlapped syscall.RawConn, counters *datagram.Counters, logger *slog.Logger) (net.Listener, syscall.RawConn, error) {
	socket, err := (&net.ListenConfig{Control: func(network, address string, created syscall.RawConn) error {
		if overlapped != nil {
			setPortReuse(overlapped, true)
			setPortReuse(created, true)
		}
		return configureSocket(network, address, created)
	}}).Listen(context.Background(), "tcp", address)
	if overlapped != nil { // No other socket may share the port afterwards.
		setPortReuse(overlapped, false)
	}
	if err != nil {
		return nil, nil, fmt.Errorf("listen for peers: %w", err)
	}
	raw, _ := socket.(syscall.Conn).SyscallConn() // It fails only for a closed socket.
	if overlapped != nil {
		setPortReuse(raw, false)
	}
	if err := checkCongestionControl(socket); err != nil && !socket.Addr().(*net.TCPAddr).IP.IsLoopback() {
		logger.Warn("BBR is unavailable, so long links with packet loss will fall behind; see the kernel settings in docs/deployment.md", "error", err)
	}
	return listener.New(portListener{socket, datagram.NewPort(socket.Addr(), counters)}, logger), raw, nil
}

// Listen binds the address. Connections wait until Start.
func Listen(options ServerOptions) (*Server, error) {
	counters := new(datagram.Counters)
	socket, raw, err := bindAddress(options.Address, nil, counters, options.Logger)
	if err != nil {
		return nil, err
	}
	metrics := promauto.With(options.Registerer)
	s := &Server{
		startedAt: time.Now(), store: options.Store, mux: http.NewServeMux(), listener: socket, rawListener: raw, datagramCounters: counters,
		refreshDue: make(chan struct{}, 1), watchers: map[*watcher]struct{}{}, newestWatchers: map[string]*watcher{},
		stop: func() {}, tlsConfig: options.TLS, isOrigin: options.IsOrigin, topicDigester: options.ComputeTopicDigests,
		Control: newControlCounters(metrics), queries: newQueryTable(),
		segmentsSent: metrics.NewCounter(prometheus.CounterOpts{
			Name: "segrelay_peer_segments_sent_total", Help: "Segment bodies that this node began to send to other nodes."}),
		bytesSent: metrics.NewCounter(prometheus.CounterOpts{
			Name: "segrelay_peer_segment_bytes_sent_total", Help: "Bytes of segments sent to other nodes."}),
		watchBytes: metrics.NewCounter(prometheus.CounterOpts{
			Name: "segrelay_peer_watch_bytes_total", Help: "Bytes of the watches that other nodes hold on this node, in both directions."}),
	}
	s.registerLongLinkMetrics(metrics)
	s.server = &http.Server{
		Handler: s.mux, TLSConfig: options.TLS, HTTP2: newHTTP2Config(maxRequestFrameSize, processTimeout),
		ReadHeaderTimeout: processTimeout, IdleTimeout: 2 * time.Minute, MaxHeaderBytes: 16 << 10,
		ErrorLog: slog.NewLogLogger(options.Logger.Handler(), slog.LevelDebug), ConnContext: s.trackClient, ConnState: s.untrackClient,
	}
	s.server.HTTP2.MaxEncoderHeaderTableSize = listener.HTTP2EncoderTableSize
	s.Handle("POST /v1/watch", NodeRoles, s.serveWatch)
	s.HandleChannel(queryPath, s.queries.serveQueries)
	s.Handle("GET /v1/segments/{stream}/{rendition}/{msn}", NodeRoles, s.serveSegments)
	s.Handle("GET /v1/held/{stream}/{rendition}/{file}", NodeRoles, s.serveHeld)
	s.Handle("GET /v1/parts/{stream}", NodeRoles, s.serveOpenParts)
	s.Handle("GET /v1/heads/{stream}", NodeRoles, s.serveHeads)
	s.Handle("GET /v1/proofs/{stream}", NodeRoles, s.serveProofs)
	s.Handle("GET /v1/inventory", NodeRoles, s.serveInventory)
	s.Handle("GET /v1/ping", NodeRoles, func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusNoContent) })
	s.Handle("POST "+datagramPath, append([]credentials.Role{credentials.RolePublisher}, NodeRoles...), newDatagramHandler(options.Logger))
	s.Handle("POST "+proofPath, append([]credentials.Role{credentials.RolePublisher, credentials.RoleOperator}, NodeRoles...), s.serveProof)
	return s, nil
}

// Handle adds a route that only certificates with one of roles may use.
func (s *Server) Handle(pattern string, roles []credentials.Role, handler http.HandlerFunc) {
	s.mux.HandleFunc(pattern, func(w http.ResponseWriter, r *http.Request) {
		identity, err := credentials.IdentifyPeer(r.TLS)
		if err != nil || !slices.Contains(roles, identity.Role) {
			http.Error(w, fmt.Sprintf("%s requires a certificate with one of the roles %v", pattern, roles), http.StatusForbidden)
			return
		}
		if admitClient(r) {
			accepted := getAcceptedConn(listener.GetConnection(r.Context()))
			accepted.order.serveInOrder(turnWriter{w, &accepted.burstConn}, r, handler)
		}
	})
}

// Start begins to answer from source.
func (s *Server) Start(source Source) {
	ctx, stop := context.WithCancel(context.Background())
	s.source, s.stop = source, stop
	go s.runFeed(ctx)
	go func() { _ = s.server.ServeTLS(s.listener, "", "") }()
}

// AddListener makes a started server answer at address too, until the caller closes the result. Accepted connections outlast that.
// address may overlap the server's own, as a wildcard with the same port does.
func (s *Server) AddListener(address string, logger *slog.Logger) (net.Listener, error) {
	var overlapped syscall.RawConn
	if _, port, _ := net.SplitHostPort(address); port == strconv.Itoa(s.Addr().(*net.TCPAddr).Port) {
		overlapped = s.rawListener
	}
	socket, _, err := bindAddress(address, overlapped, s.datagramCounters, logger)
	if err == nil {
		go func() { _ = s.server.ServeTLS(socket, "", "") }()
	}
	return socket, err
}

// Addr returns the bound address.
func (s *Server) Addr() net.Addr { return s.listener.Addr() }

// Drain asks the children to move, and returns when none uses this node as its parent or waits for a
// segment, or when ctx ends. The node serves on until Close.
func (s *Server) Drain(ctx context.Context) {
	s.isDraining.Store(true)
	s.Refresh()
	ticker := time.NewTicker(ProgressInterval)
	defer ticker.Stop()
	for s.CountChildren() > 0 || s.fetchCount.Load() > 0 {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
	}
}

// Close closes the listener and every connection.
func (s *Server) Close() {
	s.stop()
	_ = s.server.Close()
	_ = s.listener.Close()
}

func (s *Server) serveHeld(w http.ResponseWriter, r *http.Request) {
	fileName := r.PathValue("file")
	msn, _ := segment.ParseFileName(fileName)
	if rendition := s.store.Rendition(r.PathValue("stream"), r.PathValue("rendition")); rendition != nil {
		if entry := rendition.Find(msn, fileName); entry != nil {
			s.SendSegment(w, entry.Segment)
			return
		}
	}
	http.NotFound(w, r)
}

func (s *Server) serveInventory(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(w).Encode(BuildInventory(s.store, r.URL.Query().Get("stream")))
}
