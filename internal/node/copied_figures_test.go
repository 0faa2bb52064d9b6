package node

import (
	"fmt"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/audience"
	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/testutil"
)

// countSavedSessions returns the sessions of the stream final that origin would have after a crash.
func countSavedSessions(origin *Node) int {
	restarted := &audienceCounter{node: origin, figures: audience.Figures{}}
	restarted.loadFigures()
	return restarted.figures.Summarize("final", time.Time{}).Sessions
}

func TestReplacedOriginSavesTheOtherOriginsFigures(t *testing.T) {
	t.Parallel()
	files, directory := createClusterFiles(t, config.TierSizes{Origins: 2}), t.TempDir()
	holder := startNodeInProcess(t, files, "origin-2", directory)
	holder.audienceCounter.mu.Lock()
	counted := audience.StreamReport{CounterID: "a", Totals: audience.Totals{Sessions: 20}}
	holder.audienceCounter.figures.AddReports([]audience.Report{{Streams: map[string]audience.StreamReport{"final": counted}}}, time.Now())
	holder.audienceCounter.hasChanged.Store(true)
	holder.audienceCounter.mu.Unlock()

	replaced := startNodeInProcess(t, files, "origin-1", t.TempDir())
	testutil.WaitUntil(t, revocationTimeout, replaced.CheckReady)
	if actual := countSavedSessions(replaced); actual != 20 {
		t.Errorf("expected 20 saved sessions on a ready origin, got %d", actual)
	}

	replaced.Close()
	holder.Close()
	replaced = startNodeInProcess(t, files, "origin-1", t.TempDir())
	testutil.WaitUntil(t, revocationTimeout, func() error {
		if replaced.isLoadingFigures() {
			return fmt.Errorf("expected the end of the first copy while %s is down", holder.self.Name)
		}
		return nil
	})
	startNodeInProcess(t, files, "origin-2", directory)
	testutil.WaitUntil(t, figuresCopyInterval/2, func() error {
		if actual := countSavedSessions(replaced); actual != 20 {
			return fmt.Errorf("expected 20 saved sessions after a failed first copy, got %d", actual)
		}
		return nil
	})
}
