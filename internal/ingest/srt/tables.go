package srt

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"

	"golang.org/x/crypto/cryptobyte"

	"github.com/segrelay/segrelay/internal/ingest/packager"
)

const (
	tablePAT = 0
	tablePMT = 2
	// lengthMask selects the length of a section or of a descriptor list.
	lengthMask        = 0xfff
	sectionHeaderSize = 8
	checksumSize      = 4

	descriptorRegistration = 0x05
	descriptorLanguage     = 0x0a
)

var (
	carriedStreamTypes = map[uint8]packager.Codec{0x0f: packager.CodecAAC, 0x1b: packager.CodecH264, 0x24: packager.CodecH265}
	// streamTypeNames and descriptorNames name the formats that are not carried.
	streamTypeNames = map[uint8]string{
		0x01: "MPEG-1 video", 0x02: "MPEG-2 video", 0x03: "MPEG audio (MP2 or MP3)", 0x04: "MPEG audio (MP2 or MP3)", 0x10: "MPEG-4 Visual",
		0x11: "LATM framing", 0x15: "timed metadata", 0x81: "AC-3", 0x86: "SCTE-35", 0x87: "E-AC-3",
	}
	descriptorNames = map[uint8]string{0x56: "teletext", 0x59: "DVB subtitling", 0x6a: "AC-3", 0x7a: "E-AC-3"}

	errTruncatedPMT = errors.New("the program map table is truncated")
)

// readTablePayload reads the payload of one packet of the PAT or a PMT.
func (d *demuxer) readTablePayload(pid uint16, isStart bool, payload cryptobyte.String) error {
	continuation := payload
	if isStart && !payload.ReadUint8LengthPrefixed(&continuation) {
		return fmt.Errorf("the pointer field of PID %d exceeds its packet", pid)
	}
	if len(d.sections[pid]) > 0 {
		if err := d.readSections(pid, append(d.sections[pid], continuation...)); err != nil {
			return err
		}
	}
	if !isStart {
		return nil
	}
	return d.readSections(pid, payload)
}

// readSections reads the complete sections of data, and stores the incomplete one.
func (d *demuxer) readSections(pid uint16, data []byte) error {
	for d.sections[pid] = nil; len(data) > 0 && data[0] != 0xff; {
		size := 3
		if len(data) >= size {
			size += int(binary.BigEndian.Uint16(data[1:]) & lengthMask)
		}
		if len(data) < size {
			d.sections[pid] = append([]byte(nil), data...)
			break
		}
		if isCurrent := size >= sectionHeaderSize+checksumSize && data[5]&1 != 0; isCurrent {
			body := data[sectionHeaderSize : size-checksumSize]
			if data[0] == tablePAT {
				d.readPAT(body)
			} else if data[0] == tablePMT {
				if err := d.readPMT(body); err != nil {
					return err
				}
			}
		}
		data = data[size:]
	}
	return nil
}

func (d *demuxer) readPAT(body cryptobyte.String) {
	for program, pid := uint16(0), uint16(0); body.ReadUint16(&program) && body.ReadUint16(&pid); {
		if _, isKnown := d.sections[pid&pidMask]; program != 0 && !isKnown {
			d.sections[pid&pidMask] = nil
		}
	}
}

func (d *demuxer) readPMT(body cryptobyte.String) error {
	var length uint16
	if !body.Skip(2) || !body.ReadUint16(&length) || !body.Skip(int(length&lengthMask)) {
		return errTruncatedPMT
	}
	for !body.Empty() {
		var streamType uint8
		var pid uint16
		var descriptors []byte
		if !body.ReadUint8(&streamType) || !body.ReadUint16(&pid) || !body.ReadUint16(&length) || !body.ReadBytes(&descriptors, int(length&lengthMask)) {
			return errTruncatedPMT
		}
		pid &= pidMask
		language, formatName := readDescriptors(descriptors)
		if codec, isCarried := carriedStreamTypes[streamType]; !isCarried {
			delete(d.streams, pid)
			formatName = cmp.Or(streamTypeNames[streamType], formatName, fmt.Sprintf("stream type 0x%02x", streamType))
			if err := d.sink.SkipTrack(fmt.Sprintf("PID %d", pid), formatName); err != nil {
				return err
			}
		} else if knownStream := d.streams[pid]; knownStream == nil || knownStream.frame.Codec != codec {
			d.streams[pid] = &elementaryStream{demuxer: d, frame: packager.Frame{Track: packager.Track{ID: int(pid), Codec: codec, Language: language}}}
		}
		if len(d.streams) > packager.MaxTrackCount {
			return fmt.Errorf("the transport stream has more than %d tracks", packager.MaxTrackCount)
		}
	}
	return nil
}

func readDescriptors(descriptors cryptobyte.String) (language, formatName string) {
	var tag uint8
	var value cryptobyte.String
	for descriptors.ReadUint8(&tag) && descriptors.ReadUint8LengthPrefixed(&value) {
		switch {
		case tag == descriptorLanguage && len(value) >= 3:
			language = string(value[:3])
		case tag == descriptorRegistration && len(value) >= 4:
			formatName = fmt.Sprintf("%+q", []byte(value[:4]))
		default:
			formatName = cmp.Or(descriptorNames[tag], formatName)
		}
	}
	return language, formatName
}
