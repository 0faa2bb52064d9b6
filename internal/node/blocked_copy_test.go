package node

import (
	"fmt"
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
	replaced := startNodeInProcess(t, files, "origin-1", t.TempDir())
	testutil.WaitUntil(t, revocationTimeout, func() error {
		if err := replaced.CheckReady(); err == nil || !strings.Contains(err.Error(), "cannot copy") {
			return fmt.Errorf("expected an origin that is not ready because it cannot copy, got %v", err)
		}
		return nil
	})
	setPeerAddress(holder.self.PeerListen)
	testutil.Must(t, replaced.Reload())
	testutil.WaitUntil(t, revocationTimeout, replaced.CheckReady)
}
