package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"

	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/status"
)

// busiestLoad is the first host's measurement at the start of a phase. The other hosts read it, so that all
// find the same victims for the faults in their plan.
type busiestLoad struct {
	// Nodes holds each tier's node with the highest egress, and Zone has the most viewers.
	Nodes map[config.Tier]nodeLoad `json:"nodes"`
	Zone  status.Zone              `json:"zone"`
}

type nodeLoad struct {
	Name       string `json:"name"`
	EgressKbps int64  `json:"egress_kbps"`
	Viewers    int    `json:"viewers"`
}

func findBusiest(tree *status.Tree) (busiest busiestLoad) {
	busiest.Nodes = map[config.Tier]nodeLoad{}
	for _, node := range tree.Nodes {
		if node.Reporting && node.EgressKbps > busiest.Nodes[node.Tier].EgressKbps {
			busiest.Nodes[node.Tier] = nodeLoad{node.Name, node.EgressKbps, node.Viewers}
		}
	}
	busiest.Zone = slices.MaxFunc(tree.Zones, func(a, b status.Zone) int { return cmp.Compare(a.Viewers, b.Viewers) })
	return busiest
}

// measureLoad runs segrelay status at the start of a phase.
func (r *hostRun) measureLoad(ctx context.Context, phaseIndex int) (busiest busiestLoad) {
	r.waitUntil(ctx, r.plan.Phases[phaseIndex].Start)
	var tree status.Tree
	output, err := buildCommand(ctx, r.binary, "status", "--json", "--config="+r.cluster.ConfigPath).Output()
	if err = errors.Join(err, json.Unmarshal(output, &tree)); err != nil {
		r.reportProblem(fmt.Errorf("segrelay status: %w", err))
		return busiest
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	busiest = findBusiest(&tree)
	r.result.Faults[phaseIndex].Busiest = &busiest
	return busiest
}

// newLoadHandler answers GET /PHASE with the busiestLoad of that phase.
func (r *hostRun) newLoadHandler(ctx context.Context) http.Handler {
	mux := http.NewServeMux()
	for index, current := range r.plan.Phases {
		if current.hitsBusiestNodes() {
			getLoad := sync.OnceValue(func() busiestLoad { return r.measureLoad(ctx, index) })
			go getLoad()
			mux.HandleFunc("GET /"+current.Name, func(writer http.ResponseWriter, _ *http.Request) { json.NewEncoder(writer).Encode(getLoad()) })
		}
	}
	return mux
}

func (r *hostRun) fetchLoad(fault phase) (busiest busiestLoad, err error) {
	client := http.Client{Timeout: scrapeTimeout, Transport: &http.Transport{DisableKeepAlives: true}}
	response, err := client.Get("http://" + r.plan.formatAddress(r.plan.Hosts[0].Name, referencePort) + "/" + fault.Name)
	if err != nil {
		return busiest, err
	}
	defer response.Body.Close()
	err = json.NewDecoder(response.Body).Decode(&busiest)
	return busiest, err
}

// listBusiestFaults returns the faults of this host's nodes in a phase that hits the busiest ones.
func (r *hostRun) listBusiestFaults(fault phase) (faults []plannedFault, err error) {
	busiest, err := r.fetchLoad(fault)
	for _, node := range r.nodes {
		isVictim := node.Name == busiest.Nodes[node.Tier].Name
		if fault.Name == phaseZone {
			isVictim = node.Zone != "" && node.Zone == busiest.Zone.Zone
		}
		if isVictim {
			faults = append(faults, plannedFault{node.Name, fault.FaultStart, fault.FaultEnd})
		}
	}
	return faults, err
}
