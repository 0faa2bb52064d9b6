package ingest

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/playlist"
	"github.com/segrelay/segrelay/internal/testutil"
)

// recording is the output of one ffmpeg process with video, separate audio and subtitles.
type recording struct {
	// files holds the multivariant playlist and the initialization sections by name.
	files map[string][]byte
	// segments is in the order in which a live encoder completes them.
	segments []recordedSegment
}

type recordedSegment struct {
	rendition string
	end       time.Duration
	body      []byte
	// window holds the entries of a live playlist whose newest segment is this one.
	window []playlist.Entry
}

// encodeRecording encodes duration of media with a keyframe every 1.001 s, at framesPerKeyframe / 1.001 frames a second.
func encodeRecording(t *testing.T, framesPerKeyframe int, duration time.Duration, startedAt time.Time) recording {
	directory := t.TempDir()
	arguments := fmt.Sprintf("-nostdin -loglevel error -f lavfi -i testsrc2=s=32x32:r=%d000/1001[out0];sine=r=48000[out1] -i %s -t %g "+
		"-c:v libx264 -threads 1 -preset ultrafast -b:v 20k -g %[1]d -sc_threshold 0 -c:a aac -aac_coder fast -b:a 16k -f hls -hls_playlist_type vod",
		framesPerKeyframe, writeCues(t, "cue", int(duration.Seconds())), duration.Seconds())
	if output, err := exec.Command(findFFmpeg(t), append(strings.Fields(arguments), listSeparateOutputs(directory)...)...).CombinedOutput(); err != nil {
		t.Fatalf("ffmpeg: %v: %s", err, output)
	}
	readFile := func(name string) []byte {
		content, err := os.ReadFile(filepath.Join(directory, name))
		testutil.Must(t, err)
		return content
	}
	result := recording{files: map[string][]byte{"master.m3u8": readFile("master.m3u8")}}
	for _, rendition := range []string{"audio", "video", "video_vtt"} {
		media, err := playlist.ParseMedia(readFile(rendition + ".m3u8"))
		testutil.Must(t, err)
		var end time.Duration
		for index, entry := range media.Entries {
			if name := entry.Map.Get("URI"); name != "" && index == 0 {
				result.files[name] = readFile(name)
			}
			media.Entries[index].ProgramDateTime, end = startedAt.Add(end), end+entry.Duration
			result.segments = append(result.segments, recordedSegment{rendition, end, readFile(entry.URI), media.Entries[max(0, index-4) : index+1]})
		}
	}
	slices.SortStableFunc(result.segments, func(a, b recordedSegment) int { return cmp.Compare(a.end, b.end) })
	return result
}

// formatPlaylist writes the window as ffmpeg does, which gives subtitles no dates.
func (s recordedSegment) formatPlaylist(hasDates bool) string {
	text := fmt.Sprintf("#EXTM3U\n#EXT-X-TARGETDURATION:1\n#EXT-X-MEDIA-SEQUENCE:%d\n", s.window[0].MSN)
	if s.window[0].Map != nil {
		text += "#EXT-X-MAP:" + s.window[0].Map.String() + "\n"
	}
	for _, entry := range s.window {
		if text += fmt.Sprintf("#EXTINF:%f,\n", entry.Duration.Seconds()); hasDates && entry.Map != nil {
			text += entry.ProgramDateTime.Format("#EXT-X-PROGRAM-DATE-TIME:2006-01-02T15:04:05.000-0700\n")
		}
		text += entry.URI + "\n"
	}
	return text
}

// readDecodeTime returns the timestamp of the first sample of an fMP4 segment from ffmpeg: its tfdt box (version 1)
// in the time scale of the section's mdhd box (version 0).
func readDecodeTime(current received) time.Duration {
	_, mediaHeader, _ := bytes.Cut(current.init, []byte("mdhd"))
	_, decodeTime, _ := bytes.Cut(current.body, []byte("tfdt"))
	return time.Duration(binary.BigEndian.Uint64(decodeTime[4:])) * time.Second / time.Duration(binary.BigEndian.Uint32(mediaHeader[12:]))
}
