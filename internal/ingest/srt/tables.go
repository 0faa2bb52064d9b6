package srt

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"maps"
	"math"
	"math/bits"
	"slices"

	"golang.org/x/crypto/cryptobyte"

	"github.com/segrelay/segrelay/internal/ingest/packager"
	"github.com/segrelay/segrelay/internal/ingest/scte35"
	"github.com/segrelay/segrelay/internal/mediatime"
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

	streamTypePrivate = 0x06
	streamTypeCues    = 0x86
	// maxProgramCount bounds the programs of the PAT.
	maxProgramCount = 64
)

var (
	carriedStreamTypes = map[uint8]packager.Codec{
		0x0f: packager.CodecAAC, 0x1b: packager.CodecH264, 0x24: packager.CodecH265, 0x81: packager.CodecAC3, 0x87: packager.CodecEAC3,
	}
	// DVB identifies a codec of streamTypePrivate by a descriptor, and other systems by a registered identifier.
	carriedDescriptors = map[uint8]packager.Codec{0x6a: packager.CodecAC3, 0x7a: packager.CodecEAC3}
	carriedIdentifiers = map[string]packager.Codec{"AC-3": packager.CodecAC3, "EAC3": packager.CodecEAC3}
	// streamTypeNames and descriptorNames name the formats that are not carried.
	streamTypeNames = map[uint8]string{
		0x01: "MPEG-1 video", 0x02: "MPEG-2 video", 0x03: "MPEG audio (MP2 or MP3)", 0x04: "MPEG audio (MP2 or MP3)", 0x10: "MPEG-4 Visual",
		0x11: "LATM framing", 0x15: "timed metadata",
	}
	descriptorNames = map[uint8]string{0x56: "teletext", 0x59: "DVB subtitling"}
)

// program is one entry of the PAT.
type program struct {
	pid    uint16
	hasPMT bool
	// tracks and cuePIDs are the carried streams of its newest PMT.
	tracks  []packager.Track
	cuePIDs []uint16
}

// readTablePayload reads the payload of one packet of a PID that carries sections.
func (d *demuxer) readTablePayload(pid uint16, isStart bool, payload cryptobyte.String) error {
	continuation := payload
	if isStart && !payload.ReadUint8LengthPrefixed(&continuation) {
		return d.sink.SkipTrack(formatStreamName(pid), "a pointer field exceeds its packet")
	}
	if len(d.sections[pid]) > 0 {
		if err := d.readSections(pid, append(d.sections[pid], continuation...)); err != nil {
			return err
		}
	}
	if _, isListed := d.sections[pid]; !isStart || !isListed {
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
		if err := d.readSection(pid, data[:size]); err != nil {
			return err
		}
		data = data[size:]
	}
	return nil
}

func (d *demuxer) readSection(pid uint16, section []byte) error {
	tableID := section[0]
	switch {
	case tableID != tablePAT && tableID != tablePMT && tableID != scte35.TableID:
		return nil
	case len(section) < sectionHeaderSize+checksumSize || !hasValidChecksum(section):
		return d.sink.SkipTrack("a section of "+formatStreamName(pid), "its checksum is wrong")
	case tableID == scte35.TableID:
		message, err := scte35.Parse(bytes.Clone(section))
		if err != nil {
			return d.sink.SkipTrack("SCTE-35 on "+formatStreamName(pid), err.Error())
		}
		d.sink.WriteCue(packager.Cue{Message: message, PTS: mediatime.ConvertToDuration(d.unwrapTicks(message.Ticks), timescale)})
		return nil
	}
	body, owner := section[sectionHeaderSize:len(section)-checksumSize], d.programs[binary.BigEndian.Uint16(section[3:])]
	switch isCurrent := section[5]&1 != 0; {
	case isCurrent && tableID == tablePAT && pid == 0:
		d.readPAT(body, section[7] == 0)
	case isCurrent && tableID == tablePMT && owner != nil && owner.pid == pid:
		return d.readPMT(owner, body)
	}
	return nil
}

// hasValidChecksum verifies the CRC of annex A, which is that of package crc32 with the bits of each byte reversed.
func hasValidChecksum(section []byte) bool {
	reversed := make([]byte, len(section))
	for index, value := range section {
		reversed[index] = bits.Reverse8(value)
	}
	return crc32.ChecksumIEEE(reversed) == math.MaxUint32
}

// readPAT reads one section, which is the whole table if isWhole. The streams of a removed program end with the next
// PMT, so that those of its successor can replace them.
func (d *demuxer) readPAT(body cryptobyte.String, isWhole bool) {
	previous := d.programs
	if isWhole {
		d.programs = map[uint16]*program{}
	}
	for number, pid := uint16(0), uint16(0); body.ReadUint16(&number) && body.ReadUint16(&pid) && len(d.programs) < maxProgramCount; {
		if number != 0 {
			d.programs[number] = cmp.Or(previous[number], &program{})
			d.programs[number].pid = pid & pidMask
		}
	}
	d.updateSectionPIDs()
}

// updateSectionPIDs makes the keys of d.sections those that the tables list.
func (d *demuxer) updateSectionPIDs() {
	previous := d.sections
	d.sections = map[uint16][]byte{0: previous[0]}
	for _, listed := range d.programs {
		for _, pid := range append([]uint16{listed.pid}, listed.cuePIDs...) {
			d.sections[pid] = previous[pid]
		}
	}
}

func (d *demuxer) readPMT(owner *program, body cryptobyte.String) error {
	var tracks []packager.Track
	var cuePIDs []uint16
	var length uint16
	isComplete := body.Skip(2) && body.ReadUint16(&length) && body.Skip(int(length&lengthMask))
	for isComplete && !body.Empty() {
		var streamType uint8
		var pid uint16
		var descriptors []byte
		if isComplete = body.ReadUint8(&streamType) && body.ReadUint16(&pid) && body.ReadUint16(&length) && body.ReadBytes(&descriptors, int(length&lengthMask)); !isComplete {
			break
		}
		pid &= pidMask
		if track, formatName := describeStream(pid, streamType, descriptors); streamType == streamTypeCues {
			cuePIDs = append(cuePIDs, pid)
		} else if track.Codec != "" {
			tracks = append(tracks, track)
		} else if err := d.sink.SkipTrack(formatStreamName(pid), packager.DescribeUnsupported(formatName)); err != nil {
			return err
		}
	}
	if !isComplete {
		return d.sink.SkipTrack("a program map table", "it is truncated")
	}
	owner.tracks, owner.cuePIDs, owner.hasPMT = tracks, cuePIDs, true
	d.updateSectionPIDs()
	return d.updateStreams()
}

// updateStreams makes d.streams those that the programs list.
func (d *demuxer) updateStreams() error {
	listed := map[uint16]packager.Track{}
	for _, number := range slices.Sorted(maps.Keys(d.programs)) {
		for _, track := range d.programs[number].tracks {
			listed[uint16(track.ID)] = track
		}
	}
	if len(listed) > packager.MaxTrackCount {
		return fmt.Errorf("the transport stream has more than %d tracks", packager.MaxTrackCount)
	}
	hasChanged := false
	for _, pid := range slices.Sorted(maps.Keys(d.streams)) {
		if stream := d.streams[pid]; stream.frame.Codec != listed[pid].Codec {
			delete(d.streams, pid)
			if err := stream.flush(); err != nil {
				return err
			}
			hasChanged = true
		}
	}
	for pid, track := range listed {
		if d.streams[pid] == nil {
			d.streams[pid], hasChanged = &elementaryStream{demuxer: d, frame: packager.Frame{Track: track}}, true
		}
		d.streams[pid].frame.Language = track.Language
	}
	if hasChanged {
		d.sink.SetTracks(slices.Collect(maps.Values(listed)))
		return d.replayEarlyPackets()
	}
	return nil
}

// describeStream returns the track of one entry of a PMT. If it has no codec, formatName names its format.
func describeStream(pid uint16, streamType uint8, descriptors cryptobyte.String) (track packager.Track, formatName string) {
	track.ID = int(pid)
	var tag uint8
	var value cryptobyte.String
	var privateCodec packager.Codec
	for descriptors.ReadUint8(&tag) && descriptors.ReadUint8LengthPrefixed(&value) {
		switch {
		case tag == descriptorLanguage && len(value) >= 3:
			track.Language = string(value[:3])
		case tag == descriptorRegistration && len(value) >= 4:
			privateCodec, formatName = cmp.Or(privateCodec, carriedIdentifiers[string(value[:4])]), fmt.Sprintf("%+q", []byte(value[:4]))
		default:
			privateCodec, formatName = cmp.Or(carriedDescriptors[tag], privateCodec), cmp.Or(descriptorNames[tag], formatName)
		}
	}
	if track.Codec = carriedStreamTypes[streamType]; streamType == streamTypePrivate {
		track.Codec = privateCodec
	}
	return track, cmp.Or(streamTypeNames[streamType], formatName, fmt.Sprintf("stream type 0x%02x", streamType))
}
