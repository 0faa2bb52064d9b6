package node

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/segrelay/segrelay/internal/admin"
	"github.com/segrelay/segrelay/internal/audience"
	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/diskstore"
	"github.com/segrelay/segrelay/internal/peer"
	"github.com/segrelay/segrelay/internal/testutil"
)

func buildRevocations(count int) audience.Rules {
	rules := audience.Rules{}
	for index := range count {
		maps.Copy(rules, audience.NewRevocation(fmt.Sprint(index), true, 1))
	}
	return rules
}

func TestNewRuleDoesNotResendItsShard(t *testing.T) {
	t.Parallel()
	const ruleCount, maxByteCount = 55_000, 10_000
	origin := startNodeInProcess(t, createClusterFiles(t, config.TierSizes{Origins: 1}), "origin-1", t.TempDir())
	origin.audience.Revocations.Merge(buildRevocations(ruleCount))
	var byteCount atomic.Int64
	link := peer.OpenLink(peer.LinkOptions{
		Address: origin.self.PeerAddress, TLS: origin.bundle.ClientTLS("origin-1"), ComputeTopicDigests: origin.audience.ComputeTopicDigests,
		OnPublished: func(topic string, value json.RawMessage) {
			if strings.HasPrefix(topic, "revocations") {
				byteCount.Add(int64(len(value)))
			}
		},
	})
	defer link.Close()
	testutil.WaitUntil(t, revocationTimeout, func() error {
		if link.State().Conn != nil {
			origin.audience.Revocations.Merge(audience.NewRevocation("pirate", true, 1))
			if byteCount.Load() > 0 {
				return nil
			}
		}
		return errors.New("the watch has not delivered the new rule")
	})
	if actual := byteCount.Load(); actual > maxByteCount {
		t.Errorf("expected at most %d bytes for one rule, got %d", maxByteCount, actual)
	}
}

func TestWatchDoesNotResendTheRulesThatAChildHas(t *testing.T) {
	t.Parallel()
	const ruleCount, maxByteCount = 5000, 100_000 // The rules take 350 kB.
	files, directory := createClusterFiles(t, config.TierSizes{Origins: 1, Edges: 1}), t.TempDir()
	edge := startNodeInProcess(t, files, "edge-1", directory)
	edge.audience.Revocations.Merge(buildRevocations(ruleCount))
	testutil.WaitUntil(t, revocationTimeout, func() error {
		var saved audience.Rules
		content, err := os.ReadFile(buildAudiencePath(edge, "revocations.json"))
		if err = errors.Join(err, diskstore.DecodeChecksummed(content, &saved)); err != nil || len(saved) != ruleCount {
			return fmt.Errorf("expected %d saved rules, got %d and %v", ruleCount, len(saved), err)
		}
		return nil
	})
	edge.Close()
	origin := startNodeInProcess(t, files, "origin-1", t.TempDir())
	origin.audience.Revocations.Merge(buildRevocations(ruleCount))
	testutil.WaitUntil(t, revocationTimeout, startNodeInProcess(t, files, "edge-1", directory).CheckReady)
	families, err := origin.registry.Gather()
	if actual := admin.IndexMetrics(families).Sum("segrelay_peer_watch_bytes_total"); err != nil || actual > maxByteCount {
		t.Errorf("expected at most %d bytes for a new watch, got %.0f and %v", maxByteCount, actual, err)
	}
}
