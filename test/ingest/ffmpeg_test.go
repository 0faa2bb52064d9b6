package ingest

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"encoding/hex"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/testutil"
	"github.com/segrelay/segrelay/internal/testutil/cluster"
)

func expectNoProblem(t *testing.T, f *fixture) {
	t.Helper()
	if problems := readStatus(t, f.publisher).Problems; len(problems) > 0 {
		t.Errorf("the publisher reports problems: %+v", problems)
	}
}

// expectFrames checks that segments decode to every frame of their duration, at 10 frames a second.
func expectFrames(t *testing.T, segments []received, dimensions string) {
	t.Helper()
	var duration time.Duration
	for _, current := range segments {
		duration += current.Duration
	}
	frames := decodeSegments(t, segments)
	if expected, actual := int(duration.Seconds()*10+0.5), strings.Count(frames, "\n0,"); actual < expected-1 || actual > expected+1 || !strings.Contains(frames, dimensions) {
		t.Errorf("from MSN %d: expected %d frames of %s, got %d:\n%.400s", segments[0].MSN, expected, dimensions, actual, frames)
	}
}

func TestSeparateAudioAndNewInitializationSectionAcrossARestart(t *testing.T) {
	f := startFixture(t, nil)
	start := func(size string) *ffmpeg {
		return startFFmpeg(t, liveInput+"-map 0:v -map 0:v -map 0:a -s:v:0 "+size+" -s:v:1 80x48"+pushOutput+"-hls_time 1 -hls_segment_type fmp4 -master_pl_name master.m3u8",
			"-var_stream_map", "v:0,agroup:a,name:high v:1,agroup:a,name:low a:0,agroup:a,name:audio", f.ingestURL+"/%v/index.m3u8")
	}
	encoder := start("160x96")
	watcher := startViewer(t, f.joinURL, 3)
	watcher.waitForSegments(0, 3)
	encoder.Stop(syscall.SIGTERM)
	start("128x72")
	histories := watcher.waitForSegments(1, 4)

	testutil.Must(t, checkDiscontinuities(histories, 1))
	for name, watched := range histories {
		if watched.versions[len(watched.versions)-1].EndList || slices.ContainsFunc(watched.segments, func(current received) bool { return current.Gap }) {
			t.Errorf("rendition %s: expected no EXT-X-ENDLIST and no gap, got %s", name, watched)
		}
	}
	expectFrames(t, histories["high"].split()[0], "160x96")
	expectFrames(t, histories["high"].split()[1], "128x72")
	expectFrames(t, histories["low"].split()[1], "80x48")
	if frames := decodeSegments(t, histories["audio"].split()[1]); !strings.Contains(frames, "audio") || !strings.Contains(watcher.multivariant, `TYPE=AUDIO,GROUP-ID="group_a"`) {
		t.Errorf("the audio rendition is missing:\n%s", watcher.multivariant)
	}
	expectNoProblem(t, f)
}

func TestEmbeddedAudioAndSubtitlesAcrossAKill(t *testing.T) {
	f := startFixture(t, nil)
	start := func(label string) *ffmpeg {
		return startFFmpeg(t, liveInput+"-i "+writeCues(t, label, 59)+" -map 0:v -map 0:a -map 1:s -c:s webvtt"+pushOutput+
			"-hls_time 1 -hls_flags program_date_time -master_pl_name master.m3u8 -var_stream_map v:0,a:0,s:0,sgroup:subtitles "+f.ingestURL+"/out_%v.m3u8")
	}
	encoder := start("before")
	watcher := startViewer(t, f.joinURL, 2)
	watcher.waitForSegments(0, 3)
	encoder.Stop(syscall.SIGKILL)
	start("after")
	histories := watcher.waitForSegments(1, 4)

	testutil.Must(t, checkDiscontinuities(histories, 1))
	expectFrames(t, histories["out_0"].split()[1], "160x96")
	if !strings.Contains(decodeSegments(t, histories["out_0"].split()[1]), "#media_type 1: audio") {
		t.Error("the segments have no audio")
	}
	for index, label := range []string{"before", "after"} {
		var text []byte
		for _, current := range histories["out_0_vtt"].split()[index] {
			text = append(text, current.body...)
		}
		if !bytes.Contains(text, []byte(label+"-0\n")) || !bytes.Contains(text, []byte(label+"-1\n")) || bytes.Count(text, []byte(label)) != bytes.Count(text, []byte("-->")) {
			t.Errorf("expected only the cues %q, got:\n%s", label, text)
		}
	}
}

// decryptSegments returns segments with their bodies decrypted as a client would.
func decryptSegments(t *testing.T, segments []received) []received {
	t.Helper()
	segments = slices.Clone(segments)
	for index, current := range segments {
		block, err := aes.NewCipher(current.key)
		testutil.Must(t, err)
		iv, err := hex.DecodeString(strings.TrimPrefix(current.Keys[0].Get("IV"), "0x"))
		testutil.Must(t, err)
		plain := make([]byte, len(current.body))
		cipher.NewCBCDecrypter(block, iv).CryptBlocks(plain, current.body)
		// A wrong IV changes only the first block, whose end is the start of ffmpeg's service description table.
		if expected := "\x01\xc1\x00\x00\xff\x01\xff"; plain[0] != 0x47 || string(plain[9:16]) != expected {
			t.Fatalf("MSN %d does not decrypt: it starts with %x", current.MSN, plain[:16])
		}
		segments[index].body = plain[:len(plain)-int(plain[len(plain)-1])]
	}
	return segments
}

func TestKeyRotationAcrossARestart(t *testing.T) {
	f := startFixture(t, nil)
	directory := t.TempDir()
	infoPath := filepath.Join(directory, "key.info")
	rotateKey := func(name, key string) {
		keyPath := filepath.Join(directory, name)
		testutil.Must(t, os.WriteFile(keyPath, []byte(key), 0o600))
		testutil.Must(t, os.WriteFile(infoPath+".new", []byte(name+"\n"+keyPath+"\n"), 0o600))
		f.put(name, key)
		testutil.Must(t, os.Rename(infoPath+".new", infoPath))
	}
	start := func() *ffmpeg {
		return startFFmpeg(t, liveInput+pushOutput+"-hls_time 1 -hls_flags periodic_rekey -hls_key_info_file "+infoPath+" "+f.ingestURL+"/main.m3u8")
	}
	rotateKey("1.key", "first key.......")
	encoder := start()
	watcher := startViewer(t, f.joinURL, 1)
	rotateKey("2.key", "second key......")
	watcher.waitUntil("the second key", func(watched history) bool {
		return string(watched.segments[len(watched.segments)-1].key) == "second key......"
	})
	encoder.Stop(syscall.SIGTERM)
	rotateKey("1.key", "third key.......")
	start()
	parts := watcher.waitForSegments(1, 3)["main"].split()

	if string(parts[0][0].key) != "first key......." || string(parts[1][0].key) != "third key......." {
		t.Errorf("unexpected keys %q and %q", parts[0][0].key, parts[1][0].key)
	}
	expectFrames(t, decryptSegments(t, parts[0]), "160x96")
	expectFrames(t, decryptSegments(t, parts[1]), "160x96")
	expectNoProblem(t, f)
}

func TestSegmentDurations(t *testing.T) {
	for _, test := range []struct {
		duration, targetDuration time.Duration
		input                    string
		segmentCount             int
	}{
		{500 * time.Millisecond, time.Second, liveInput, 16},
		{10 * time.Second, 10 * time.Second, strings.Replace(liveInput, "-re ", "-readrate 10 ", 1), 4},
	} {
		t.Run(test.duration.String(), func(t *testing.T) {
			f := startFixture(t, nil)
			startFFmpeg(t, fmt.Sprintf("%s%s-hls_time %g -http_persistent 1 -hls_flags delete_segments %s/main.m3u8", test.input, pushOutput, test.duration.Seconds(), f.ingestURL))
			histories := startViewer(t, f.joinURL, 1).waitForSegments(0, test.segmentCount)
			testutil.Must(t, checkDiscontinuities(histories, 0))
			for _, version := range histories["main"].versions {
				if last := version.Entries[len(version.Entries)-1]; version.TargetDuration != test.targetDuration || last.Duration != test.duration {
					t.Fatalf("expected %s with a target duration of %s, got %s and %s", test.duration, test.targetDuration, last.Duration, version.TargetDuration)
				}
			}
			expectFrames(t, histories["main"].segments, "160x96")
			expectNoProblem(t, f)
		})
	}
}

func TestPublisherRestartsUnderARunningFFmpeg(t *testing.T) {
	f := startFixture(t, nil)
	// The test supplies the frames, so that the kill cannot separate the uploads of one segment, which would be a second loss.
	const frameSize = 160 * 96
	inputPath := filepath.Join(t.TempDir(), "frames")
	testutil.Must(t, syscall.Mkfifo(inputPath, 0o600))
	startFFmpeg(t, "-probesize 32 -f rawvideo -pix_fmt gray -s 160x96 -r 10 -i "+inputPath+" -map 0:v -map 0:v -s:v:1 80x48"+pushOutput+
		"-hls_time 1 -hls_segment_type fmp4 -master_pl_name master.m3u8", "-var_stream_map", "v:0 v:1", f.ingestURL+"/out_%v.m3u8")
	input, err := os.OpenFile(inputPath, os.O_WRONLY, 0)
	testutil.Must(t, err)
	defer input.Close()
	writeFrames := func(frameCount int) {
		for range frameCount {
			time.Sleep(100 * time.Millisecond)
			_, err := input.Write(make([]byte, frameSize))
			testutil.Must(t, err)
		}
	}
	writeFrames(35)
	watcher := startViewer(t, f.joinURL, 2)
	watcher.waitForSegments(0, 3)
	f.publisher.Kill()
	writeFrames(10) // The upload of the fourth segment fails.
	cluster.Restart(t, f.publisher.Process)
	writeFrames(50)
	histories := watcher.waitUntil("4 segments after the last discontinuity", func(watched history) bool {
		parts := watched.split()
		return len(parts) > 1 && len(parts[len(parts)-1]) >= 4
	})

	testutil.Must(t, checkDiscontinuities(histories, 1))
	for _, part := range histories["out_1"].split() {
		expectFrames(t, part, "80x48")
	}
	if multivariant := startViewer(t, f.joinURL, 2).multivariant; !strings.Contains(multivariant, "RESOLUTION=80x48") {
		t.Errorf("the encoder's multivariant playlist is lost:\n%s", multivariant)
	}
}

func TestByteRangesAreRefusedByName(t *testing.T) {
	f := startFixture(t, nil)
	startFFmpeg(t, liveInput+pushOutput+"-hls_time 1 -hls_flags single_file "+f.ingestURL+"/main.m3u8")
	testutil.WaitUntil(t, waitTimeout, func() error {
		const expected = "EXT-X-BYTERANGE is not supported"
		if problems := fmt.Sprint(readStatus(t, f.publisher).Problems); !strings.Contains(problems, expected) || !strings.Contains(f.publisher.ReadLog(), expected) {
			return fmt.Errorf("expected %q in the log and the status, got %s", expected, problems)
		}
		return nil
	})
}
