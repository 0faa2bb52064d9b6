package node

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/segrelay/segrelay/internal/admission"
	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/delivery"
	"github.com/segrelay/segrelay/internal/tick"
	"github.com/segrelay/segrelay/internal/transport"
	"github.com/segrelay/segrelay/internal/transport/server"
	"github.com/segrelay/segrelay/internal/transport/tlsrecord"
)

const (
	// shutdownTimeout lets the responses in progress finish at the end of a drain.
	shutdownTimeout = 2 * time.Second
	// idleAdmissionInterval replaces admission.TickInterval while the viewer port has no connection. A surge
	// needs longer than that to fill a link.
	idleAdmissionInterval = 2 * admission.TickInterval
)

// viewerRole serves the viewer port.
type viewerRole struct {
	handler *delivery.Handler
	server  *server.Server
	// certificate is nil for plain HTTP.
	certificate atomic.Pointer[tls.Certificate]
}

// startViewerRole serves n.store and n.source, and registers its shutdown with n.onClose.
func (n *Node) startViewerRole(cluster *config.Cluster) (*viewerRole, error) {
	settings, certificate, err := loadViewerSettings(cluster, n.self)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(context.Background())
	n.onClose(cancel)
	v := &viewerRole{}
	v.certificate.Store(certificate)
	v.handler = delivery.NewHandler(ctx, delivery.Options{
		Store: n.store, Source: n.source, GetPolicy: n.access.GetPolicy, GetSessionKeys: n.bundle.SessionKeys,
		IsRenditionOffered: n.source.IsOffered, Audience: n.audience.Tracker, Logger: n.logger,
		NewEdgeTLS: func(host string) *tls.Config { return n.bundle.NewEdgeCallTLS(host, nil) },
	}, settings, time.Now())

	viewer := cluster.GetViewer(n.self)
	options := transport.Options{
		Handler: transport.AddHeaderField(v.handler, transport.HeaderField{Name: "Segrelay-Edge", Value: n.self.Name}),
		Address: n.self.Listen, Logger: n.logger, Engine: transport.Engine(viewer.Transport),
		CongestionControl: viewer.CongestionControl, MaxPacingRate: int(viewer.MaxPacingRate / 8),
		MaxUnsentBytes: int(viewer.MaxUnsentBytes), MaxConnections: viewer.MaxConnections, IsLate: v.handler.IsLate, ApproveAbort: v.handler.ApproveAbort,
		MaxHandshakeDelay: admission.MaxJoinDelay,
	}
	if certificate != nil {
		options.TLS = &tls.Config{GetCertificate: func(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
			return cmp.Or(n.bundle.FindEdgeCallCertificate(hello), v.certificate.Load()), nil
		}}
		tlsrecord.ShareSessionTickets(options.TLS, n.bundle.SessionKeys)
	}
	if options.TrackConnection, err = n.startNeighborRole(cluster); err != nil {
		return nil, err
	}
	if v.server, err = server.Listen(options); err != nil {
		return nil, fmt.Errorf("viewer port: %w", err)
	}
	n.onClose(v.server.Close)
	n.registry.MustRegister(v.handler.ListCollectors()...)
	n.registry.MustRegister(v.newTransportCollectors()...)
	getInterval := func() time.Duration {
		if v.server.Stats().Connections == 0 {
			return idleAdmissionInterval
		}
		return admission.TickInterval
	}
	n.runUntilClose(func(ctx context.Context) {
		tick.RepeatWithInterval(ctx, getInterval, func(now time.Time) {
			v.updateAdmission(now)
			n.isIdleEdge.Store(n.self.Tier == config.TierEdge && v.server.Stats().Connections == 0)
		})
	})
	return v, nil
}

// WaitForProgress returns when each event loop of the viewer port has run, and never if one is stuck.
func (n *Node) WaitForProgress() { n.viewer.server.WaitForProgress() }

// IsEdge reports whether the node's tier is edge.
func (n *Node) IsEdge() bool { return n.self.Tier == config.TierEdge }

// updateAdmission passes the server's usage to admission control, and applies the resulting send rate.
func (v *viewerRole) updateAdmission(time.Time) {
	stats := v.server.Stats()
	usage := admission.Usage{
		BytesSent: stats.BytesSent, BytesAcknowledged: stats.BytesAcknowledged, BytesRetransmitted: stats.BytesRetransmitted, RequestCount: stats.SessionResponses,
		BusyTime: stats.BusyTime - stats.SessionlessTime, BulkBytes: stats.BulkBytes, BulkTime: stats.BulkTime,
		PathSamples: stats.PathSamples, LocalQueueSamples: stats.LocalQueueSamples, RemoteQueueSamples: stats.RemoteQueueSamples,
		DelayedSamples: stats.DelayedSamples, DistantBytes: stats.DistantBytes, DistantByteSquares: stats.DistantByteSquares,
		ConnectionCount: stats.NewConnections, ConnectionTime: stats.NewConnectionTime, CPUTime: stats.CPUTime,
		WorkerCount: stats.WorkerCount, StartedWorkerCount: stats.StartedWorkerCount,
		BacklogAge: stats.BacklogAge, HasLinkWaiters: stats.HasLinkWaiters, HandshakeDelay: stats.HandshakeDelay,
	}
	v.server.SetSendRate(v.handler.Tick(time.Now(), usage))
}

func (v *viewerRole) newTransportCollectors() []prometheus.Collector {
	return []prometheus.Collector{
		prometheus.NewCounterFunc(prometheus.CounterOpts{Name: "segrelay_viewer_bytes_sent_total", Help: "Bytes that the viewers' sockets accepted."},
			func() float64 { return float64(v.server.Stats().BytesSent) }),
		prometheus.NewCounterFunc(prometheus.CounterOpts{Name: "segrelay_viewer_slow_consumers_total", Help: "Responses that were aborted because the viewer read too slowly."},
			func() float64 { return float64(v.server.Stats().SlowConsumers) }),
		prometheus.NewCounterFunc(prometheus.CounterOpts{Name: "segrelay_viewer_closed_handshakes_total",
			Help: "New connections that were closed because the CPU could not make their TLS handshakes in time."},
			func() float64 { return float64(v.server.Stats().ClosedHandshakes) }),
		prometheus.NewCounterFunc(prometheus.CounterOpts{Name: "segrelay_viewer_bytes_retransmitted_total", Help: "Bytes that TCP sent to viewers again after a loss."},
			func() float64 { return float64(v.server.Stats().BytesRetransmitted) }),
		prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: "segrelay_viewer_socket_bytes", Help: "Bytes in the viewers' sockets that are not yet acknowledged."},
			func() float64 { return float64(v.server.Stats().UnacknowledgedBytes) }),
		prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: "segrelay_viewer_connections", Help: "Open connections on the viewer port."},
			func() float64 { return float64(v.server.Stats().Connections) }),
		prometheus.CollectorFunc(v.collectIterations),
	}
}

var iterationDescription = prometheus.NewDesc("segrelay_viewer_loop_iteration_seconds",
	"Durations of the event loops' iterations, during which a loop notices no new request.", nil, nil)

func (v *viewerRole) collectIterations(metrics chan<- prometheus.Metric) {
	stats, buckets := v.server.Stats(), map[float64]uint64{}
	var totalCount uint64
	for index, count := range stats.IterationCounts {
		if totalCount += uint64(count); index < len(transport.IterationBounds) {
			buckets[transport.IterationBounds[index].Seconds()] = totalCount
		}
	}
	metrics <- prometheus.MustNewConstHistogram(iterationDescription, totalCount, stats.BusyTime.Seconds(), buckets)
}

// prepareReload reads the certificate again. Nothing changes until the caller calls apply.
func (v *viewerRole) prepareReload(cluster *config.Cluster, self config.Node) (apply func(), err error) {
	settings, certificate, err := loadViewerSettings(cluster, self)
	if err != nil {
		return nil, err
	}
	if (certificate == nil) != (v.certificate.Load() == nil) {
		return nil, errors.New("viewer.tls_cert: a change between HTTP and HTTPS requires a restart")
	}
	return func() {
		v.certificate.Store(certificate)
		v.handler.Configure(settings, time.Now())
	}, nil
}

// drain returns when the viewers have moved or ctx ends.
func (v *viewerRole) drain(ctx context.Context) {
	v.handler.Drain(ctx)
	ctx, cancel := context.WithTimeout(ctx, shutdownTimeout)
	defer cancel()
	_ = v.server.Shutdown(ctx) // After the timeout it closes the remaining connections, as intended.
}
