package main

import (
	"fmt"
	"io"
	"slices"

	"github.com/segrelay/segrelay/bench/internal/plot"
)

// summarizeScenario prints each metric's runs, medians and ratios, and returns
// one panel per metric. servers[0] is the one that the others are compared with.
// A failed run stays in the figures and is flagged.
func summarizeScenario(output io.Writer, current scenario, servers []server, outcomes map[string][]result) []plot.Panel {
	var panels []plot.Panel
	for _, figure := range current.metrics {
		panel := plot.Panel{Title: current.name + ": " + figure.title}
		fmt.Fprintf(output, "\n%s\n", panel.Title)
		var ownMedian, bestAdvantage float64
		var bestPeer string
		for index, target := range servers {
			var values []float64
			var notes string
			for _, outcome := range outcomes[target.getName()] {
				if values = append(values, figure.read(outcome)); outcome.Failure != "" {
					notes += "  (a run failed)"
				}
				if current.searchesCapacity && outcome.Viewers == maxViewerCount {
					notes += "  (search limit)"
				}
			}
			if len(values) == 0 {
				continue
			}
			sorted := slices.Sorted(slices.Values(values))
			median := sorted[len(sorted)/2]
			panel.Bars = append(panel.Bars, plot.Bar{Label: target.getName(), Values: sorted, Highlighted: index == 0})
			if index == 0 {
				ownMedian = median
			}
			advantage := median / ownMedian
			if figure.higherIsBetter {
				advantage = ownMedian / median
			}
			if _, isPeer := target.(peer); isPeer && (bestPeer == "" || advantage < bestAdvantage) {
				bestPeer, bestAdvantage = target.getName(), advantage
			}
			fmt.Fprintf(output, "  %-22s median %8.1f  ratio %5.2f  runs %.1f%s\n", target.getName(), median, advantage, values, notes)
		}
		if bestPeer != "" {
			fmt.Fprintf(output, "  segrelay's advantage over the best peer, %s: %.2fx\n", bestPeer, bestAdvantage)
		}
		panels = append(panels, panel)
	}
	return panels
}
