package datagram

import (
	"math"
	"time"

	"github.com/segrelay/segrelay/internal/testutil/packetline"
)

// cubicFlows are endless TCP flows (RFC 9438) on a line.
type cubicFlows struct {
	flows []cubicFlow
	// results holds the flow's index and whether the packet was lost, at the time at which its sender learns that.
	results   packetline.Queue
	byteCount int
}

type cubicFlow struct {
	window, maxWindow float64
	inFlightCount     int
	reducedAt         time.Duration
}

func newCUBICFlows(count int, now time.Duration) *cubicFlows {
	created := &cubicFlows{flows: make([]cubicFlow, count)}
	for index := range created.flows {
		created.flows[index] = cubicFlow{window: 10, inFlightCount: 1}
		created.results.Add([]byte{byte(index), 0}, now+time.Duration(index)*7*time.Millisecond)
	}
	return created
}

// advance sends the packets that are due until now.
func (c *cubicFlows) advance(line *packetline.Line, now time.Duration) {
	const packetSize, segmentsPerBurst, beta, scale = 1500, 8, 0.7, 0.4
	for result := range c.results.TakeArrived(now) {
		flow, isLost, at := &c.flows[result.Data[0]], result.Data[1] == 1, result.ArrivesAt
		switch flow.inFlightCount--; {
		case isLost && at-flow.reducedAt > 2*line.Delay+line.QueueLimit:
			flow.maxWindow, flow.window, flow.reducedAt = flow.window, max(flow.window*beta, 2), at
		case isLost:
		case flow.maxWindow == 0:
			flow.window++
		default:
			target := scale*math.Pow((at-flow.reducedAt).Seconds()-math.Cbrt(flow.maxWindow*(1-beta)/scale), 3) + flow.maxWindow
			flow.window += min(max(target-flow.window, 0.5)/flow.window, 0.5)
		}
		if !isLost {
			c.byteCount += packetSize
		}
		if flow.inFlightCount > 0 && int(flow.window)-flow.inFlightCount < segmentsPerBurst {
			continue
		}
		for ; flow.inFlightCount < int(flow.window); flow.inFlightCount++ {
			if arrivesAt, isDelivered := line.Transmit(packetSize, at); isDelivered {
				c.results.Add([]byte{result.Data[0], 0}, arrivesAt+line.Delay)
			} else {
				c.results.Add([]byte{result.Data[0], 1}, at+2*line.Delay+line.QueueLimit)
			}
		}
	}
}
