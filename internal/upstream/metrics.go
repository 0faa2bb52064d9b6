package upstream

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/segrelay/segrelay/internal/failover"
)

type metrics struct {
	switches               *prometheus.CounterVec
	retries                *prometheus.CounterVec
	failovers              prometheus.Counter
	ingestDelay, partDelay prometheus.Histogram
}

func newMetrics(registerer prometheus.Registerer, failovers prometheus.Counter) *metrics {
	factory := promauto.With(registerer)
	return &metrics{
		failovers: failovers,
		switches: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "segrelay_parent_switches_total", Help: "Changes of parent, planned or not, by reason.",
		}, []string{"reason"}),
		retries: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "segrelay_upstream_retries_total", Help: "Upstream requests that failed and are repeated, by the parent's failure.",
		}, []string{"reason"}),
		ingestDelay: RegisterIngestDelay(registerer),
		partDelay: factory.NewHistogram(prometheus.HistogramOpts{
			Name:    "segrelay_part_ingest_delay_seconds",
			Help:    "Time from the start of the encoder's upload until this node held the part. Includes the offset between the two clocks.",
			Buckets: []float64{.01, .02, .03, .04, .05, .06, .07, .08, .09, .1, .125, .15, .2, .3, .5, 1},
		}),
	}
}

// RegisterIngestDelay registers the histogram of segment delays, which origins keep too.
func RegisterIngestDelay(registerer prometheus.Registerer) prometheus.Histogram {
	return promauto.With(registerer).NewHistogram(prometheus.HistogramOpts{
		Name:    "segrelay_ingest_delay_seconds",
		Help:    "Time from the start of the encoder's upload until this node held the segment. Includes the offset between the two clocks.",
		Buckets: []float64{.005, .01, .015, .02, .03, .04, .05, .075, .1, .125, .15, .2, .25, .3, .4, .5, .75, 1, 1.5, 2, 3, 6},
	})
}

func (m *metrics) countSwitch(reason failover.Reason) {
	m.switches.WithLabelValues(string(reason)).Inc()
	if reason.IsFailure() {
		m.failovers.Inc()
	}
}
