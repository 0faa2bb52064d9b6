package session

import "sync/atomic"

// ScriptState is what this node has seen of a session's JavaScript player.
type ScriptState struct {
	// RequestsHints is set once it has requested a part that was not listed yet.
	RequestsHints atomic.Bool
}
