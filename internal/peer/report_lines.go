package peer

import (
	"encoding/json"
	"io"
)

// maxReportLineCount bounds the lines whose summaries a receiver joins.
const maxReportLineCount = 32

// writeReport writes report as one line, or divides its summaries among several if it exceeds maxWatchLineBytes.
func writeReport(writer io.Writer, report Report) error {
	line, err := json.Marshal(report)
	if err != nil {
		return err
	}
	if len(line) < maxWatchLineBytes || len(report.Summaries) < 2 {
		_, err = writer.Write(append(line, '\n'))
		return err
	}
	first, middle := report, len(report.Summaries)/2
	first.Summaries, first.Topics, first.HasMoreSummaries = report.Summaries[:middle], nil, true
	if err := writeReport(writer, first); err != nil {
		return err
	}
	report.Summaries = report.Summaries[middle:]
	return writeReport(writer, report)
}

// joinReportLines returns a function that takes the lines of writeReport, and passes each whole report to handle.
func joinReportLines(handle func(Report)) func(Report) {
	var summaries []Summary
	lineCount := 0
	return func(report Report) {
		summaries, lineCount = append(summaries, report.Summaries...), lineCount+1
		if !report.HasMoreSummaries || lineCount == maxReportLineCount {
			report.Summaries, summaries, lineCount = summaries, nil, 0
			handle(report)
		}
	}
}
