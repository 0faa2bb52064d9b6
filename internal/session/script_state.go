package session

import (
	"sync/atomic"
	"time"
)

// ScriptState is what this node has seen of a session's JavaScript player.
type ScriptState struct {
	// LastPartKey identifies the part that it has last requested, and ReloadCount counts its reloads with parts.
	LastPartKey, ReloadCount atomic.Uint64
	// RequestsHints is set once it has requested a part before the playlist that lists it.
	RequestsHints atomic.Bool
	// IsNotShaka is set if it is known to be another player than Shaka Player, which chooses its start differently.
	IsNotShaka atomic.Bool
	// ListsFrom is nil until its first playlist. Its playlists omit the segments that were ingested before this time.
	ListsFrom atomic.Pointer[time.Time]
}
