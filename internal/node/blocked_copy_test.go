package node

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strings"
	"testing"

	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/testutil"
)

func TestReplacedOriginIsNotReadyWhileItCannotReachTheRunningOrigin(t *testing.T) {
	t.Parallel()
	files := createClusterFiles(t, config.TierSizes{Origins: 2})
	setPeerAddress := func(address string) {
		testutil.Must(t, files.EditConfig(func(settings *config.Cluster) { settings.Nodes[1].PeerAddress = address }))
	}
	holder := startNodeInProcess(t, files, "origin-2", t.TempDir())
	testutil.WaitUntil(t, revocationTimeout, holder.CheckReady)
	setPeerAddress(files.AllocateAddress()) // Nothing listens there.
	directory := t.TempDir()
	replaced := startNodeInProcess(t, files, "origin-1", directory)
	checkBlocked := func() error {
		if err := replaced.CheckReady(); err == nil || !strings.Contains(err.Error(), "cannot copy") {
			return fmt.Errorf("expected an origin that is not ready because it cannot copy, got %v", err)
		}
		return nil
	}
	testutil.WaitUntil(t, revocationTimeout, checkBlocked)

	// Figures from its own children must not make it ready after a restart.
	countJoins(replaced, 1)
	replaced.Close()
	if replaced = startNodeInProcess(t, files, "origin-1", directory); len(replaced.audience.Counter.CopyFigures("")) == 0 {
		t.Fatal("expected saved figures after the restart, got none")
	}
	testutil.WaitUntil(t, revocationTimeout, checkBlocked)
	setPeerAddress(holder.self.PeerListen)
	testutil.Must(t, replaced.Reload())
	testutil.WaitUntil(t, revocationTimeout, replaced.CheckReady)
	if _, err := os.Stat(buildAudiencePath(replaced, "incomplete.json")); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("expected no incomplete.json after the copy, got %v", err)
	}
}
