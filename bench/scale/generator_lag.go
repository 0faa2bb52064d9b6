package main

import (
	"context"
	"encoding/binary"
	"os"
	"time"

	"github.com/segrelay/segrelay/internal/loadgen/report"
	"github.com/segrelay/segrelay/internal/tick"
)

// lagProbeInterval divides no segment or part duration, so that the probes meet every instant of a burst.
const lagProbeInterval = 47 * time.Millisecond

// measureLags returns this process's lag in each phase of p, from the joins until end after start. The lag is the time for
// which bytes that have arrived wait for their reader. The probes pass through a pipe, and therefore queue behind the viewers'
// sockets in the network poller and the scheduler. A timer alone would bypass both queues.
func measureLags(ctx context.Context, p *plan, start time.Time, end time.Duration) ([]report.Histogram, error) {
	reader, writer, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	go func() {
		defer writer.Close()
		for due := p.Phases[p.findPhase(phaseJoin)].Start; due < end && tick.SleepUntil(ctx, start.Add(due)); due += lagProbeInterval {
			binary.Write(writer, binary.BigEndian, due)
		}
		tick.SleepUntil(ctx, start.Add(end))
	}()
	lags := make([]report.Histogram, len(p.Phases))
	for due := time.Duration(0); binary.Read(reader, binary.BigEndian, &due) == nil; {
		lags[p.findPhaseAt(due)].Record(time.Since(start)-due, 1)
	}
	return lags, nil
}

// mergeLags adds each phase of added to sum, which may be nil.
func mergeLags(sum, added []report.Histogram) []report.Histogram {
	if sum == nil {
		sum = make([]report.Histogram, len(added))
	}
	for index := range added {
		sum[index].Merge(added[index])
	}
	return sum
}

// getGeneratorLag returns the lag of all generators of kind in a phase.
func (m *mergedRun) getGeneratorLag(kind viewerKind, phaseIndex int) (lag report.Histogram) {
	for _, host := range m.hosts {
		if lags := host.GeneratorLags[kind]; lags != nil {
			lag.Merge(lags[phaseIndex])
		}
	}
	return lag
}

// listLateGenerators returns "HOST (KIND, PHASE)" for each host on which a generator fell a whole segment or part behind.
// Such a run is invalid: the generator may have caused stalls, and has spared its edge part of the load.
func (m *mergedRun) listLateGenerators() (descriptions []string) {
	for _, host := range m.hosts {
		for _, kind := range []viewerKind{kindSegments, kindParts, kindExcess} {
			for index, lag := range host.GeneratorLags[kind] {
				if lag.Max() > m.plan.getMediaInterval(kind) {
					descriptions = append(descriptions, host.Host+" ("+string(kind)+", "+m.plan.Phases[index].Name+")")
				}
			}
		}
	}
	return descriptions
}
