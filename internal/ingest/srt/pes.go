package srt

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"time"

	"github.com/segrelay/segrelay/internal/ingest/packager"
	"github.com/segrelay/segrelay/internal/mediatime"
)

const (
	// pesHeaderSize excludes the optional fields, whose size is in its last byte.
	pesHeaderSize = 9
	// pesPrefixSize is the part of the header that PES_packet_length does not count.
	pesPrefixSize  = 6
	timestampSize  = 5
	adtsHeaderSize = 7
	aacFrameTicks  = 1024
	maxFrameSize   = 16 << 20
)

var adtsSampleRates = []int64{96000, 88200, 64000, 48000, 44100, 32000, 24000, 22050, 16000, 12000, 11025, 8000, 7350}

// elementaryStream converts the PES packets of one PID to frames.
type elementaryStream struct {
	demuxer *demuxer
	// lastPacket is the previous transport packet, and isPadded is true if it has stuffing.
	lastPacket []byte
	isPadded   bool
	// header is the incomplete PES header, or nil.
	header []byte
	// remainingBytes is what the PES packet lacks. It is negative if the header declares no length.
	remainingBytes int
	// frame describes the frame that payload starts. Its timestamps are valid if hasTimestamp.
	frame        packager.Frame
	hasTimestamp bool
	payload      []byte
	// nextPTS belongs to the first audio frame that starts at nextPTSOffset of payload or later, if that offset is above 0.
	nextPTS       time.Duration
	nextPTSOffset int
	// untimedOffsets holds the positions in payload of video PES packets without a PTS, and pictureInterval the spacing of such pictures.
	untimedOffsets  []int
	pictureInterval time.Duration
	// hasReordering is true once a PTS has differed from its DTS.
	hasReordering bool
}

func (s *elementaryStream) discardPayload() {
	s.header, s.payload, s.hasTimestamp, s.frame.FollowsLoss = nil, nil, false, true
	s.nextPTSOffset, s.untimedOffsets = 0, nil
}

func (s *elementaryStream) declareLoss() {
	s.demuxer.sink.ReportProblem("packets of PID %d were lost, and video resumes at its next keyframe: raise the encoder's SRT latency", s.frame.ID)
	s.discardPayload()
}

// skipPayload drops the data up to the next timestamp, because of reason.
func (s *elementaryStream) skipPayload(reason string) error {
	s.discardPayload()
	return s.demuxer.sink.SkipTrack(formatStreamName(uint16(s.frame.ID)), reason)
}

// isComplete reports whether the last PES packet has certainly ended.
func (s *elementaryStream) isComplete() bool {
	return s.remainingBytes == 0 || s.remainingBytes < 0 && s.isPadded
}

// flush passes on the picture that waits for the next PES header.
func (s *elementaryStream) flush() error {
	if len(s.payload) == 0 || !s.frame.Codec.IsVideo() {
		return nil
	}
	err := s.emitPictures(0, !s.isComplete())
	s.payload = nil
	return err
}

func (s *elementaryStream) readPayload(isStart bool, payload []byte) error {
	if isStart {
		s.header = []byte{}
	}
	if s.header != nil {
		if s.header = append(s.header, payload...); len(s.header) < pesHeaderSize {
			return nil
		}
		size := pesHeaderSize + int(s.header[pesHeaderSize-1])
		if len(s.header) < size {
			return nil
		}
		header := s.header[:size]
		payload, s.header = s.header[size:], nil
		s.remainingBytes = int(binary.BigEndian.Uint16(header[4:])) - (size - pesPrefixSize)
		if err := s.readHeader(header); err != nil {
			return err
		}
	}
	if s.remainingBytes -= len(payload); !s.hasTimestamp {
		return nil
	}
	if s.payload = append(s.payload, payload...); len(s.payload) > maxFrameSize {
		return s.skipPayload(fmt.Sprintf("a frame exceeds the limit of %d bytes", maxFrameSize))
	}
	switch s.frame.Codec {
	case packager.CodecAAC:
		return s.emitADTSFrames()
	case packager.CodecAC3, packager.CodecEAC3:
		return s.emitDolbyFrames()
	}
	return nil
}

// readHeader starts a frame, unless the PES packet continues one.
func (s *elementaryStream) readHeader(header []byte) error {
	hasPTS, hasDTS, fields := header[7]&0x80 != 0, header[7]&0x40 != 0, header[pesHeaderSize:]
	isTruncated := hasPTS && len(fields) < timestampSize || hasDTS && len(fields) < 2*timestampSize
	if !bytes.HasPrefix(header, []byte{0, 0, 1}) || isTruncated {
		s.remainingBytes = 0 // The start of this packet has ended the previous one.
		return cmp.Or(s.flush(), s.skipPayload("a PES header is malformed"))
	}
	if !hasPTS {
		if count := len(s.untimedOffsets); s.frame.Codec.IsVideo() && len(s.payload) > 0 && (count == 0 || s.untimedOffsets[count-1] < len(s.payload)) {
			s.untimedOffsets = append(s.untimedOffsets, len(s.payload))
		}
		return nil
	}
	pts := s.demuxer.readTimestamp(fields)
	dts := pts
	if hasDTS {
		dts = s.demuxer.readTimestamp(fields[timestampSize:])
	}
	if s.hasReordering = s.hasReordering || pts != dts; len(s.payload) > 0 {
		if pts == s.frame.PTS {
			return nil
		} else if !s.frame.Codec.IsVideo() {
			s.nextPTS, s.nextPTSOffset = pts, len(s.payload)
			return nil
		}
		if err := s.emitPictures(dts-s.frame.DTS, false); err != nil {
			return err
		}
	}
	s.frame.DTS, s.frame.PTS, s.hasTimestamp, s.payload = dts, pts, true, s.payload[:0]
	return nil
}

func (s *elementaryStream) emitFrame(data []byte, duration time.Duration) error {
	frame := s.frame
	frame.Data, frame.Duration, s.frame.FollowsLoss = data, duration, false
	return s.demuxer.sink.WriteFrame(frame)
}

// emitAudioFrame passes on the first size bytes of the payload without headerSize, and advances the timestamps.
func (s *elementaryStream) emitAudioFrame(headerSize, size int, duration time.Duration) error {
	err := s.emitFrame(s.payload[headerSize:size], 0)
	if s.frame.DTS += duration; s.nextPTSOffset > 0 && s.nextPTSOffset <= size {
		s.frame.DTS = s.nextPTS
	}
	s.nextPTSOffset = max(0, s.nextPTSOffset-size)
	s.frame.PTS, s.payload = s.frame.DTS, s.payload[size:]
	return err
}

func (s *elementaryStream) emitDolbyFrames() error {
	for {
		size, duration, err := packager.MeasureDolbyFrame(s.payload, s.isComplete())
		if err != nil {
			return s.skipPayload(err.Error())
		} else if size == 0 {
			return nil
		}
		if err := s.emitAudioFrame(0, size, duration); err != nil {
			return err
		}
	}
}

// emitADTSFrames consumes the complete ADTS frames of the payload (ISO 14496-3, section 1.A.2).
func (s *elementaryStream) emitADTSFrames() error {
	for len(s.payload) >= adtsHeaderSize {
		header := s.payload
		objectType, rateIndex, channels := header[2]>>6+1, header[2]>>2&0xf, header[2]&1<<2|header[3]>>6
		headerSize, size := adtsHeaderSize+2*int(^header[1]&1), int(header[3]&3)<<11|int(header[4])<<3|int(header[5]>>5)
		switch {
		case header[0] != 0xff || header[1]&0xf6 != 0xf0 || int(rateIndex) >= len(adtsSampleRates) || size <= headerSize:
			return s.skipPayload("an ADTS header is malformed")
		case header[6]&3 != 0:
			return s.skipPayload("an ADTS frame has several raw data blocks, expected one")
		case len(s.payload) < size:
			return nil
		}
		s.frame.Config = []byte{objectType<<3 | rateIndex>>1, rateIndex<<7 | channels<<3}
		if err := s.emitAudioFrame(headerSize, size, mediatime.ConvertToDuration(aacFrameTicks, adtsSampleRates[rateIndex])); err != nil {
			return err
		}
	}
	return nil
}
