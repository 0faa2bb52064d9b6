package sequencer

import (
	"fmt"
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

func TestRenameClosesTheOpenSegmentOfTheOldName(t *testing.T) {
	f := newFixture(t)
	testutil.Must(t, f.appendParts(0, 1, 2))
	opened := f.Seal(f.offer, f.now)[2]
	f.restartWithVariants("new")
	f.supplyInRealTime(0, 0, time.Second, "new")
	msn := opened.Position.MSN
	f.expectSealed(fmt.Sprintf("%d.1= %d.0=new0", msn, msn+1), "")
	if closing := f.sealed[0]; closing.Record.Rendition != "a" || closing.HasMoreParts || !closing.IsPart() || closing.Record.Duration != 0 {
		t.Errorf("expected an empty last part of rendition a, got %+v", closing)
	}
}

func TestVariantReturnsWithTheMSNsOfASiblingThatHadShorterSegments(t *testing.T) {
	for _, middleCount := range []int{3, 8, 20, 40} {
		f, heads := newFixture(t), map[string]segment.Record{}
		publishRun := func(segmentCount int, duration time.Duration, names ...string) {
			entries := []segment.MultivariantEntry{{Tag: playlist.TagMedia, Attributes: "TYPE=AUDIO", Rendition: "audio"}}
			for _, name := range names {
				entries = append(entries, segment.MultivariantEntry{Tag: playlist.TagStreamInf, Attributes: "BANDWIDTH=1", Rendition: name})
			}
			f.run = f.StartRun(false, f.now)
			f.Describe(&segment.Multivariant{Entries: entries})
			for index := range segmentCount {
				f.supplyInRealTime(index, index, duration, append(names, "audio")...)
				for _, draft := range f.Seal(f.offer, f.now) {
					heads[draft.Record.Rendition] = draft.Record
				}
			}
		}
		publishRun(5, 2*time.Second, "low", "high")
		publishRun(middleCount, time.Second, "low")
		if publishRun(5, 2*time.Second, "low", "high"); heads["low"].MSN != heads["high"].MSN || heads["high"].Kind != segment.KindMedia {
			t.Errorf("after %d short segments: expected media with one MSN in both variants, got %d and %d", middleCount, heads["low"].MSN, heads["high"].MSN)
		}
	}
}
