package publisher

import (
	"math"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/segrelay/segrelay/internal/publisher/spool"
	"github.com/segrelay/segrelay/internal/segment"
)

const metricPrefix = "segrelay_publisher_"

type metrics struct {
	uploads, uploadedBytes   prometheus.Counter
	rejectedUploads, records *prometheus.CounterVec
	discontinuities          prometheus.Counter
	sealDelay                prometheus.Histogram
}

func newMetrics(registerer prometheus.Registerer, getStatus func() Status) *metrics {
	factory := promauto.With(registerer)
	describe := func(name, help string) prometheus.CounterOpts {
		return prometheus.CounterOpts{Name: metricPrefix + name, Help: help}
	}
	created := &metrics{
		uploads:         factory.NewCounter(describe("uploads_total", "Encoder uploads that were accepted.")),
		uploadedBytes:   factory.NewCounter(describe("uploaded_bytes_total", "Body bytes of the accepted encoder uploads.")),
		rejectedUploads: factory.NewCounterVec(describe("rejected_uploads_total", "Encoder uploads that were refused, by reason."), []string{"reason"}),
		records:         factory.NewCounterVec(describe("records_total", "Records sealed and spooled, by kind: media, gap or end."), []string{"kind"}),
		discontinuities: factory.NewCounter(describe("discontinuities_total", "Records that start a discontinuity, summed over renditions.")),
		sealDelay: factory.NewHistogram(prometheus.HistogramOpts{
			Name: metricPrefix + "seal_delay_seconds", Help: "Time from the start of a segment's upload until it is spooled and queued for the origins.",
			Buckets: prometheus.ExponentialBuckets(0.001, 2, 14),
		}),
	}
	// A series that starts at 0 lets rate() see its first increase.
	for _, label := range []reason{reasonInvalidName, reasonUnauthorized, reasonTooLarge, reasonTruncated, reasonMalformed, reasonUnsupported, reasonOverload} {
		created.rejectedUploads.WithLabelValues(string(label))
	}
	for _, kind := range []segment.Kind{segment.KindMedia, segment.KindGap, segment.KindEnd} {
		created.records.WithLabelValues(string(kind))
	}
	registerer.MustRegister(newStatusCollector(getStatus))
	return created
}

func (m *metrics) observeRecord(record *segment.Record) {
	m.records.WithLabelValues(string(record.Kind)).Inc()
	if record.Discontinuity {
		m.discontinuities.Inc()
	}
	if record.Kind == segment.KindMedia {
		m.sealDelay.Observe(time.Since(record.IngestedAt).Seconds())
	}
}

// newStatusCollector exports the status as gauges, so that a stream's series end with the stream.
func newStatusCollector(getStatus func() Status) prometheus.Collector {
	describe := func(name, help string, labels ...string) *prometheus.Desc {
		return prometheus.NewDesc(metricPrefix+name, help, labels, nil)
	}
	active := describe("stream_active", "1 if this publisher holds the stream's epoch, 0 if it is the standby.", "stream")
	encoderLive := describe("encoder_live", "1 if the encoder supplied a complete segment within three target durations.", "stream")
	unsaved := describe("unsaved_segments", "Greatest number of MSNs by which a rendition's saved MSN trails its sealed MSN; +Inf before the first is saved.", "stream")
	reachable := describe("origin_reachable", "1 if the origin answers this publisher.", "origin")
	return prometheus.CollectorFunc(func(output chan<- prometheus.Metric) {
		sendFlag := func(description *prometheus.Desc, isSet bool, label string) {
			value := 0.0
			if isSet {
				value = 1
			}
			output <- prometheus.MustNewConstMetric(description, prometheus.GaugeValue, value, label)
		}
		status := getStatus()
		for name, stream := range status.Streams {
			sendFlag(active, stream.Role == spool.RoleActive, name)
			sendFlag(encoderLive, stream.EncoderLive, name)
			output <- prometheus.MustNewConstMetric(unsaved, prometheus.GaugeValue, countUnsaved(stream), name)
		}
		for _, origin := range status.Origins {
			sendFlag(reachable, origin.Reachable, origin.Name)
		}
	})
}

func countUnsaved(stream StreamStatus) float64 {
	count := 0.0
	for _, rendition := range stream.Renditions {
		switch {
		case rendition.SealedMSN == nil:
		case rendition.SavedMSN == nil:
			return math.Inf(1)
		default:
			count = max(count, float64(*rendition.SealedMSN)-float64(*rendition.SavedMSN))
		}
	}
	return count
}
