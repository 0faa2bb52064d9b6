package peer

import (
	"encoding/json"
	"io"
	"strconv"
	"strings"
	"testing"
)

func TestSummariesBeyondTheLineLimitArriveInOneReport(t *testing.T) {
	expected, status := Report{IsParent: true}, json.RawMessage(strconv.Quote(strings.Repeat("x", 40_000)))
	for index := range 900 {
		expected.Summaries = append(expected.Summaries, Summary{Name: strconv.Itoa(index), Status: status})
	}
	reader, writer := io.Pipe()
	link := &Link{options: LinkOptions{BuildReport: func() Report { return expected }}}
	go link.writeReports(t.Context(), writer)
	var actual Report
	err := readReports(reader, func(report Report) {
		actual = report
		reader.Close()
	})
	if len(actual.Summaries) != len(expected.Summaries) || !actual.IsParent {
		t.Errorf("expected a child's report with %d summaries, got %d and %v", len(expected.Summaries), len(actual.Summaries), err)
	}
}
