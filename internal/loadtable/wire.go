package loadtable

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"unique"
)

// A report goes up and a digest goes down. Each holds the changes since the previous message on its connection:
//
//	message = flags, subscription number, [a digest of each bucket], member operations, operationEnd, sections
//	section = kind, zone key, length, content
//
// IDs and zone keys have 4 bytes, and other numbers are varints. A section replaces the previous one of its kind and zone,
// and an empty one removes it. A receiver skips kinds that it does not know.

const (
	// flagIsParent, in a report, subscribes to digests and makes the receiver count the totals.
	flagIsParent = 1 << iota
	// flagStartsSubscription marks the first report of a subscription, which has the buckets' digests, and the first digest.
	flagStartsSubscription
	// flagNeedsAllRecords, in a digest, tells that a node above runs the release that cannot use totals.
	flagNeedsAllRecords
)

const (
	operationEnd = iota
	// operationClear empties the bucket of its ID.
	operationClear
	operationRemove
	// operationUpdate has the version and the health, and operationPut also the registration.
	operationUpdate
	operationPut
)

type sectionKind byte

const (
	// sectionTotals has zoneFigures.isLive and the totals.
	sectionTotals sectionKind = iota
	// sectionExceptions has the default status, the omitted range, and an ID and a status for each exception.
	sectionExceptions
	// sectionRecords has an ID, a version, a status and the numbers for each record.
	sectionRecords
)

const (
	maxMemberCount, maxZoneCount = 1 << 17, 1 << 12
	maxTextLength                = 2048
	maxTotal                     = maxRoom * maxMemberCount
)

var errMalformed = errors.New("the load message is malformed")

// reader decodes a message. After an error it returns zeros.
type reader struct {
	rest []byte
	err  error
}

func (r *reader) fail() { r.rest, r.err = nil, errMalformed }

func (r *reader) readBytes(count uint64) (read []byte) {
	if count > uint64(len(r.rest)) {
		r.fail()
		return make([]byte, 8)
	}
	read, r.rest = r.rest[:count], r.rest[count:]
	return read
}

func (r *reader) readByte() byte { return r.readBytes(1)[0] }

func (r *reader) readUint32() uint32 { return binary.BigEndian.Uint32(r.readBytes(4)) }

func (r *reader) readUvarint() uint64 {
	value, size := binary.Uvarint(r.rest)
	if size <= 0 {
		r.fail()
		return 0
	}
	r.rest = r.rest[size:]
	return value
}

// readNumber reads the result of binary.AppendVarint, and clamps it to ±limit.
func (r *reader) readNumber(limit int64) int {
	zigzag := r.readUvarint()
	return int(min(max(int64(zigzag>>1)^-int64(zigzag&1), -limit), limit))
}

func (r *reader) readText() string {
	length := r.readUvarint()
	if length > maxTextLength {
		r.fail()
	}
	return string(r.readBytes(length))
}

func appendFlag(message []byte, isSet bool) []byte {
	if isSet {
		return append(message, 1)
	}
	return append(message, 0)
}

func appendRegistration(message []byte, registration Registration) []byte {
	for _, text := range []string{registration.Zone, registration.URL, registration.Details} {
		text = text[:min(len(text), maxTextLength)]
		message = append(binary.AppendUvarint(message, uint64(len(text))), text...)
	}
	return appendFlag(message, registration.IsDisabled)
}

func appendOperation(message []byte, operation byte, id EdgeID) []byte {
	return binary.BigEndian.AppendUint32(append(message, operation), uint32(id))
}

// appendMemberChanges appends the operations that turn sent into present.
func appendMemberChanges(message []byte, sent, present *memberSet) []byte {
	present.visitChanges(sent, func(before, after member) {
		switch {
		case !after.exists():
			message = appendOperation(message, operationRemove, before.id)
		case after.registration == before.registration:
			message = appendFlag(binary.AppendUvarint(appendOperation(message, operationUpdate, after.id), after.version), after.isHealthy)
		default:
			message = appendFlag(binary.AppendUvarint(appendOperation(message, operationPut, after.id), after.version), after.isHealthy)
			message = appendRegistration(message, after.registration.Value())
		}
	})
	return append(message, operationEnd)
}

// readMemberChanges applies the result of appendMemberChanges to set.
func (r *reader) readMemberChanges(set *memberSet) {
	editor := setEditor{set: set}
	defer editor.commit()
	for operation := r.readByte(); operation != operationEnd; operation = r.readByte() {
		id := EdgeID(r.readUint32())
		switch index, exists := editor.find(id); {
		case operation == operationClear:
			editor.members = editor.members[:0]
		case operation == operationRemove:
			editor.put(id, member{})
		case operation == operationUpdate && exists:
			editor.members[index].version, editor.members[index].isHealthy = r.readUvarint(), r.readByte() != 0
		case operation == operationPut && len(editor.members) < maxMemberCount/bucketCount:
			added := member{id: id, version: r.readUvarint(), isHealthy: r.readByte() != 0}
			added.registration = unique.Make(Registration{Zone: r.readText(), URL: r.readText(), Details: r.readText(), IsDisabled: r.readByte() != 0})
			editor.put(id, added)
		default:
			r.fail()
		}
	}
}

type sectionKey struct {
	kind sectionKind
	zone zoneKey
}

func appendSection(message []byte, key sectionKey, content []byte) []byte {
	message = binary.BigEndian.AppendUint32(append(message, byte(key.kind)), uint32(key.zone))
	return append(binary.AppendUvarint(message, uint64(len(content))), content...)
}

func encodeTotals(totals Totals, isLive bool) []byte {
	content := appendFlag(make([]byte, 0, 32), isLive)
	for _, number := range totals.listNumbers() {
		content = binary.AppendVarint(content, int64(*number))
	}
	return content
}

func encodeExceptions(defaultStatus status, exceptions []exception, omitted idRange) []byte {
	content := append(make([]byte, 0, 16+exceptionSize*len(exceptions)), byte(defaultStatus))
	content = binary.AppendUvarint(binary.AppendUvarint(content, uint64(omitted.first)), uint64(omitted.length))
	for _, listed := range exceptions {
		content = append(binary.BigEndian.AppendUint32(content, uint32(listed.id)), byte(listed.status))
	}
	return content
}

func encodeRecords(records []Record, hasVersions bool) []byte {
	content := make([]byte, 0, 24*len(records))
	for _, record := range records {
		if !hasVersions {
			record.version = 0
		}
		content = binary.AppendUvarint(binary.BigEndian.AppendUint32(content, uint32(record.ID)), record.version)
		content = append(content, byte(record.getStatus()))
		for _, number := range record.listNumbers() {
			content = binary.AppendVarint(content, int64(*number))
		}
	}
	return content
}

// readSections applies the rest of the message to zones. It replaces slices and never modifies them.
func (r *reader) readSections(zones map[zoneKey]zoneFigures) {
	for len(r.rest) > 0 {
		kind, key := sectionKind(r.readByte()), zoneKey(r.readUint32())
		content := reader{rest: r.readBytes(r.readUvarint())}
		figures := zones[key]
		switch kind {
		case sectionTotals:
			figures.hasTotals, figures.isLive, figures.totals = content.readTotals()
		case sectionExceptions:
			if figures.defaultStatus, figures.omitted = 0, (idRange{}); len(content.rest) > 0 {
				figures.defaultStatus, figures.omitted = status(content.readByte()), idRange{EdgeID(content.readUvarint()), EdgeID(content.readUvarint())}
			}
			figures.exceptions = content.readExceptions()
		case sectionRecords:
			figures.records = content.readRecords()
		}
		if zones[key] = figures; !figures.hasTotals && figures.defaultStatus == 0 && len(figures.records) == 0 {
			delete(zones, key)
		}
		if content.err != nil {
			r.fail()
		} else if len(zones) > maxZoneCount {
			r.rest, r.err = nil, fmt.Errorf("the load messages name more than %d zones", maxZoneCount)
		}
	}
}

func (r *reader) readTotals() (exists, isLive bool, totals Totals) {
	if len(r.rest) == 0 {
		return false, false, totals
	}
	isLive = r.readByte() != 0
	for _, number := range totals.listNumbers() {
		*number = r.readNumber(maxTotal)
	}
	return true, isLive, totals
}

func (r *reader) readExceptions() (exceptions []exception) {
	for len(r.rest) > 0 {
		exceptions = append(exceptions, exception{EdgeID(r.readUint32()), status(r.readByte())})
	}
	slices.SortFunc(exceptions, compareExceptionIDs)
	return exceptions
}

func (r *reader) readRecords() (records []Record) {
	for len(r.rest) > 0 {
		record := Record{ID: EdgeID(r.readUint32()), version: r.readUvarint(), Load: status(r.readByte()).getLoad()}
		for _, number := range record.listNumbers() {
			*number = r.readNumber(maxRoom)
		}
		records = append(records, record)
	}
	return records
}
