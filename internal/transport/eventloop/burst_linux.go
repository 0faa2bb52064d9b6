package eventloop

import (
	"os"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

// These switches select the variants of journal/bursts.md.
var (
	isPacedByLoop = os.Getenv("PACE") != ""
	isAdaptive    = os.Getenv("ADAPT") == "1"
	hasLossBudget = os.Getenv("ADAPT") == "2"
	isRateCapped  = os.Getenv("PACE") == "2"
)

const (
	maxBurstBytes = 64_000
	minBurstBytes = 4 * 1448
)

func (c *connection) adaptBurst(acknowledged, retransmitted int64) {
	if hasLossBudget {
		c.excessLoss = min(max(c.excessLoss+retransmitted-acknowledged/32, 0), 256<<10)
		if c.burstBytes = maxBurstBytes; c.excessLoss > 128<<10 {
			c.burstBytes = 13480
		}
	}
	if !isAdaptive {
		return
	}
	if retransmitted >= 4*1448 && retransmitted*20 > acknowledged {
		if c.path.acknowledgedBytes >= c.reducedAtOffset {
			c.burstBytes = max(c.burstBytes/2, minBurstBytes)
			c.reducedAtOffset = c.path.writtenBytes
		}
	} else {
		c.burstBytes = min(c.burstBytes+int(acknowledged/1024), maxBurstBytes)
	}
}

func (c *connection) measureLimit() int {
	c.nextBurstAt = time.Time{}
	if isPacedByLoop && c.path.MinRoundTripTime >= nearbyRoundTripTime {
		c.samplePath()
		if rate := c.path.pacingRate; c.path.unsentBytes < c.burstBytes && rate > 0 {
			if isRateCapped && c.path.acknowledgedBytes > 1<<20 {
				rate = min(rate, int(c.path.PeakDeliveryRate)*5/4+1)
			}
			limit := c.burstBytes * min(1+rate/2000/c.burstBytes, 2)
			c.nextBurstAt = c.loop.now.Add(time.Duration(limit+c.path.unsentBytes) * time.Second / time.Duration(rate))
			return limit
		}
	}
	return max(min(c.measureSendRoom()-1024, maxWriteBytes), 4096)
}

func (c *connection) sendBursts(output []byte, hasMore bool) (int, error) {
	if c.burstBytes >= maxBurstBytes {
		if hasMore {
			return sendBytes(c.fd, output, unix.MSG_MORE)
		}
		return sendBytes(c.fd, output, 0)
	}
	total := 0
	for burst := range slices.Chunk(output, c.burstBytes+1000) {
		count, err := sendBytes(c.fd, burst, unix.MSG_EOR)
		if total += count; err != nil {
			return total, err
		}
	}
	return total, nil
}
