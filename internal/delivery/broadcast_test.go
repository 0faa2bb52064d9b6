package delivery

import (
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/delivery/wait"
	"github.com/segrelay/segrelay/internal/playlist"
	"github.com/segrelay/segrelay/internal/segment"
	"github.com/segrelay/segrelay/internal/testutil"
	"github.com/segrelay/segrelay/internal/transport"
)

var ladderAttributes = map[string]string{
	"low": "BANDWIDTH=800000,RESOLUTION=640x360", "middle": "BANDWIDTH=3000000,RESOLUTION=1280x720", "high": "BANDWIDTH=6000000,RESOLUTION=1920x1080",
	"sd": "BANDWIDTH=900000,RESOLUTION=640x360", "hd": "BANDWIDTH=5000000,RESOLUTION=1920x1080", "radio": "BANDWIDTH=64000",
	"picture": `BANDWIDTH=700000,CODECS="mp4a.40.2, avc1.64001e"`, "sound": `BANDWIDTH=64000,CODECS="mp4a.40.2"`,
	"english": `TYPE=AUDIO,GROUP-ID="audio",NAME="English",LANGUAGE="en"`, "german": `TYPE=AUDIO,GROUP-ID="audio",NAME="German",LANGUAGE="de"`,
	"deutsch": `TYPE=AUDIO,GROUP-ID="audio",NAME="Deutsch",LANGUAGE="de"`, "subtitles": `TYPE=SUBTITLES,GROUP-ID="text",NAME="English"`,
}

// encoderRun publishes records that have one ladder and one discontinuity sequence number.
type encoderRun struct {
	f        *fixture
	template segment.Record
}

// startRun returns a run with the named renditions of ladderAttributes. A new rendition starts at firstMSN.
func (f *fixture) startRun(discontinuitySequence, firstMSN uint64, names ...string) *encoderRun {
	ladder := &segment.Multivariant{}
	for _, name := range names {
		entry := segment.MultivariantEntry{Tag: playlist.TagStreamInf, Attributes: ladderAttributes[name], Rendition: name}
		if strings.HasPrefix(entry.Attributes, "TYPE=") {
			entry.Tag = playlist.TagMedia
		}
		ladder.Entries = append(ladder.Entries, entry)
	}
	return &encoderRun{f, segment.Record{
		Stream: "final", MSN: firstMSN, Duration: time.Second, TargetDuration: 1, Extension: "ts", DiscontinuitySequence: discontinuitySequence, Multivariant: ladder,
	}}
}

// appendRecords adds count records of kind to each of the named renditions, one a second.
func (r *encoderRun) appendRecords(kind segment.Kind, count int, names ...string) {
	for range count {
		r.f.now = r.f.now.Add(time.Second)
		for _, name := range names {
			record := r.template
			record.Rendition, record.Kind, record.IngestedAt = name, kind, r.f.now
			record.Discontinuity = r.f.store.Rendition("final", name) == nil && record.DiscontinuitySequence > 0
			if rendition := r.f.store.Rendition("final", name); rendition != nil {
				record.MSN = rendition.Head().MSN + 1
				record.InheritDeclaration(&rendition.Head().Record)
			}
			sealed, err := segment.Seal(record, nil)
			testutil.Must(r.f.t, err)
			r.f.store.Insert(sealed)
			r.f.store.Rendition("final", name).StartListing()
		}
	}
}

var mediaPlaylistPattern = regexp.MustCompile(`(\w+)/index\.m3u8`)

// requireLadder checks the renditions that a multivariant playlist lists, in any order.
func requireLadder(t *testing.T, response *transport.Response, expected ...string) {
	t.Helper()
	var actual []string
	for _, match := range mediaPlaylistPattern.FindAllStringSubmatch(string(response.Body()), -1) {
		actual = append(actual, match[1])
	}
	slices.Sort(actual)
	slices.Sort(expected)
	if actual = slices.Compact(actual); !slices.Equal(actual, expected) {
		t.Errorf("expected the renditions %v, got %v", expected, actual)
	}
}

func TestJoinGetsTheLadderOfTheNextBroadcast(t *testing.T) {
	for name, clockStep := range map[string]time.Duration{"steady clock": 0, "publisher's clock set back": -time.Hour} {
		t.Run(name, func(t *testing.T) {
			f := newColdFixture(t, "edge-1")
			first := f.startRun(0, 100, "low", "english")
			first.appendRecords(segment.KindMedia, 5, "low", "english")
			first.appendRecords(segment.KindMedia, 20, "english")
			first.appendRecords(segment.KindEnd, 1, "low", "english")
			f.now = f.now.Add(clockStep)
			f.startRun(1, 106, "low", "high").appendRecords(segment.KindMedia, 3, "low", "high")
			f.now = f.now.Add(-clockStep)
			requireLadder(t, f.get(joinPath, 200), "low", "high")
		})
	}
}

// newEndedFixture returns an edge on which low, middle and high have ended with MSN 105.
func newEndedFixture(t *testing.T) *fixture {
	f := newColdFixture(t, "edge-1")
	run := f.startRun(0, 100, "low", "middle", "high")
	run.appendRecords(segment.KindMedia, 5, "low", "middle", "high")
	run.appendRecords(segment.KindEnd, 1, "low", "middle", "high")
	requireLadder(t, f.get(joinPath, 200), "low", "middle", "high")
	return f
}

func TestJoinOmitsTheEndedPlaylistsOfThePreviousBroadcast(t *testing.T) {
	f := newEndedFixture(t)
	second := f.startRun(1, 106, "low", "middle", "high")
	second.appendRecords(segment.KindMedia, 1, "low")
	join := f.start(joinPath, transport.Request{}).requireHeld()
	second.appendRecords(segment.KindMedia, 1, "middle")
	requireLadder(t, join.finishAfter(wait.RenditionTimeout, 200), "low", "middle")
	second.appendRecords(segment.KindEnd, 1, "low", "middle")
	requireLadder(t, f.get(joinPath, 200), "low", "middle")
}

func TestJoinWaitsForAnAnnouncedNextBroadcast(t *testing.T) {
	f := newEndedFixture(t)
	f.source.announcedMSN = 106
	join := f.start(joinPath, transport.Request{}).requireHeld()
	f.startRun(1, 106, "low", "high").appendRecords(segment.KindMedia, 1, "low", "high")
	requireLadder(t, join.finishAfter(time.Second, 200), "low", "high")
}
