package routing

import (
	"maps"
	"sync"
	"time"

	"github.com/segrelay/segrelay/internal/admission"
	"github.com/segrelay/segrelay/internal/loadtable"
)

const (
	// ExchangeInterval is the time between two reports of an edge.
	ExchangeInterval = loadtable.ExchangeInterval
	deficitTimeout   = loadtable.DeficitTimeout
	silenceTimeout   = loadtable.SilenceTimeout
)

// Load is an edge's report of itself.
type Load = loadtable.Load

// Table connects the edges of a cluster file to the exchange of loads. It is safe for concurrent use. Call SetNetwork first.
type Table struct {
	// Reports holds what the tree knows of all running edges, whichever cluster file lists them.
	Reports loadtable.Table

	mu      sync.Mutex
	network *Network
	// ownStates is by the name that was passed to SetOwnLoad or SetOwnReserve.
	ownStates map[string]ownState
	// hasLostAddress holds the arguments of SetAddressLost. It is replaced and never modified.
	hasLostAddress map[string]bool
}

// ownState is what this node last reported.
type ownState struct {
	id      EdgeID
	load    Load
	reserve admission.Resources
}

// SetNetwork lists the edges of the cluster file.
func (t *Table) SetNetwork(network *Network) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.network = network; t.ownStates == nil {
		t.ownStates = map[string]ownState{}
	}
}

// SetOwnLoad records the load of this node, the edge called name.
func (t *Table) SetOwnLoad(name string, load Load, now time.Time) {
	t.mu.Lock()
	defer t.mu.Unlock()
	state := t.ownStates[name]
	state.load = load
	t.reportOwnState(name, state, now)
}

// reportOwnState includes the URL at which the edge runs, because other edges may have another cluster file. The caller holds t.mu.
func (t *Table) reportOwnState(name string, state ownState, now time.Time) {
	edge := t.network.edgesByName[name]
	if edge == nil {
		return
	}
	if state.id != edge.ID && state.id != 0 {
		t.Reports.RemoveLocalEdge(state.id)
	}
	state.id = edge.ID
	t.ownStates[name] = state
	load := state.load
	if edge.IsDisabled {
		load = Load{Viewers: load.Viewers, IsHealthy: load.IsHealthy}
	}
	load.IsHealthy = load.IsHealthy && !t.hasLostAddress[name]
	registration := loadtable.Registration{Zone: edge.Zone, URL: edge.URL, IsDisabled: edge.IsDisabled, Details: encodeReserve(state.reserve)}
	t.Reports.SetLocalEdge(edge.ID, registration, load, now)
}

// SetAddressLost records whether the URL of the edge called name, which is this edge or its neighbor, leads to another
// machine at present. Such an edge counts as down, however healthy it is.
func (t *Table) SetAddressLost(name string, isLost bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	changed := map[string]bool{}
	maps.Copy(changed, t.hasLostAddress)
	changed[name], t.hasLostAddress = isLost, changed
}

// tableView is the state of a Table at one time.
type tableView struct {
	*loadtable.View
	// listed is the Table's Network, which includes the disabled edges.
	listed         *Network
	hasLostAddress map[string]bool
}

func (t *Table) getView(now time.Time) tableView {
	t.mu.Lock()
	defer t.mu.Unlock()
	return tableView{t.Reports.GetView(now), t.network, t.hasLostAddress}
}

// getEdgeLoad is GetLoad for an edge of the cluster file. It counts as down unless it runs where the file says.
func (v tableView) getEdgeLoad(edge *Edge) (load Load, isExact bool) {
	if running, exists := v.FindMember(edge.ID); exists && (running.URL != edge.URL || running.Zone != edge.Zone) || v.hasLostAddress[edge.Name] {
		return Load{}, true
	}
	return v.GetLoad(edge.ID)
}

// describeEdge returns edge with the URL at which it runs.
func (v tableView) describeEdge(edge *Edge) Edge {
	described := *edge
	if running, _ := v.FindMember(edge.ID); running.IsHealthy {
		described.URL = running.URL
	}
	return described
}

// sumOtherEdges returns the totals of the zone of self, without that edge, and the edges of network whose exact loads are known.
func (v tableView) sumOtherEdges(network *Network, self *Edge) (totals loadtable.Totals, sample []*Edge) {
	records, isComplete := v.ListSample(self.Zone)
	for _, record := range records {
		edge := network.edgesByID[record.ID]
		if edge == nil || edge == self || edge.zone != self.zone {
			continue
		}
		if record.IsHealthy { // The deficit of an edge that is gone is only in its record.
			record.Load, _ = v.getEdgeLoad(edge)
		}
		totals.AddLoad(record.Load)
		sample = append(sample, edge)
	}
	if !isComplete {
		own, _ := v.GetLoad(self.ID)
		totals = v.GetTotals(self.Zone)
		totals.SubtractLoad(own)
	}
	return totals, sample
}
