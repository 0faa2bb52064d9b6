package status

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/segrelay/segrelay/internal/origin"
	"github.com/segrelay/segrelay/internal/replication/lease"
	"github.com/segrelay/segrelay/internal/segment"
)

// mergeSources returns the sources of a stream that any origin knows. One has failed only if no origin hears it.
func (t *Tree) mergeSources(streamName string) []origin.Source {
	sources := map[string]origin.Source{}
	for _, node := range t.Nodes {
		if !node.Reporting || node.Ingest == nil {
			continue
		}
		index := slices.IndexFunc(node.Ingest.Streams, func(stream Stream) bool { return stream.Name == streamName })
		if index < 0 {
			continue
		}
		for _, source := range node.Ingest.Streams[index].Sources {
			if other := sources[source.Publisher]; !other.IsReporting || source.IsSupplying && !other.IsSupplying {
				sources[source.Publisher] = source
			}
		}
	}
	return slices.SortedFunc(maps.Values(sources), func(a, b origin.Source) int { return strings.Compare(a.Publisher, b.Publisher) })
}

// listSourceProblems names the failing encoders and publishers of a live stream.
func listSourceProblems(stream Stream, sources []origin.Source) (problems []Problem) {
	addProblem := func(severity Health, format string, arguments ...any) {
		problems = append(problems, Problem{Severity: severity, Message: "stream " + stream.Name + ": " + fmt.Sprintf(format, arguments...)})
	}
	writer, standbyCount := origin.Source{Publisher: segment.Epoch{Publisher: stream.Publisher}.GetPublisherID()}, 0
	for _, source := range sources {
		if source.Publisher == writer.Publisher {
			writer = source
		} else if source.IsSupplying {
			standbyCount++
		}
	}
	if writer.IsBehind() {
		addProblem(HealthCritical, "the active encoder at %s %s", nameSource(writer), describeCondition(writer.Condition))
	} else if stream.Deliveries.IsBehind() {
		addProblem(HealthCritical, "the upload from %s to the origins %s", nameSource(writer), describeCondition(stream.Deliveries))
	}
	for _, source := range sources {
		severity := HealthWarning
		if source.Publisher == writer.Publisher {
			severity = HealthCritical // Viewers lack the track.
		}
		for _, message := range source.TrackProblems {
			addProblem(severity, "%s: %s", nameSource(source), message)
		}
		if source.Publisher != writer.Publisher && source.IsSupplying && len(source.RenditionsWithoutMap) > 0 {
			addProblem(HealthCritical, "the standby encoder at %s cannot continue an fMP4 stream: it sends no initialization section in %s",
				nameSource(source), formatNames(source.RenditionsWithoutMap))
		}
		switch {
		case source.Publisher == writer.Publisher:
		case source.IsBehind():
			addProblem(HealthWarning, "the standby encoder at %s %s", nameSource(source), describeCondition(source.Condition))
		case standbyCount > 0:
		case source.IsReporting:
			addProblem(HealthCritical, "no standby: the encoder at %s has stopped", nameSource(source))
		default:
			addProblem(HealthCritical, "no standby: %s is not reporting", nameSource(source))
		}
	}
	return problems
}

func nameSource(source origin.Source) string {
	if source.Host == "" {
		return "publisher " + source.Publisher
	}
	return fmt.Sprintf("publisher %s on %q", source.Publisher, source.Host)
}

func describeCondition(condition lease.Condition) string {
	var clauses []string
	if len(condition.Stopped) > 0 {
		clauses = append(clauses, "has stopped in "+formatNames(condition.Stopped))
	}
	if len(condition.Slow) > 0 {
		clauses = append(clauses, "is slower than real time in "+formatNames(condition.Slow))
	}
	return strings.Join(clauses, ", and ")
}
