package packager

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/bluenviron/mediacommon/v2/pkg/bits"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h265"
)

const (
	// maxParameterSetSize bounds the initialization section, which every record embeds.
	maxParameterSetSize = 4 << 10
	// maxParameterSetCount is the number of SPS and PPS IDs of H.264.
	maxParameterSetCount = 32 + 256
)

// parameterSets holds one parameter set of each kind.
type parameterSets [unitPPS + 1][]byte

type parameterSet struct {
	kind unitKind
	id   uint32
	unit []byte
}

// parameterSetTable mirrors the parameter sets that a decoder holds: the newest for each kind and ID, however it arrived.
type parameterSetTable struct {
	// entries is in the order in which a decoder needs them.
	entries []parameterSet
	// newest holds the first set of each kind from the last message that had that kind. hasChanged is true until the
	// caller clears it.
	newest     parameterSets
	hasChanged bool
}

// addUnits stores the parameter sets among units, the NAL units of one message.
func (t *parameterSetTable) addUnits(codec Codec, units [][]byte) error {
	var hasKind [unitPPS + 1]bool
	for _, unit := range units {
		added := parameterSet{kind: classifyUnit(codec, unit)}
		if added.kind > unitPPS {
			continue
		}
		if len(unit) > maxParameterSetSize {
			return fmt.Errorf("a parameter set of %d bytes exceeds the limit of %d", len(unit), maxParameterSetSize)
		}
		if added.kind == unitSPS && t.newest[unitSPS] != nil && !bytes.Equal(unit, t.newest[unitSPS]) {
			if err := checkSPSSyntax(codec, unit); err != nil {
				return fmt.Errorf("parse the sequence parameter set: %w", err)
			}
		}
		added.id, added.unit = readParameterSetID(codec, added.kind, unit), bytes.Clone(unit)
		index, isFound := slices.BinarySearchFunc(t.entries, added, func(a, b parameterSet) int { return cmp.Or(cmp.Compare(a.kind, b.kind), cmp.Compare(a.id, b.id)) })
		switch {
		case isFound:
			t.entries[index] = added
		case len(t.entries) == maxParameterSetCount:
			return fmt.Errorf("the track has more than %d parameter sets", maxParameterSetCount)
		default:
			t.entries = slices.Insert(t.entries, index, added)
		}
		if !hasKind[added.kind] && !bytes.Equal(unit, t.newest[added.kind]) {
			t.newest[added.kind], t.hasChanged = added.unit, true
		}
		hasKind[added.kind] = true
	}
	return nil
}

// checkSPSSyntax refuses a damaged SPS, which must not replace the one in use. It accepts one that is merely unsupported,
// because the following pictures need that one.
func checkSPSSyntax(codec Codec, unit []byte) error {
	if codec == CodecH264 {
		return new(h264.SPS).Unmarshal(unit)
	}
	if err := new(h265.SPS).Unmarshal(removeSubLayerLevels(unit)); err != nil && !strings.Contains(err.Error(), "not supported") {
		return err
	}
	return nil
}

func (t *parameterSetTable) isComplete(codec Codec) bool {
	return t.newest[unitSPS] != nil && t.newest[unitPPS] != nil && (codec == CodecH264 || t.newest[unitVPS] != nil)
}

func (t *parameterSetTable) listUnits() (units [][]byte) {
	for _, entry := range t.entries {
		units = append(units, entry.unit)
	}
	return units
}

// readParameterSetID returns the ID of unit, or 0 if it is malformed.
func readParameterSetID(codec Codec, kind unitKind, unit []byte) uint32 {
	payload, position := h264.EmulationPreventionRemove(unit), 8
	switch {
	case kind == unitVPS:
		position = 16
		id, _ := bits.ReadBits(payload, &position, 4)
		return uint32(id)
	case codec == CodecH265 && kind == unitSPS:
		var sps h265.SPS
		_ = sps.Unmarshal(removeSubLayerLevels(unit)) // parseVideoFormat reports the error.
		return uint32(sps.ID)
	case codec == CodecH265:
		position = 16
	case kind == unitSPS:
		position = 32 // The profile and the level precede it.
	}
	if position >= 8*len(payload) { // ReadGolombUnsigned panics beyond the end.
		return 0
	}
	id, _ := bits.ReadGolombUnsigned(payload, &position)
	return id
}
