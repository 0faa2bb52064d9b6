package datagram

import (
	"math"
	"time"
)

const (
	// blockFailureProbability is the accepted share of blocks that need a retransmission. A second of the reference
	// load is about 30 blocks over four hops, so this keeps retransmissions out of the p99.
	blockFailureProbability = 1e-4
	lossHalfLife            = 5 * time.Second
	// A link of which nothing is known counts as having lost one of priorPacketCount packets.
	priorPacketCount = 50
)

// lossModel estimates the number of lost packets as a negative binomial distribution, which covers independent and bursty loss.
// Its sums decay with lossHalfLife.
type lossModel struct {
	sentCount, lostCount float64
	// squaredError sums the squared differences between the trains' losses and their expected values.
	squaredError float64
	updatedAt    time.Duration
}

func (m *lossModel) observeTrain(sentCount, lostCount int, now time.Duration) {
	decay := math.Exp2(-float64(now-m.updatedAt) / float64(lossHalfLife))
	m.sentCount, m.lostCount, m.updatedAt = m.sentCount*decay+float64(sentCount), m.lostCount*decay+float64(lostCount), now
	difference := float64(lostCount) - float64(sentCount)*m.lostCount/m.sentCount
	m.squaredError = m.squaredError*decay + difference*difference
}

// chooseRepairCount returns the fewest repair symbols, up to maxCount, with which a block of sourceCount symbols meets blockFailureProbability.
func (m *lossModel) chooseRepairCount(sourceCount, maxCount int) int {
	lossProbability := (m.lostCount + math.Sqrt(m.lostCount) + 1) / (m.sentCount + priorPacketCount) // an upper estimate
	// dispersion is the variance divided by the mean. It is 1 for independent loss, where the formulas have only a limit.
	dispersion := max(m.squaredError/(m.lostCount+1), 1.001)
	for count := range maxCount {
		mean := lossProbability * float64(sourceCount+count)
		probability := math.Pow(dispersion, -mean/(dispersion-1))
		failureProbability := 1 - probability
		for lostCount := range count {
			probability *= (mean + (dispersion-1)*float64(lostCount)) / (dispersion * float64(lostCount+1))
			failureProbability -= probability
		}
		if failureProbability < blockFailureProbability {
			return count
		}
	}
	return maxCount
}
