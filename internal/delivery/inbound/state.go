package inbound

import (
	"time"

	"github.com/segrelay/segrelay/internal/transport"
)

// State is what the stages remember about a held request. It is immutable: a stage replaces it with SetState.
type State struct {
	// Refusal is the error that a delayed request gets when it is handled again.
	Refusal *transport.Response

	// Subject is that of a join's verified JWT, or empty.
	Subject string

	// IsAdmitted is true once admission has accepted a playlist request. IsScriptStart then marks the first request of a script.
	IsAdmitted, IsScriptStart bool
	// CoverageCall is the call to another edge for which admission waits, or nil.
	CoverageCall *PendingCall

	// LiveEdge is the playlist end that an arriving session awaits, or nil until the parents have reported it.
	LiveEdge *ListedEnd

	// AwaitedMSN is the segment whose start a steering request awaits, or 0. HasSegmentStarted is true once it has.
	AwaitedMSN        uint64
	HasSegmentStarted bool
}

// PendingCall is a call to another edge. status is its HTTP status, or 0 if it has failed, and is valid once done is closed.
type PendingCall struct {
	Done     chan struct{}
	Deadline time.Time
	Status   int
}

// Requests share these states, so that playback does not allocate.
var (
	initialState       State
	admittedState      = State{IsAdmitted: true}
	admittedStartState = State{IsAdmitted: true, IsScriptStart: true}
)

// GetState returns the state of request, which the caller must not modify.
func GetState(request *transport.Request) *State {
	if state, exists := request.State.(*State); exists {
		return state
	}
	return &initialState
}

// SetState replaces the whole state of request.
func SetState(request *transport.Request, state State) { request.State = &state }

// SetAdmitted is SetState for an admitted playlist request. It does not allocate.
func SetAdmitted(request *transport.Request, isScriptStart bool) {
	if request.State = &admittedState; isScriptStart {
		request.State = &admittedStartState
	}
}
