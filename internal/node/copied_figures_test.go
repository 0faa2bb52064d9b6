package node

import (
	"fmt"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/audience"
	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/diskstore"
	"github.com/segrelay/segrelay/internal/testutil"
)

// countSavedSessions returns the sessions of the stream final that origin would have after a crash.
func countSavedSessions(origin *Node) int {
	saved := audience.Figures{}
	for _, name := range []string{"history/final.json", "figures.json"} {
		_ = diskstore.ReadChecksummedMap(buildAudiencePath(origin, name), func(stream string, figures *audience.StreamFigures) {
			saved.Merge(audience.Figures{stream: figures})
		}) // A missing file has no sessions.
	}
	return saved.Summarize("final", time.Time{}).Sessions
}

func TestReplacedOriginSavesTheOtherOriginsFigures(t *testing.T) {
	t.Parallel()
	files, directory := createClusterFiles(t, config.TierSizes{Origins: 2}), t.TempDir()
	holder := startNodeInProcess(t, files, "origin-2", directory)
	countJoins(holder, 20)

	replaced := startNodeInProcess(t, files, "origin-1", t.TempDir())
	testutil.WaitUntil(t, revocationTimeout, replaced.CheckReady)
	if actual := countSavedSessions(replaced); actual != 20 {
		t.Errorf("expected 20 saved sessions on a ready origin, got %d", actual)
	}

	replaced.Close()
	holder.Close()
	replaced = startNodeInProcess(t, files, "origin-1", t.TempDir())
	testutil.WaitUntil(t, revocationTimeout, func() error {
		if replaced.audience.CheckReady() != nil {
			return fmt.Errorf("expected the end of the first copy while %s is down", holder.self.Name)
		}
		return nil
	})
	startNodeInProcess(t, files, "origin-2", directory)
	testutil.WaitUntil(t, 30*time.Second, func() error {
		if actual := countSavedSessions(replaced); actual != 20 {
			return fmt.Errorf("expected 20 saved sessions after a failed first copy, got %d", actual)
		}
		return nil
	})
}
