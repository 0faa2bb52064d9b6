package main

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"
)

const (
	// ingestHostCount hosts run an encoder and its publisher: the active pair, and the standby.
	ingestHostCount = 2
	// Each encoder starts encoderStartInterval before the next, and the last that long before the first phase.
	encoderStartInterval = 3 * time.Second
)

// runIngest runs the encoder and publisher of the host at hostIndex. In the phase encoder, it kills the encoder if it is the active one.
func (r *hostRun) runIngest(ctx context.Context, hostIndex int) error {
	encoderStart := r.plan.Phases[0].Start - time.Duration(ingestHostCount-hostIndex)*encoderStartInterval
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
		index := r.plan.findPhase(phaseEncoder)
		if index < 0 || !r.waitUntil(ctx, r.plan.Phases[index].FaultStart) {
			return
		}
		var status struct {
			Streams map[string]struct{ Role string }
		}
		if r.reportProblem(publisher.ReadStatus(ctx, &status)); status.Streams[streamName].Role == "active" {
			r.recordVictim(index, fmt.Sprint("encoder-", hostIndex+1))
			killEncoder()
		}
	}()
	err = r.runChild("encoder", buildCommand(ctx, r.binary, "encode", publisher.URL+"/ingest", "--stream="+streamName, fmt.Sprint("--part-duration=", partDuration),
		fmt.Sprint("--bitrate-scale=", r.plan.BitrateScale), fmt.Sprint("--size-variation=", r.plan.SizeVariation)), new(atomic.Int64))
	if ctx.Err() != nil {
		return nil
	}
	return fmt.Errorf("the encoder exited early: %v", err)
}
