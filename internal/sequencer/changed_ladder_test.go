package sequencer

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/playlist"
	"github.com/segrelay/segrelay/internal/segment"
)

// restartWithVariants starts a run that declares names.
func (f *fixture) restartWithVariants(names ...string) {
	multivariant := &segment.Multivariant{}
	for _, name := range names {
		multivariant.Entries = append(multivariant.Entries, segment.MultivariantEntry{Tag: playlist.TagStreamInf, Attributes: "BANDWIDTH=1", Rendition: name})
	}
	f.run = f.StartRun(false, f.now)
	f.Describe(multivariant)
}

func TestTakeoverWithANewVariantRepeatsNoBacklog(t *testing.T) {
	for age, expected := range map[time.Duration]string{2 * time.Second: "new0", 4 * time.Second: "a23"} {
		f := newFixture(t)
		f.supplyInRealTime(0, 24, time.Second, "a")
		f.restartWithVariants("new")
		f.supplyInRealTime(0, 1, time.Second, "new")
		f.offerTakeover(age)
		f.offer.SilentSince = f.now.Add(-age)
		f.now = f.now.Add(2 * time.Second) // The earlier run's period waits for the declared variant.
		if drafts := f.Seal(f.offer, f.now); len(drafts) == 0 || string(drafts[0].Body) != expected {
			t.Errorf("last segment of the writer %v ago: expected to start with %q, got %d drafts from %q", age, expected, len(drafts), drafts[0].Body)
		}
	}
}

func TestTakeoverWithNewSeparateAudioRepeatsNoBacklog(t *testing.T) {
	f := newFixture(t)
	f.supplyInRealTime(0, 24, time.Second, "a")
	stopTime := f.now
	f.now = f.now.Add(4 * time.Second)
	f.run = f.StartRun(false, f.now)
	f.Describe(&segment.Multivariant{Entries: append(f.multivariant.Entries, segment.MultivariantEntry{Tag: playlist.TagMedia, Attributes: "TYPE=AUDIO", Rendition: "audio"})})
	f.supplyInRealTime(0, 0, time.Second, "audio")
	f.offerTakeover(f.now.Sub(stopTime))
	f.offer.SilentSince = stopTime
	drafts := f.Seal(f.offer, f.now)
	f.supplyInRealTime(0, 0, time.Second, "a")
	var bodies []string
	for _, draft := range append(drafts, f.Seal(f.offer, f.now)...) {
		bodies = append(bodies, string(draft.Body))
	}
	if slices.Sort(bodies); !slices.Equal(bodies, []string{"a0", "audio0"}) {
		t.Errorf("expected only the new run's first video and audio, got %q", bodies)
	}
}

func TestReturningVariantHasTheMSNsOfItsSiblings(t *testing.T) {
	for _, test := range []struct{ endsBroadcasts, changesEpoch bool }{{true, false}, {true, true}, {false, false}, {false, true}} {
		f, heads := newFixture(t), map[string]segment.Record{}
		publishRun := func(segmentCount int, names ...string) {
			f.restartWithVariants(names...)
			for index := range segmentCount {
				f.supplyInRealTime(index, index, time.Second, names...)
				for _, draft := range f.Seal(f.offer, f.now) {
					heads[draft.Record.Rendition] = draft.Record
				}
			}
		}
		finishRun := func() {
			for name, head := range heads {
				if test.endsBroadcasts && head.Kind != segment.KindEnd {
					head.Kind, head.MSN, head.IsAutomaticEnd = segment.KindEnd, head.MSN+1, true
					heads[name], f.tracks[name].head = head, &head
				}
			}
		}
		publishRun(3, "low", "high")
		finishRun()
		publishRun(3*historyLength, "high")
		if finishRun(); test.changesEpoch {
			f.offer.Epoch.Counter++
			f.offer.Heads = maps.Clone(heads)
		}
		if publishRun(3, "low", "high"); heads["low"].MSN != heads["high"].MSN || heads["low"].Kind != segment.KindMedia {
			t.Errorf("%+v: expected media with one MSN in both variants, got %d and %d", test, heads["low"].MSN, heads["high"].MSN)
		}
	}
}
