// Package routing decides which edge a viewer uses. It does no I/O and reads no clock: callers pass
// events and the time.
//
// Every edge reports its Load. A Table on every node carries the reports up the tree and down again, so
// each edge's Router knows all edges, whichever parents it has. The figures are up to a few seconds old,
// so a choice is only a proposal: the chosen edge admits the viewer or forwards it again (see Via).
// docs/routing.md states the model, and journal/routing-*.md compare the alternatives.
package routing

import (
	"strings"

	"github.com/cespare/xxhash/v2"
)

// EdgeID is a node's name in a session token and in a Table. Zero is no node.
type EdgeID uint32

// ComputeEdgeID returns the ID of the node called name.
func ComputeEdgeID(name string) EdgeID { return max(EdgeID(xxhash.Sum64String(name)), 1) }

// ZoneID is a zone's name in a session token.
type ZoneID uint16

// ComputeZoneID returns the ID of the zone called name.
func ComputeZoneID(name string) ZoneID { return ZoneID(xxhash.Sum64String(name)) }

// Edge is a node that viewers can be sent to.
type Edge struct {
	Name string
	// URL is the public base URL, without a trailing slash.
	URL string
	// Host identifies the machine.
	Host string
	// Zone is a slash-separated location. A longer common prefix is nearer.
	Zone string
	// HasZoneReserve is true if the edge's reserve is its share of the largest zone.
	HasZoneReserve bool
}

// Load is an edge's report of itself.
type Load struct {
	// JoinRoom is the join limit minus the viewers. It is negative while the edge uses its reserve.
	JoinRoom int
	// JoinLimit is zero while the edge has too few viewers to measure it.
	JoinLimit int
	// SessionRoom is the number of further sessions from other edges that fit, the reserve included.
	SessionRoom int
	// IsHealthy is true if the edge serves playlists and is not draining.
	IsHealthy bool
	// JoinRate is the number of joins a second for which the edge chooses a target. Router.SetOwnLoad sets it.
	JoinRate int
}

// measureProximity returns a number that is greater for nearer zones, and greatest for equal ones.
func measureProximity(firstZone, secondZone string) int {
	proximity := 0
	for {
		first, firstRest, firstHasRest := strings.Cut(firstZone, "/")
		second, secondRest, secondHasRest := strings.Cut(secondZone, "/")
		switch {
		case first != second:
			return proximity
		case !firstHasRest && !secondHasRest:
			return proximity + 2
		}
		firstZone, secondZone, proximity = firstRest, secondRest, proximity+1
	}
}
