// Package scte35 reads the fields of a splice_info_section (SCTE 35) that HLS needs to express it as date ranges.
// Players and ad servers get the whole section, so everything else is skipped.
package scte35

import (
	"errors"
	"fmt"
	"time"

	"golang.org/x/crypto/cryptobyte"
)

// TableID is the first byte of a section.
const TableID = 0xfc

const (
	commandNull                 = 0x00
	commandInsert               = 0x05
	commandTimeSignal           = 0x06
	commandBandwidthReservation = 0x07

	descriptorSegmentation = 0x02
	// unknownLength is the splice_command_length of legacy equipment.
	unknownLength = 0xfff
	// maxSectionSize keeps the hexadecimal form within the limit of one tag.
	maxSectionSize = 3 << 10
	timestampMask  = 1<<33 - 1
	timescale      = 90000
)

var (
	errTruncated = errors.New("the section is truncated")

	// breakStartTypes holds each segmentation_type_id that starts a break, an advertisement, a placement opportunity or
	// an ad block. The next value ends it.
	breakStartTypes = map[uint8]bool{0x22: true, 0x30: true, 0x32: true, 0x34: true, 0x36: true, 0x38: true, 0x3a: true, 0x44: true, 0x46: true}
)

// Action is what an event means for the program.
type Action string

// The values are the suffixes of the SCTE35 attributes of EXT-X-DATERANGE.
const (
	ActionOut     Action = "OUT"
	ActionIn      Action = "IN"
	ActionCommand Action = "CMD"
)

// Event is a splice_insert, a segmentation descriptor, or any other command.
type Event struct {
	Action Action
	// ID is the splice_event_id or segmentation_event_id, and SegmentationType is 0 without such a descriptor.
	// Both are equal in the ActionOut and the ActionIn of one break.
	ID               uint32
	SegmentationType uint8
	// Duration is the planned one, or 0.
	Duration time.Duration
}

// Message is one section.
type Message struct {
	Section []byte
	// Events is empty for a heartbeat.
	Events []Event
	// Ticks is the 33-bit PTS of the events, unless the message applies at once and HasTime is false.
	Ticks   int64
	HasTime bool
}

// Parse reads section, which it retains. It does not verify the checksum.
func Parse(section []byte) (Message, error) {
	const encryptedFlag = 1 << 39
	message, input := Message{Section: section}, cryptobyte.String(section)
	var tableID, commandType uint8
	var adjustment int64
	var commandLength uint32
	if !input.ReadUint8(&tableID) || !input.Skip(3) || !readUint40(&input, &adjustment) || !input.Skip(1) || !input.ReadUint24(&commandLength) || !input.ReadUint8(&commandType) {
		return message, errTruncated
	}
	if tableID != TableID || len(section) > maxSectionSize {
		return message, fmt.Errorf("the section has the table ID 0x%02x and %d bytes, expected 0x%02x and at most %d", tableID, len(section), TableID, maxSectionSize)
	}
	isComplete := true
	switch {
	case adjustment&encryptedFlag != 0:
		message.Events = []Event{{Action: ActionCommand}}
	case commandType == commandNull, commandType == commandBandwidthReservation:
	case commandType == commandInsert:
		isComplete = message.readInsert(input)
	case commandType == commandTimeSignal:
		command := input
		if isComplete = message.readTime(&command); commandLength&unknownLength != unknownLength && isComplete {
			command = input
			isComplete = command.Skip(int(commandLength & unknownLength))
		}
		isComplete = isComplete && message.readDescriptors(command)
	default:
		message.Events = []Event{{Action: ActionCommand}}
	}
	if message.Ticks = (message.Ticks + adjustment) & timestampMask; !isComplete {
		return message, errTruncated
	}
	return message, nil
}

func readUint40(input *cryptobyte.String, value *int64) bool {
	var high uint8
	var low uint32
	isComplete := input.ReadUint8(&high) && input.ReadUint32(&low)
	*value = int64(high)<<32 | int64(low)
	return isComplete
}

func convertToDuration(ticks int64) time.Duration {
	return time.Duration(ticks) * time.Millisecond / (timescale / 1000)
}

// readTime reads a splice_time.
func (m *Message) readTime(input *cryptobyte.String) bool {
	if m.HasTime = !input.Empty() && (*input)[0]&0x80 != 0; m.HasTime {
		return readUint40(input, &m.Ticks)
	}
	return input.Skip(1)
}

func (m *Message) readInsert(input cryptobyte.String) bool {
	const cancelFlag, outFlag, programFlag, durationFlag, immediateFlag = 0x80, 0x80, 0x40, 0x20, 0x10
	m.Events = []Event{{Action: ActionCommand}}
	event := &m.Events[0]
	var flags uint8
	if isComplete := input.ReadUint32(&event.ID) && input.ReadUint8(&flags); !isComplete || flags&cancelFlag != 0 {
		return isComplete
	}
	componentCount := uint8(1)
	if !input.ReadUint8(&flags) || flags&programFlag == 0 && !input.ReadUint8(&componentCount) {
		return false
	}
	for range componentCount { // A playlist has one time for all components.
		if flags&programFlag == 0 && !input.Skip(1) || flags&immediateFlag == 0 && !m.readTime(&input) {
			return false
		}
	}
	if event.Action = ActionIn; flags&outFlag != 0 {
		event.Action = ActionOut
	}
	var ticks int64
	isComplete := flags&durationFlag == 0 || readUint40(&input, &ticks)
	event.Duration = convertToDuration(ticks & timestampMask)
	return isComplete
}

func (m *Message) readDescriptors(input cryptobyte.String) bool {
	var descriptors cryptobyte.String
	if !input.ReadUint16LengthPrefixed(&descriptors) {
		return false
	}
	for !descriptors.Empty() {
		var tag uint8
		var descriptor cryptobyte.String
		if !descriptors.ReadUint8(&tag) || !descriptors.ReadUint8LengthPrefixed(&descriptor) {
			return false
		}
		if tag == descriptorSegmentation && len(descriptor) >= 4 && string(descriptor[:4]) == "CUEI" && !m.readSegmentation(descriptor[4:]) {
			return false
		}
	}
	if len(m.Events) == 0 {
		m.Events = []Event{{Action: ActionCommand}}
	}
	return true
}

func (m *Message) readSegmentation(input cryptobyte.String) bool {
	const cancelFlag, programFlag, durationFlag, componentSize = 0x80, 0x80, 0x40, 6
	m.Events = append(m.Events, Event{Action: ActionCommand})
	event := &m.Events[len(m.Events)-1]
	var flags, componentCount uint8
	if isComplete := input.ReadUint32(&event.ID) && input.ReadUint8(&flags); !isComplete || flags&cancelFlag != 0 {
		return isComplete
	}
	var ticks int64
	var identifier cryptobyte.String
	if !input.ReadUint8(&flags) || flags&programFlag == 0 && !input.ReadUint8(&componentCount) || !input.Skip(componentSize*int(componentCount)) ||
		flags&durationFlag != 0 && !readUint40(&input, &ticks) || !input.Skip(1) || !input.ReadUint8LengthPrefixed(&identifier) || !input.ReadUint8(&event.SegmentationType) {
		return false
	}
	if event.Duration = convertToDuration(ticks); breakStartTypes[event.SegmentationType] {
		event.Action = ActionOut
	} else if breakStartTypes[event.SegmentationType-1] {
		event.Action, event.SegmentationType = ActionIn, event.SegmentationType-1
	}
	return true
}
