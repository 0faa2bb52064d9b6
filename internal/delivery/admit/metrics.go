package admit

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/segrelay/segrelay/internal/admission"
	"github.com/segrelay/segrelay/internal/routing"
)

// statusPeriod is the interval that Status's egress rate and delay describe.
const statusPeriod = 2 * time.Second

// Status is a snapshot of the viewer side of a node.
type Status struct {
	admission.Status
	JoinsRefused        int64 `json:"joins_refused"`
	EgressBitsPerSecond int64 `json:"egress_bits_per_second"`
	// DeliveryDelay is the recent mean time from a segment's ingest until a viewer's socket accepted its last byte.
	DeliveryDelay time.Duration `json:"delivery_delay_ns"`
}

type metrics struct {
	collectors       []prometheus.Collector
	joins, transfers prometheus.Counter
	cdnBytes         prometheus.Counter
	latencyFallbacks prometheus.Counter
	refusedJoinCount atomic.Int64
	delay            prometheus.Histogram

	// Only Tick uses the totals of the present period.
	periodStartedAt time.Time
	periodStartSent int64
	delaySum        time.Duration
	delayCount      int

	mu             sync.Mutex
	previousPeriod Status
}

func newMetrics(stage *Stage) *metrics {
	m := &metrics{
		joins: prometheus.NewCounter(prometheus.CounterOpts{Name: "segrelay_joins_total", Help: "New viewers that were admitted."}),
		transfers: prometheus.NewCounter(prometheus.CounterOpts{Name: "segrelay_viewer_transfers_total",
			Help: "Valid session tokens that this node did not know, mostly from another edge."}),
		latencyFallbacks: prometheus.NewCounter(prometheus.CounterOpts{Name: "segrelay_latency_fallbacks_total",
			Help: "Joins that asked for parts and got whole segments, because the node is nearly full."}),
		cdnBytes: prometheus.NewCounter(prometheus.CounterOpts{Name: "segrelay_cdn_bytes_total", Help: "Bytes of the playlists and files that were served under /cdn/."}),
		delay: prometheus.NewHistogram(prometheus.HistogramOpts{Name: "segrelay_delivery_delay_seconds",
			Help:    "Time from the start of a segment's upload until a viewer's socket accepted its last byte, for viewers at the live edge. Includes the offset between the publisher's clock and this node's.",
			Buckets: []float64{0.025, 0.05, 0.1, 0.25, 0.5, 0.75, 1, 1.5, 2, 4, 6}}),
	}
	newGauge := func(name, help string, read func(Status) float64) prometheus.Collector {
		return prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 { return read(stage.GetStatus(time.Now())) })
	}
	m.collectors = []prometheus.Collector{m.joins, m.transfers, m.latencyFallbacks, m.cdnBytes, m.delay,
		prometheus.NewCounterFunc(prometheus.CounterOpts{Name: "segrelay_joins_refused_total", Help: "Joins that got 503 because no edge had room."},
			func() float64 { return float64(m.refusedJoinCount.Load()) }),
		newGauge("segrelay_viewers", "Sessions that fetched a segment or joined recently.", func(s Status) float64 { return float64(s.Viewers) }),
		newGauge("segrelay_join_headroom", "Further joins that the node expects to admit. 100000 means that it knows of no limit.", func(s Status) float64 { return float64(s.Headroom) }),
		newGauge("segrelay_viewer_utilization_ratio", "Reserved share of the CPU's or the link's measured capacity, whichever is greater.", func(s Status) float64 { return s.Utilization }),
		newGauge("segrelay_late", "1 while the node cannot keep up with its viewers.", func(s Status) float64 {
			if s.IsLate {
				return 1
			}
			return 0
		}),
		newGauge("segrelay_viewer_link_bits_per_second", "Measured capacity of the link to the viewers. 0 means that it has not been saturated.", func(s Status) float64 { return float64(s.LinkBitsPerSecond) }),
		newGauge("segrelay_viewer_demand_bits_per_second", "Sum of the peak bit rates that the viewers have reserved.", func(s Status) float64 { return float64(s.DemandBitsPerSecond) }),
	}
	return m
}

func (m *metrics) observeDelay(delay time.Duration) {
	m.delay.Observe(delay.Seconds())
	m.delaySum += delay
	m.delayCount++
}

func (m *metrics) tick(now time.Time, usage admission.Usage) {
	elapsed := now.Sub(m.periodStartedAt)
	if elapsed < statusPeriod {
		return
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.previousPeriod.EgressBitsPerSecond = int64(8 * float64(usage.BytesSent-m.periodStartSent) / elapsed.Seconds())
	m.previousPeriod.DeliveryDelay = m.delaySum / time.Duration(max(m.delayCount, 1))
	m.periodStartedAt, m.periodStartSent, m.delaySum, m.delayCount = now, usage.BytesSent, 0, 0
}

// ListCollectors returns the stage's Prometheus metrics.
func (s *Stage) ListCollectors() []prometheus.Collector { return s.metrics.collectors }

// GetStatus returns the present state.
func (s *Stage) GetStatus(now time.Time) Status {
	s.metrics.mu.Lock()
	status := s.metrics.previousPeriod
	s.metrics.mu.Unlock()
	status.Status, status.JoinsRefused = s.Controller.GetStatus(), s.metrics.refusedJoinCount.Load()
	status.Headroom = s.Fleet.LimitJoinRoom(routing.Load{Viewers: status.Viewers, JoinRoom: status.Headroom})
	return status
}
