package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"sync"

	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/status"
	"github.com/segrelay/segrelay/internal/testutil/network"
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
		if current.hasNodeFault() {
			getLoad := sync.OnceValue(func() busiestLoad { return r.measureLoad(ctx, index) })
			go getLoad()
			mux.HandleFunc("GET /"+current.Name, func(writer http.ResponseWriter, _ *http.Request) { json.NewEncoder(writer).Encode(getLoad()) })
		}
	}
	return mux
}

func (r *hostRun) fetchLoad(fault phase) (busiest busiestLoad, err error) {
	client := http.Client{Timeout: faultDelay, Transport: &http.Transport{DisableKeepAlives: true}}
	response, err := client.Get("http://" + r.plan.formatAddress(r.plan.Hosts[0].Name, referencePort) + "/" + fault.Name)
	if err != nil {
		return busiest, err
	}
	defer response.Body.Close()
	err = json.NewDecoder(response.Body).Decode(&busiest)
	return busiest, err
}

// injectFaults applies the fault of a phase to the busiest nodes, if they are on this host.
func (r *hostRun) injectFaults(ctx context.Context, phaseIndex int) error {
	fault := r.plan.Phases[phaseIndex]
	if fault.Name == phaseSlow {
		return r.throttleHost(ctx, phaseIndex)
	}
	if !fault.hasNodeFault() || !r.waitUntil(ctx, fault.Start) {
		return nil
	}
	busiest, err := r.fetchLoad(fault)
	if err != nil {
		return err
	}
	var injections sync.WaitGroup
	for _, node := range r.nodes {
		isVictim := node.Name == busiest.Nodes[node.Tier].Name
		if fault.Name == phaseZone {
			isVictim = node.Zone != "" && node.Zone == busiest.Zone.Zone
		}
		if isVictim {
			r.recordVictim(phaseIndex, node.Name)
			injections.Go(func() { r.reportProblem(r.injectFault(ctx, fault, node)) })
		}
	}
	injections.Wait()
	return nil
}

// throttleHost withholds CPU time from all processes of this host, the load generators included, if it is a victim.
func (r *hostRun) throttleHost(ctx context.Context, phaseIndex int) error {
	fault := r.plan.Phases[phaseIndex]
	if !slices.Contains(r.plan.listSlowHosts(), r.host.Name) || !r.waitUntil(ctx, fault.FaultStart) {
		return nil
	}
	cpus, err := network.ListAllowedCPUs()
	if err != nil {
		return err
	}
	stopThrottle, err := cpus.StartThrottle(slowCPUShare)
	if err != nil {
		return err
	}
	defer stopThrottle()
	r.recordVictim(phaseIndex, r.host.Name)
	r.waitUntil(ctx, fault.FaultEnd)
	return nil
}

func (r *hostRun) recordVictim(phaseIndex int, name string) {
	slog.Info("injecting a fault", "fault", r.plan.Phases[phaseIndex].Name, "victim", name)
	r.mu.Lock()
	defer r.mu.Unlock()
	r.result.Faults[phaseIndex].Victims = append(r.result.Faults[phaseIndex].Victims, name)
}

func (r *hostRun) injectFault(ctx context.Context, fault phase, node *monitoredNode) error {
	inject, repair := func() error { node.Kill(); return nil }, node.Start
	if fault.Name == phaseHang {
		inject, repair = node.Pause, node.Resume
	}
	// A kill loses the counters, so they are read just before the burst that it hits.
	r.waitUntil(ctx, fault.FaultStart-scrapeLead)
	finalCounters, err := node.readCounters(ctx)
	r.waitUntil(ctx, fault.FaultStart)
	err = errors.Join(err, inject())
	if fault.killsProcess(node.Tier) {
		node.carryCounters(finalCounters, fault.FaultEnd == 0)
	}
	if fault.FaultEnd == 0 {
		return err
	}
	r.waitUntil(ctx, fault.FaultEnd)
	return errors.Join(err, repair())
}

// killsProcess reports whether the fault of p ends a victim's process in tier. A hung edge is killed by its watchdog.
func (p phase) killsProcess(tier config.Tier) bool {
	return p.Name != phaseHang || tier == config.TierEdge
}
