package admission

import (
	"testing"
	"time"
)

func TestConstantQueueOfABusyLinkKeepsTheSendRate(t *testing.T) {
	var controller sendRateController
	for tick := range 4 * lastingTickCount {
		for range minDelayCount {
			controller.addDelay(28*time.Millisecond, 30*time.Millisecond, time.Unix(1e9, 0))
		}
		if controller.updateGain(1e8, true, false); controller.gain < 0.85 {
			t.Fatalf("tick %d: expected a gain of at least 0.85, got %.2f", tick, controller.gain)
		}
	}
}

func TestSendRateOutlastsAnOutageOfTheLargestStream(t *testing.T) {
	link, now := linkEstimator{sendRateController: sendRateController{gain: 1}}, time.Unix(1e9, 0)
	for range time.Minute / TickInterval {
		link.addSample(Usage{BytesAcknowledged: 1e5}, 1e8, Audience{HasRequestedSegments: true}, now, now.Add(TickInterval))
		now = now.Add(TickInterval)
	}
	if !link.isPacing() {
		t.Errorf("expected the first burst after the outage to be paced, got a gain of %.2f", link.gain)
	}
}
