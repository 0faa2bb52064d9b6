package node

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// counters exist on every tier, whichever part increments them.
type counters struct {
	fetches, failovers prometheus.Counter
}

func (n *Node) registerMetrics() {
	n.registry = prometheus.NewRegistry()
	factory := promauto.With(n.registry)
	n.counters.fetches = factory.NewCounter(prometheus.CounterOpts{
		Name: "segrelay_upstream_fetches_total", Help: "Segment bodies that this node began to receive from other nodes."})
	n.counters.failovers = factory.NewCounter(prometheus.CounterOpts{
		Name: "segrelay_failovers_total", Help: "Switches away from a failed parent."})
	factory.NewCounterFunc(prometheus.CounterOpts{
		Name: "segrelay_segments_stored_total", Help: "Verified segments that this node has stored.",
	}, func() float64 { return float64(n.store.StoredCount()) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "segrelay_cache_bytes", Help: "Bytes of the segments that this node holds.",
	}, func() float64 { return float64(n.store.ByteCount()) })
}
