package publisher

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/url"
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"

	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/credentials"
	"github.com/segrelay/segrelay/internal/ingest/hlspull"
	"github.com/segrelay/segrelay/internal/listener"
	"github.com/segrelay/segrelay/internal/peeraddress"
	"github.com/segrelay/segrelay/internal/publisher/spool"
	"github.com/segrelay/segrelay/internal/replication/protocol"
)

// shutdownTimeout bounds each step of Close: the requests in flight, then the uploads to the origins.
const shutdownTimeout = time.Second

// Options configure a publisher process.
type Options struct {
	ConfigPath    string
	ListenAddress string
	// InheritedListeners, from socket activation, is empty or holds one TCP listener that replaces ListenAddress.
	InheritedListeners []net.Listener
	// RTMPAddress and SRTAddress are empty to disable those listeners.
	RTMPAddress, SRTAddress string
	// Pulls holds STREAM=URL for each HLS origin to relay, and PullAllowedHosts the other hosts that they may refer to.
	Pulls, PullAllowedHosts []string
	DataDirectory           string
	// RequireToken demands ingest tokens and SRT passphrases, and TLS if the cluster file names a certificate, on loopback too.
	// Any other address always demands all of them.
	RequireToken bool
	Version      string
	Logger       *slog.Logger
}

// Server is a running publisher.
type Server struct {
	options          Options
	bundle           *credentials.Bundle
	certificate      atomic.Pointer[tls.Certificate] // nil without TLS
	exposures        exposures
	startPassphrases passphraseTable
	startCluster     *config.Cluster
	reloadedCluster  atomic.Pointer[config.Cluster] // nil before the first reload
	pulls            map[string]*url.URL            // by stream name
	encoders         encoderListeners
	origins          *spool.Client
	originAddresses  *peeraddress.Tracker
	publisher        *Publisher
	httpServer       *http.Server
	url              string
}

// Start loads the cluster file and the spool, and serves options.ListenAddress in the background.
func Start(options Options) (*Server, error) {
	var listener net.Listener
	if count := len(options.InheritedListeners); count > 0 {
		listener = options.InheritedListeners[0]
		if _, isTCP := listener.(*net.TCPListener); !isTCP || count > 1 {
			return nil, fmt.Errorf("socket activation passed %d sockets, expected one TCP listener", count)
		}
		options.ListenAddress = listener.Addr().String()
	}
	server, cluster, err := loadServer(options)
	if err == nil && listener == nil {
		listener, err = net.Listen("tcp", server.exposures.http.address)
	}
	if err != nil {
		return nil, err
	}
	if err = server.encoders.listen(server.exposures); err == nil {
		err = server.openPublisher(server.options, cluster)
	}
	if err != nil {
		server.encoders.close()
		listener.Close()
		return nil, err
	}
	server.publisher.exposures = server.exposures
	server.publisher.passphrases.Store(&server.startPassphrases)
	server.serve(listener)
	server.encoders.serve(server.publisher, server.buildTLSConfig(server.exposures.rtmp))
	for name, source := range server.pulls {
		server.encoders.workers.Go(func() {
			server.publisher.pullStream(name, hlspull.Options{Source: source, AllowedHosts: options.PullAllowedHosts})
		})
	}
	return server, nil
}

// CheckFiles returns the error that Start would return for the cluster file, the ingest certificate
// or the bundle. It binds no port.
func CheckFiles(options Options) error {
	_, _, err := loadServer(options)
	return err
}

// loadServer returns a server that has read its files and is not yet listening.
func loadServer(options Options) (*Server, *config.Cluster, error) {
	resolved, err := resolveExposures(options)
	if err != nil {
		return nil, nil, err
	}
	options.RequireToken = resolved.http.isProtected
	server := &Server{options: options, exposures: resolved}
	cluster, certificate, err := server.loadSettings()
	if err != nil {
		return nil, nil, err
	}
	if strictest := resolved.findStrictestTCP(); strictest.isProtected && !slices.ContainsFunc(cluster.Streams, func(stream config.Stream) bool { return len(stream.IngestTokenSHA256) > 0 }) {
		return nil, nil, fmt.Errorf("ingest on %s needs a token, but no stream in %s has ingest_token_sha256: generate one with \"segrelay token\"", strictest.address, options.ConfigPath)
	}
	server.startPassphrases = readPassphrases(resolved.srt, cluster)
	if err := server.startPassphrases.checkUsable(resolved.srt); err != nil {
		return nil, nil, err
	}
	if server.pulls, err = parsePulls(options, cluster); err != nil {
		return nil, nil, err
	}
	server.certificate.Store(certificate)
	if server.bundle, err = credentials.Load(cluster.CredentialsDirectory, config.PublisherName); err != nil {
		return nil, nil, err
	}
	return server, cluster, nil
}

// loadSettings reads the cluster file and the ingest certificate. The certificate is nil if the file names none or
// this publisher requires no token: all publishers share the file, and those on loopback serve plain HTTP.
func (s *Server) loadSettings() (*config.Cluster, *tls.Certificate, error) {
	cluster, err := config.Load(s.options.ConfigPath)
	switch strictest := s.exposures.findStrictestTCP(); {
	case err != nil:
		return nil, nil, err
	case cluster.Ingest.TLSCert == "" && strictest.isPublic:
		return nil, nil, fmt.Errorf("%s is not a loopback address, so ingest needs TLS and a token per stream: set ingest.tls_cert, ingest.tls_key and the stream's ingest_token_sha256 in %s",
			strictest.address, s.options.ConfigPath)
	case cluster.Ingest.TLSCert == "" || !strictest.isProtected:
		return cluster, nil, nil
	}
	certificate, err := tls.LoadX509KeyPair(string(cluster.Ingest.TLSCert), string(cluster.Ingest.TLSKey))
	if err != nil {
		return nil, nil, fmt.Errorf("load ingest.tls_cert and ingest.tls_key: %w", err)
	}
	return cluster, &certificate, nil
}

func (s *Server) openPublisher(options Options, cluster *config.Cluster) (err error) {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	registry.MustRegister(s.newExpiryCollector())
	s.startCluster = cluster
	problems := newProblemLog(options.Logger)
	var outages originOutages
	var origins atomic.Pointer[spool.Client] // The first report may precede the return of spool.Open.
	var publisher atomic.Pointer[Publisher]
	buildReport := func() protocol.Report {
		report := problems.buildReport()
		report.PublisherSettings = s.describeSettings()
		report.RestartKeys = append(report.RestartKeys, problems.listRestartKeys()...)
		if opened := origins.Load(); opened != nil {
			report.UnreachableOrigins = outages.listUnreachable(opened.Origins(), time.Now())
		}
		if created := publisher.Load(); created != nil {
			report.EndingStreams = created.listEndingStreams()
		}
		return report
	}
	s.origins, err = spool.Open(spool.Options{
		Directory: options.DataDirectory, Origins: s.listOrigins(cluster), Signer: s.bundle,
		ListedSegments: cluster.Window.ListedSegments, RetainedSegments: cluster.Window.RetainedSegments, WindowBytes: int64(cluster.Window.MaxBytes),
		BuildReport: buildReport, ReportLoss: problems.reportProblem, Logger: options.Logger, Registerer: registry,
	})
	if err != nil {
		return err
	}
	origins.Store(s.origins)
	s.originAddresses = peeraddress.NewTracker(cluster, s.bundle.ClientTLS, func(applied *config.Cluster) { s.origins.SetOrigins(s.listOrigins(applied)) })
	if s.publisher, err = newPublisher(options, cluster, s.origins, problems, registry); err != nil {
		s.origins.Close()
	}
	publisher.Store(s.publisher)
	return err
}

func (s *Server) listOrigins(cluster *config.Cluster) []spool.Origin {
	var origins []spool.Origin
	for _, node := range cluster.ListEnabledNodes(config.TierOrigin) {
		origins = append(origins, spool.Origin{Name: node.Name, Address: node.PeerAddress, TLS: s.bundle.ClientTLS(node.Name)})
	}
	return origins
}

func (s *Server) serve(socket net.Listener) {
	s.httpServer = &http.Server{
		Handler:           s.publisher,
		ConnContext:       listener.AttachConnection,
		ReadHeaderTimeout: 10 * time.Second,
		ReadTimeout:       readIdleTimeout,
		WriteTimeout:      5 * time.Minute,
		IdleTimeout:       5 * time.Minute,
		MaxHeaderBytes:    32 << 10,
		ErrorLog:          slog.NewLogLogger(s.options.Logger.Handler(), slog.LevelWarn),
	}
	s.url = "http://" + socket.Addr().String()
	socket = listener.New(listener.OrderBacklog(socket), s.options.Logger)
	if settings := s.buildTLSConfig(s.exposures.http); settings != nil {
		s.url = "https://" + socket.Addr().String()
		socket = tls.NewListener(socket, settings)
	}
	go s.httpServer.Serve(socket)
}

// buildTLSConfig returns nil if listener does not use TLS.
func (s *Server) buildTLSConfig(listener exposure) *tls.Config {
	if !listener.isProtected || s.certificate.Load() == nil {
		return nil
	}
	return &tls.Config{GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return s.certificate.Load(), nil }}
}

// URL returns the base URL of the listener.
func (s *Server) URL() string { return s.url }

// Reload applies the cluster file's ingest settings, tokens and origins, the SRT passphrases, the ingest certificate
// and the publisher's credential bundle. After an error, the previous ones stay in use,
// and the status shows the error until a reload succeeds.
func (s *Server) Reload() error {
	err := s.applySettings()
	s.publisher.problems.recordReload(err)
	return err
}

func (s *Server) applySettings() error {
	cluster, certificate, err := s.loadSettings()
	if err != nil {
		return err
	}
	if (certificate == nil) != (s.certificate.Load() == nil) {
		return errors.New("adding or removing ingest.tls_cert needs a restart")
	}
	passphrases := readPassphrases(s.exposures.srt, cluster)
	if err := passphrases.checkReplacement(*s.publisher.passphrases.Load()); err != nil {
		return err
	}
	// The bundle is the last step that can fail, because it applies at once.
	if err := s.bundle.Reload(); err != nil {
		return err
	}
	s.certificate.Store(certificate)
	s.publisher.passphrases.Store(&passphrases)
	s.publisher.cluster.Store(cluster)
	s.reloadedCluster.Store(cluster)
	s.publisher.authorizations.repeatChecks()
	s.originAddresses.Reload(cluster, cluster.ListEnabledNodes(config.TierOrigin))
	return nil
}

// Close finishes the requests in flight and publishes their segments. What no
// origin received in time stays in the spool for the next start.
func (s *Server) Close() {
	s.publisher.closeConnections()
	s.encoders.close()
	ctx, cancel := context.WithTimeout(context.Background(), shutdownTimeout)
	defer cancel()
	if s.httpServer.Shutdown(ctx) != nil {
		s.httpServer.Close()
	}
	s.publisher.close()
	for deadline := time.Now().Add(shutdownTimeout); s.hasUnpublished() && time.Now().Before(deadline); {
		time.Sleep(tickInterval)
	}
	s.originAddresses.Close()
	s.origins.Close()
}

func (s *Server) hasUnpublished() bool {
	for _, stream := range s.origins.Status() {
		for _, rendition := range stream.Renditions {
			isBehind := rendition.SealedMSN != nil && (rendition.PublishedMSN == nil || *rendition.PublishedMSN < *rendition.SealedMSN)
			if stream.Role == spool.RoleActive && isBehind {
				return true
			}
		}
	}
	return false
}
