package sequencer

import (
	"maps"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/playlist"
	"github.com/segrelay/segrelay/internal/segment"
	"github.com/segrelay/segrelay/internal/testutil"
)

func TestRenamedTracksContinueAboveThoseThatTheyReplace(t *testing.T) {
	for _, test := range []struct {
		prefix       string
		changesEpoch bool
		// audioDuration and videoDuration belong to the first and third run.
		audioDuration, videoDuration time.Duration
		firstCount                   int
	}{
		{"a", false, 2 * time.Second, 2 * time.Second, 4}, {"c", false, 2 * time.Second, 2 * time.Second, 4},
		{"a", true, 2 * time.Second, 2 * time.Second, 4}, {"c", true, 2 * time.Second, 2 * time.Second, 4},
		{"a", false, 6 * time.Second, 6 * time.Second, 4}, {"a", false, 2 * time.Second, time.Second, 400},
	} {
		f, heads := newFixture(t), map[string]segment.Record{}
		// publishRun returns the MSN of each rendition's first media.
		publishRun := func(prefix string, videoCount int, videoDuration, audioDuration time.Duration) map[string]uint64 {
			f.run = f.StartRun(false, f.now)
			f.Describe(&segment.Multivariant{Entries: []segment.MultivariantEntry{
				{Tag: playlist.TagMedia, Attributes: "TYPE=AUDIO", Rendition: prefix + "-audio"},
				{Tag: playlist.TagStreamInf, Attributes: "BANDWIDTH=1", Rendition: prefix + "-video"},
			}})
			firstMSNs := map[string]uint64{}
			for index := range videoCount {
				f.now = f.now.Add(videoDuration)
				end := time.Duration(index+1) * videoDuration
				for name, duration := range map[string]time.Duration{prefix + "-video": videoDuration, prefix + "-audio": audioDuration} {
					if end%duration == 0 {
						testutil.Must(t, f.Append(Media{Run: f.run, Rendition: name, Start: end - duration, Duration: duration, IngestedAt: f.now}, f.now))
					}
				}
				for _, draft := range f.Seal(f.offer, f.now) {
					record := draft.Record
					if heads[record.Rendition] = record; record.Kind == segment.KindMedia && firstMSNs[record.Rendition] == 0 {
						firstMSNs[record.Rendition] = record.MSN
					}
				}
			}
			return firstMSNs
		}
		publishRun("a", test.firstCount, test.videoDuration, test.audioDuration)
		publishRun("b", 10, time.Second, time.Second)
		replacedHeads := maps.Clone(heads)
		if test.changesEpoch {
			f.offer.Epoch.Counter++
			f.offer.Heads = replacedHeads
		}
		firstMSNs := publishRun(test.prefix, 4, test.videoDuration, test.audioDuration)
		for _, suffix := range []string{"-video", "-audio"} {
			if actual, lastMSN := firstMSNs[test.prefix+suffix], replacedHeads["b"+suffix].MSN; actual <= lastMSN {
				t.Errorf("%+v: expected %s to start above MSN %d, got %d", test, test.prefix+suffix, lastMSN, actual)
			}
		}
	}
}
