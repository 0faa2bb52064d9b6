package ingest

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/localcluster"
	"github.com/segrelay/segrelay/internal/testutil"
)

const (
	frameNumberBits = 12
	// numberedFeed shows the number of each picture as frameNumberBits black or white columns, under noise that makes two encoders diverge.
	numberedFeed = `-f lavfi -i color=s=192x64:r=30:d=40,geq=lum='40+160*mod(floor(N/pow(2,floor(X/16))),2)':cb=128:cr=128,noise=alls=20:allf=t[out0];` +
		`anoisesrc=r=48000:d=40:seed=1[out1] -c:a aac -b:a 32k -c:v libx264 -preset ultrafast -crf 28 -g 30 -sc_threshold 0 `
	// lockedEncoding has the options of docs/storage.md.
	lockedEncoding = " -c:v libx264 -preset veryfast -b:v 300k -force_key_frames source -g 9999 -sc_threshold 0 -bf 0 -c:a copy "
	lockedHLS      = "-f hls -hls_time 1 -method PUT -master_pl_name master.m3u8 "
)

// readFrameNumbers decodes every picture of file, and returns the numbers that they show.
func readFrameNumbers(t *testing.T, file string) (numbers []int) {
	t.Helper()
	var problems strings.Builder
	command := exec.Command(findFFmpeg(t), strings.Fields(fmt.Sprintf(
		"-loglevel error -i %s -an -vf scale=%d:1:flags=area,setpts=N/TB -fps_mode passthrough -pix_fmt gray -f rawvideo -", file, frameNumberBits))...)
	command.Stderr = &problems
	pixels, err := command.Output()
	if err != nil || problems.Len() > 0 {
		t.Fatalf("decode %s: %v: %s", file, err, &problems)
	}
	for picture := range slices.Chunk(pixels, frameNumberBits) {
		number := 0
		for bit, luma := range picture {
			number |= int(luma>>7) << bit
		}
		numbers = append(numbers, number)
	}
	return numbers
}

// checkConsecutive returns an error unless each of numbers follows its predecessor.
func checkConsecutive(numbers []int) error {
	for index := 1; index < len(numbers); index++ {
		if numbers[index] != numbers[index-1]+1 {
			return fmt.Errorf("expected consecutive frames, got %v", numbers[max(index-4, 0):min(index+8, len(numbers))])
		}
	}
	return nil
}

// Two ffmpeg processes encode one feed, and start seconds apart.
func TestLockedEncodersLoseAndRepeatNoFrame(t *testing.T) {
	feed := filepath.Join(t.TempDir(), "feed.mp4")
	if output, err := exec.Command(findFFmpeg(t), strings.Fields(numberedFeed+feed)...).CombinedOutput(); err != nil {
		t.Fatalf("encode the feed: %v: %s", err, output)
	}
	feedAudio := listFrames(t, feed, "a:0")
	for name, test := range map[string]struct {
		output      string
		hasUnixTime bool
		signal      syscall.Signal
	}{
		"RTMP":               {"-f flv {rtmp}", true, syscall.SIGKILL},
		"SRT":                {"-f mpegts -mpegts_copyts 1 -pes_payload_size 0 -flush_packets 1 {srt}", false, syscall.SIGSTOP},
		"fMP4":               {"-bsf:a aac_adtstoasc -f mp4 -movflags delay_moov+default_base_moof+frag_discont -frag_duration 100000 {fmp4}", false, syscall.SIGKILL},
		"RTMP with B-frames": {"-bf 3 -f flv {rtmp}", false, syscall.SIGSTOP},
		"HLS with MPEG-TS":   {"-bf 3 " + lockedHLS + "{hls}/video.m3u8", true, syscall.SIGSTOP},
		"HLS with fMP4": {
			lockedHLS + "-bsf:a aac_adtstoasc -hls_segment_type fmp4 -hls_segment_options movflags=+frag_discont {hls}/video.m3u8", false, syscall.SIGKILL,
		},
	} {
		t.Run(name, func(t *testing.T) {
			f, writerURLs := startListeningFixture(t, nil)
			standby, standbyURLs := f.startListeningPublisher()
			feedURLs, offset := []string{"udp://" + f.cluster.AllocateAddress(), "udp://" + f.cluster.AllocateAddress()}, int64(1000)
			if test.hasUnixTime {
				offset = time.Now().Unix()
			}
			arguments := "-re -i " + feed
			for _, url := range feedURLs {
				arguments += fmt.Sprintf(" -c copy -output_ts_offset %d -pes_payload_size 0 -f mpegts %s?pkt_size=1316", offset, url)
			}
			startEncoder := func(feedURL string, target *localcluster.Publisher, urls encoderURLs) {
				output := strings.ReplaceAll(urls.expand(test.output), "{hls}", target.URL+"/ingest/"+streamName)
				startFFmpeg(t, "-copyts -analyzeduration 1500000 -i "+feedURL+lockedEncoding+output)
			}
			startFFmpeg(t, arguments)
			startEncoder(feedURLs[0], f.publisher, writerURLs)
			watcher := startViewer(t, f.joinURL, 1)
			startEncoder(feedURLs[1], standby, standbyURLs)
			waitForRole(t, standby, "standby")
			countSegments := func(minCount int) int { return len(watcher.waitForSegments(0, minCount)["video"].segments) }
			writerCount := countSegments(countSegments(1) + 3)
			time.Sleep(450 * time.Millisecond) // The writer of parts then fails between two keyframes.
			testutil.Must(t, f.publisher.Signal(test.signal))
			waitForRole(t, standby, "active")
			watched := watcher.waitUntil("the standby's segments", func(watched history) bool { return len(watched.segments) >= writerCount+5 })
			f.publisher.Kill()

			testutil.Must(t, checkDiscontinuities(watched, 0))
			file := writeSegments(t, watched["video"].segments[1:])
			pictures := readFrameNumbers(t, file)
			if strings.Contains(test.output, "-bf 3 -f flv") {
				slices.Sort(pictures) // The writer's last part may have a picture without the B-frames that are shown before it.
			}
			testutil.Must(t, checkConsecutive(pictures))
			var audio []int
			for _, frame := range listFrames(t, file, "a:0 -bsf:a aac_adtstoasc") {
				audio = append(audio, slices.IndexFunc(feedAudio, func(original decodedFrame) bool { return original.checksum == frame.checksum }))
			}
			testutil.Must(t, checkConsecutive(audio))
			t.Logf("pictures %d to %d and audio frames %d to %d, each once", pictures[0], pictures[len(pictures)-1], audio[0], audio[len(audio)-1])
		})
	}
}
