package tracks

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4/seekablebuffer"
	mp4codecs "github.com/bluenviron/mediacommon/v2/pkg/formats/mp4/codecs"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mpegts"
	tscodecs "github.com/bluenviron/mediacommon/v2/pkg/formats/mpegts/codecs"

	"github.com/segrelay/segrelay/internal/testutil"
)

// trackTable is what the PMT or the moov box lists: the clip of each track, and the number of the first track.
type trackTable struct {
	clips   []*clip
	firstID int
}

// walkFrames calls writeFrame for each frame of plan in the order of arrival, and writeTable before it whenever the table changes.
func walkFrames(plan schedule, writeTable func(trackTable, time.Duration), writeFrame func(sentFrame)) {
	table := trackTable{firstID: 1}
	for _, frames := range plan.tracks {
		table.clips = append(table.clips, frames[0].clip)
	}
	writeTable(table, 0)
	for _, next := range slices.SortedStableFunc(slices.Values(slices.Concat(plan.tracks...)), func(a, b sentFrame) int { return cmp.Compare(a.sentAt, b.sentAt) }) {
		isRenumbered := table.firstID == 1 && next.sentAt >= plan.renumberedAt && next.trackIndex == 0 && next.isKeyframe
		if isRenumbered {
			table.firstID = 11
		}
		if isRenumbered || table.clips[next.trackIndex] != next.clip {
			table.clips[next.trackIndex] = next.clip
			writeTable(table, next.sentAt)
		}
		writeFrame(next)
	}
}

func convertToTicks(duration time.Duration, timescale uint32) int64 {
	return (duration.Microseconds()*int64(timescale) + 500_000) / 1_000_000
}

func muxTransportStream(t testing.TB, plan schedule) (chunks []chunk) {
	var buffer bytes.Buffer
	var writer *mpegts.Writer
	counters, frameCounts := map[uint16]byte{}, map[int]int{}
	takeChunk := func(at time.Duration) {
		for packet := range slices.Chunk(buffer.Bytes(), 188) { // A new writer would restart the continuity counters.
			pid := binary.BigEndian.Uint16(packet[1:]) & 0x1fff
			packet[3], counters[pid] = packet[3]&0xf0|counters[pid]%16, counters[pid]+1
		}
		chunks = append(chunks, chunk{at, bytes.Clone(buffer.Bytes())})
		buffer.Reset()
	}
	walkFrames(plan, func(table trackTable, at time.Duration) {
		writer = &mpegts.Writer{W: &buffer}
		for index, current := range table.clips {
			track := &mpegts.Track{PID: uint16(256 + table.firstID + index)}
			switch codec := current.described.Codec.(type) {
			case *mp4codecs.H264:
				track.Codec = &tscodecs.H264{}
			case *mp4codecs.H265:
				track.Codec = &tscodecs.H265{}
			case *mp4codecs.MPEG4Audio:
				track.Codec = &tscodecs.MPEG4Audio{Config: codec.Config}
			case *mp4codecs.AC3:
				track.Codec = &tscodecs.AC3{SampleRate: codec.SampleRate, ChannelCount: codec.ChannelCount}
			case *mp4codecs.EAC3:
				track.Codec = &tscodecs.EAC3{SampleRate: codec.SampleRate, ChannelCount: codec.ChannelCount}
			}
			writer.Tracks = append(writer.Tracks, track)
		}
		testutil.Must(t, writer.Initialize())
		_, err := writer.WriteTables()
		testutil.Must(t, err)
		takeChunk(at)
	}, func(next sentFrame) {
		track, dts, pts := writer.Tracks[next.trackIndex], convertToTicks(next.dts+next.timestampOffset, 90000), convertToTicks(next.pts+next.timestampOffset, 90000)
		var units h264.AVCC
		if next.clip.isVideo() {
			testutil.Must(t, units.Unmarshal(next.payload))
		}
		switch codec := next.clip.described.Codec.(type) {
		case *mp4codecs.H264:
			if next.isKeyframe {
				units = append(h264.AVCC{codec.SPS, codec.PPS}, units...)
			}
			testutil.Must(t, writer.WriteH264(track, pts, dts, units))
		case *mp4codecs.H265:
			if next.isKeyframe {
				units = append(h264.AVCC{codec.VPS, codec.SPS, codec.PPS}, units...)
			}
			testutil.Must(t, writer.WriteH265(track, pts, dts, units))
		case *mp4codecs.MPEG4Audio:
			testutil.Must(t, writer.WriteMPEG4Audio(track, pts, [][]byte{next.payload}))
		default:
			testutil.Must(t, writer.WriteAC3(track, pts, next.payload))
		}
		if next.isCorrupt { // The start code of the last PES packet gets a wrong byte.
			buffer.Bytes()[bytes.Index(buffer.Bytes(), []byte{0, 0, 1, next.clip.getStreamID()})+2] = 2
		}
		frames, lastPacket := plan.tracks[next.trackIndex][frameCounts[next.trackIndex]:], buffer.Bytes()[buffer.Len()-188:]
		hasSuccessor := len(frames) > 1 && frames[1].clip == next.clip && frames[1].dts-next.dts < time.Second && frames[1].dts != plan.renumberedAt-time.Second
		frames[0].hasUnknownEnd = next.clip.isVideo() && !hasSuccessor && lastPacket[3]&0x20 == 0
		frames[0].isOptional = frames[0].isOptional || frames[0].hasUnknownEnd
		frameCounts[next.trackIndex]++
		takeChunk(next.sentAt)
	})
	return chunks
}

func (c *clip) getStreamID() byte {
	if c.isVideo() {
		return 0xe0
	}
	return 0xc0
}

// getPayload returns the payload of f for RTMP and MP4, whose lengths or size are invalid if isCorrupt.
func (f sentFrame) getPayload() []byte {
	if f.isCorrupt {
		return bytes.Repeat([]byte{0xff}, 25<<10)
	}
	return f.payload
}

func muxFragments(t testing.TB, plan schedule) (chunks []chunk) {
	var firstID int
	appendBoxes := func(at time.Duration, marshal func(*seekablebuffer.Buffer) error) {
		var buffer seekablebuffer.Buffer
		testutil.Must(t, marshal(&buffer))
		chunks = append(chunks, chunk{at, buffer.Bytes()})
	}
	walkFrames(plan, func(table trackTable, at time.Duration) {
		var section fmp4.Init
		for index, current := range table.clips {
			section.Tracks = append(section.Tracks, &fmp4.InitTrack{ID: table.firstID + index, TimeScale: current.described.TimeScale, Codec: current.described.Codec})
		}
		firstID = table.firstID
		appendBoxes(at, func(buffer *seekablebuffer.Buffer) error { return section.Marshal(buffer) })
	}, func(next sentFrame) {
		timescale := next.clip.described.TimeScale
		sample := &fmp4.Sample{Duration: uint32(convertToTicks(next.duration, timescale)), PTSOffset: int32(convertToTicks(next.pts-next.dts, timescale)), Payload: next.getPayload()}
		fragment := fmp4.Part{Tracks: []*fmp4.PartTrack{{ID: firstID + next.trackIndex, BaseTime: uint64(convertToTicks(next.dts+next.timestampOffset, timescale)), Samples: []*fmp4.Sample{sample}}}}
		appendBoxes(next.sentAt, func(buffer *seekablebuffer.Buffer) error { return fragment.Marshal(buffer) })
	})
	return chunks
}

// muxMessages writes the multitrack messages of Enhanced RTMP, which has no table of tracks.
func muxMessages(t testing.TB, plan schedule) []chunk {
	const sequenceStart, codedFrames = 0, 1
	writer, announced := newRTMPWriter(t), map[int]*clip{}
	walkFrames(plan, func(trackTable, time.Duration) {}, func(next sentFrame) {
		writePacket := func(packetType byte, payload []byte) {
			messageType, first := byte(8), byte(0x95)
			if next.clip.isVideo() {
				messageType, first = 9, 0x96
			}
			writer.writeMessage(next.sentAt, messageType, next.dts+next.timestampOffset, slices.Concat([]byte{first, packetType}, []byte(next.clip.fourCC), []byte{byte(next.trackIndex)}, payload))
		}
		if announced[next.trackIndex] != next.clip && next.clip.config != nil {
			writePacket(sequenceStart, next.clip.config)
		}
		payload := next.getPayload()
		if announced[next.trackIndex] = next.clip; next.clip.isVideo() {
			payload = append(binary.BigEndian.AppendUint32(nil, uint32((next.pts - next.dts).Milliseconds()))[1:], payload...)
		}
		writePacket(codedFrames, payload)
	})
	return writer.chunks
}

var muxers = map[protocol]func(testing.TB, schedule) []chunk{protocolSRT: muxTransportStream, protocolRTMP: muxMessages, protocolFMP4: muxFragments}
