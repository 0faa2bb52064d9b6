package session

import (
	"sync/atomic"
	"time"
)

// FailoverState is what the delivery of playlists remembers so that a viewer can change edges.
type FailoverState struct {
	// AdoptedAt is when the session last came from another edge or process. It is nil for one that has played only here.
	AdoptedAt atomic.Pointer[time.Time]
	// PrecedesRules is true from an adoption by a node that lacked the stream, and so perhaps its access rules, until a request finds both.
	PrecedesRules atomic.Bool
	// HasPartialWindow is set once the session has got a playlist that the node listed before its backfill ended.
	HasPartialWindow atomic.Bool
	// BackupCheckedAt is when the node last checked that the session's backup edge follows its stream, in Unix seconds.
	BackupCheckedAt atomic.Int64
	// SeenMSNs has one immutable entry for each rendition whose playlist a blocking reload of the session was ahead of, or is nil.
	SeenMSNs atomic.Pointer[[]SeenMSN]
}

// SeenMSN is a segment that another edge has listed for the session.
type SeenMSN struct {
	Rendition string
	MSN       uint64
	ExpiresAt time.Time
}
