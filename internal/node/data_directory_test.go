package node

import (
	"log/slog"
	"strings"
	"testing"

	"github.com/segrelay/segrelay/internal/config"
)

func TestTwoRelaysCannotShareADataDirectory(t *testing.T) {
	t.Parallel()
	files, directory := createClusterFiles(t, config.TierSizes{Origins: 1, Edges: 2}), t.TempDir()
	first := startNodeInProcess(t, files, "edge-1", directory)
	_, err := Start(Options{ConfigPath: files.ConfigPath, Name: "edge-2", DataDirectory: directory, Logger: slog.New(slog.DiscardHandler)})
	if err == nil || !strings.Contains(err.Error(), "only one process") {
		t.Fatalf("expected an error about the lock, got %v", err)
	}
	first.Close()
	startNodeInProcess(t, files, "edge-2", directory)
}
