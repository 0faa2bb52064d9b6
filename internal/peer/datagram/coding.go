package datagram

import "github.com/klauspost/reedsolomon"

// The code is a systematic Reed-Solomon code with a Cauchy matrix: any m repair symbols of a block restore any m of
// its source symbols. reedsolomon.Encoder is not used, because each block has its own dimensions, and because it
// inverts the whole matrix where m rows suffice.

const (
	// The two counts share the 256 elements of GF(2^8).
	maxSourceCount = 192
	maxRepairCount = 256 - maxSourceCount
)

var field reedsolomon.LowLevel

// block is a span of the stream, cut into source symbols of symbolSize bytes. The last one counts as padded with zeros.
type block struct {
	span
	symbolSize int
}

type repairSymbol struct {
	index int
	data  []byte
}

func (b block) countSources() int { return (b.getSize() + b.symbolSize - 1) / b.symbolSize }

func (b block) getSource(index int) span {
	start := b.start + uint64(index*b.symbolSize)
	return span{start, min(start+uint64(b.symbolSize), b.end)}
}

func getCoefficient(repairIndex, sourceIndex int) byte {
	return reedsolomon.Inv(byte(maxSourceCount+repairIndex) ^ byte(sourceIndex))
}

// addSources adds the source symbols of b to each of repairs, except those in the ascending skippedIndexes.
// In this field, adding a symbol again subtracts it.
func (b block) addSources(buffer *streamBuffer, repairs []repairSymbol, skippedIndexes []int) {
	source := make([]byte, 0, b.symbolSize)
	for index := range b.countSources() {
		if len(skippedIndexes) > 0 && skippedIndexes[0] == index {
			skippedIndexes = skippedIndexes[1:]
			continue
		}
		source = buffer.appendSpan(source[:0], b.getSource(index))
		for _, repair := range repairs {
			field.GalMulSliceXor(getCoefficient(repair.index, index), source, repair.data)
		}
	}
}

// encode returns the first count repair symbols of b.
func (b block) encode(buffer *streamBuffer, count int) []repairSymbol {
	if count == 0 {
		return nil
	}
	repairs, data := make([]repairSymbol, count), make([]byte, count*b.symbolSize)
	for index := range repairs {
		repairs[index] = repairSymbol{index, data[index*b.symbolSize:][:b.symbolSize]}
	}
	b.addSources(buffer, repairs, nil)
	return repairs
}

// decode replaces the data of repairs[i] with the source symbol missingIndexes[i]. The slices have equal lengths.
func (b block) decode(buffer *streamBuffer, repairs []repairSymbol, missingIndexes []int) {
	b.addSources(buffer, repairs, missingIndexes)
	matrix := make([][]byte, len(repairs))
	for row, repair := range repairs {
		for _, index := range missingIndexes {
			matrix[row] = append(matrix[row], getCoefficient(repair.index, index))
		}
	}
	// Gauss-Jordan elimination needs no row exchange, because every square submatrix of a Cauchy matrix is invertible.
	for pivot := range matrix {
		inverse := reedsolomon.Inv(matrix[pivot][pivot])
		field.GalMulSlice(inverse, matrix[pivot], matrix[pivot])
		field.GalMulSlice(inverse, repairs[pivot].data, repairs[pivot].data)
		for row := range matrix {
			if factor := matrix[row][pivot]; row != pivot {
				field.GalMulSliceXor(factor, matrix[pivot], matrix[row])
				field.GalMulSliceXor(factor, repairs[pivot].data, repairs[row].data)
			}
		}
	}
}
