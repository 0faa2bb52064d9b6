package rtmp

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"golang.org/x/crypto/cryptobyte"

	"github.com/segrelay/segrelay/internal/ingest/packager"
)

// Values of FLV tag headers, with the extensions of Enhanced RTMP version 2.
const (
	packetSequenceStart   = 0
	packetCodedFrames     = 1
	packetCodedFramesX    = 3 // video without a composition time
	packetAudioMultitrack = 5
	packetVideoMultitrack = 6
	packetModifier        = 7

	layoutOneTrack   = 0
	layoutManyCodecs = 2

	soundFormatEnhanced = 9
	frameTypeCommand    = 5

	// maxDeclaredKilobits bounds a plausible bitrate in onMetaData.
	maxDeclaredKilobits = 500_000
)

var (
	// The legacy tables give the FourCC of a carried codec, and the name of any other.
	legacyVideoCodecs = map[uint8]string{2: "Sorenson H.263 (FLV1)", 3: "Screen Video", 4: "VP6", 5: "VP6", 7: "avc1", 12: "hvc1"}
	legacyAudioCodecs = map[uint8]string{0: "PCM", 1: "ADPCM", 2: "MP3", 3: "PCM", 6: "Nellymoser", 7: "G.711", 8: "G.711", 10: "mp4a", 11: "Speex"}
)

type trackKey struct {
	isVideo bool
	id      uint8
}

// tagHeader is what the tracks of one audio or video message share.
type tagHeader struct {
	isVideo, isMultitrack bool
	packetType, layout    uint8
	// fourCC is empty if each track has its own.
	fourCC string
}

// demuxer converts the audio, video and data messages of one connection to frames.
type demuxer struct {
	sink    packager.Sink
	configs map[trackKey][]byte
	// bitrates holds what onMetaData declares for the default tracks.
	bitrates map[trackKey]int
	// milliseconds is the last timestamp without its wraparound.
	milliseconds int64
	hasTimestamp bool
	// videoLossCount counts the truncated video messages. observedLossCounts holds its value at the last frame of each video track.
	videoLossCount     int
	observedLossCounts [256]int
}

func newDemuxer(sink packager.Sink) *demuxer {
	return &demuxer{sink: sink, configs: map[trackKey][]byte{}, bitrates: map[trackKey]int{}}
}

func (d *demuxer) readData(body []byte) error {
	if len(body) > maxControlSize {
		d.sink.ReportProblem("a data message is ignored: it exceeds the limit of %d bytes", maxControlSize)
		return nil
	}
	values, err := decodeValues(body)
	if errors.Is(err, errNestedAMF) {
		return err
	} else if err != nil {
		d.sink.ReportProblem("a data message is ignored: %s", err)
		return nil
	}
	if getValue[string](values, 0) == "@setDataFrame" {
		values = values[1:]
	}
	if name := getValue[string](values, 0); name != "onMetaData" {
		return d.sink.SkipTrack(fmt.Sprintf("the data track %.40q", name), "RTMP data messages are unsupported")
	}
	for property, key := range map[string]trackKey{"videodatarate": {isVideo: true}, "audiodatarate": {}} {
		if kilobits, _ := getValue[map[string]any](values, 1)[property].(float64); kilobits > 0 && kilobits < maxDeclaredKilobits {
			d.bitrates[key] = int(kilobits * 1000)
		}
	}
	return nil
}

// advanceClock moves d.milliseconds to the nearest value that equals timestamp modulo 2^31. That covers both periods
// in use: RTMP specifies 32 bits, and ffmpeg writes 31.
func (d *demuxer) advanceClock(timestamp uint32) {
	if !d.hasTimestamp {
		d.milliseconds, d.hasTimestamp = int64(int32(timestamp)), true
	}
	d.milliseconds += int64(int32(timestamp-uint32(d.milliseconds)) << 1 >> 1)
}

func (d *demuxer) readMedia(received rawMessage) error {
	body := cryptobyte.String(received.body)
	header := tagHeader{isVideo: received.messageType == typeVideo}
	if body.Empty() || header.isVideo && body[0]>>4&7 == frameTypeCommand {
		return nil
	}
	d.advanceClock(received.timestamp)
	if !header.read(&body) {
		return d.skipTruncatedTag(header.isVideo)
	}
	for !body.Empty() {
		key, fourCC, payload := trackKey{isVideo: header.isVideo}, []byte(header.fourCC), body
		if header.fourCC == "" && !body.ReadBytes(&fourCC, 4) || header.isMultitrack && !body.ReadUint8(&key.id) {
			return d.skipTruncatedTag(header.isVideo)
		}
		if header.layout == layoutOneTrack {
			payload, body = body, nil
		} else if !body.ReadUint24LengthPrefixed(&payload) {
			return d.skipTruncatedTag(header.isVideo)
		}
		if err := d.readPacket(key, string(fourCC), header.packetType, payload); err != nil {
			return err
		}
	}
	return nil
}

// read consumes the header from body, which is not empty, and reports whether it is complete.
func (h *tagHeader) read(body *cryptobyte.String) bool {
	var value uint8
	body.ReadUint8(&value)
	switch {
	case h.isVideo && value&0x80 == 0:
		h.fourCC = cmp.Or(legacyVideoCodecs[value&0xf], fmt.Sprintf("FLV codec %d", value&0xf))
		return body.ReadUint8(&h.packetType) && (h.packetType != packetSequenceStart || body.Skip(3))
	case !h.isVideo && value>>4 != soundFormatEnhanced:
		h.fourCC = cmp.Or(legacyAudioCodecs[value>>4], fmt.Sprintf("FLV sound format %d", value>>4))
		return body.ReadUint8(&h.packetType)
	}
	for value&0xf == packetModifier {
		var shortSize uint8
		if !body.ReadUint8(&shortSize) {
			return false
		}
		size := uint16(shortSize)
		if shortSize == 0xff && !body.ReadUint16(&size) || !body.Skip(int(size)+1) || !body.ReadUint8(&value) {
			return false
		}
	}
	if h.isMultitrack = h.isVideo && value&0xf == packetVideoMultitrack || !h.isVideo && value&0xf == packetAudioMultitrack; h.isMultitrack {
		if !body.ReadUint8(&value) {
			return false
		}
		h.layout = value >> 4
	}
	var fourCC []byte
	isComplete := h.layout == layoutManyCodecs || body.ReadBytes(&fourCC, 4)
	h.packetType, h.fourCC = value&0xf, string(fourCC)
	return isComplete
}

func (d *demuxer) readPacket(key trackKey, fourCC string, packetType uint8, payload cryptobyte.String) error {
	codec, isCarried := packager.IdentifyCodec(fourCC)
	var compositionTime uint32
	switch {
	case !isCarried || key.isVideo != codec.IsVideo():
		return d.sink.SkipTrack(key.String(), packager.DescribeUnsupported(string(codec)))
	case packetType == packetSequenceStart && len(payload) > maxControlSize:
		delete(d.configs, key)
		return d.sink.SkipTrack(key.String(), fmt.Sprintf("its sequence header has %d bytes, which exceeds the limit of %d", len(payload), maxControlSize))
	case packetType == packetSequenceStart:
		// The packager sees every header, because an encoder may divide its parameter sets among several.
		d.configs[key], payload = append([]byte(nil), payload...), nil
	case packetType != packetCodedFrames && (packetType != packetCodedFramesX || !key.isVideo):
		return nil
	case key.isVideo && packetType == packetCodedFrames && !payload.ReadUint24(&compositionTime):
		return d.skipTruncatedTag(key.isVideo)
	}
	if d.configs[key] == nil && (key.isVideo || codec == packager.CodecAAC) {
		if len(payload) == 0 {
			return nil
		}
		return d.sink.SkipTrack(key.String(), "its frames precede its sequence header")
	}
	if len(payload) == 0 && !key.isVideo {
		return nil
	}
	track := packager.Track{ID: int(key.id), Codec: codec, Config: d.configs[key]}
	if len(d.configs) <= 2 && d.configs[trackKey{key.isVideo, 1}] == nil { // With several tracks, ffmpeg declares the bitrate of any one.
		track.Bitrate = d.bitrates[key]
	}
	dts := time.Duration(d.milliseconds) * time.Millisecond
	frame := packager.Frame{Track: track, DTS: dts, PTS: dts + time.Duration(int32(compositionTime<<8)>>8)*time.Millisecond, Data: payload}
	if key.isVideo {
		frame.FollowsLoss, d.observedLossCounts[key.id] = d.observedLossCounts[key.id] != d.videoLossCount, d.videoLossCount
	}
	return d.sink.WriteFrame(frame)
}

// skipTruncatedTag drops the rest of a message. Its track may be unknown, so all video resumes at a keyframe.
func (d *demuxer) skipTruncatedTag(isVideo bool) error {
	if !isVideo {
		return d.sink.SkipTrack("an audio message", "it is truncated")
	}
	d.videoLossCount++
	return d.sink.SkipTrack("a video message", "it is truncated")
}

func (k trackKey) String() string {
	if k.isVideo {
		return fmt.Sprintf("video track %d", k.id)
	}
	return fmt.Sprintf("audio track %d", k.id)
}
