package http2

import (
	"encoding/binary"
	"errors"
	"slices"

	"golang.org/x/net/http2/hpack"
)

const (
	staticEntryCount = 61
	// fieldOverheadBytes is added to the size of each field (RFC 7541, section 4.1).
	fieldOverheadBytes = 32
)

var errInvalidHeaderBlock = errors.New("invalid HPACK header block")

// staticTable is that of RFC 7541, appendix A.
var staticTable = func() (table [staticEntryCount]headerField) {
	for index := range table {
		fields, _ := hpack.NewDecoder(0, nil).DecodeFull([]byte{0x81 + byte(index)}) // The index is valid.
		table[index] = newHeaderField(fields[0].Name).withValue(fields[0].Value)
	}
	return table
}()

// headerDecoder decodes HPACK (RFC 7541). A browser repeats about 15 fields in each request. Unlike
// hpack.Decoder, it classifies each once, and does not keep those that no handler reads (journal/design/transport/cache-misses.md).
type headerDecoder struct {
	// dynamicTable lists the oldest entry first.
	dynamicTable          []headerField
	tableBytes, sizeLimit int
}

// decodeBlock passes each field of block to request. After an error, the decoder must not be used.
func (d *headerDecoder) decodeBlock(block []byte, request *requestParser) error {
	input := blockReader{rest: block}
	for len(input.rest) > 0 && input.rest[0]>>5 == 0b001 {
		if d.sizeLimit = input.readInteger(5); d.sizeLimit > headerTableBytes {
			return errInvalidHeaderBlock
		}
		d.evictEntries()
	}
	for len(input.rest) > 0 {
		switch first := input.rest[0]; {
		case first>>7 == 0b1:
			request.addField(d.findEntry(&input, input.readInteger(7)))
		case first>>6 == 0b01:
			field := d.readLiteral(&input, 6)
			d.dynamicTable, d.tableBytes = append(d.dynamicTable, field), d.tableBytes+int(field.size)
			d.evictEntries()
			request.addField(field)
		case first>>5 == 0b000:
			request.addField(d.readLiteral(&input, 4))
		default: // A size update must precede the fields.
			input.setError()
		}
	}
	return input.err
}

func (d *headerDecoder) findEntry(input *blockReader, index int) headerField {
	switch {
	case index == 0 || index > staticEntryCount+len(d.dynamicTable):
		input.setError()
		return headerField{}
	case index <= staticEntryCount:
		return staticTable[index-1]
	}
	return d.dynamicTable[len(d.dynamicTable)-(index-staticEntryCount)]
}

func (d *headerDecoder) readLiteral(input *blockReader, prefixBitCount int) headerField {
	if index := input.readInteger(prefixBitCount); index > 0 {
		return d.findEntry(input, index).withValue(input.readString())
	}
	return newHeaderField(input.readString()).withValue(input.readString())
}

func (d *headerDecoder) evictEntries() {
	count := 0
	for ; d.tableBytes > d.sizeLimit; count++ {
		d.tableBytes -= int(d.dynamicTable[count].size)
	}
	d.dynamicTable = slices.Delete(d.dynamicTable, 0, count)
}

// blockReader reads HPACK's primitive types. After an error, rest is empty and every read returns a zero value.
type blockReader struct {
	rest []byte
	err  error
}

func (r *blockReader) setError() { r.rest, r.err = nil, errInvalidHeaderBlock }

// readInteger fails for a value far above any valid index or length.
func (r *blockReader) readInteger(prefixBitCount int) int {
	if len(r.rest) == 0 {
		r.setError()
		return 0
	}
	mask := 1<<prefixBitCount - 1
	value := int(r.rest[0]) & mask
	if r.rest = r.rest[1:]; value < mask {
		return value
	}
	excess, length := binary.Uvarint(r.rest)
	if length <= 0 || excess > maxHeaderBlockBytes {
		r.setError()
		return 0
	}
	r.rest = r.rest[length:]
	return value + int(excess)
}

func (r *blockReader) readString() string {
	isHuffman := len(r.rest) > 0 && r.rest[0]>>7 == 1
	length := r.readInteger(7)
	if length > len(r.rest) {
		r.setError()
		return ""
	}
	encoded := r.rest[:length]
	if r.rest = r.rest[length:]; !isHuffman {
		return string(encoded)
	}
	text, err := hpack.HuffmanDecodeToString(encoded)
	if err != nil {
		r.setError()
	}
	return text
}
