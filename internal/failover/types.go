// Package failover decides which parent a node uses and which it watches. It does no I/O and reads no
// clock: the caller passes its observations and the time to Update after every event, and at the latest
// after Decision.NextUpdate.
//
// A parent has failed when it stops making progress on a record or part that is due, and another would do better.
// progress.go measures that, deadline.go says how much is tolerated, and policy.go chooses the parent.
package failover

import (
	"time"

	"github.com/segrelay/segrelay/internal/cache"
	"github.com/segrelay/segrelay/internal/peer"
	"github.com/segrelay/segrelay/internal/segment"
)

const (
	// UpdateInterval is the longest Decision.NextUpdate while a record is due or the parent is in doubt.
	UpdateInterval = peer.ProgressInterval
	// SilenceTimeout is how long a parent may send nothing while no record is due.
	SilenceTimeout = peer.HeartbeatInterval * 5 / 2

	// connectTimeout is how long a new watch, or any watch after a pause, may take to connect.
	connectTimeout = time.Second
	// pauseThreshold is the lateness of an update from which the node counts as paused instead of busy.
	pauseThreshold = time.Second
	// readinessTimeout is how long a parent may be not ready while a fallback is ready.
	readinessTimeout = time.Second
	// stableDuration is how long a parent must be healthy and ready before failback.
	stableDuration = 3 * time.Second

	// A parent that lagged or corrupted a segment looks healthy on its watch, so failback waits for a penalty.
	minPenalty = 10 * time.Second
	maxPenalty = 5 * time.Minute

	minProbeDuration = 2 * time.Second
	maxProbeDuration = 16 * time.Second
)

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
	NextMSN uint64
	// PartCount is the number of parts of NextMSN that have arrived.
	PartCount int
	Epoch     segment.Epoch
	// PartTarget and PartHoldBack are zero without parts.
	TargetDuration, PartTarget, PartHoldBack time.Duration
	Ended                                    bool
	// IsLoading is true until the node lists the rendition and has backfilled its window.
	IsLoading bool
	// Source is the node at which the fetch of the next record is running, or empty.
	Source string
	// IsReceiving is true while the bytes of that record are arriving.
	IsReceiving bool
	// BackfillAge is the least time that the running fetches below the head show the parent to need for one record of each rendition, or 0.
	// IsBackfillArriving is true while the bytes of that fetch are arriving.
	BackfillAge        time.Duration
	IsBackfillArriving bool
}

// Observation is the state of one watch. Its zero value means that the first connection attempt is running.
type Observation struct {
	Connected bool
	// Broken is true from a failed connection or attempt until the next successful one.
	Broken bool
	// Reconnecting is true while the watch is Broken and another attempt is running.
	Reconnecting bool
	// ByteCount is the number of bytes that have arrived on the connection, the last of them IdleTime ago.
	ByteCount               uint64
	IdleTime, RoundTripTime time.Duration
	// UsesUDP is that of peer.LinkState.
	UsesUDP      bool
	Announcement peer.Announcement
	// AnnouncementAge is the time since the node sent the newest watch message that has arrived.
	AnnouncementAge time.Duration
}

// Input is what the node knows at one instant.
type Input struct {
	// Watches has an entry for each name in the previous decision's Watches.
	Watches map[string]Observation
	// Heads has an entry for each rendition that the node follows.
	Heads map[Key]Head
	// Lateness is how long after its scheduled time this update runs.
	Lateness time.Duration
	// LocalFault is the last Decision.Fault that another edge was found not to have, one with IsCommon, or the zero value.
	LocalFault cache.Fault
}

// Switch describes a change of parent.
type Switch struct {
	From, To string
	Reason   Reason
}

// Miss describes a record that the parent did not deliver in time.
type Miss struct {
	Key
	MSN uint64 // 0 for the first record of a rendition
	// DueAge is how long the record has been due, and Deadline the deficit that was allowed.
	DueAge, Deadline time.Duration
}

// Lag tells which viewers of a stream its delay is about to stall.
type Lag int

// Viewers of parts have shorter buffers than viewers of whole segments.
const (
	LagNone Lag = iota
	LagForParts
	LagForAll
)

// Decision is the result of Update.
type Decision struct {
	// Parent is empty until the first watch has connected.
	Parent string
	// Switch is set if Parent has just changed. After a failover the caller aborts every fetch from another node.
	Switch *Switch
	// Miss is the zero value unless another node would do better for a record.
	Miss Miss
	// Abandoned are the renditions whose fetches at another node than Parent the caller aborts, because they are
	// overdue or that node is not ready.
	Abandoned []Key
	// IsBacklogged is true while the live edge occupies the node's link.
	IsBacklogged bool
	// ProgressBytes is what has arrived since the last update, here or further up, while the node waited for a record.
	// The caller announces it, so that the node's children wait too.
	ProgressBytes int64
	// NextUpdate is the longest time until the next call of Update.
	NextUpdate time.Duration
	// Watches are the nodes to watch, best first. They include Parent.
	Watches []string
	// Healthy are the watched nodes that are connected and not silent, Parent first.
	Healthy []string
	// OverloadMargin is what the timeouts have gained because this node or several watched nodes lack CPU time.
	OverloadMargin time.Duration
	// FailoverMargin is the greater of OverloadMargin and the margin that Parent announces. The caller announces it.
	FailoverMargin time.Duration
	// CoversUpperTier is the value of peer.Announcement.CoversUpperTier. The caller announces it.
	CoversUpperTier bool
	// LacksOrigin is true if no watched node leads to a ready origin. The caller announces it.
	LacksOrigin bool
	// IsOriginUnconfirmed is true if no ready watched node announces ConfirmsOrigin. The caller announces its negation.
	IsOriginUnconfirmed bool
	// NewSegmentAge is the time since a watched node last announced a new segment of a followed stream.
	NewSegmentAge time.Duration
	// Fault isolates the node only once it is also Input.LocalFault.
	Fault cache.Fault
	// Disconnected is true if the node reaches no parent, or no origin while another edge does. It can then serve no stream.
	Disconnected bool
	// AllParentsSilent is true if no parent has sent anything for SilenceTimeout. It precedes Disconnected.
	AllParentsSilent bool
	// IsolatedStreams are the followed streams whose playlists the node cannot keep current.
	IsolatedStreams map[string]bool
	// LaggingStreams are the other streams whose delay is about to stall viewers.
	LaggingStreams map[string]Lag
	// HasTimelyStream is true if a stream advances and is not isolated.
	HasTimelyStream bool
	// Isolated is true if the fault is the node's and not a stream's: it is Disconnected, or it has an
	// isolated stream and either a failed link or no other stream that advances, unless that stream is too large for every edge.
	Isolated bool
}

// Options configure a Policy.
type Options struct {
	// Ranking lists the whole tier above, best first.
	Ranking []string
	// Depth is the number of tiers above the node.
	Depth int
	// FailbackJitter is this node's random addition to the time before failback.
	FailbackJitter time.Duration
}
