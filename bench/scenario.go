package main

import (
	"context"
	"time"
)

const (
	// capacityDelay is the p99 delivery delay at which capacity is measured.
	capacityDelay = time.Second
	// maxViewerCount leaves room below the common limit of 20,000 open files.
	maxViewerCount = 19000
)

// scenario is one comparison.
type scenario struct {
	// group is the name that selects the scenario on the command line.
	group, name string
	trial       trial
	// searchesCapacity varies trial.viewerCount to find the most that a server sustains.
	searchesCapacity bool
	// relayOnly omits the peers.
	relayOnly bool
	metrics   []metric
}

// metric is a figure that is compared between servers.
type metric struct {
	title          string
	higherIsBetter bool
	read           func(result) float64
}

func listScenarios(base trial, memoryDuration time.Duration) []scenario {
	cpu := metric{title: "core µs per viewer-second", read: func(r result) float64 { return r.EdgeCoreCPU }}
	delay := metric{title: "p99 delay, ms", read: func(r result) float64 { return convertToMilliseconds(r.Delay.Quantile(0.99)) }}
	median := metric{title: "p50 delay, ms", read: func(r result) float64 { return convertToMilliseconds(r.Delay.Quantile(0.5)) }}
	listing := metric{title: "p99 upload to listing, ms", read: func(r result) float64 { return convertToMilliseconds(r.ListingDelay.Quantile(0.99)) }}
	memory := metric{title: "final memory, MB", read: func(r result) float64 { return r.MemoryMB[len(r.MemoryMB)-1] }}
	viewers := metric{title: "most viewers at p99 ≤ 1 s", higherIsBetter: true, read: func(r result) float64 { return float64(r.Viewers) }}
	vary := func(edit func(*trial)) trial {
		varied := base
		edit(&varied)
		return varied
	}
	usual := []metric{cpu, delay}
	scaleViewers := func(name string, count int) scenario {
		return scenario{group: "viewers", name: name, relayOnly: true, metrics: usual, trial: vary(func(t *trial) { t.viewerCount = count })}
	}
	scaleCores := func(name string, count int) scenario {
		return scenario{group: "cores", name: name, relayOnly: true, metrics: usual, trial: vary(func(t *trial) { t.edgeCores, t.viewerCount = count, 2000*count })}
	}
	onHousehold := vary(func(t *trial) { t.protocol = household })
	return []scenario{
		{group: "household", name: "household", metrics: []metric{cpu, median, delay}, trial: onHousehold},
		{group: "lines", name: "lines alone", relayOnly: true, metrics: []metric{median, delay}, trial: vary(func(t *trial) { t.protocol, t.linesAlone = household, true })},
		{group: "household-capacity", name: "household capacity", searchesCapacity: true, metrics: []metric{viewers}, trial: onHousehold},
		{group: "plain", name: "plain", metrics: usual, trial: base},
		{group: "tiers", name: "tiers", metrics: usual, trial: vary(func(t *trial) { t.allTiers = true })},
		// With few viewers, no playlist response waits behind a burst. The peers
		// list a segment before they hold it, so only the delay compares like with like.
		{group: "upload", name: "upload", metrics: []metric{listing, delay}, trial: vary(func(t *trial) { t.allTiers, t.sharedUpstream, t.viewerCount = true, true, 20 })},
		{group: "tls", name: "tls", metrics: usual, trial: vary(func(t *trial) { t.protocol = tlsHTTP1 })},
		{group: "http2", name: "http2", metrics: usual, trial: vary(func(t *trial) { t.protocol = tlsHTTP2 })},
		{group: "uneven", name: "uneven", metrics: usual, trial: vary(func(t *trial) { t.uneven = true })},
		{group: "generator", name: "half generator", metrics: usual, trial: vary(func(t *trial) { t.halvedGenerator = true })},
		scaleViewers("1300 viewers", 1300), scaleViewers("4000 viewers", 4000), scaleViewers("13000 viewers", 13000),
		scaleCores("1 core", 1), scaleCores("2 cores", 2), scaleCores("4 cores", 4), scaleCores("8 cores", 8),
		{group: "memory", name: "memory", relayOnly: true, metrics: []metric{memory}, trial: vary(func(t *trial) { t.protocol, t.duration, t.samplesSockets = household, memoryDuration, true })},
		{group: "capacity", name: "capacity", searchesCapacity: true, metrics: []metric{viewers}, trial: vary(func(t *trial) { t.viewerCount = 2000 * t.edgeCores })},
	}
}

// searchCapacity returns the run with the most viewers that passes within
// capacityDelay, to within 10%. It starts at viewerCount and changes it by the
// factor step until it has a passing and a failing run. The result has no
// viewers if none passes.
func searchCapacity(ctx context.Context, viewerCount int, step float64, measure func(viewerCount int) (result, error)) (result, error) {
	var best result
	failedCount := 0
	for ctx.Err() == nil {
		measured, err := measure(viewerCount)
		if err != nil {
			return best, err
		}
		if measured.Failure == "" && measured.Delay.Quantile(0.99) <= capacityDelay {
			best = measured
		} else {
			failedCount = viewerCount
		}
		switch {
		case best.Viewers == maxViewerCount, failedCount > 0 && failedCount <= max(best.Viewers*11/10, 100):
			return best, nil
		case failedCount == 0:
			viewerCount = min(int(float64(viewerCount)*step), maxViewerCount)
		case best.Viewers == 0:
			viewerCount = int(float64(viewerCount) / step)
		default:
			viewerCount = (best.Viewers + failedCount) / 2
		}
	}
	return best, ctx.Err()
}
