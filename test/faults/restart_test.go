package faults

import (
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/loadgen/encoder"
	"github.com/segrelay/segrelay/internal/playlist"
	"github.com/segrelay/segrelay/internal/testutil"
	"github.com/segrelay/segrelay/internal/testutil/network/networktest"
)

// The shield still announces readiness when its edge restarts, and answers long before the fallback does.
func TestEdgeThatRestartsBelowACutOffShieldListsNoOlderWindow(t *testing.T) {
	testutil.RunInParallel(t)
	const cutOffDuration = 1500 * time.Millisecond
	b := startBroadcast(t, config.TierSizes{Origins: 1, Shields: 2, Edges: 1}, encoder.Options{BitrateScale: 0.02})
	edge := b.cluster.GetNode("edge-1")
	shield := b.getParent(edge)
	for _, fallback := range b.cluster.ListNodes(config.TierShield) {
		if delayed := (networktest.Condition{Delay: 20 * time.Millisecond}); fallback != shield {
			b.links.SetConditions(fallback.Name, delayed, delayed)
		}
	}
	playlistURLs, err := findMediaPlaylists(edge)
	testutil.Must(t, err)
	fetchLastMSN := func() (lastMSN uint64) {
		testutil.WaitUntil(t, 30*time.Second, func() error {
			text, err := client.FetchBody(playlistURLs[0])
			if err != nil {
				return err
			}
			media, _, err := playlist.Parse(text)
			testutil.Must(t, err)
			lastMSN = media.Entries[len(media.Entries)-1].MSN
			return nil
		})
		return lastMSN
	}

	<-b.uploads
	time.Sleep(700 * time.Millisecond) // The cut then hides two segments from the shield.
	b.links.CutLink(shield.Name, "origin-1")
	time.Sleep(cutOffDuration)
	expected := fetchLastMSN()
	edge.Kill()
	testutil.Must(t, edge.Start())
	if actual := fetchLastMSN(); actual < expected {
		t.Errorf("the last MSN fell from %d to %d", expected, actual)
	}
}
