package packager_test

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4"

	"github.com/segrelay/segrelay/internal/ingest/packager"
	"github.com/segrelay/segrelay/internal/mediatime"
	"github.com/segrelay/segrelay/internal/sequencer"
)

const (
	sampleRate = 48000
	// Baseline profile sequence parameter sets, and a picture parameter set.
	sps160x96 = "\x67\x42\xc0\x0b\xda\x0a\x36\x40"
	sps160x80 = "\x67\x42\xc0\x0b\xda\x0a\x2e\x40"
	pps       = "\x68\xce\x0f\xc8"
	startCode = "\x00\x00\x01"
	// stereoSilence is an AAC channel pair without spectral data.
	stereoSilence = "\x20\x00\x00\x00\x00\x00\x0e"
)

var startTime = time.Unix(1e9, 0)

// arrival is a frame, and when it reaches its source.
type arrival struct {
	source *packager.Source
	at     time.Duration
	packager.Frame
}

// encoder generates one connection. The data of each frame ends with "#" and a unique text.
type encoder struct {
	videoCount, audioCount int
	frameDuration          time.Duration
	keyframeInterval       int
	sps                    string
	hasBFrames             bool
	// isRTMP rounds timestamps to milliseconds, and omits durations.
	isRTMP bool
	// firstDTS arrives at startsAt. Audio arrives audioDelay later than video.
	firstDTS, startsAt, audioDelay, duration time.Duration
}

func newEncoder(startsAt, duration time.Duration) encoder {
	return encoder{videoCount: 1, audioCount: 1, frameDuration: 40 * time.Millisecond, keyframeInterval: 25, sps: sps160x96, startsAt: startsAt, duration: duration}
}

func (e encoder) generateFrames(source *packager.Source) (arrivals []arrival) {
	addFrame := func(frame packager.Frame, delay time.Duration) {
		at := e.startsAt + frame.DTS + delay
		frame.Data = fmt.Appendf(frame.Data, "#%s %d %d", frame.Codec, frame.ID, at)
		if frame.DTS, frame.PTS = frame.DTS+e.firstDTS, frame.PTS+e.firstDTS; e.isRTMP {
			frame.DTS, frame.PTS, frame.Duration = frame.DTS.Round(time.Millisecond), frame.PTS.Round(time.Millisecond), 0
		}
		arrivals = append(arrivals, arrival{source, at, frame})
	}
	for id := range e.audioCount {
		for ticks := int64(0); mediatime.ConvertToDuration(ticks, sampleRate) < e.duration; ticks += 1024 {
			dts := mediatime.ConvertToDuration(ticks, sampleRate)
			addFrame(packager.Frame{Track: packager.Track{ID: id, Codec: packager.CodecAAC, Config: []byte{0x11, 0x90}, Language: []string{"eng", "a\"\n"}[id]}, DTS: dts, PTS: dts}, e.audioDelay)
		}
	}
	for id := range e.videoCount {
		for index := range int(e.duration / e.frameDuration) {
			position, data, delay := index%e.keyframeInterval, startCode+"\x41", 0
			if position == 0 {
				data = startCode + e.sps + startCode + pps + startCode + "\x65"
			}
			if e.hasBFrames { // The decoding order is I P B P B.
				if delay = 2 * (position % 2); position == 0 || position%2 == 1 && position == e.keyframeInterval-1 {
					delay = 1
				}
			}
			addFrame(packager.Frame{
				Track: packager.Track{ID: id, Codec: packager.CodecH264}, Duration: e.frameDuration, Data: []byte(data),
				DTS: time.Duration(index) * e.frameDuration, PTS: time.Duration(index+delay) * e.frameDuration,
			}, 0)
		}
	}
	return arrivals
}

func mergeArrivals(connections ...[]arrival) []arrival {
	return slices.SortedStableFunc(slices.Values(slices.Concat(connections...)), func(a, b arrival) int { return cmp.Compare(a.at, b.at) })
}

// writeFrames writes the frames in the order of arrival, and returns the error of each source that has one.
func writeFrames(connections ...[]arrival) map[*packager.Source]error {
	failures := map[*packager.Source]error{}
	for _, next := range mergeArrivals(connections...) {
		if err := next.source.WriteFrame(next.Frame, startTime.Add(next.at)); err != nil {
			failures[next.source] = err
		}
	}
	return failures
}

// storedSample is a sample that was read back from a part.
type storedSample struct {
	text          string
	dts, pts, end time.Duration
}

func getText(data []byte) string { return string(data[bytes.LastIndexByte(data, '#'):]) }

// readSamples returns the samples of one MP4 track of parts, without the silence that the packager adds.
func readSamples(parts []sequencer.Media, trackID int, timescale int64) (samples []storedSample, err error) {
	for _, part := range parts {
		var fragments fmp4.Parts
		if err := fragments.Unmarshal(part.Body); err != nil {
			return nil, err
		}
		for _, fragment := range fragments {
			for _, track := range slices.DeleteFunc(fragment.Tracks, func(track *fmp4.PartTrack) bool { return track.ID != trackID }) {
				ticks := int64(track.BaseTime)
				convert := func(offset int64) time.Duration { return mediatime.ConvertToDuration(ticks+offset, timescale) }
				for _, sample := range track.Samples {
					if string(sample.Payload) != stereoSilence {
						samples = append(samples, storedSample{getText(sample.Payload), convert(0), convert(int64(sample.PTSOffset)), convert(int64(sample.Duration))})
					}
					ticks += int64(sample.Duration)
				}
			}
		}
	}
	return samples, nil
}
