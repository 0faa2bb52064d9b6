package admin

import (
	dto "github.com/prometheus/client_model/go"
)

// Metrics is one scrape of a node, by metric name.
type Metrics map[string]*dto.MetricFamily

// IndexMetrics returns families by name.
func IndexMetrics(families []*dto.MetricFamily) Metrics {
	metrics := make(Metrics, len(families))
	for _, family := range families {
		metrics[family.GetName()] = family
	}
	return metrics
}

// Sum adds the counters and gauges called name that have every label of labelPairs
// (name, value, name, value...). A histogram contributes its sample count.
// A metric that is absent sums to 0.
func (m Metrics) Sum(name string, labelPairs ...string) float64 {
	total := 0.0
	for _, metric := range m[name].GetMetric() {
		matchCount := 0
		for _, label := range metric.GetLabel() {
			for index := 0; index+1 < len(labelPairs); index += 2 {
				if label.GetName() == labelPairs[index] && label.GetValue() == labelPairs[index+1] {
					matchCount++
				}
			}
		}
		if matchCount == len(labelPairs)/2 {
			total += metric.GetCounter().GetValue() + metric.GetGauge().GetValue() + float64(metric.GetHistogram().GetSampleCount())
		}
	}
	return total
}

// SumObservations adds the observed values of the histograms called name.
func (m Metrics) SumObservations(name string) float64 {
	total := 0.0
	for _, metric := range m[name].GetMetric() {
		total += metric.GetHistogram().GetSampleSum()
	}
	return total
}
