package durability

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/localcluster"
	"github.com/segrelay/segrelay/internal/testutil"
	"github.com/segrelay/segrelay/internal/testutil/cluster"
)

const takeoverTimeout = 4 * time.Second

// originFaults are the failures of origin-2 during which epochs must still be granted.
// Package ingest tests the same events with healthy origins.
var originFaults = map[string]func(*localcluster.Process) error{
	"dead origin": (*localcluster.Process).EraseData,
	"hung origin": (*localcluster.Process).Pause,
}

func TestStandbyTakesOverWhileOneOriginIsDown(t *testing.T) {
	t.Parallel()
	for name, injectFault := range originFaults {
		t.Run(name, func(t *testing.T) {
			b := startBroadcast(t, 1)
			standby := b.startStandby()
			// The worst case: both fail directly after a segment, so the whole silence timeout is ahead.
			b.waitForPublished(1)
			testutil.Must(t, injectFault(b.origin2.Process))
			b.publisher.Kill()
			b.publisher = standby
			b.requireTakeover(takeoverTimeout)
			b.waitForPublished(1)
		})
	}
}

func TestNewStreamAndPublisherRestartWhileOneOriginIsDown(t *testing.T) {
	t.Parallel()
	for name, injectFault := range originFaults {
		t.Run(name, func(t *testing.T) {
			b := createBroadcast(t, 1)
			testutil.Must(t, b.cluster.StartNodes(t.Context()))
			testutil.Must(t, injectFault(b.origin2.Process))
			b.publisher = cluster.StartPublisher(t, b.cluster)
			b.startEncoder(b.publisher, 3)
			b.waitForPublished(1)
			before := b.fetchPlaylists()
			cluster.Restart(t, b.publisher.Process)
			b.waitForDiscontinuities(before, 1)
		})
	}
}

func TestPausedPublisherIsFencedAndBecomesStandby(t *testing.T) {
	b := startBroadcast(t, 0)
	standby, paused, before := b.startStandby(), b.publisher, b.fetchPlaylists()
	testutil.Must(t, paused.Pause())
	b.waitForDiscontinuities(before, 1)
	testutil.Must(t, paused.Resume())
	b.waitForRole(paused, "standby")
	b.publisher = standby
	b.recordSaved(b.origin2)
	b.waitForDiscontinuities(before, 1)
}

// startStandby returns a second publisher whose encoder has supplied segments for longer than the silence timeout.
func (b *broadcast) startStandby() *localcluster.Publisher {
	standby := cluster.StartPublisher(b.t, b.cluster)
	b.startEncoder(standby, 1)
	b.waitForPublished(3)
	b.waitForRole(standby, "standby")
	return standby
}

func (b *broadcast) waitForRole(publisher *localcluster.Publisher, expected string) {
	b.t.Helper()
	testutil.WaitUntil(b.t, waitTimeout, func() error {
		if status, err := FetchStatus(b.t.Context(), publisher.URL, streamName); err != nil || status.Role != expected {
			return fmt.Errorf("%s has role %q, expected %q: %v", publisher.Name, status.Role, expected, err)
		}
		return nil
	})
}

func (b *broadcast) fetchPlaylists() map[string]Playlist {
	playlists, err := FetchPlaylists(b.t.Context(), b.origin1.URL, streamName)
	testutil.Must(b.t, err)
	return playlists
}

// waitForDiscontinuities waits until every playlist of origin-1 has exactly expectedCount of them, and requires
// that it continues the playlist in before without a changed or skipped entry.
func (b *broadcast) waitForDiscontinuities(before map[string]Playlist, expectedCount int) {
	b.t.Helper()
	if err := findSkip(before, b.waitForUnchangedEntries(before, expectedCount)); err != nil {
		b.t.Error(err)
	}
}

// findSkip returns an error for the playlists in after that have no entry of before.
func findSkip(before, after map[string]Playlist) (violation error) {
	for name, previous := range before {
		if after[name].FirstMSN >= previous.NextMSN {
			violation = errors.Join(violation, fmt.Errorf("%s starts at MSN %d, expected an overlap with the playlist that ended before %d", name, after[name].FirstMSN, previous.NextMSN))
		}
	}
	return violation
}

// waitForUnchangedEntries is waitForDiscontinuities without findSkip. It returns the playlists.
func (b *broadcast) waitForUnchangedEntries(before map[string]Playlist, expectedCount int) (after map[string]Playlist) {
	b.t.Helper()
	testutil.WaitUntil(b.t, waitTimeout, func() error {
		after = b.fetchPlaylists()
		for name := range before {
			if _, isOffered := after[name]; !isOffered { // A join omits a stopped rendition until its next segment.
				return fmt.Errorf("the multivariant playlist lacks %s", name)
			}
		}
		for name, playlist := range after {
			if playlist.DiscontinuityCount != expectedCount {
				return fmt.Errorf("%s has %d discontinuities, expected %d", name, playlist.DiscontinuityCount, expectedCount)
			}
		}
		return nil
	})
	for name, previous := range before {
		for msn := after[name].FirstMSN; msn < previous.NextMSN; msn++ {
			if expected, actual := previous.FileNames[msn], after[name].FileNames[msn]; actual != expected {
				b.t.Errorf("%s MSN %d: expected %q, got %q", name, msn, expected, actual)
			}
		}
	}
	return after
}
