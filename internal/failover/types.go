// Package failover decides which parent a node uses and which it watches. It does no I/O and reads no
// clock: the caller passes its observations and the time to Update after every event, and at least
// every UpdateInterval.
package failover

import (
	"time"

	"github.com/segrelay/segrelay/internal/peer"
	"github.com/segrelay/segrelay/internal/segment"
)

const (
	// UpdateInterval is the longest time between two calls of Update on a node that is running.
	UpdateInterval = peer.HeartbeatInterval
	// SilenceTimeout is how long a parent may send nothing.
	SilenceTimeout = 500 * time.Millisecond

	// maxClockStep bounds what one Update adds to the policy's clock, so that time in which this node
	// did not run is not held against a parent.
	maxClockStep = UpdateInterval * 3 / 2
	// connectTimeout is how long a new watch, or any watch after a pause, may take to connect.
	connectTimeout = time.Second
	// transferGrace is how long a parent must have held a segment before its absence here is a failure.
	transferGrace = 300 * time.Millisecond
	// isolationTimeout is how long a node serves playlists with no healthy parent.
	isolationTimeout = 1500 * time.Millisecond
	// behindTimeout is how long a node serves the playlists of a stream that lacks a segment which a parent holds.
	behindTimeout = 2500 * time.Millisecond
	// slowTransferDuration is how long one body may be arriving before an isolation is blamed on the link.
	slowTransferDuration = time.Second
	// readinessTimeout is how long a parent may be not ready while a fallback is ready.
	readinessTimeout = time.Second
	// settleDuration is how long the silence timeout of the new parent is doubled after a failover. The
	// failed node's other children arrive there at the same time, and it may have to load the stream.
	settleDuration = 2 * time.Second
	// stableDuration is how long a parent must be healthy and ready before failback.
	stableDuration = 3 * time.Second
	// timelyDuration is how long every segment must be on time before the lag timeout returns to its base.
	timelyDuration = 1500 * time.Millisecond
	maxLagBackoff  = 3

	// A node that answers just after it was declared silent or unreachable shows that the machines are busy.
	// The silence and connect timeouts then double, so that new watches and repeated fetches do not add to
	// the load. They halve after each silenceBackoffDuration without that. The lag rule still applies.
	maxSilenceBackoff      = 3
	silenceBackoffDuration = 15 * time.Second

	// overloadFactor turns a scheduling delay into a margin. A segment waits for the CPU several times on each
	// tier. See journal/overload.md.
	overloadFactor    = 16
	maxOverloadMargin = 8 * time.Second

	// A parent that lagged or corrupted a segment looks healthy on its watch, so failback waits for a penalty.
	minPenalty = 10 * time.Second
	maxPenalty = 5 * time.Minute

	minProbeDuration = 2 * time.Second
	maxProbeDuration = 16 * time.Second
)

// GetLagTimeout returns how long a node at depth (1 below the origins) waits for a segment that it has
// heard of. The timeout grows with depth, so that the tier just below a failure repairs it first.
func GetLagTimeout(depth int) time.Duration {
	return 400*time.Millisecond + time.Duration(depth)*300*time.Millisecond
}

// Reason is why a node left a parent.
type Reason string

// The reasons for which a parent has failed.
const (
	ReasonConnection Reason = "connection"
	ReasonSilent     Reason = "silent"
	ReasonCorrupt    Reason = "corrupt"
	ReasonLag        Reason = "lag"
)

// The reasons for a planned switch, which lets outstanding fetches finish.
const (
	ReasonStart    Reason = "start"
	ReasonFailback Reason = "failback"
	ReasonDraining Reason = "draining"
	ReasonNotReady Reason = "not_ready"
	ReasonRemoved  Reason = "removed"
)

// IsFailure reports whether a switch for this reason is a failover.
func (r Reason) IsFailure() bool {
	return r == ReasonConnection || r == ReasonSilent || r == ReasonCorrupt || r == ReasonLag
}

// Key names one rendition.
type Key struct{ Stream, Rendition string }

// Head is the node's own position in a rendition.
type Head struct {
	// NextMSN is the first MSN above the head that the node lacks. It is 0 if the node holds nothing.
	NextMSN        uint64
	Epoch          segment.Epoch
	TargetDuration time.Duration
	Ended          bool
	// IsReceiving is true while the body of NextMSN is arriving.
	IsReceiving bool
	// IsAtFormerParent is true if the fetch of NextMSN began before a planned switch.
	IsAtFormerParent bool
}

// Observation is the state of one watch. Its zero value means that the first connection attempt is running.
type Observation struct {
	Connected bool
	// Broken is true from a failed connection or attempt until the next successful one.
	Broken bool
	// Reconnecting is true while the watch is Broken and another attempt is running.
	Reconnecting bool
	// ActivityCount changes whenever bytes arrive.
	ActivityCount uint64
	Announcement  peer.Announcement
}

// Input is what the node knows at one instant.
type Input struct {
	// Watches has an entry for each name in the previous decision's Watches.
	Watches map[string]Observation
	// Heads has an entry for each rendition that the node follows.
	Heads map[Key]Head
}

// Switch describes a change of parent.
type Switch struct {
	From, To string
	Reason   Reason
}

// Decision is the result of Update.
type Decision struct {
	// Parent is empty until the first watch has connected.
	Parent string
	// Switch is set if Parent has just changed. After a failover the caller aborts every fetch from another node.
	Switch *Switch
	// Abandoned are the renditions whose overdue fetches at a former parent the caller aborts.
	Abandoned map[Key]bool
	// Watches are the nodes to watch, best first. They include Parent.
	Watches []string
	// Healthy are the watched nodes that are connected and not silent, Parent first.
	Healthy []string
	// OverloadMargin is what the timeouts have gained because several watched nodes lack CPU time.
	OverloadMargin time.Duration
	// Disconnected is true if the node reaches no parent. It can then serve no stream.
	Disconnected bool
	// IsolatedStreams are the followed streams whose playlists the node cannot keep current.
	IsolatedStreams map[string]bool
	// Isolated is true if the fault is the node's and not a stream's: it is Disconnected, or it has an
	// isolated stream and either a slow link or no other stream that advances.
	Isolated bool
}

// Options configure a Policy.
type Options struct {
	// Ranking lists the whole tier above, best first.
	Ranking []string
	// LagTimeout is the result of GetLagTimeout.
	LagTimeout time.Duration
	// FailbackJitter is this node's random addition to the time before failback.
	FailbackJitter time.Duration
}
