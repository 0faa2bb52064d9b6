package ingest

import (
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/testutil"
)

func TestStandbysFirstSegmentsDecodeToItsFrames(t *testing.T) {
	for name, test := range map[string]struct{ encoding, output string }{
		"H.264 with B-frames":     {h264Options, "-f flv {rtmp}"},
		"H.265 with a closed GOP": {strings.TrimSpace(h265Options) + ":open-gop=0 ", fmp4Output + "{fmp4}"},
		"H.265 with an open GOP":  {h265Options, "-f mpegts -pes_payload_size 0 -flush_packets 1 {srt}"},
	} {
		t.Run(name, func(t *testing.T) {
			f, urls := startListeningFixture(t, nil)
			clip := filepath.Join(t.TempDir(), "clip.mp4")
			if output, err := exec.Command(findFFmpeg(t), strings.Fields(strings.ReplaceAll(clipInput, "d=5", "d=40")+test.encoding+clip)...).CombinedOutput(); err != nil {
				t.Fatalf("encode the clip: %v: %s", err, output)
			}
			arguments := "-re -i " + clip + " -c copy " + test.output
			startFFmpeg(t, urls.expand(arguments))
			watcher := startViewer(t, f.joinURL, 1)
			standby, standbyURLs := f.startListeningPublisher()
			startFFmpeg(t, standbyURLs.expand(arguments))
			waitForRole(t, standby, "standby")
			watcher.waitForSegments(0, len(watcher.waitForSegments(0, 1)["video"].split()[0])+2)
			testutil.Must(t, f.publisher.Signal(syscall.SIGKILL))
			segments := watcher.waitForSegments(1, 3)["video"].split()[1]

			var listedDuration time.Duration
			for _, current := range segments {
				listedDuration += current.Duration
			}
			expected, actual := listFrames(t, clip, "v:0"), listFrames(t, writeSegments(t, segments), "v:0")
			if span := actual[len(actual)-1].pts - actual[0].pts; (span - listedDuration).Abs() > 150*time.Millisecond {
				t.Errorf("expected frames for the listed %v, got %v", listedDuration, span)
			}
			actual = slices.CompactFunc(actual, func(a, b decodedFrame) bool { return a.checksum == b.checksum }) // The keyframe may come twice.
			firstIndex := slices.IndexFunc(expected, func(frame decodedFrame) bool { return frame.checksum == actual[0].checksum })
			for index, frame := range actual[:len(actual)-4] { // The last B-frames may lack their successors.
				if firstIndex < 0 || frame.checksum != expected[firstIndex+index].checksum {
					t.Fatalf("frame %d after the takeover is not frame %d of the clip", index, firstIndex+index)
				}
			}
		})
	}
}
