package main

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"

	"github.com/segrelay/segrelay/internal/config"
)

// throttledCPUShare is what a throttled host's nodes keep of each CPU.
const throttledCPUShare = 0.5

// injectFaults applies the faults of a phase whose victims are this host or its nodes.
func (r *hostRun) injectFaults(ctx context.Context, phaseIndex int) (err error) {
	current := r.plan.Phases[phaseIndex]
	faults := current.Faults
	if current.hitsBusiestNodes() && r.waitUntil(ctx, current.Start) {
		faults, err = r.listBusiestFaults(current)
	}
	var injections sync.WaitGroup
	for _, fault := range faults {
		if current.throttlesHosts() && fault.Victim == r.host.Name {
			injections.Go(func() { r.reportProblem(r.throttleHost(ctx, phaseIndex, fault)) })
		} else if index := slices.Index(r.host.Nodes, fault.Victim); index >= 0 {
			injections.Go(func() { r.reportProblem(r.failNode(ctx, phaseIndex, fault, r.nodes[index])) })
		}
	}
	injections.Wait()
	return err
}

// throttleHost withholds CPU time from this host's nodes. The load generators keep theirs, as viewers' devices would.
func (r *hostRun) throttleHost(ctx context.Context, phaseIndex int, fault plannedFault) error {
	if !r.waitUntil(ctx, fault.Start) {
		return nil
	}
	stopThrottle, err := r.cpus.nodes.StartThrottle(throttledCPUShare)
	if err != nil {
		return err
	}
	defer stopThrottle()
	r.recordVictim(phaseIndex, r.host.Name)
	r.waitUntil(ctx, fault.End)
	return nil
}

func (r *hostRun) recordVictim(phaseIndex int, name string) {
	slog.Info("injecting a fault", "fault", r.plan.Phases[phaseIndex].Name, "victim", name)
	r.mu.Lock()
	defer r.mu.Unlock()
	r.result.Faults[phaseIndex].Victims = append(r.result.Faults[phaseIndex].Victims, name)
}

func (r *hostRun) failNode(ctx context.Context, phaseIndex int, fault plannedFault, node *monitoredNode) error {
	current := r.plan.Phases[phaseIndex]
	inject, repair := func() error { node.Kill(); return nil }, node.Start
	if current.pausesNodes() {
		inject, repair = node.Pause, node.Resume
	} else if current.Name == phaseCorrelated {
		inject = node.EraseData
	}
	// A kill loses the counters, so they are read just before it.
	if !r.waitUntil(ctx, fault.Start-scrapeLead) {
		return nil
	}
	scrapeContext, cancel := context.WithTimeout(ctx, loadMeasurementTime)
	defer cancel()
	finalCounters, err := node.readCounters(scrapeContext)
	r.waitUntil(ctx, fault.Start)
	err = errors.Join(err, inject())
	r.recordVictim(phaseIndex, node.Name)
	if current.killsProcess(node.Tier) {
		node.carryCounters(finalCounters, fault.End == 0)
	}
	if fault.End == 0 || !r.waitUntil(ctx, fault.End) {
		return err
	}
	return errors.Join(err, repair())
}

// killsProcess reports whether the fault of p ends a victim's process in tier. A hung edge is killed by its watchdog.
func (p phase) killsProcess(tier config.Tier) bool {
	return !p.pausesNodes() || tier == config.TierEdge
}
