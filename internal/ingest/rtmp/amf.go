package rtmp

import (
	"errors"
	"fmt"
	"math"

	"golang.org/x/crypto/cryptobyte"
)

// maxNestingDepth bounds the recursion of decodeValue. The decoder of gortmplib v1.0.1 has no such bound.
const maxNestingDepth = 16

// AMF0 type markers.
const (
	markerNumber      = 0
	markerBoolean     = 1
	markerString      = 2
	markerObject      = 3
	markerNull        = 5
	markerUndefined   = 6
	markerECMAArray   = 8
	markerObjectEnd   = 9
	markerStrictArray = 10
	markerDate        = 11
	markerLongString  = 12
)

var (
	errTruncatedAMF = errors.New("an AMF0 value is truncated")
	errNestedAMF    = fmt.Errorf("AMF0 values are nested more than %d levels deep", maxNestingDepth)
)

// decodeValues returns the AMF0 values of input as float64, string and map[string]any. Other types become nil.
func decodeValues(input cryptobyte.String) (values []any, err error) {
	for !input.Empty() {
		value, err := decodeValue(&input, 0)
		if err != nil {
			return nil, err
		}
		values = append(values, value)
	}
	return values, nil
}

// getValue returns values[index], or the zero value if that is absent or has another type.
func getValue[Value any](values []any, index int) (value Value) {
	if index < len(values) {
		value, _ = values[index].(Value)
	}
	return value
}

func decodeValue(input *cryptobyte.String, depth int) (value any, err error) {
	var marker uint8
	var count uint32
	if depth > maxNestingDepth {
		return nil, errNestedAMF
	}
	isComplete := input.ReadUint8(&marker)
	switch marker {
	case markerNumber:
		var bits uint64
		isComplete = input.ReadUint64(&bits)
		value = math.Float64frombits(bits)
	case markerString:
		var text cryptobyte.String
		isComplete = input.ReadUint16LengthPrefixed(&text)
		value = string(text)
	case markerObject:
		return decodeProperties(input, depth)
	case markerECMAArray:
		if isComplete = input.ReadUint32(&count); isComplete {
			return decodeProperties(input, depth)
		}
	case markerStrictArray:
		for isComplete = input.ReadUint32(&count); count > 0 && err == nil; count-- {
			_, err = decodeValue(input, depth+1)
		}
	case markerBoolean:
		isComplete = input.Skip(1)
	case markerDate:
		isComplete = input.Skip(10)
	case markerLongString:
		isComplete = input.ReadUint32(&count) && input.Skip(int(count))
	case markerNull, markerUndefined:
	default:
		return nil, fmt.Errorf("AMF0 type %d is unsupported", marker)
	}
	if !isComplete {
		return nil, errTruncatedAMF
	}
	return value, err
}

func decodeProperties(input *cryptobyte.String, depth int) (properties map[string]any, err error) {
	properties = map[string]any{}
	for err == nil {
		var key cryptobyte.String
		if !input.ReadUint16LengthPrefixed(&key) || input.Empty() {
			return nil, errTruncatedAMF
		}
		if key.Empty() && (*input)[0] == markerObjectEnd {
			input.Skip(1)
			break
		}
		properties[string(key)], err = decodeValue(input, depth+1)
	}
	return properties, err
}
