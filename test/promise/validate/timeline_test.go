package validate

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/segrelay/segrelay/test/promise/history"
)

// frozenPlaylist lists a run that lacks its second keyframe interval. The last part of filler.m4s holds one audio frame.
const frozenPlaylist = `#EXTM3U
#EXT-X-TARGETDURATION:1
#EXT-X-PART-INF:PART-TARGET=0.4
#EXT-X-MEDIA-SEQUENCE:100
#EXT-X-PROGRAM-DATE-TIME:2027-01-01T00:00:00.000Z
#EXTINF:1.499,
first.m4s
#EXT-X-PART:DURATION=0.2,URI="empty.m4s"
#EXT-X-PART:DURATION=0.303,URI="audio.m4s"
#EXTINF:0.503,
filler.m4s
#EXTINF:1.001,
resumed.m4s
`

// addFrozenRendition records frozenPlaylist and its files for track, at 11 s. Times are in milliseconds.
func (h testHistory) addFrozenRendition(track history.Track) {
	const at = 11 * time.Second
	listing := h.addExchange("origin-1", history.ResourcePlaylist, http.StatusOK, at)
	listing.Track, listing.PlaylistIndex = track, len(h.Playlists)
	h.Playlists = append(h.Playlists, frozenPlaylist)
	addFrame := func(number int, isAudio bool, duration uint64) map[int][]history.Sample {
		frame := history.Frame{Track: track, Digest: uint64(len(h.Frames)), Publisher: "publisher-1", Number: number, IsAudio: isAudio, SentAt: at}
		h.Frames = append(h.Frames, frame)
		return map[int][]history.Sample{1: {{Digest: frame.Digest, DecodeTime: uint64(frame.GetTimestamp().Milliseconds()), Duration: duration, IsSync: true}}}
	}
	addFile := func(resource history.Resource, msn uint64, uri string, tracks map[int][]history.Sample) {
		content := history.Content{Size: 2, Digest: uint64(len(h.PackagedFiles))}
		h.PackagedFiles = append(h.PackagedFiles, history.PackagedFile{Content: content, Tracks: tracks})
		exchange := h.addExchange("origin-1", resource, http.StatusOK, at)
		exchange.Track, exchange.Content, exchange.MSN, exchange.URI = track, content, msn, uri
	}
	audio := addFrame(93, true, 21)
	addFile(history.ResourceSegment, 100, "first.m4s", addFrame(0, false, 2002))
	addFile(history.ResourcePart, 101, "audio.m4s", audio)
	addFile(history.ResourceSegment, 101, "filler.m4s", audio)
	addFile(history.ResourceSegment, 102, "resumed.m4s", addFrame(60, false, 1001))
}

func TestTimelineAcrossAFrozenPicture(t *testing.T) {
	freezePicture := func(h testHistory) {
		h.Exchanges, h.Playlists, h.Uploads[0].Initialization = nil, nil, true
		h.PackagedFiles = []history.PackagedFile{{PictureParameters: h.Uploads[0].Content, Timescales: map[int]uint32{1: 1000}}}
		h.addFrozenRendition(testTrack)
		h.addFault(history.FaultEncoder, "publisher-1", 9*time.Second, 10*time.Second)
	}
	replaceText := func(pairs ...string) func(testHistory) {
		return func(h testHistory) { h.Playlists[0] = strings.NewReplacer(pairs...).Replace(h.Playlists[0]) }
	}
	for _, rule := range []string{"true-duration", "true-part", "part-never-withdrawn"} {
		runRuleCases(t, rule, freezePicture, []ruleCase{
			{"filler with audio", false, replaceText()},
			{"filler without a fault", true, func(h testHistory) { h.Faults = nil }},
			{"filler after the last picture", true, func(h testHistory) { h.Frames = h.Frames[:2] }},
		})
	}
	runRuleCases(t, "part-never-withdrawn", freezePicture, []ruleCase{
		{"filler moves the audio of its part", true, func(h testHistory) {
			h.PackagedFiles[2].Tracks = map[int][]history.Sample{1: {{DecodeTime: 1900, Duration: 21, IsSync: true}}}
		}},
	})
	runRuleCases(t, "true-timeline", freezePicture, []ruleCase{
		{"filler with audio", false, replaceText()},
		{"filler 5 ms too long", true, replaceText("0.503", "0.508", "0.303", "0.308")},
		{"frozen segment 5 ms too short", true, replaceText("1.499", "1.494")},
		{"part 5 ms too short", true, replaceText("0.303", "0.298")},
	})
	// Audio frame 94 starts at 2005.3 ms, and the encoder did not send it.
	addSilence := func(digest, decodeTime uint64) func(testHistory) {
		return func(h testHistory) {
			h.PackagedFiles[4].Tracks[1] = append(h.PackagedFiles[4].Tracks[1], history.Sample{Digest: digest, DecodeTime: decodeTime, Duration: 21, IsSync: true})
		}
	}
	runRuleCases(t, "true-silence", freezePicture, []ruleCase{
		{"silence for a missing frame", false, addSilence(silenceDigest, 2005)},
		{"silence 5 ms late", true, addSilence(silenceDigest, 2010)},
		{"silence for a frame that was sent", true, addSilence(silenceDigest, 1984)},
		{"silence without a fault", true, func(h testHistory) { addSilence(silenceDigest, 2005)(h); h.Faults = nil }},
	})
	runRuleCases(t, "uploaded-bytes", freezePicture, []ruleCase{
		{"the known silent frame", false, addSilence(silenceDigest, 2005)},
		{"another generated frame", true, addSilence(silenceDigest+1, 2005)},
	})
	addRenditionWithSkew := func(milliseconds int) func(testHistory) {
		return func(h testHistory) {
			h.addFrozenRendition(history.Track{Stream: testTrack.Stream, Rendition: "360p"})
			for index, text := range h.Playlists {
				h.Playlists[index] = strings.Replace(text, "#EXTINF:1.001", fmt.Sprintf("#EXT-X-PROGRAM-DATE-TIME:2027-01-01T00:00:02.%03dZ\n#EXTINF:1.001", 2+index*milliseconds), 1)
			}
		}
	}
	runRuleCases(t, "aligned-dates", freezePicture, []ruleCase{
		{"frames with equal dates", false, addRenditionWithSkew(0)},
		{"frames with dates 5 ms apart", true, addRenditionWithSkew(5)},
	})
}
