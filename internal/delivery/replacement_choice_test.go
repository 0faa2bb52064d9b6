package delivery

import (
	"fmt"
	"strings"
	"testing"

	"github.com/segrelay/segrelay/internal/delivery/ladder"
	"github.com/segrelay/segrelay/internal/playlist"
	"github.com/segrelay/segrelay/internal/segment"
	"github.com/segrelay/segrelay/internal/transport"
)

// startLadderRun returns a run whose ladder has one entry for each of lines, "RENDITION ATTRIBUTES", and the names of its renditions.
// prefix precedes each name.
func (f *fixture) startLadderRun(discontinuitySequence, firstMSN uint64, prefix string, lines ...string) (run *encoderRun, names []string) {
	run = f.startRun(discontinuitySequence, firstMSN)
	for _, line := range lines {
		name, attributes, _ := strings.Cut(prefix+line, " ")
		entry := segment.MultivariantEntry{Tag: playlist.TagStreamInf, Attributes: attributes, Rendition: name}
		if strings.HasPrefix(attributes, "TYPE=") {
			entry.Tag = playlist.TagMedia
		}
		if !run.template.Multivariant.HasRendition(name) {
			names = append(names, name)
		}
		run.template.Multivariant.Entries = append(run.template.Multivariant.Entries, entry)
	}
	return run, names
}

// requireRedirectsAfterRename checks the target of each rendition in expected, before and after its gaps begin. An empty target means 410.
func requireRedirectsAfterRename(t *testing.T, oldLadder, newLadder []string, expected map[string]string) {
	t.Helper()
	f := newColdFixture(t, "edge-1")
	first, oldNames := f.startLadderRun(0, 100, "old-", oldLadder...)
	first.appendRecords(segment.KindMedia, 5, oldNames...)
	directory := f.join("")
	second, newNames := f.startLadderRun(1, 105, "new-", newLadder...)
	second.appendRecords(segment.KindMedia, 3, newNames...)
	for _, gapCount := range []int{0, 2} {
		second.appendRecords(segment.KindGap, gapCount, oldNames...)
		for name, target := range expected {
			if path := directory + "old-" + name + "/index.m3u8"; target != "" {
				requireHeader(t, f.get(path, 302), "Location", "../new-"+target+"/index.m3u8")
			} else if gapCount > 0 {
				f.get(path, 410)
			}
		}
	}
}

var mixedCodecLadder = []string{
	`high BANDWIDTH=600000,CODECS="avc1.64001f,mp4a.40.2"`, `hevc BANDWIDTH=500000,CODECS="hvc1.1.6.L60.90,mp4a.40.2"`,
	`dolby BANDWIDTH=400000,CODECS="avc1.64001f,ac-3"`, `low BANDWIDTH=200000,CODECS="mp4a.40.5, avc3.42c01e,wvtt"`,
}

func TestRedirectKeepsTheCodecs(t *testing.T) {
	f := newColdFixture(t, "edge-1")
	run, names := f.startLadderRun(0, 100, "", mixedCodecLadder...)
	run.appendRecords(segment.KindMedia, 5, names...)
	path := f.join("") + "high/index.m3u8"
	if lower := ladder.FindLowerVariant(run.template.Multivariant, "high"); lower != "low" {
		t.Errorf("expected low as the variant below high, got %q", lower)
	}
	run.appendRecords(segment.KindMedia, 2, "hevc", "dolby", "low")
	run.appendRecords(segment.KindGap, 2, "high")
	requireHeader(t, f.start(path, ffmpegRequest).finish(302), "Location", "../low/index.m3u8")

	// A script can change its decoders, and ffmpeg waits for the variant's return.
	run.appendRecords(segment.KindMedia, 30, "hevc", "dolby")
	run.appendRecords(segment.KindGap, 30, "high", "low")
	requireContains(t, f.start(path, ffmpegRequest).finish(200), "#EXT-X-GAP")
	f.start(path, transport.Request{FetchDestination: "empty"}).finish(410)
}

func TestRenameKeepsTheCodecs(t *testing.T) {
	newLadder := []string{`hevc BANDWIDTH=600000,CODECS="hev1.1.6.L60.90,mp4a.40.2"`, mixedCodecLadder[3]}
	requireRedirectsAfterRename(t, mixedCodecLadder, newLadder, map[string]string{"high": "low", "hevc": "hevc", "dolby": ""})
}

func TestCodecOfAnAudioGroupDoesNotRestrictTheVideo(t *testing.T) {
	formatLadder := func(codec string) []string {
		return []string{`audio TYPE=AUDIO,GROUP-ID="a",NAME="Main"`, `video BANDWIDTH=600000,AUDIO="a",CODECS="avc1.64001f,` + codec + `"`}
	}
	requireRedirectsAfterRename(t, formatLadder("mp4a.40.2"), formatLadder("ac-3"), map[string]string{"video": "video", "audio": ""})
}

// languageLadder lists each audio rendition as a variant too, as ffmpeg does.
var languageLadder = []string{
	`en TYPE=AUDIO,GROUP-ID="a",NAME="audio_1",LANGUAGE="en"`, `de TYPE=AUDIO,GROUP-ID="a",NAME="audio_2",LANGUAGE="de"`,
	`video BANDWIDTH=300000,CODECS="avc1.42c01e,mp4a.40.2",AUDIO="a"`,
	`en BANDWIDTH=70400,CODECS="mp4a.40.2",AUDIO="a"`, `de BANDWIDTH=70400,CODECS="mp4a.40.2",AUDIO="a"`,
}

func TestRenameKeepsTheLanguageOfAnAudioVariant(t *testing.T) {
	requireRedirectsAfterRename(t, languageLadder, languageLadder, map[string]string{"en": "en", "de": "de", "video": "video"})
}

func TestStoppedAudioVariantIsReplacedOnlyByTheSameContent(t *testing.T) {
	f := newColdFixture(t, "edge-1")
	run, names := f.startLadderRun(0, 100, "", append([]string{
		`commentary TYPE=AUDIO,GROUP-ID="a",NAME="audio_3",LANGUAGE="en"`, `commentary BANDWIDTH=70400,CODECS="mp4a.40.2",AUDIO="a"`,
		`en-low TYPE=AUDIO,GROUP-ID="b",NAME="audio_4",LANGUAGE="en"`, `en-low BANDWIDTH=35200,CODECS="mp4a.40.2",AUDIO="b"`,
	}, languageLadder...)...)
	run.appendRecords(segment.KindMedia, 5, names...)
	path := f.join("") + "en/index.m3u8"
	if lower := ladder.FindLowerVariant(run.template.Multivariant, "de"); lower != "" {
		t.Errorf("expected no variant below de, got %q", lower)
	}
	run.appendRecords(segment.KindMedia, 4, "video", "de", "commentary", "en-low")
	run.appendRecords(segment.KindGap, 2, "en")
	requireHeader(t, f.start(path, ffmpegRequest).finish(302), "Location", "../en-low/index.m3u8")

	run.appendRecords(segment.KindGap, 2, "en-low")
	for _, request := range []transport.Request{ffmpegRequest, {FetchDestination: "empty"}} {
		requireContains(t, f.start(path, request).finish(200), "#EXT-X-GAP")
	}
}

func TestRenameKeepsTheTrackWithinALanguage(t *testing.T) {
	ladder, expected := []string{"video BANDWIDTH=300000,RESOLUTION=640x360"}, map[string]string{}
	for name, attributes := range map[string]string{
		"main": `TYPE=AUDIO,GROUP-ID="a",NAME="Main"`, "commentary": `TYPE=AUDIO,GROUP-ID="a",NAME="Commentary"`, "surround": `TYPE=AUDIO,GROUP-ID="b",NAME="Main"`,
		"described": `TYPE=AUDIO,GROUP-ID="a",NAME="#1",CHARACTERISTICS="public.accessibility.describes-video"`,
		"text":      `TYPE=SUBTITLES,GROUP-ID="s",NAME="Text"`, "forced": `TYPE=SUBTITLES,GROUP-ID="s",NAME="#2",FORCED=YES`,
	} {
		ladder, expected[name] = append(ladder, name+" "+attributes+`,LANGUAGE="en"`), name
	}
	newLadder := strings.Split(strings.ReplaceAll(strings.Join(ladder, "\n"), "#", "Track "), "\n")
	requireRedirectsAfterRename(t, ladder, newLadder, expected)
}

func formatBandwidthLadder(lowBandwidth, highBandwidth int) []string {
	return []string{fmt.Sprintf("low BANDWIDTH=%d", lowBandwidth), fmt.Sprintf("high BANDWIDTH=%d", highBandwidth)}
}

func TestRenameLeadsToTheNearestBandwidth(t *testing.T) {
	for bandwidths, target := range map[[2]int]string{{808_000, 6_060_000}: "high", {792_000, 5_940_000}: "high", {800_000, 9_000_000}: "high", {3_000_000, 9_000_000}: "low"} {
		requireRedirectsAfterRename(t, formatBandwidthLadder(800_000, 6_000_000), formatBandwidthLadder(bandwidths[0], bandwidths[1]), map[string]string{"low": "low", "high": target})
	}
}

func TestFullEdgeServesTheReplacementOfAPlayerThatCannotSwitch(t *testing.T) {
	f := newColdFixture(t, "edge-1")
	first, names := f.startLadderRun(0, 100, "old-", formatBandwidthLadder(800_000, 6_000_000)...)
	first.appendRecords(segment.KindMedia, 5, names...)
	directory := f.join("")
	f.start(directory+"old-high/index.m3u8", ffmpegRequest).finish(200)
	f.start(directory+"old-high/"+f.store.Rendition("final", "old-high").Head().FileName(), ffmpegRequest).finish(200)
	f.configure(func(settings *Settings) { settings.Limits.MaxBitsPerSecond = 2e6 })
	second, names := f.startLadderRun(1, 105, "new-", formatBandwidthLadder(808_000, 6_060_000)...)
	second.appendRecords(segment.KindMedia, 2, names...)
	requireHeader(t, f.start(directory+"old-high/index.m3u8", ffmpegRequest).finish(302), "Location", "../new-high/index.m3u8")
	f.start(directory+"new-high/index.m3u8", ffmpegRequest).finish(200)
}

func TestViewersOfAnEarlierNameGetTheGapsOfTheOnlyAudio(t *testing.T) {
	ladder := []string{`audio TYPE=AUDIO,GROUP-ID="a",NAME="Main"`, `video BANDWIDTH=600000,AUDIO="a"`}
	f := newColdFixture(t, "edge-1")
	first, oldNames := f.startLadderRun(0, 100, "old-", ladder...)
	first.appendRecords(segment.KindMedia, 5, oldNames...)
	path := f.join("") + "old-audio/index.m3u8"
	second, newNames := f.startLadderRun(1, 105, "new-", ladder...)
	second.appendRecords(segment.KindMedia, 3, newNames...)
	second.appendRecords(segment.KindGap, 2, oldNames...)
	second.appendRecords(segment.KindMedia, 4, "new-video")
	second.appendRecords(segment.KindGap, 3, "new-audio", "old-audio", "old-video")
	requireHeader(t, f.start(path, ffmpegRequest).finish(302), "Location", "../new-audio/index.m3u8")
}
