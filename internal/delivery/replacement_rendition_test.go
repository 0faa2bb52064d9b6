package delivery

import (
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/delivery/inbound"
	"github.com/segrelay/segrelay/internal/delivery/ladder"
	"github.com/segrelay/segrelay/internal/segment"
	"github.com/segrelay/segrelay/internal/transport"
)

var ffmpegRequest = transport.Request{UserAgent: "Lavf/59"}

// appendDatedRecords adds count records of kind and duration to the rendition called name. Each starts at the end of the previous one.
func (r *encoderRun) appendDatedRecords(kind segment.Kind, count int, name string, duration time.Duration) {
	for range count {
		r.template.Duration, r.template.ProgramDateTime = duration, time.Unix(1_800_000_000, 0)
		if rendition := r.f.store.Rendition("final", name); rendition != nil {
			r.template.ProgramDateTime = rendition.Head().ProgramDateTime.Add(rendition.Head().Duration)
		}
		r.appendRecords(kind, 1, name)
	}
}

func TestReplacementVariantDoesNotLowerMSN(t *testing.T) {
	// With higher numbers in the replacement, the MSN would fall when the stopped variant resumes.
	for stopped, durations := range map[string][2]time.Duration{"high": {time.Second, 2 * time.Second}, "low": {2 * time.Second, time.Second}} {
		f := newColdFixture(t, "edge-1")
		run := f.startRun(0, 100, "high", "low")
		run.appendDatedRecords(segment.KindMedia, 12, "high", time.Second)
		run.appendDatedRecords(segment.KindMedia, 6, "low", 2*time.Second)
		running, path := map[string]string{"high": "low", "low": "high"}[stopped], f.join("")+stopped+"/index.m3u8"
		run.appendDatedRecords(segment.KindMedia, 3, running, durations[1])
		run.appendDatedRecords(segment.KindGap, 2, stopped, durations[1])
		requireContains(t, f.start(path, ffmpegRequest).finishAfter(0, 200), "#EXT-X-GAP")
		f.start(path, transport.Request{FetchDestination: "empty"}).finishAfter(0, 410)

		run.appendDatedRecords(segment.KindMedia, 28, running, durations[1])
		run.appendDatedRecords(segment.KindGap, 28, stopped, durations[1])
		f.start(path, ffmpegRequest).finishAfter(0, 410)
	}
}

func TestReplacementIsTheNearestVariantWithTheSameNumbers(t *testing.T) {
	f := newColdFixture(t, "edge-1")
	run := f.startRun(0, 100, "high", "middle", "low")
	run.appendDatedRecords(segment.KindMedia, 12, "high", time.Second)
	run.appendDatedRecords(segment.KindMedia, 8, "middle", 2*time.Second)
	run.appendDatedRecords(segment.KindMedia, 15, "low", time.Second)
	path := f.join("") + "high/index.m3u8"
	run.appendDatedRecords(segment.KindGap, 2, "high", time.Second)
	requireHeader(t, f.start(path, ffmpegRequest).finishAfter(0, 302), "Location", "../low/index.m3u8")
}

func TestRedirectAndResumptionWaitForTheLastListedMSN(t *testing.T) {
	f := newColdFixture(t, "edge-1")
	run := f.startRun(0, 100, "high", "low")
	run.appendRecords(segment.KindMedia, 5, "high", "low")
	path := f.join("") + "high/index.m3u8"
	run.appendRecords(segment.KindGap, 2, "high")
	redirected := f.start(path, ffmpegRequest).requireHeld()
	run.appendRecords(segment.KindMedia, 6, "low")
	redirected.finish(302)

	run.appendRecords(segment.KindMedia, 3, "high") // Until then, the gaps are recent and the redirect continues.
	f.start(path, transport.Request{}).finishAfter(0, 200)
	resumed := f.start(path, ffmpegRequest).requireHeld()
	run.appendRecords(segment.KindMedia, 1, "high")
	requireContains(t, resumed.finish(200), "\n110-")
}

func TestReconnectingAudioKeepsItsPlaylist(t *testing.T) {
	f := newColdFixture(t, "edge-1")
	f.startRun(0, 100, "low", "english").appendRecords(segment.KindMedia, 5, "low", "english")
	path := f.join("") + "english/index.m3u8"
	restarted := f.startRun(1, 105, "low")
	for range 12 {
		restarted.appendRecords(segment.KindMedia, 1, "low")
		restarted.appendRecords(segment.KindGap, 1, "english")
		requireContains(t, f.start(path, transport.Request{}).finishAfter(0, 200), "#EXT-X-GAP")
	}

	// The playlist must not stay frozen after the publisher's last gap.
	restarted.appendRecords(segment.KindMedia, ladder.GapTimeout, "low")
	f.get(path, 410)
}

func TestColdEdgeFindsReplacementOfRenamedVariant(t *testing.T) {
	warm := newColdFixture(t, "edge-2")
	warm.startRun(0, 100, "high", "low").appendRecords(segment.KindMedia, 5, "high", "low")
	session := warm.join("")
	renamed := warm.startRun(1, 105, "hd", "sd")
	renamed.appendRecords(segment.KindMedia, 40, "hd", "sd")
	renamed.appendRecords(segment.KindGap, 39, "high", "low")

	cold := newColdFixture(t, "edge-1")
	for name, rendition := range warm.store.Stream("final").Renditions {
		for _, listed := range rendition.Window().Segments {
			cold.store.Insert(listed)
		}
		cold.store.Rendition("final", name).StartListing()
	}
	requireHeader(t, cold.get(session+"high/index.m3u8", 302), "Location", "../hd/index.m3u8")
	requireHeader(t, cold.get(session+"low/index.m3u8", 302), "Location", "../sd/index.m3u8")
}

func TestCodecsIdentifyVideoWithoutAResolution(t *testing.T) {
	f := newColdFixture(t, "edge-1")
	run := f.startRun(0, 100, "high", "picture", "sound")
	run.appendRecords(segment.KindMedia, 5, "high", "picture", "sound")
	session := f.join("")
	run.appendRecords(segment.KindMedia, 3, "picture", "sound")
	run.appendRecords(segment.KindGap, 2, "high")
	requireLadder(t, f.get(joinPath, 200), "picture", "sound")
	requireHeader(t, f.start(session+"high/index.m3u8", ffmpegRequest).finish(302), "Location", "../picture/index.m3u8")

	run.appendRecords(segment.KindMedia, 3, "sound")
	run.appendRecords(segment.KindGap, 2, "high", "picture")
	requireLadder(t, f.get(joinPath, 200), "high", "picture", "sound")
	f.start(session+"picture/index.m3u8", ffmpegRequest).finish(200)
}

func TestGStreamerGetsTheOldEntriesBeforeThoseOfARenamedVariant(t *testing.T) {
	f := newColdFixture(t, "edge-1")
	f.startRun(0, 100, "high").appendRecords(segment.KindMedia, 5, "high")
	directory, lastOldName := f.join("")+"high/", f.store.Rendition("final", "high").Head().FileName()
	renamed := f.startRun(1, 105, "hd")
	renamed.appendRecords(segment.KindMedia, 3, "hd")
	renamed.appendRecords(segment.KindGap, 2, "high")
	gstreamer, newName := transport.Request{UserAgent: "GStreamer"}, f.store.Rendition("final", "hd").Head().FileName()
	requireContains(t, f.start(directory+"index.m3u8", gstreamer).finishAfter(0, 200), lastOldName+"\n#EXT-X-DISCONTINUITY\n", newName)
	f.get(directory+lastOldName, 200)
	f.get(directory+newName, 200)

	// The gaps may have more numbers than a replacement with longer segments.
	renamed.appendRecords(segment.KindGap, 28, "high")
	renamed.appendRecords(segment.KindMedia, 14, "hd")
	requireHeader(t, f.start(directory+"index.m3u8", gstreamer).finishAfter(0, 302), "Location", "../hd/index.m3u8")
}

func TestRedirectedScriptGetsPartsWithTheirDirectory(t *testing.T) {
	f := newPartFixture(t)
	session := f.join("?latency=low")
	f.store.InsertPart(f.sealPart("low", 111, 0))
	for query, prefix := range map[string]string{"": "", "?" + inbound.ReplacementParameter + "=1": "../low/"} {
		response := f.start(session+"low/parts.m3u8"+query, scriptRequest).finish(200)
		requireCompressedText(t, response, `URI="`+prefix+f.sealPart("low", 111, 0).FileName())
		requireCompressedText(t, response, `TYPE=PART,URI="`+prefix+f.sealPart("low", 111, 1).FileName())
	}

	f = newColdFixture(t, "edge-1")
	f.startRun(0, 100, "high").appendRecords(segment.KindMedia, 5, "high")
	session = f.join("")
	renamed := f.startRun(1, 105, "hd")
	renamed.appendRecords(segment.KindMedia, 3, "hd")
	renamed.appendRecords(segment.KindGap, 2, "high")
	requireHeader(t, f.start(session+"high/parts.m3u8?_HLS_msn=105", scriptRequest).finish(302), "Location", "../hd/parts.m3u8?_HLS_msn=105&segrelay-replacement=1")
}

func TestViewersFollowARenameBeforeTheGaps(t *testing.T) {
	f := newColdFixture(t, "edge-1")
	f.startRun(0, 100, "high", "german").appendRecords(segment.KindMedia, 5, "high", "german")
	session := f.join("")
	video := f.start(session+"high/index.m3u8?_HLS_msn=105", transport.Request{}).requireHeld()
	audio := f.start(session+"german/index.m3u8?_HLS_msn=105", transport.Request{}).requireHeld()
	restartedAt := f.now.Add(time.Second)
	f.startRun(1, 105, "hd", "deutsch").appendRecords(segment.KindMedia, 1, "hd", "deutsch")
	requireHeader(t, video.finish(302), "Location", "../hd/index.m3u8?_HLS_msn=105")
	requireHeader(t, audio.finish(302), "Location", "../deutsch/index.m3u8?_HLS_msn=105")
	if f.now.After(restartedAt) {
		t.Errorf("expected the redirects with the first new segment, got them %v later", f.now.Sub(restartedAt))
	}
	f.get(session+"high/"+f.store.Rendition("final", "hd").Head().FileName(), 200)
}

func TestViewersOfAConnectionThatIsLateAfterARestartStay(t *testing.T) {
	f := newColdFixture(t, "edge-1")
	f.startRun(0, 100, "high", "low").appendRecords(segment.KindMedia, 5, "high", "low")
	path := f.join("") + "high/index.m3u8"
	f.startRun(1, 105, "low").appendRecords(segment.KindMedia, 2, "low")
	f.start(path, ffmpegRequest).finishAfter(0, 200)
	f.start(path, transport.Request{FetchDestination: "empty"}).finishAfter(0, 200)
}

func TestColdEdgeWaitsForTheReplacementThatItIsLoading(t *testing.T) {
	for name, ladder := range map[string][]string{"withdrawn": {"low"}, "stopped": {"high", "low"}} {
		t.Run(name, func(t *testing.T) {
			f := newColdFixture(t, "edge-1")
			f.source.mayArrive = true
			f.startRun(0, 100, "high", "low").appendRecords(segment.KindMedia, 1, "high")
			run := f.startRun(1, 101, ladder...)
			run.appendRecords(segment.KindGap, 5, "high")
			reload := f.start(newFixture(t).join("")+"high/index.m3u8", ffmpegRequest).requireHeld()
			run.appendRecords(segment.KindMedia, 6, "low")
			requireHeader(t, reload.finish(302), "Location", "../low/index.m3u8")
		})
	}
}
