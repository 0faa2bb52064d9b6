package status

import (
	"cmp"
	"fmt"
	"io"
	"strconv"
	"strings"
	"text/tabwriter"
	"unicode"
)

// The limits that keep the text of a large cluster on one screen.
const (
	maxPrintedProblems = 12
	maxPrintedNodes    = 16
)

// WriteText writes the problems, the tiers, the streams and, in a small cluster, the nodes.
// With printAll it omits nothing.
func (t *Tree) WriteText(output io.Writer, printAll bool) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	writeRow := func(cells ...any) {
		texts := make([]string, len(cells))
		for index, cell := range cells {
			texts[index] = replaceControlCharacters(fmt.Sprint(cell))
		}
		fmt.Fprintln(table, strings.Join(texts, "\t"))
	}
	if len(t.Problems) == 0 {
		writeRow("No problems.")
	}
	for index, problem := range t.Problems {
		if index == maxPrintedProblems && !printAll {
			writeRow("", fmt.Sprintf("%d more problems; --all prints them", len(t.Problems)-index))
			break
		}
		writeRow(strings.ToUpper(string(problem.Severity)), problem.Message)
	}

	writeRow()
	writeRow("TIER", "READY", "ON FALLBACK", "VIEWERS", "HEADROOM", "EGRESS", "MEDIAN DELAY", "MAX DELAY")
	for _, tier := range t.Tiers {
		writeRow(tier.Tier, fmt.Sprintf("%d/%d", tier.ReadyCount, tier.NodeCount), tier.OnFallbackCount, tier.Viewers, formatHeadroom(tier.Headroom),
			formatRate(tier.EgressKbps), formatDelay(tier.MedianDelayMilliseconds), formatDelay(tier.MaxDelayMilliseconds))
	}

	t.writeZones(writeRow)

	writeRow()
	if len(t.Streams) == 0 {
		writeRow("No streams.")
	} else {
		writeRow("STREAM", "STATE", "RENDITIONS", "NEWEST MSN", "PUBLISHER")
	}
	for _, stream := range t.Streams {
		writeRow(stream.Name, stream.State, stream.RenditionCount, stream.NewestMSN, stream.Publisher)
	}
	writeRow(fmt.Sprintf("Unsaved segments: %d. Rejected uploads: %d.", t.UnsavedSegments, t.RejectedUploads))

	if printAll || len(t.Nodes) <= maxPrintedNodes {
		writeRow()
		writeRow("NODE", "HEALTH", "PARENT", "VIEWERS", "HEADROOM", "EGRESS", "DELAY", "FAILOVERS")
		for _, node := range t.Nodes {
			if !node.Reporting {
				writeRow(node.Name, node.Health, "-", "-", "-", "-", "-", "-")
				continue
			}
			writeRow(node.Name, node.Health, cmp.Or(node.Parent, "-"), node.Viewers, formatHeadroom(node.Headroom),
				formatRate(node.EgressKbps), formatDelay(node.DelayMilliseconds), node.FailoverCount)
		}
	}
	return table.Flush()
}

// replaceControlCharacters keeps text from other machines from moving the terminal's cursor.
func replaceControlCharacters(text string) string {
	return strings.Map(func(character rune) rune {
		if unicode.IsControl(character) {
			return ' '
		}
		return character
	}, text)
}

func formatHeadroom(headroom *int) string {
	if headroom == nil {
		return "-"
	}
	return strconv.Itoa(*headroom)
}

func formatDelay(milliseconds *int64) string {
	if milliseconds == nil {
		return "-"
	}
	return fmt.Sprintf("%d ms", *milliseconds)
}

func formatRate(kbps int64) string {
	value, units := float64(kbps)/1000, []string{"Mbps", "Gbps", "Tbps"}
	for value >= 1000 && len(units) > 1 {
		value, units = value/1000, units[1:]
	}
	return fmt.Sprintf("%.1f %s", value, units[0])
}
