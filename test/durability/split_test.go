package durability

import (
	"fmt"
	"testing"

	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/localcluster"
	"github.com/segrelay/segrelay/internal/testutil"
	"github.com/segrelay/segrelay/internal/testutil/cluster"
)

// Each side has an origin and a publisher, and a wrong address for the other origin. The side that loses
// is ahead in both MSN and discontinuity sequence, so the winner must jump over both.
func TestSplitNetworkHealsAboveBothSides(t *testing.T) {
	b := createBroadcast(t, 0)
	loser, winner := b.cluster.AddPublisher(), b.cluster.AddPublisher()
	hiddenOrigins := map[*localcluster.Process]string{
		b.origin1.Process: "origin-2", loser.Process: "origin-2",
		b.origin2.Process: "origin-1", winner.Process: "origin-1",
	}
	for process, hidden := range hiddenOrigins {
		unusedAddress := b.cluster.AllocateAddress()
		testutil.Must(t, b.cluster.OverrideConfig(process, func(settings *config.Cluster) {
			for index := range settings.Nodes {
				if settings.Nodes[index].Name == hidden {
					settings.Nodes[index].PeerAddress = unusedAddress
				}
			}
		}))
		cluster.Restart(t, process)
	}
	b.publisher = loser
	const initialSegments = 10
	encoder := b.startEncoder(loser, initialSegments)
	b.waitForPublished(1)
	testutil.WaitUntil(t, waitTimeout, func() error {
		for name, playlist := range b.fetchPlaylists() {
			if len(playlist.FileNames) < initialSegments {
				return fmt.Errorf("%s lists %d segments, expected %d", name, len(playlist.FileNames), initialSegments)
			}
		}
		return nil
	})
	encoder.Restart()
	b.waitForDiscontinuities(nil, 1)
	b.publisher = winner
	b.startEncoder(winner, 1) // Its claim is later, so its epoch is higher.
	winnerMSN := b.waitForPublished(1)
	before := b.fetchPlaylists()
	for name, playlist := range before {
		if playlist.NextMSN <= winnerMSN+1 || playlist.DiscontinuityCount != 1 {
			t.Fatalf("%s: expected origin-1 to be ahead of MSN %d with one discontinuity, got %+v", name, winnerMSN, playlist)
		}
	}

	for process := range hiddenOrigins {
		testutil.Must(t, b.cluster.OverrideConfig(process, func(*config.Cluster) {}))
		testutil.Must(t, process.Reload())
	}
	b.waitForRole(loser, "standby")
	b.waitForDiscontinuities(before, 2)
	b.waitForRole(winner, "active")
	testutil.WaitUntil(t, waitTimeout, func() error {
		other, err := FetchPlaylists(t.Context(), b.origin2.URL, streamName)
		if err != nil {
			return err
		}
		for name, playlist := range b.fetchPlaylists() {
			if newest := playlist.NextMSN - 1; playlist.FileNames[newest] != other[name].FileNames[newest] {
				return fmt.Errorf("%s: the origins list different segments at MSN %d", name, newest)
			}
		}
		if _, savedMSN := b.readProgress(); savedMSN <= winnerMSN {
			return fmt.Errorf("saved MSN is %d, expected more than %d", savedMSN, winnerMSN)
		}
		return nil
	})
}
