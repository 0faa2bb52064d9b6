package appendlog

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"math"
	"os"
)

// A record starts at a multiple of BlockSize. Its numbers are big-endian:
//
//	"SGL1" | payload size (uint32) | minimum file size (uint64) | payload's CRC-32C | header's CRC-32C | payload
//
// The header's checksum also covers the file's ID and the record's offset, so neither a stale block nor a payload that
// contains a log passes for a record. A record in a file below its minimum size was never committed.
const (
	// BlockSize keeps records from sharing a block, so that writing or erasing one never rewrites part of another.
	BlockSize = 4096

	recordMagic          = "SGL1"
	headerChecksumOffset = 20
	headerSize           = headerChecksumOffset + crc32.Size
)

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

type header struct {
	payloadSize     uint32
	minFileSize     int64
	payloadChecksum uint32
}

func (h header) encode(fileID uint64, offset int64) (encoded [headerSize]byte) {
	copy(encoded[:], recordMagic)
	binary.BigEndian.PutUint32(encoded[4:], h.payloadSize)
	binary.BigEndian.PutUint64(encoded[8:], uint64(h.minFileSize))
	binary.BigEndian.PutUint32(encoded[16:], h.payloadChecksum)
	covered := binary.BigEndian.AppendUint64(make([]byte, 0, 16+headerChecksumOffset), fileID)
	covered = append(binary.BigEndian.AppendUint64(covered, uint64(offset)), encoded[:headerChecksumOffset]...)
	binary.BigEndian.PutUint32(encoded[headerChecksumOffset:], crc32.Checksum(covered, checksumTable))
	return encoded
}

func decodeHeader(encoded [headerSize]byte, fileID uint64, offset int64) (decoded header, isValid bool) {
	decoded = header{
		payloadSize: binary.BigEndian.Uint32(encoded[4:]), minFileSize: int64(binary.BigEndian.Uint64(encoded[8:])),
		payloadChecksum: binary.BigEndian.Uint32(encoded[16:]),
	}
	return decoded, decoded.encode(fileID, offset) == encoded
}

func writeRecord(file *os.File, fileID uint64, offset int64, payload []byte, minFileSize int64) error {
	if len(payload) > math.MaxUint32 {
		return fmt.Errorf("append a record of %d bytes: the limit is %d", len(payload), math.MaxUint32)
	}
	encoded := header{uint32(len(payload)), minFileSize, crc32.Checksum(payload, checksumTable)}.encode(fileID, offset)
	if _, err := file.WriteAt(encoded[:], offset); err != nil {
		return err
	}
	_, err := file.WriteAt(payload, offset+headerSize)
	return err
}

// measureRecord returns the bytes that a record occupies.
func measureRecord(payloadSize int) int64 {
	return (headerSize + int64(payloadSize) + BlockSize - 1) / BlockSize * BlockSize
}

func measureRecords(records []Record) (byteCount int64) {
	for _, record := range records {
		byteCount += measureRecord(len(record.Payload))
	}
	return byteCount
}
