package origin

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	uploads *prometheus.CounterVec
	retries *prometheus.CounterVec
	repairs prometheus.Counter
	grants  prometheus.Counter
}

func registerMetrics(o *Origin) metrics {
	factory := promauto.With(o.options.Registerer)
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "segrelay_origin_unsaved_segments", Help: "Listed segments that are not fsynced on two origins. Always 0 with one origin.",
	}, func() float64 { return float64(o.GetStatus().UnsavedSegments) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "segrelay_origin_disk_failing", Help: "1 if the latest write to the data directory failed, otherwise 0.",
	}, func() float64 {
		if o.disk.Err() != nil {
			return 1
		}
		return 0
	})
	factory.NewCounterFunc(prometheus.CounterOpts{
		Name: "segrelay_origin_damaged_files_total", Help: "Segment files that failed verification at the start and were deleted.",
	}, func() float64 { return float64(o.disk.CountDamaged()) })
	return metrics{
		uploads: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "segrelay_origin_uploads_total", Help: "Uploads from publishers, by outcome: stored, obsolete, conflict, over_budget, missing_parts, fenced, unavailable or invalid.",
		}, []string{"outcome"}),
		retries: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "segrelay_upstream_retries_total", Help: "Copies from a neighbor that began and failed, by the neighbor's failure.",
		}, []string{"reason"}),
		repairs: factory.NewCounter(prometheus.CounterOpts{
			Name: "segrelay_origin_repairs_total", Help: "Segments copied from the other origin or the tier below."}),
		grants: factory.NewCounter(prometheus.CounterOpts{
			Name: "segrelay_origin_grants_total", Help: "Epochs granted to publishers."}),
	}
}
