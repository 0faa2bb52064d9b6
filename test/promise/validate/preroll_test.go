package validate

import (
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/segrelay/segrelay/test/promise/history"
)

func TestPrerollAfterATakeover(t *testing.T) {
	const playlist = "#EXTM3U\n#EXT-X-MEDIA-SEQUENCE:100\n#EXTINF:0.033,\nfirst.m4s\n#EXT-X-DISCONTINUITY\n#EXTINF:0.087,\njoined.m4s\n"
	// The second file begins 80 ms after its keyframe, picture 30. Times are in milliseconds.
	addTakeover := func(h testHistory) {
		h.Exchanges, h.Playlists, h.Uploads[0].Initialization = nil, []string{playlist}, true
		h.PackagedFiles = []history.PackagedFile{{PictureParameters: h.Uploads[0].Content, Timescales: map[int]uint32{1: 1000}}}
		h.addExchange("origin-1", history.ResourcePlaylist, http.StatusOK, 11*time.Second)
		for index, boundaries := range [][]uint64{{0, 33}, {1081, 1082, 1083, 1101, 1134, 1168}} {
			var samples []history.Sample
			for offset, start := range boundaries[:len(boundaries)-1] {
				digest := uint64(len(h.Frames))
				h.Frames = append(h.Frames, history.Frame{Track: testTrack, Digest: digest, Publisher: "publisher-1", Number: index*history.FramesPerSegment + offset})
				samples = append(samples, history.Sample{Digest: digest, DecodeTime: start, Duration: boundaries[offset+1] - start, IsSync: offset == 0})
			}
			content := history.Content{Size: 2, Digest: uint64(index)}
			h.PackagedFiles = append(h.PackagedFiles, history.PackagedFile{Content: content, Tracks: map[int][]history.Sample{1: samples}})
			exchange := h.addExchange("origin-1", history.ResourceSegment, http.StatusOK, 11*time.Second)
			exchange.Content, exchange.MSN = content, testMSN+uint64(index)
		}
	}
	repeatPicture := func(index int, duration uint64) func(testHistory) {
		return func(h testHistory) {
			samples := h.PackagedFiles[2].Tracks[1]
			repeated := samples[index]
			repeated.DecodeTime, repeated.Duration = repeated.DecodeTime-duration, duration
			h.PackagedFiles[2].Tracks[1] = slices.Insert(samples, index, repeated)
			h.addFault(history.FaultEncoder, "publisher-1", 10*time.Second, 11*time.Second)
		}
	}
	runRuleCases(t, "frame-order", addTakeover, []ruleCase{
		{"each picture appears once", false, func(h testHistory) { h.addFault(history.FaultEncoder, "publisher-1", 10*time.Second, 11*time.Second) }},
		{"the keyframe is repeated", true, repeatPicture(0, 3)},
		{"another picture is repeated", true, repeatPicture(1, 1)},
	})
	runRuleCases(t, "frame-times", addTakeover, []ruleCase{
		{"after a discontinuity", false, func(testHistory) {}},
		{"without a discontinuity", true, func(h testHistory) { h.Playlists[0] = strings.Replace(playlist, "#EXT-X-DISCONTINUITY\n", "", 1) }},
		{"compressed into 10 ms", true, func(h testHistory) { h.PackagedFiles[2].Tracks[1][2].DecodeTime = 1091 }},
		{"a later picture is moved", true, func(h testHistory) { h.PackagedFiles[2].Tracks[1][4].DecodeTime += 5 }},
	})
}
