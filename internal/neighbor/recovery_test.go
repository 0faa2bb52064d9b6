package neighbor

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestRecoveredEdgeStaysUnavailableThroughAnElection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		defer func() { cancel(); synctest.Wait() }()
		var isServing atomic.Bool
		directory := t.TempDir()
		go UpdateTrackFile(ctx, directory, isServing.Load, slog.Default())
		for index, step := range []struct {
			isServing bool
			expected  string
		}{{true, "0\n"}, {false, "1\n"}, {true, "1\n"}, {true, "0\n"}} {
			isServing.Store(step.isServing)
			time.Sleep(electionDuration * 3 / 4)
			synctest.Wait()
			if actual, err := os.ReadFile(filepath.Join(directory, TrackFileName)); string(actual) != step.expected {
				t.Errorf("step %d: expected %q, got %q and error %v", index, step.expected, actual, err)
			}
		}
	})
}
