package node

import (
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/audience"
	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/diskstore"
	"github.com/segrelay/segrelay/internal/testutil"
)

func TestReleasedHistoryIsKeptAndCopiedButNotRewrittenWithEachChange(t *testing.T) {
	t.Parallel()
	const pointCount, maxRewrittenBytes = 2000, 1000
	history := audience.Figures{}
	for index := range pointCount {
		counted := audience.StreamReport{CounterID: "a", Totals: audience.Totals{Sessions: index + 1}}
		history.AddReports([]audience.Report{{Streams: map[string]audience.StreamReport{"final": counted, "studio": counted}}},
			time.Now().Add(time.Duration(index-pointCount)*10*time.Second))
	}
	files, directory := createClusterFiles(t, config.TierSizes{Origins: 2}), t.TempDir()
	path := filepath.Join(directory, "audience", "v1", "figures.json")
	content, err := diskstore.EncodeChecksummed(history)
	testutil.Must(t, err)
	testutil.Must(t, os.MkdirAll(filepath.Dir(path), 0o700))
	testutil.Must(t, os.WriteFile(path, content, 0o600))

	startNodeInProcess(t, files, "origin-1", directory).Close()
	origin := startNodeInProcess(t, files, "origin-1", directory)
	recordJoin(origin)
	origin.audience.Tick(time.Now())
	origin.audience.Counter.AddReports()
	summarizeStreams := func(node *Node) (summaries []audience.Summary) {
		for _, stream := range []string{"final", "studio"} {
			summaries = append(summaries, node.audience.Counter.CopyFigures(stream).Summarize(stream, time.Time{}))
		}
		return summaries
	}
	expected := summarizeStreams(origin)
	origin.Close()
	if content, err = os.ReadFile(path); err != nil || len(content) > maxRewrittenBytes || expected[0].Sessions != pointCount+1 || len(expected[1].Curve) < pointCount-1 {
		t.Fatalf("expected %d sessions and at most %d bytes, got %d, %d bytes and %v", pointCount+1, maxRewrittenBytes, expected[0].Sessions, len(content), err)
	}
	for _, node := range []*Node{startNodeInProcess(t, files, "origin-1", directory), startNodeInProcess(t, files, "origin-2", t.TempDir())} {
		testutil.WaitUntil(t, revocationTimeout, func() error {
			if actual := summarizeStreams(node); !reflect.DeepEqual(actual, expected) {
				return fmt.Errorf("%s: expected %d points of stream final, got %d or other differences", node.self.Name, len(expected[0].Curve), len(actual[0].Curve))
			}
			return nil
		})
	}
}
