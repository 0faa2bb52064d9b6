package delivery

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/admission"
	"github.com/segrelay/segrelay/internal/segment"
	"github.com/segrelay/segrelay/internal/transport"
	"github.com/segrelay/segrelay/internal/wakeup"
)

func (f *fixture) sealPart(rendition string, msn uint64, index int) *segment.Part {
	record := f.seal(rendition, msn, segment.KindMedia).Record
	record.Duration, record.PartTarget = 250*time.Millisecond, 250*time.Millisecond
	part, err := segment.SealPart(segment.PartRecord{Record: record, Index: index, IsIndependent: index == 0}, fmt.Append(nil, "part ", msn, index))
	if err != nil {
		f.t.Fatal(err)
	}
	return part
}

func (f *fixture) closeOpenSegment(rendition string) {
	closed, _ := f.store.Rendition("final", rendition).OpenSegment().Assemble(segment.Epoch{})
	f.store.Insert(closed)
}

// newPartFixture adds MSN 110 with two parts to newFixture.
func newPartFixture(t *testing.T) *fixture {
	f := newFixture(t)
	f.source.mayArrive = true
	for _, rendition := range []string{"low", "high"} {
		f.store.InsertPart(f.sealPart(rendition, 110, 0))
		f.store.InsertPart(f.sealPart(rendition, 110, 1))
		f.closeOpenSegment(rendition)
	}
	return f
}

func TestPartWakesOnlyItsOwnRequests(t *testing.T) {
	f := newPartFixture(t)
	directory, part := f.join("?latency=low")+"low/", f.sealPart("low", 111, 0)
	requireContains(t, f.start(directory+"parts.m3u8?_HLS_msn=110&_HLS_part=1", transport.Request{}).finishAfter(0, 200),
		"PART-HOLD-BACK=0.75\n#EXT-X-PART-INF:PART-TARGET=0.25\n", `#EXT-X-PRELOAD-HINT:TYPE=PART,URI="`+part.FileName()+`"`,
		`#EXT-X-RENDITION-REPORT:URI="../high/parts.m3u8",LAST-MSN=110,LAST-PART=1`)
	startHeld := func(name string) *exchange { return f.start(directory+name, transport.Request{}).requireHeld() }
	hint, reload, beyondEnd := startHeld(part.FileName()), startHeld("parts.m3u8?_HLS_msn=111&_HLS_part=0"), startHeld("parts.m3u8?_HLS_msn=110&_HLS_part=2")
	laterPart, wholeSegment := startHeld("parts.m3u8?_HLS_msn=111&_HLS_part=1"), startHeld("index.m3u8?_HLS_msn=111&_HLS_part=0")

	f.store.InsertPart(part)
	if wakeup.IsClosed(wholeSegment.result.Wait) {
		t.Error("a part woke a viewer of whole segments")
	}
	if requireContains(t, hint.finishAfter(0, 200), "part 111 0"); hint.result.DueAt.After(f.now.Add(part.Duration)) {
		t.Errorf("expected the part to be due within %s, got %s", part.Duration, hint.result.DueAt.Sub(f.now))
	}
	for _, held := range []*exchange{reload, beyondEnd} {
		requireContains(t, held.finishAfter(0, 200), `#EXT-X-PART:DURATION=0.25,URI="`+part.FileName()+`",INDEPENDENT=YES`)
	}
	laterPart.finishAfter(3*time.Second, 503)
}

func TestListedPartOutlivesItsWriterAndTheHintDoesNot(t *testing.T) {
	for _, kind := range []segment.Kind{segment.KindMedia, segment.KindGap} {
		f := newPartFixture(t)
		directory, part := f.join("?latency=low")+"low/", f.sealPart("low", 111, 0)
		f.store.InsertPart(part)
		hint := f.start(directory+f.sealPart("low", 111, 1).FileName(), transport.Request{}).requireHeld()
		scriptHint := f.start(directory+f.sealPart("low", 111, 1).FileName(), scriptRequest).requireHeld()
		for msn := uint64(111); msn <= 112; msn++ {
			record := f.seal("low", msn, kind).Record
			record.Epoch.Counter, record.DiscontinuitySequence = 1, 1
			successor, _ := segment.Seal(record, nil)
			f.store.Insert(successor)
		}
		requireHeader(t, hint.finishAfter(0, 404), "Segrelay-Reason", "hint-withdrawn")
		scriptHint.finishAfter(0, 204)
		requireContains(t, f.get(directory+"parts.m3u8", 200), part.FileName()+"\",INDEPENDENT=YES\n#EXTINF:0.250,\n111-", "#EXT-X-DISCONTINUITY\n", "\n112-")
		requireContains(t, f.get(directory+part.FileName(), 200), "part 111 0")
	}
}

func TestRenditionsShareTheLongestPartHoldBack(t *testing.T) {
	f := newPartFixture(t)
	for index := range 4 {
		f.store.InsertPart(f.sealPart("high", 111, index))
	}
	f.closeOpenSegment("high")
	for _, rendition := range []string{"low", "high"} {
		requireContains(t, f.get(f.join("?latency=low")+rendition+"/parts.m3u8", 200), "PART-HOLD-BACK=1.2\n")
	}
}

func TestEndedPlaylistHasNoHint(t *testing.T) {
	f := newPartFixture(t)
	f.store.Insert(f.seal("low", 111, segment.KindEnd))
	if text := string(f.get(f.join("?latency=low")+"low/parts.m3u8?_HLS_msn=111&_HLS_part=0", 200).Body()); !strings.HasSuffix(text, ".m4s\n#EXT-X-ENDLIST\n") {
		t.Errorf("expected EXT-X-ENDLIST after the last segment, got:\n%s", text)
	}
}

func TestLatencyOfAJoin(t *testing.T) {
	requireContains(t, newFixture(t).get(joinPath+"?latency=low", 200), "/index.m3u8")
	requireHeader(t, newPartFixture(t).get(joinPath+"?latency=lowest", 400), "Segrelay-Reason", "invalid-latency")
}

func TestEdgeShortOfCPUGivesWholeSegmentsBeforeItRefuses(t *testing.T) {
	f := newPartFixture(t)
	// With a configured limit, no join waits for evidence of room.
	f.configure(func(settings *Settings) {
		settings.Limits = admission.Limits{IsMeasured: true, MaxViewers: admission.MaxHeadroom}
	})
	var usage admission.Usage
	var outcomes []string
	var directories []string
	partName := f.sealPart("high", 110, 1).FileName()
	for len(outcomes) == 0 || outcomes[len(outcomes)-1] != "refused" {
		// The transport sends 20 MB in a second of busy time.
		f.now = f.now.Add(admission.TickInterval)
		usage.BusyTime, usage.BytesSent = usage.BusyTime+50*time.Millisecond, usage.BytesSent+1e6
		f.handler.Tick(f.now, usage)
		for _, directory := range directories {
			f.get(directory+partName, 200)
		}
		outcome := "refused"
		if response := f.start(joinPath+"?latency=low", transport.Request{}).result.Response; response.Status() == 200 {
			outcome = map[bool]string{true: "parts.m3u8", false: "index.m3u8"}[strings.Contains(string(response.Body()), "parts.m3u8")]
			directories = append(directories, "/live/final/s/"+response.HeaderValue("Segrelay-Session")+"/high/")
		}
		outcomes = slices.Compact(append(outcomes, outcome))
		if usage.BusyTime > time.Minute {
			t.Fatalf("the edge did not fill with %d viewers: %v", len(directories), outcomes)
		}
	}
	if expected := []string{"parts.m3u8", "index.m3u8", "refused"}; !slices.Equal(outcomes, expected) {
		t.Errorf("expected %v, got %v", expected, outcomes)
	}
}
