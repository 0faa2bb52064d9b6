package node

import (
	"context"
	"crypto/tls"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/segrelay/segrelay/internal/admin"
	"github.com/segrelay/segrelay/internal/status"
	"github.com/segrelay/segrelay/internal/tick"
)

const sampleInterval = 2 * time.Second

// monitor samples a node's metrics for its status.Report.
type monitor struct {
	node *Node
	// scrapeRegistry holds the metrics that sampling does not read, so only a scrape pays for them.
	scrapeRegistry *prometheus.Registry

	mu          sync.Mutex
	rates       status.RateTracker
	ingest      status.IngestTracker
	reloadError string
	// certificateExpiry is the earlier expiry of the peer certificate and the viewer certificate.
	certificateExpiry time.Time
}

func newMonitor(n *Node) *monitor {
	m := &monitor{node: n, scrapeRegistry: prometheus.NewRegistry()}
	m.recordLoad(nil)
	m.registerMetrics()
	n.runUntilClose(func(ctx context.Context) {
		m.sample()
		tick.Repeat(ctx, sampleInterval, func(time.Time) { m.sample() })
	})
	return m
}

func (m *monitor) registerMetrics() {
	m.scrapeRegistry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	factory := promauto.With(m.scrapeRegistry)
	factory.NewGauge(prometheus.GaugeOpts{
		Name: "segrelay_node_info", Help: "Always 1. The labels identify the node.",
		ConstLabels: prometheus.Labels{"name": m.node.self.Name, "tier": string(m.node.self.Tier), "version": m.node.options.Version},
	}).Set(1)
	addFlag := func(name, help string, isSet func() bool) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 {
			if isSet() {
				return 1
			}
			return 0
		})
	}
	addFlag("segrelay_ready", "1 if /readyz succeeds, otherwise 0.", func() bool { return m.node.CheckReady() == nil })
	addFlag("segrelay_reload_failed", "1 if the last reload failed, otherwise 0.", func() bool { return m.getSample().ReloadError != "" })
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "segrelay_certificate_expiry_timestamp_seconds", Help: "Unix time at which the first of the node's certificates expires.",
	}, func() float64 {
		m.mu.Lock()
		defer m.mu.Unlock()
		return float64(m.certificateExpiry.Unix())
	})
	if m.node.origin != nil {
		factory.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "segrelay_stalled_streams", Help: "Streams that have not ended and had no new segment for three target durations.",
		}, func() float64 { return float64(m.sampleIngest(time.Now()).CountStalledStreams()) })
		factory.NewCounterFunc(prometheus.CounterOpts{
			Name: "segrelay_reported_rejected_uploads_total", Help: "Uploads that this origin and the publishers have rejected while it ran.",
		}, func() float64 { return float64(m.node.origin.CountRejectedUploads()) })
	}
}

// recordLoad notes the outcome of the start or of a reload.
func (m *monitor) recordLoad(loadError error) {
	expiry := m.node.bundle.NotAfter()
	viewer := m.node.cluster.Load().GetViewer(m.node.self)
	if certificate, err := tls.LoadX509KeyPair(string(viewer.TLSCert), string(viewer.TLSKey)); err == nil && certificate.Leaf.NotAfter.Before(expiry) {
		expiry = certificate.Leaf.NotAfter
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if loadError != nil {
		m.reloadError, _, _ = strings.Cut(loadError.Error(), "\n")
		return
	}
	m.reloadError, m.certificateExpiry = "", expiry
}

func (m *monitor) sample() {
	families, _ := m.node.registry.Gather() // On an error, Gather still returns the consistent metrics.
	metrics, now := admin.IndexMetrics(families), time.Now()
	if m.node.origin != nil {
		m.sampleIngest(now)
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.rates.Observe(now, status.Totals{
		BytesSent:    metrics.Sum("segrelay_viewer_bytes_sent_total") + metrics.Sum("segrelay_peer_segment_bytes_sent_total"),
		DelaySeconds: metrics.SumObservations("segrelay_ingest_delay_seconds"),
		DelayCount:   metrics.Sum("segrelay_ingest_delay_seconds"),
		JoinsRefused: metrics.Sum("segrelay_joins_refused_total"),
		Failovers:    metrics.Sum("segrelay_failovers_total"),
	})
}

// getSample returns a report with only the monitor's fields set.
func (m *monitor) getSample() status.Report {
	m.mu.Lock()
	defer m.mu.Unlock()
	report := m.rates.Report
	report.ReloadError, report.CertificateDays = m.reloadError, status.CountDaysUntil(m.certificateExpiry)
	return report
}

// publisherReconnectTimeout covers a publisher's failing request to an origin that was down, its reconnect, and its next report to the other.
const publisherReconnectTimeout = 10 * time.Second

// sampleIngest may be called only on an origin.
func (m *monitor) sampleIngest(now time.Time) *status.Ingest {
	origin, publishers := m.node.origin.GetStatus(), m.node.origin.ListPublisherSettings()
	sources, deliveries := m.node.origin.ListSources()
	m.mu.Lock()
	defer m.mu.Unlock()
	ingest := m.ingest.Observe(now, status.ListHeads(m.node.store), origin.RejectedUploads-origin.PublisherRejections)
	ingest.AddPublisherRejections(origin)
	ingest.UnsavedSegments, ingest.DiskError = origin.UnsavedSegments, origin.DiskError
	ingest.PublisherReloadError, ingest.Publishers = origin.PublisherReloadError, publishers
	ingest.HasJustStarted = now.Sub(m.node.startedAt) < publisherReconnectTimeout
	for index, stream := range ingest.Streams {
		ingest.Streams[index].Sources, ingest.Streams[index].Deliveries = sources[stream.Name], deliveries[stream.Name]
	}
	return ingest
}
