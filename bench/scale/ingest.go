package main

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/segrelay/segrelay/internal/localcluster"
)

const (
	// ingestHostCount hosts run an encoder and its publisher: the active pair, and the standby.
	ingestHostCount = 2
	// Each encoder starts at least encoderStartInterval before the next, and the last that long before the first phase.
	encoderStartInterval = 3 * time.Second
)

// runIngest runs the encoder and publisher of the host at hostIndex, and injects their faults.
func (r *hostRun) runIngest(ctx context.Context, hostIndex int) error {
	encoderStart := r.plan.Phases[0].Start - time.Duration(ingestHostCount-hostIndex)*r.plan.roundUpToSegment(encoderStartInterval)
	if !r.waitUntil(ctx, encoderStart-encoderStartInterval) {
		return nil
	}
	publisher, err := r.cluster.StartPublisher(ctx)
	if err != nil || !r.waitUntil(ctx, encoderStart) {
		return err
	}
	ctx, killEncoder := context.WithDeadline(ctx, r.start.Add(r.plan.getEnd()+encoderStopDelay+partDuration/2))
	defer killEncoder()
	go func() {
		if fault, isVictim := r.awaitIngestFault(ctx, phaseWriter, publisher, fmt.Sprint("publisher-", hostIndex+1)); isVictim {
			r.reportProblem(publisher.Pause())
			r.waitUntil(ctx, fault.FaultEnd)
			r.reportProblem(publisher.Resume())
		}
		if _, isVictim := r.awaitIngestFault(ctx, phaseEncoder, publisher, fmt.Sprint("encoder-", hostIndex+1)); isVictim {
			killEncoder()
		}
	}()
	command := buildCommand(ctx, r.binary, "encode", publisher.URL+"/ingest", "--stream="+streamName,
		fmt.Sprint("--segment-duration=", r.plan.SegmentDuration), fmt.Sprint("--bitrate-scale=", r.plan.BitrateScale),
		fmt.Sprint("--size-variation=", r.plan.SizeVariation))
	if r.plan.PartShare > 0 {
		command.Args = append(command.Args, fmt.Sprint("--part-duration=", partDuration))
	}
	if err = r.runChild("encoder", command, new(atomic.Int64)); ctx.Err() != nil {
		return nil
	}
	return fmt.Errorf("the encoder exited early: %v", err)
}

// awaitIngestFault waits for the fault of the phase phaseName, if the plan has it. If publisher
// is the active one then, it records victimName and returns true.
func (r *hostRun) awaitIngestFault(ctx context.Context, phaseName string, publisher *localcluster.Publisher, victimName string) (phase, bool) {
	index := r.plan.findPhase(phaseName)
	if index < 0 || !r.waitUntil(ctx, r.plan.Phases[index].FaultStart) {
		return phase{}, false
	}
	var status struct {
		Streams map[string]struct{ Role string }
	}
	if r.reportProblem(publisher.ReadStatus(ctx, &status)); status.Streams[streamName].Role != "active" {
		return phase{}, false
	}
	r.recordVictim(index, victimName)
	return r.plan.Phases[index], true
}
