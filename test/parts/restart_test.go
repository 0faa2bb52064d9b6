package parts

import (
	"path/filepath"
	"slices"
	"testing"

	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/diskstore/diskstoretest"
	"github.com/segrelay/segrelay/internal/localcluster"
	"github.com/segrelay/segrelay/internal/playlist"
	"github.com/segrelay/segrelay/internal/segment"
	"github.com/segrelay/segrelay/internal/testutil"
)

// Only the tiers that keep running hold the open segment's parts. In a power cut they also hold the only copy of a whole segment.
func TestRestartOfTheUpperTiersKeepsOneEntryPerMSN(t *testing.T) {
	for name, testCase := range map[string]struct {
		restartedTiers []config.Tier
		isPowerCut     bool
	}{
		"regionals survive a crash": {restartedTiers: []config.Tier{config.TierOrigin, config.TierShield}},
		"edges survive a power cut": {restartedTiers: []config.Tier{config.TierOrigin, config.TierShield, config.TierRegional}, isPowerCut: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			b := startTree(t, config.TierSizes{Origins: 2, Shields: 1, Regionals: 1, Edges: 1}, config.LatencyNormal)
			edge, processes := b.GetNode("edge-1"), []*localcluster.Process{b.publisher.Process}
			for _, node := range b.ListNodes(testCase.restartedTiers...) {
				processes = append(processes, node.Process)
			}
			edgeURL := joinStream(t, edge.GetJoinURL(streamName)+"?latency=low")[0]
			var interrupted *playlist.Media
			b.waitUntil("three segments and two parts", func() bool {
				interrupted = fetchPlaylist(t, edgeURL)
				return interrupted != nil && len(interrupted.Entries) >= 3 && interrupted.Open != nil && len(interrupted.Open.Parts) == 2
			})
			for _, process := range processes {
				process.Kill()
			}
			if testCase.isPowerCut {
				removeSegments(t, processes, interrupted.Open.MSN-1)
			}
			for _, process := range processes {
				testutil.Must(t, process.Start())
			}

			fetchEntries := func(playlistURL string) (entries []playlist.Entry) {
				b.waitUntil("three segments after the restart at "+playlistURL, func() bool {
					if media := fetchPlaylist(t, playlistURL); media != nil {
						entries = media.Entries
					}
					return len(entries) > 0 && entries[len(entries)-1].MSN >= interrupted.Open.MSN+3
				})
				return entries
			}
			listedAtEdge := fetchEntries(edgeURL)
			for _, node := range b.ListNodes() {
				entries := fetchEntries(joinStream(t, node.GetJoinURL(streamName))[0])
				for msn := interrupted.Open.MSN - 2; msn <= interrupted.Open.MSN+3; msn++ {
					expected, actual := findEntry(listedAtEdge, msn), findEntry(entries, msn)
					if actual.URI == "" || actual.URI != expected.URI || actual.Gap && msn <= interrupted.Open.MSN {
						t.Errorf("MSN %d: %s lists %q (gap: %t), and the edge lists %q", msn, node.Name, actual.URI, actual.Gap, expected.URI)
					}
				}
			}
		})
	}
}

// fetchPlaylist returns nil if the node refuses the request.
func fetchPlaylist(t *testing.T, playlistURL string) *playlist.Media {
	text, err := newClient(t).FetchBody(playlistURL)
	if err != nil {
		return nil
	}
	media, _, err := playlist.Parse(text)
	testutil.Must(t, err)
	return media
}

// findEntry returns the zero value if entries lacks msn.
func findEntry(entries []playlist.Entry, msn uint64) playlist.Entry {
	if index := slices.IndexFunc(entries, func(entry playlist.Entry) bool { return entry.MSN == msn }); index >= 0 {
		return entries[index]
	}
	return playlist.Entry{}
}

// removeSegments erases the segments of msn from the disks of processes, as a power cut before their fsync does.
func removeSegments(t *testing.T, processes []*localcluster.Process, msn uint64) {
	removedCount := 0
	for _, process := range processes {
		for _, directory := range []string{process.DataDirectory, filepath.Join(process.DataDirectory, "origin")} {
			removedCount += len(diskstoretest.RemoveSegments(t, directory, func(stored *segment.Segment) bool { return stored.MSN == msn }))
		}
	}
	if removedCount == 0 {
		t.Logf("no segment of MSN %d had been written", msn)
	}
}
