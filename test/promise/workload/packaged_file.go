package workload

import (
	"bytes"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4"
	mp4codecs "github.com/bluenviron/mediacommon/v2/pkg/formats/mp4/codecs"
	"github.com/cespare/xxhash/v2"

	"github.com/segrelay/segrelay/test/promise/history"
)

// addPackagedFile decodes and records body, which a publisher built from frames, once per content.
// A malformed body is recorded without samples, which package validate reports.
func (c *catalog) addPackagedFile(content history.Content, resource history.Resource, body []byte) {
	if _, isKnown := c.packagedContents.LoadOrStore(content, true); isKnown {
		return
	}
	file := history.PackagedFile{Content: content}
	if resource == history.ResourceInitialization {
		decodeInitializationSection(&file, body)
	} else {
		decodeSamples(&file, body)
	}
	c.recorder.Update(func(h *history.History) { h.PackagedFiles = append(h.PackagedFiles, file) })
}

func decodeInitializationSection(file *history.PackagedFile, body []byte) {
	var section fmp4.Init
	if section.Unmarshal(bytes.NewReader(body)) != nil {
		return
	}
	file.Timescales = map[int]uint32{}
	for _, track := range section.Tracks {
		file.Timescales[track.ID] = track.TimeScale
		if codec, isVideo := track.Codec.(*mp4codecs.H264); isVideo && bytes.Equal(codec.SPS, sequenceParameters) {
			file.PictureParameters = describeContent(codec.PPS)
		}
	}
}

func decodeSamples(file *history.PackagedFile, body []byte) {
	var fragments fmp4.Parts
	if fragments.Unmarshal(body) != nil {
		return
	}
	file.Tracks = map[int][]history.Sample{}
	for _, fragment := range fragments {
		for _, track := range fragment.Tracks {
			decodeTime := track.BaseTime
			for _, sample := range track.Samples {
				file.Tracks[track.ID] = append(file.Tracks[track.ID],
					history.Sample{Digest: computeFrameDigest(sample.Payload), DecodeTime: decodeTime, Duration: uint64(sample.Duration), IsSync: !sample.IsNonSyncSample})
				decodeTime += uint64(sample.Duration)
			}
		}
	}
	file.IsEmpty = len(fragments) > 0 && len(file.Tracks) == 0
}

// computeFrameDigest returns history.Frame.Digest for a sample's payload. It ignores the NAL units
// that a packager may add or remove. An audio frame has no zero byte, and so no valid NAL unit length.
func computeFrameDigest(payload []byte) uint64 {
	var units h264.AVCC
	if units.Unmarshal(payload) != nil {
		return xxhash.Sum64(bytes.TrimPrefix(payload, []byte{0x80, 3, 0, 0, 0})) // Decoders ignore this AAC data_stream_element.
	}
	digest := xxhash.New()
	for _, unit := range units {
		switch h264.NALUType(unit[0] & 0x1f) {
		case h264.NALUTypeSPS, h264.NALUTypePPS, h264.NALUTypeAccessUnitDelimiter:
		default:
			digest.Write(unit)
		}
	}
	return digest.Sum64()
}
