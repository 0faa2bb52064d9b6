package ingest

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	gosrt "github.com/datarhei/gosrt"

	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/ingest/packager/packagertest"
	"github.com/segrelay/segrelay/internal/localcluster"
	"github.com/segrelay/segrelay/internal/playlist"
	"github.com/segrelay/segrelay/internal/testutil"
	"github.com/segrelay/segrelay/internal/testutil/cluster"
)

// trackInput is 10 s at 30 frames a second, with a keyframe every second.
const trackInput = "-f lavfi -i testsrc2=s=160x96:r=30:d=10[out0];anoisesrc=r=48000:d=10:seed=1:n=1024[out1] -c:v libx264 -preset ultrafast -g 30 -fps_mode passthrough -c:a aac "

func startFourTiers(t *testing.T) (*fixture, encoderURLs) {
	t.Parallel()
	started := cluster.Start(t, localcluster.Options{Sizes: config.TierSizes{Origins: 2, Shields: 1, Regionals: 1, Edges: 1}, Configure: func(settings *config.Cluster) {
		settings.Viewer.MeasureSaturation, settings.Ingest.EndGracePeriod = false, 100*time.Millisecond
	}})
	f := &fixture{t: t, cluster: started, joinURL: started.GetNode("edge-1").GetJoinURL(streamName)}
	var urls encoderURLs
	f.publisher, urls = f.startListeningPublisher()
	return f, urls
}

func encodeTrackClip(t *testing.T, options string) (path string, content []byte) {
	path = filepath.Join(t.TempDir(), "clip.ts")
	testutil.Must(t, startFFmpeg(t, trackInput+options+" -pes_payload_size 0", path).Wait())
	content, err := os.ReadFile(path)
	testutil.Must(t, err)
	return path, content
}

// sendTransportStream sends stream unchanged over duration. ffmpeg would rewrite its tables and drop its cues.
func sendTransportStream(t *testing.T, address string, stream []byte, duration time.Duration) {
	settings := gosrt.DefaultConfig()
	settings.StreamId, settings.PeerLatency = streamName, time.Second // A busy machine must not make the receiver drop packets.
	conn, err := gosrt.Dial("srt", address, settings)
	testutil.Must(t, err)
	defer conn.Close()
	nullPackets := slices.Repeat(append([]byte{0x47, 0x1f, 0xff, 0x10}, make([]byte, 184)...), len(stream)/188/10) // Close discards the last packets.
	payloads := slices.Collect(slices.Chunk(slices.Concat(stream, nullPackets), 7*188))
	ticker := time.NewTicker(duration / time.Duration(len(payloads)))
	defer ticker.Stop()
	for _, payload := range payloads {
		<-ticker.C
		_, err := conn.Write(payload)
		testutil.Must(t, err)
	}
}

// playWhile lets ffmpeg play the stream from its first segment to its end while send runs. It returns the checksums of
// the decoded pictures and of the audio packets.
func (f *fixture) playWhile(send func(), maps string) (pictures, audio []string) {
	var output []byte
	var err error
	finished := make(chan struct{})
	go func() {
		defer close(finished)
		for _, err = viewerClient.FetchBody(f.joinURL); err != nil && f.t.Context().Err() == nil; _, err = viewerClient.FetchBody(f.joinURL) {
			time.Sleep(50 * time.Millisecond)
		}
		arguments := "-nostdin -loglevel error -live_start_index 0 -i " + f.joinURL + " " + maps + " -c:a copy -fps_mode passthrough -enc_time_base:v 1:90000 -f framemd5 -"
		output, err = exec.CommandContext(f.t.Context(), findFFmpeg(f.t), strings.Fields(arguments)...).CombinedOutput()
	}()
	send()
	select {
	case <-finished:
	case <-time.After(waitTimeout):
		f.t.Fatal("the player has not reached the end")
	}
	for line := range strings.Lines(string(output)) {
		switch fields := strings.Split(strings.TrimSpace(line), ","); {
		case fields[0] == "0":
			pictures = append(pictures, strings.TrimSpace(fields[5]))
		case fields[0] == "1":
			audio = append(audio, strings.TrimSpace(fields[5]))
		case line[0] != '#' || err != nil:
			f.t.Fatalf("the player ended with %v: %s", err, line)
		}
	}
	return pictures, audio
}

func listChecksums(t *testing.T, selector string, files ...string) (checksums []string) {
	for _, file := range files {
		for _, frame := range listFrames(t, file, selector) {
			checksums = append(checksums, frame.checksum)
		}
	}
	return checksums
}

func TestFFmpegPlaysTrackEventsThroughFourTiers(t *testing.T) {
	const videoPause, audioPause, bothTracks = "-vf select='not(between(t,3,6.99))'", "-af aselect='not(between(t,3,7))'", "-map 0:v:0 -map 0:a:0"
	for name, test := range map[string]struct {
		encoding, output string
		// audioFrameCount includes silence.
		audioFrameCount int
	}{
		"video pauses over RTMP":  {videoPause, "-f flv {rtmp}", 470},
		"audio pauses over RTMP":  {audioPause, "-f flv {rtmp}", 470},
		"AC-3 pauses over fMP4":   {audioPause + " -c:a ac3", fmp4Output + "{fmp4}", 313},
		"E-AC-3 in a video pause": {videoPause + " -c:a eac3 -ac 6", "-f mpegts -pes_payload_size 0 {srt}&linger=5&latency=1000000", 313},
	} {
		t.Run(name, func(t *testing.T) {
			f, urls := startFourTiers(t)
			clip, _ := encodeTrackClip(t, test.encoding)
			pictures, audio := f.playWhile(func() {
				// Without an interleaving delay, ffmpeg sends the running track during the pause.
				testutil.Must(t, startFFmpeg(t, "-re -i "+clip+" -c copy -max_interleave_delta 100000 "+urls.expand(test.output)).Wait())
			}, bothTracks)
			if expected := listChecksums(t, "v:0", clip); !slices.Equal(pictures, expected) {
				t.Errorf("expected the encoder's %d pictures, got %d others", len(expected), len(pictures))
			}
			if len(audio) < test.audioFrameCount-2 || len(audio) > test.audioFrameCount+1 {
				t.Errorf("expected %d audio frames, got %d: %+v", test.audioFrameCount, len(audio), readStatus(t, f.publisher).Problems)
			}
		})
	}
}

func TestFFmpegPlaysNewTablesAndCuesThroughFourTiers(t *testing.T) {
	f, urls := startFourTiers(t)
	firstPath, first := encodeTrackClip(t, "-t 5 -output_ts_offset 3600")
	secondPath, second := encodeTrackClip(t, "-t 5 -vf negate -mpegts_start_pid 0x200 -tables_version 1 -muxdelay 0 -output_ts_offset 10")
	second = packagertest.InsertCues(second, map[int][]byte{5: packagertest.BuildSpliceInsert(1, 12*time.Second, 30*time.Second), 25: packagertest.BuildSpliceInsert(1, 14*time.Second, 0)})
	pictures, _ := f.playWhile(func() { sendTransportStream(t, urls.address, slices.Concat(first, second), 10*time.Second) }, "-map 0:v:0")
	if expected := listChecksums(t, "v:0", firstPath, secondPath); !slices.Equal(pictures, expected) {
		t.Errorf("expected the encoder's %d pictures, got %d others: %+v", len(expected), len(pictures), readStatus(t, f.publisher).Problems)
	}
	histories := startViewer(t, f.joinURL, 1).waitForSegments(1, 5)
	testutil.Must(t, checkDiscontinuities(histories, 1))
	var actual []string
	segments := histories["video"].split()[1]
	for _, current := range segments {
		for _, line := range slices.DeleteFunc(slices.Clone(current.Tags), func(tag string) bool { return !playlist.IsDateRange(tag) }) {
			_, list := playlist.SplitTag(line)
			attributes, _ := playlist.ParseAttributes(list)
			start, err := playlist.ParseDateTime(attributes.Get("START-DATE"))
			testutil.Must(t, err)
			actual = append(actual, fmt.Sprint(start.Sub(segments[0].ProgramDateTime), " ", attributes.Get("PLANNED-DURATION"), attributes.Get("DURATION")))
		}
	}
	if expected := []string{"2s 30.000", "2s 2.000"}; !slices.Equal(actual, expected) {
		t.Errorf("expected the date ranges %q, got %q", expected, actual)
	}
}

func TestStatusNamesATrackWhileItIsNotCarried(t *testing.T) {
	f, urls := startFourTiers(t)
	waitForStatus := func(expected string, isPresent bool) {
		t.Helper()
		testutil.WaitUntil(t, waitTimeout, func() error {
			if output, _ := runCommand(t, "status", "--config", f.cluster.ConfigPath); strings.Contains(output, expected) != isPresent {
				return fmt.Errorf("expected %q to be present (%v), got:\n%s", expected, isPresent, output)
			}
			return nil
		})
	}
	encoder := startFFmpeg(t, liveInput+liveOptions+"-profile:a aac_main -f flv "+urls.rtmp)
	expectFrames(t, startViewer(t, f.joinURL, 1).waitForSegments(0, 2)["video"].segments, "160x96")
	waitForStatus("AAC track 0 is not carried", true)
	encoder.Stop(os.Kill)
	startFFmpeg(t, liveInput+liveOptions+"-vf select='lt(t,3)' -max_interleave_delta 100000 -f flv "+urls.rtmp)
	waitForStatus("H.264 track 0 has stopped", true)
	waitForStatus("is not carried", false)
}

func TestStandbyReplacesAnEncoderWhoseAudioContinuesWithoutAPicture(t *testing.T) {
	f, urls := startListeningFixture(t, nil)
	startFFmpeg(t, liveInput+liveOptions+"-vf select='lt(t,5)' -max_interleave_delta 100000 -f flv "+urls.rtmp)
	watcher := startViewer(t, f.joinURL, 1)
	_, standbyURLs := f.startListeningPublisher()
	startFFmpeg(t, liveInput+"-s 128x72"+liveOptions+"-f flv "+standbyURLs.rtmp)
	segments := watcher.waitForSegments(1, 3)["video"].split()[1]
	expectFrames(t, segments[1:], "128x72")
}

func TestCommentaryAndAReconnectionChangeNoPlaylistParameter(t *testing.T) {
	f, urls := startFourTiers(t)
	startLadder := func(rate int) *ffmpeg {
		output := fmt.Sprintf(" -c:v libx264 -preset ultrafast -tune zerolatency -g %d -c:a aac -f flv %s", 2*rate, urls.rtmp)
		return startFFmpeg(t, fmt.Sprintf("-re -f lavfi -i testsrc2=s=160x96:r=%d[out0];sine=r=48000[out1]%s/high -s 80x48%[2]s/low", rate, output))
	}
	ladder := startLadder(30)
	startFFmpeg(t, "-re -f lavfi -i sine=r=48000 -c:a aac -f flv "+urls.rtmp+"/commentary")
	watcher := startViewer(t, f.joinURL, 3)
	partsURL := strings.Replace(watcher.waitForSegments(0, 3)["high"].url.String(), playlist.MediaPlaylistName, playlist.PartPlaylistName, 1)
	expectParameters := func() {
		t.Helper()
		text, err := viewerClient.FetchBody(partsURL)
		for _, expected := range []string{"TARGETDURATION:2\n", "PART-HOLD-BACK=2.25\n", "PART-TARGET=0.21\n"} {
			if !strings.Contains(string(text), expected) {
				t.Fatalf("expected %q, got %v:\n%s", expected, err, text)
			}
		}
	}
	expectParameters()
	for _, current := range watcher.waitForSegments(0, 3)["high"].segments {
		if (current.Duration - 2*time.Second).Abs() > 2*time.Millisecond {
			t.Errorf("MSN %d lasts %s, expected 2 s", current.MSN, current.Duration)
		}
	}
	ladder.Stop(os.Kill)
	startLadder(24)
	testutil.WaitUntil(t, waitTimeout, func() error {
		expectParameters()
		if text, _ := viewerClient.FetchBody(partsURL); strings.Count(string(text), "DURATION=0.208") < 12 {
			return fmt.Errorf("expected two segments at 24 frames a second, got:\n%s", text)
		}
		return nil
	})
}
