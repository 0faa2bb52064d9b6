package main

import (
	"fmt"
	"io"
	"slices"

	"github.com/segrelay/segrelay/bench/internal/plot"
)

// summarizeScenario prints each metric's runs, medians and ratios, and adds them
// to panels, which has one per group and metric. servers[0] is the one that the others are compared with.
// A failed run stays in the figures and is flagged.
func summarizeScenario(output io.Writer, panels []plot.Panel, current scenario, servers []server, outcomes map[string][]result) []plot.Panel {
	for _, figure := range current.metrics {
		title := current.group + ": " + figure.title
		panelIndex := slices.IndexFunc(panels, func(panel plot.Panel) bool { return panel.Title == title })
		if panelIndex < 0 {
			panelIndex, panels = len(panels), append(panels, plot.Panel{Title: title})
		}
		panel := &panels[panelIndex]
		fmt.Fprintf(output, "\n%s: %s\n", current.name, figure.title)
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
			label := target.getName()
			if current.relayOnly {
				label += ", " + current.name
			}
			panel.Bars = append(panel.Bars, plot.Bar{Label: label, Values: sorted, Highlighted: index == 0})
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
	}
	return panels
}
