package srt

import (
	"bytes"
	"errors"
	"fmt"
	"time"

	"github.com/segrelay/segrelay/internal/ingest/packager"
)

const (
	// pesHeaderSize excludes the optional fields, whose size is in its last byte.
	pesHeaderSize  = 9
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
	// frame describes the frame that payload starts. Its timestamps are valid if hasTimestamp.
	frame        packager.Frame
	hasTimestamp bool
	payload      []byte
}

func (s *elementaryStream) discardPayload() {
	s.header, s.payload, s.hasTimestamp, s.frame.FollowsLoss = nil, nil, false, true
}

func (s *elementaryStream) declareLoss() {
	s.demuxer.sink.ReportProblem("packets of PID %d were lost, and video resumes at its next keyframe: raise the encoder's SRT latency", s.frame.ID)
	s.discardPayload()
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
		if err := s.readHeader(s.header[:size]); err != nil {
			return err
		}
		payload, s.header = s.header[size:], nil
	}
	if !s.hasTimestamp {
		return nil
	}
	if s.payload = append(s.payload, payload...); len(s.payload) > maxFrameSize {
		return fmt.Errorf("a frame exceeds the limit of %d bytes", maxFrameSize)
	}
	if s.frame.Codec == packager.CodecAAC {
		return s.emitAudioFrames()
	}
	return nil
}

// readHeader starts a frame, unless the PES packet continues one.
func (s *elementaryStream) readHeader(header []byte) error {
	hasPTS, hasDTS, fields := header[7]&0x80 != 0, header[7]&0x40 != 0, header[pesHeaderSize:]
	isTruncated := hasPTS && len(fields) < timestampSize || hasDTS && len(fields) < 2*timestampSize
	if !bytes.HasPrefix(header, []byte{0, 0, 1}) || isTruncated {
		return errors.New("a PES header is malformed")
	}
	if !hasPTS {
		return nil
	}
	pts := s.demuxer.readTimestamp(fields)
	dts := pts
	if hasDTS {
		dts = s.demuxer.readTimestamp(fields[timestampSize:])
	}
	if len(s.payload) > 0 {
		if s.frame.Codec == packager.CodecAAC || pts == s.frame.PTS {
			return nil
		}
		if err := s.emitFrame(s.payload, dts-s.frame.DTS); err != nil {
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

// emitAudioFrames consumes the complete ADTS frames of the payload (ISO 14496-3, section 1.A.2).
func (s *elementaryStream) emitAudioFrames() error {
	for len(s.payload) >= adtsHeaderSize {
		header := s.payload
		objectType, rateIndex, channels := header[2]>>6+1, header[2]>>2&0xf, header[2]&1<<2|header[3]>>6
		headerSize, size := adtsHeaderSize+2*int(^header[1]&1), int(header[3]&3)<<11|int(header[4])<<3|int(header[5]>>5)
		switch {
		case header[0] != 0xff || header[1]&0xf6 != 0xf0 || int(rateIndex) >= len(adtsSampleRates) || size <= headerSize:
			s.demuxer.sink.ReportProblem("audio of PID %d was not published: an ADTS header is malformed", s.frame.ID)
			s.discardPayload()
			return nil
		case header[6]&3 != 0:
			return errors.New("an ADTS frame has several raw data blocks, expected one")
		case len(s.payload) < size:
			return nil
		}
		s.frame.Config = []byte{objectType<<3 | rateIndex>>1, rateIndex<<7 | channels<<3}
		if err := s.emitFrame(s.payload[headerSize:size], 0); err != nil {
			return err
		}
		s.frame.DTS += packager.ConvertToDuration(aacFrameTicks, adtsSampleRates[rateIndex])
		s.frame.PTS, s.payload = s.frame.DTS, s.payload[size:]
	}
	return nil
}
