package delivery

import (
	"fmt"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/cache"
	"github.com/segrelay/segrelay/internal/delivery/inbound"
	"github.com/segrelay/segrelay/internal/playlist"
	"github.com/segrelay/segrelay/internal/segment"
	"github.com/segrelay/segrelay/internal/testutil"
	"github.com/segrelay/segrelay/internal/transport"
)

// joinAsScript returns the multivariant playlist of a script, and the target of its variant low on this edge.
func (f *fixture) joinAsScript(query string) (multivariant, target string) {
	multivariant = string(f.start(joinPath+query, uncompressedScriptRequest).finish(200).Body())
	return multivariant, "/live/final/" + regexp.MustCompile(`s/[^/]+/low/\S+`).FindString(multivariant)
}

// publishEdited publishes msn in both renditions, after edit has changed the record and returned the body.
func (f *fixture) publishEdited(msn uint64, edit func(*segment.Record) string) {
	for _, rendition := range []string{"low", "high"} {
		record := f.seal(rendition, msn, segment.KindMedia).Record
		record.Keys = nil
		body := edit(&record)
		sealed, err := segment.Seal(record, []byte(body))
		testutil.Must(f.t, err)
		f.store.Insert(sealed)
		f.store.Rendition("final", rendition).StartListing()
	}
}

// declareAudioRendition is an edit for publishEdited that makes the rendition high an audio playlist.
func declareAudioRendition(record *segment.Record) string {
	record.Multivariant.Entries[1] = segment.MultivariantEntry{Tag: playlist.TagMedia, Attributes: `TYPE=AUDIO,GROUP-ID="a",NAME="a"`, Rendition: "high"}
	return "media"
}

func TestScriptStartsOneSegmentEarlierOnlyWithABackup(t *testing.T) {
	for expectedQuery, edit := range map[string]func(*Settings){
		"?from=106": func(s *Settings) { s.HasContentSteering = false },
		"?from=107": func(s *Settings) { s.OtherEdges = nil },
	} {
		f := newFixture(t)
		f.configure(edit)
		if _, target := f.joinAsScript(""); !strings.HasSuffix(target, expectedQuery) {
			t.Errorf("expected %s, got %s", expectedQuery, target)
		}
	}
}

func TestPlaylistOfAScriptGrowsFromItsStartOnEveryEdge(t *testing.T) {
	f, lagging := newFixture(t), newColdFixture(t, "edge-2")
	multivariant, target := f.joinAsScript("")
	if count := strings.Count(multivariant, "/index.m3u8?from=106\n"); count != 4 {
		t.Fatalf("expected from=106 for both variants on both edges in\n%s", multivariant)
	}
	for msn := uint64(100); msn < 108; msn++ {
		lagging.publish("low", msn)
	}
	requireContains(t, lagging.start(target, uncompressedScriptRequest).finish(200), "#EXT-X-MEDIA-SEQUENCE:105\n")
	for msn := uint64(110); msn < 145; msn++ {
		requireContains(t, f.start(target, uncompressedScriptRequest).finish(200), fmt.Sprintf("#EXT-X-MEDIA-SEQUENCE:%d\n", max(106, msn-30)), fmt.Sprintf("\n%d-", msn-1))
		f.publish("low", msn)
	}
	for value, expectedMSN := range map[string]int{"x": 115, "-1": 115, "99999999999999999999999": 142} {
		requireContains(t, f.get(strings.Replace(target, "from=106", "from="+value, 1), 200), fmt.Sprintf("#EXT-X-MEDIA-SEQUENCE:%d\n", expectedMSN))
	}
}

func TestScriptStartsEarlyEnoughForMarkersHoldBackAndRewinding(t *testing.T) {
	for name, testCase := range map[string]struct {
		listedCount int
		edit        func(*segment.Record)
		expectedMSN int
	}{
		"ad marker": {30, func(record *segment.Record) {
			if record.MSN == 125 {
				record.Tags = []string{"#EXT-X-CUE-OUT:30"}
			}
		}, 125},
		"hold-back":   {30, func(record *segment.Record) { record.HoldBack = 5500 * time.Millisecond }, 134},
		"long window": {31, func(*segment.Record) {}, 109},
	} {
		f := newColdFixture(t, "edge-1")
		f.store = cache.NewStore(cache.Limits{ListedSegments: testCase.listedCount, RetainedSegments: 63})
		f.handler.catalog.Store = f.store
		for msn := uint64(100); msn < 140; msn++ {
			f.publishEdited(msn, func(record *segment.Record) string { testCase.edit(record); return "media" })
		}
		if _, target := f.joinAsScript(""); !strings.HasSuffix(target, fmt.Sprint("?from=", testCase.expectedMSN)) {
			t.Errorf("%s: expected from=%d, got %s", name, testCase.expectedMSN, target)
		}
	}
}

func TestScriptGetsACaptionGroupOnlyIfItsSearchWouldFindNothing(t *testing.T) {
	for name, testCase := range map[string]struct {
		edit     func(*segment.Record) string
		hasGroup bool
	}{
		"no captions": {func(*segment.Record) string { return "media" }, true},
		"captions":    {func(*segment.Record) string { return "\xb5\x00\x31GA94\x03" }, false},
		"encrypted": {func(record *segment.Record) string {
			record.Keys = []segment.Key{{Attributes: `METHOD=AES-128,URI="https://keys.invalid/1"`}}
			return "media"
		}, false},
		"declared": {func(record *segment.Record) string {
			record.Multivariant.Entries[0].Attributes += ",CLOSED-CAPTIONS=NONE"
			return "media"
		}, false},
	} {
		f := newFixture(t)
		f.publishEdited(110, testCase.edit)
		if multivariant, _ := f.joinAsScript(""); strings.Contains(multivariant, "TYPE=CLOSED-CAPTIONS") != testCase.hasGroup {
			t.Errorf("%s: expected a caption group: %t, got\n%s", name, testCase.hasGroup, multivariant)
		}
		if body := string(f.get(joinPath, 200).Body()); strings.Contains(body, "TYPE=CLOSED-CAPTIONS") || strings.Contains(body, "from=") {
			t.Errorf("%s: expected the encoder's entries for another client, got\n%s", name, body)
		}
	}
}

func TestScriptOfPartsStartsAtOnceInAWholeSegment(t *testing.T) {
	f := newPartFixture(t) // Its hold-back of 0.75 s exceeds its segment by one part.
	publishParts := func(msn uint64, count int) {
		for index := range count {
			f.store.InsertPart(f.sealPart("low", msn, index))
		}
	}
	publishParts(111, 1)
	_, target := f.joinAsScript("?latency=low")
	requirePlaylist := func(response *transport.Response, expectedField, expectedText string) {
		t.Helper()
		requireHeader(t, response, "CMSD-Dynamic", expectedField)
		requireCompressedText(t, response, expectedText)
		if text := decompress(t, response); strings.Contains(text, `URI="110.`) || !strings.Contains(text, `URI="111.0`) {
			t.Errorf("expected parts from MSN 111 on, got\n%s", text)
		}
	}
	listed := f.store.Rendition("final", "low").PartWindow()
	listed.ListedAt = f.now.Add(-100 * time.Millisecond)
	requirePlaylist(f.start(target, scriptRequest).finishAfter(0, 200), `"segrelay";mb=801`, "PART-HOLD-BACK=0.65\n")
	requirePlaylist(f.start(target+"&_HLS_msn=111&_HLS_part=0", scriptRequest).finishAfter(0, 200), "", "PART-HOLD-BACK=0.75\n")
	f.closeOpenSegment("low")
	publishParts(112, 2)
	f.closeOpenSegment("low")
	requirePlaylist(f.start(target+"&_HLS_msn=112&_HLS_part=0", scriptRequest).finishAfter(0, 200), `"segrelay"`, "PART-HOLD-BACK=0.75\n")
}

func TestScriptWithAShortHoldBackStartsInAWholeSegmentUnlessThatHasASecondKeyframe(t *testing.T) {
	for _, hasSecondKeyframe := range []bool{false, true} {
		f := newPartFixture(t)
		for _, rendition := range []string{"low", "high"} {
			for msn := uint64(111); msn <= 113; msn++ {
				for index := range 4 {
					record := f.sealPart(rendition, msn, index).PartRecord
					record.IsIndependent, record.SwitchHoldBack = index == 0 || hasSecondKeyframe && index == 2, 750*time.Millisecond
					part, err := segment.SealPart(record, []byte("body"))
					testutil.Must(t, err)
					f.store.InsertPart(part)
				}
				f.closeOpenSegment(rendition)
			}
		}
		_, target := f.joinAsScript("?latency=low")
		if text := decompress(t, f.start(target, scriptRequest).finish(200)); strings.Contains(text, "#EXT-X-PART:") != hasSecondKeyframe {
			t.Errorf("expected no parts before a last segment without them, got\n%s", text)
		}
		f.store.InsertPart(f.sealPart("low", 114, 0))
		text := decompress(t, f.start(target, scriptRequest).finishAfter(0, 200))
		if !strings.Contains(text, `URI="111.0`) || strings.Contains(text, `URI="113.0`) != hasSecondKeyframe {
			t.Errorf("expected the parts of MSN 111, and those of 113 only with a second keyframe (%t), got\n%s", hasSecondKeyframe, text)
		}
	}
}

func TestStartOffsetIncludesTheHintOnlyForShakaPlayer(t *testing.T) {
	f := newPartFixture(t)
	f.store.InsertPart(f.sealPart("low", 111, 0)) // The playlist has 4.75 s, and a hold-back of 0.75 s.
	f.store.Rendition("final", "low").PartWindow().ListedAt = f.now
	for steeringQuery, expectedOffset := range map[string]string{"?_HLS_pathway=home": "4", "": "4.25"} {
		_, target := f.joinAsScript("?latency=low")
		directory, _, _ := strings.Cut(target, "/low/")
		f.start(directory+"/"+inbound.SteeringName+steeringQuery, scriptRequest).finishAfter(0, 200)
		requireCompressedText(t, f.start(target, scriptRequest).finishAfter(0, 200), "#EXT-X-START:TIME-OFFSET="+expectedOffset+",")
	}
}

func TestOnlyTheFirstPlaylistsOfAScriptPrecedeMedia(t *testing.T) {
	f := newFixture(t)
	_, target := f.joinAsScript("")
	actual := fmt.Sprint(
		f.start(joinPath, scriptRequest).result.PrecedesMedia, f.start(target, scriptRequest).result.PrecedesMedia, f.start(target, scriptRequest).result.PrecedesMedia,
		f.start(joinPath, transport.Request{}).result.PrecedesMedia, f.start(f.join("")+"low/index.m3u8", transport.Request{}).result.PrecedesMedia)
	if expected := "true true false false false"; actual != expected {
		t.Errorf("expected %s, got %s", expected, actual)
	}
}

func TestPlaylistOfAScriptThatArrivesLateGrowsFromTheStartPosition(t *testing.T) {
	for name, testCase := range map[string]struct {
		request       transport.Request
		requestedMSNs []int
		expectedMSN   int
	}{
		"late script":         {uncompressedScriptRequest, []int{113, 119}, 117},
		"within the promise":  {uncompressedScriptRequest, []int{114, 119}, 100},
		"late on this edge":   {uncompressedScriptRequest, []int{119, 105}, 100},
		"unidentified client": {transport.Request{}, []int{105}, 100},
	} {
		t.Run(name, func(t *testing.T) {
			directory, backup := newFixture(t).join(""), newColdFixture(t, "edge-2")
			for msn := int64(100); msn < 120; msn++ {
				backup.publishEdited(uint64(msn), func(record *segment.Record) string { record.IngestedAt = time.Unix(msn, 0); return "media" })
			}
			for _, msn := range testCase.requestedMSNs {
				response := backup.start(fmt.Sprint(directory, "low/index.m3u8?_HLS_msn=", msn), testCase.request).finish(200)
				requireContains(t, response, fmt.Sprintf("#EXT-X-MEDIA-SEQUENCE:%d\n", testCase.expectedMSN))
			}
		})
	}
}

func TestShakaPlayerStartsWhereAShortPlaylistBegins(t *testing.T) {
	for name, testCase := range map[string]struct {
		steeringQuery    string
		newSegmentCount  uint64
		hasAudioPlaylist bool
		expectedHoldBack string
	}{
		"four segments":  {expectedHoldBack: ",HOLD-BACK=4.5"},
		"five segments":  {newSegmentCount: 1, expectedHoldBack: ",HOLD-BACK=5.5"},
		"six segments":   {newSegmentCount: 2},
		"separate audio": {hasAudioPlaylist: true, expectedHoldBack: ",HOLD-BACK=4"},
		"hls.js":         {steeringQuery: "?_HLS_pathway=home"},
	} {
		f := newFixture(t)
		f.publishEdited(110, func(record *segment.Record) string {
			if testCase.hasAudioPlaylist {
				return declareAudioRendition(record)
			}
			return "media"
		})
		_, target := f.joinAsScript("")
		directory, _, _ := strings.Cut(target, "/low/")
		f.start(directory+"/"+inbound.SteeringName+testCase.steeringQuery, scriptRequest).finish(200)
		for index := range testCase.newSegmentCount {
			f.publish("low", 111+index)
		}
		if body := string(f.start(target, uncompressedScriptRequest).finish(200).Body()); regexp.MustCompile(",HOLD-BACK=.*").FindString(body) != testCase.expectedHoldBack {
			t.Errorf("%s: expected %q, got\n%s", name, testCase.expectedHoldBack, body)
		}
	}
}
