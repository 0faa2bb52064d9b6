// Package routing decides which edge a viewer uses. It does no I/O and reads no clock: callers pass
// events and the time.
//
// Package loadtable tells each edge the health of all others, the totals of each zone and a sample of its own zone's
// loads. A Router chooses from a snapshot of them. The figures are about half a second old, so a choice
// is only a proposal: the chosen edge admits the viewer or forwards it (see Via).
// docs/routing.md states the model, and journal/design/capacity/arrival-rates.md compares the alternatives.
package routing

import (
	"cmp"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/segrelay/segrelay/internal/loadtable"
)

// EdgeID identifies an edge in a session token and in a Table. Zero is no edge.
type EdgeID = loadtable.EdgeID

// ZoneID identifies a zone in a session token.
type ZoneID uint16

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
	// HasMeasuredSize is true unless all edges of the cluster have configured limits of one kind.
	HasMeasuredSize bool
	// IsDisabled is true for an edge that keeps its viewers and gets no new ones. Only a Table's Network lists such edges.
	IsDisabled bool

	// NewNetwork sets the remaining fields. index numbers the edges of the Network.
	ID     EdgeID
	ZoneID ZoneID
	zone   *zone
	index  int
}

// zone is a zone that has edges. index is its index in Network.zones.
type zone struct {
	name  string
	index int
	// edges are sorted by ID.
	edges []*Edge
}

// Network is the immutable list of a cluster's edges.
type Network struct {
	zones       []*zone
	zonesByName map[string]*zone
	edgesByName map[string]*Edge
	edgesByID   map[EdgeID]*Edge
	disabled    []*Edge
	// hasSharedURL is true if several edges have one URL.
	hasSharedURL bool
}

// NewNetwork gives each of edges, and each of their zones, a distinct ID that does not depend on their order.
func NewNetwork(edges []Edge) *Network {
	n := &Network{zonesByName: map[string]*zone{}, edgesByName: map[string]*Edge{}, edgesByID: map[EdgeID]*Edge{}}
	edgeIDs := assignIDs[EdgeID](edges, func(edge Edge) string { return edge.Name })
	zoneIDs := assignIDs[ZoneID](edges, func(edge Edge) string { return edge.Zone })
	isURLTaken := map[string]bool{}
	for _, edge := range slices.SortedFunc(slices.Values(edges), func(a, b Edge) int { return cmp.Compare(edgeIDs[a.Name], edgeIDs[b.Name]) }) {
		if n.zonesByName[edge.Zone] == nil {
			n.zonesByName[edge.Zone] = &zone{name: edge.Zone, index: len(n.zones)}
			n.zones = append(n.zones, n.zonesByName[edge.Zone])
		}
		edge.ID, edge.ZoneID, edge.zone = edgeIDs[edge.Name], zoneIDs[edge.Zone], n.zonesByName[edge.Zone]
		edge.index, edge.zone.edges = len(n.edgesByID), append(edge.zone.edges, &edge)
		n.edgesByName[edge.Name], n.edgesByID[edge.ID] = &edge, &edge
		n.hasSharedURL, isURLTaken[edge.URL] = n.hasSharedURL || isURLTaken[edge.URL], true
		if edge.IsDisabled {
			n.disabled = append(n.disabled, &edge)
		}
	}
	return n
}

// assignIDs maps each name to its hash. Of several names with one hash, the first in sorted order keeps
// it, and the others take the next free values. Zero is never assigned.
func assignIDs[ID ~uint16 | ~uint32](edges []Edge, getName func(Edge) string) map[string]ID {
	ids, isTaken := map[string]ID{}, map[ID]bool{0: true}
	var names, colliding []string
	for _, edge := range edges {
		names = append(names, getName(edge))
	}
	slices.Sort(names)
	for _, name := range slices.Compact(names) {
		if ids[name] = ID(xxhash.Sum64String(name)); isTaken[ids[name]] {
			colliding = append(colliding, name)
		}
		isTaken[ids[name]] = true
	}
	for _, name := range colliding {
		for isTaken[ids[name]] {
			ids[name]++
		}
		isTaken[ids[name]] = true
	}
	return ids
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
