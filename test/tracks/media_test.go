package tracks

import (
	"bytes"
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4"

	"github.com/segrelay/segrelay/internal/mediatime"
	"github.com/segrelay/segrelay/internal/sequencer"
	"github.com/segrelay/segrelay/internal/testutil"
)

// runFFmpeg returns the output for input, and fails the test on any error message.
func runFFmpeg(t testing.TB, input []byte, arguments string) []byte {
	t.Helper()
	var messages bytes.Buffer
	command := exec.Command(testutil.RequireProgram(t, "ffmpeg"), strings.Fields("-loglevel error -threads 1 -filter_threads 1 "+arguments+" -")...)
	command.Stdin, command.Stderr = bytes.NewReader(input), &messages
	output, err := command.Output()
	if err != nil || messages.Len() > 0 {
		t.Fatalf("ffmpeg %s: %v: %.2000s", arguments, err, &messages)
	}
	return output
}

// decodeFrames returns a checksum of each decoded frame of file's stream that selector names, such as v:0.
func decodeFrames(t testing.TB, file []byte, selector string) (checksums []string) {
	t.Helper()
	options := " -autoscale 0 -fps_mode passthrough -enc_time_base 1:90000 -threads 1 -f framemd5"
	for line := range strings.Lines(string(runFFmpeg(t, file, "-err_detect crccheck+bitstream+buffer+explode -i - -map 0:"+selector+options))) {
		if line[0] != '#' {
			checksums = append(checksums, strings.TrimSpace(strings.Split(line, ",")[5]))
		}
	}
	return checksums
}

// storedFrame is one sample of an MP4 file.
type storedFrame struct {
	dts, pts, duration time.Duration
	payload            []byte
}

// readTrack returns the samples of the first video or audio track of a fragmented file, or nil without such a track.
func readTrack(t testing.TB, file []byte, isVideo bool) (described *fmp4.InitTrack, frames []storedFrame) {
	t.Helper()
	var section fmp4.Init
	var fragments fmp4.Parts
	headerSize := bytes.Index(file, []byte("moof")) - 4
	testutil.Must(t, section.Unmarshal(bytes.NewReader(file[:headerSize])))
	testutil.Must(t, fragments.Unmarshal(file[headerSize:]))
	index := slices.IndexFunc(section.Tracks, func(track *fmp4.InitTrack) bool { return track.Codec.IsVideo() == isVideo })
	if index < 0 {
		return nil, nil
	}
	described = section.Tracks[index]
	convertTicks := func(ticks int64) time.Duration { return mediatime.ConvertToDuration(ticks, int64(described.TimeScale)) }
	for _, fragment := range fragments {
		for _, track := range slices.DeleteFunc(fragment.Tracks, func(track *fmp4.PartTrack) bool { return track.ID != described.ID }) {
			ticks := int64(track.BaseTime)
			for _, sample := range track.Samples {
				frames = append(frames, storedFrame{convertTicks(ticks), convertTicks(ticks + int64(sample.PTSOffset)), convertTicks(int64(sample.Duration)), sample.Payload})
				ticks += int64(sample.Duration)
			}
		}
	}
	return described, frames
}

// assembleFiles returns one MP4 file for each initialization section of parts, as a player would append them.
func assembleFiles(parts []sequencer.Media) (files [][]byte) {
	var section []byte
	for _, part := range parts {
		if part.Init != nil && (files == nil || !bytes.Equal(part.Init.Data, section)) {
			section, files = part.Init.Data, append(files, bytes.Clone(part.Init.Data))
		}
		files[len(files)-1] = append(files[len(files)-1], part.Body...)
	}
	return files
}

// publishedFrame is a frame of a rendition. identity is the checksum of its picture, or the payload of audio.
type publishedFrame struct {
	storedFrame
	identity                string
	isGenerated, isKeyframe bool
}

// readRendition decodes the video or audio of parts, and returns the frames in the order of presentation.
func readRendition(t testing.TB, parts []sequencer.Media, isVideo bool) (published []publishedFrame) {
	t.Helper()
	seen := map[string]bool{}
	for _, file := range assembleFiles(parts) {
		_, frames := readTrack(t, file, isVideo)
		if len(frames) == 0 {
			continue
		}
		checksums := decodeFrames(t, file, map[bool]string{true: "v:0", false: "a:0"}[isVideo])
		if len(checksums) != len(frames) {
			t.Fatalf("%d samples decode to %d frames", len(frames), len(checksums))
		}
		slices.SortStableFunc(frames, func(a, b storedFrame) int { return int(a.pts - b.pts) })
		for index, frame := range frames {
			// No two frames of a clip are equal, so a repetition is the packager's.
			next := publishedFrame{storedFrame: frame, identity: checksums[index], isGenerated: seen[checksums[index]]}
			seen[checksums[index]] = true
			if !isVideo { // Decoded audio depends on its predecessor, and on the decoder's noise generator.
				next.identity, next.isGenerated = string(frame.payload), bytes.Count(frame.payload, []byte{0}) > len(frame.payload)/3
			}
			published = append(published, next)
		}
	}
	return published
}

func listIdentities(frames []publishedFrame) (identities []string) {
	for _, frame := range frames {
		if !frame.isGenerated {
			identities = append(identities, frame.identity)
		}
	}
	return identities
}

// checkContinuity checks that audio has no hole or overlap that a player would stall at. A change of format may leave one frame.
func checkContinuity(audio []publishedFrame) error {
	for index := 1; index < len(audio); index++ {
		if previous := audio[index-1]; (audio[index].dts-previous.dts-previous.duration).Abs() > 35*time.Millisecond || previous.duration > 70*time.Millisecond {
			return fmt.Errorf("audio frame %d starts %s after its predecessor, which lasts %s", index, audio[index].dts-previous.dts, previous.duration)
		}
	}
	return nil
}
