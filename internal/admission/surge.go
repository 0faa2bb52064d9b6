package admission

import "time"

const (
	// Clients without a session are left surgeMargin times the CPU that they have used in the last surgeTickCount ticks.
	surgeMargin, surgeTickCount = 1.2, 6
	// While a handshake has waited longer than maxHandshakeDelay, they use less than they need.
	maxHandshakeDelay = 2 * TickInterval
	// A surge that lasts maxSurgeTime is a flood, and is ignored. Before that, joins that have waited may fill minSurgeShare.
	maxSurgeTime  = 20 * time.Second
	minSurgeShare = 0.25
)

// surgeMeter reserves the CPU for the handshakes of a surge of joins. Sessions are served first, so admitting
// them too early would leave the other clients without an answer.
type surgeMeter struct {
	// usedShare is the share of the CPU that clients without a session need.
	usedShare float64
	// surgeTime is how long that has left less than joinShare, and queueTime how long handshakes have been late.
	surgeTime, queueTime time.Duration
}

// addSample takes the time for clients without a session in a tick of length elapsed.
func (m *surgeMeter) addSample(sessionlessTime, handshakeDelay, elapsed time.Duration) {
	change := (min(sessionlessTime.Seconds()/max(elapsed, TickInterval).Seconds(), 1) - m.usedShare) / surgeTickCount
	if m.queueTime += TickInterval; handshakeDelay <= maxHandshakeDelay {
		m.queueTime = 0
	} else {
		change = max(change, 0)
	}
	m.usedShare += change
	if m.surgeTime += TickInterval; 1-surgeMargin*m.usedShare >= joinShare {
		m.surgeTime = 0
	}
}

// getSessionShare returns the share of the CPU's capacity that sessions may fill, for a join that has waited waitTime.
func (m *surgeMeter) getSessionShare(waitTime time.Duration) float64 {
	share := 1 - surgeMargin*m.usedShare
	switch {
	case m.surgeTime >= maxSurgeTime:
		return 1
	case waitTime >= MaxJoinDelay:
		return max(share, minSurgeShare)
	}
	return share
}
