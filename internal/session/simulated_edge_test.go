package session

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"

	"github.com/segrelay/segrelay/internal/admission"
	"github.com/segrelay/segrelay/internal/transport/scheduler"
)

const (
	simulationStep = admission.TickInterval / 10
	// referenceRate is the mean bytes a second of a viewer at the reference load.
	referenceRate = 3.7e6 / 8
	// The simulated CPU spends as much on a request, and on a join, as on sending this many bytes.
	simulatedRequestCost, simulatedJoinCost = 30e3, 300e3
	simulatedInterruptShare                 = 0.25
	simulatedSweepInterval                  = 500 * time.Millisecond
)

// simulatedEdge is a fluid model of a transport, a CPU and a link around the real Table and Controller.
// Responses start in order of their deadlines, as the CPU and the send rate allow, and then share the link equally.
type simulatedEdge struct {
	// linkWeightDeviation is the standard deviation of the logarithm of a transfer's share of a full link. With 0 the shares are equal.
	linkWeightDeviation float64

	controller *admission.Controller
	table      *Table
	random     *rand.Rand
	start, now time.Time

	// linkRate and cpuRate are in bytes a second. With hasProxy, a nearby proxy acknowledges everything at once.
	linkRate, cpuRate float64
	hasProxy          bool
	// The link's queue holds queueSeconds of at most maxQueueSeconds.
	maxQueueSeconds, queueSeconds float64
	// Segments have bitrateFraction of their declared size. The encoder's newest has newestMSN.
	bitrateFraction float64
	newestMSN       uint64
	nextSegmentAt   time.Time
	sizeFactors     map[uint64]float64
	// The encoder stops until encoderResumesAt, and the edge until edgeResumesAt.
	encoderResumesAt, edgeResumesAt time.Time

	viewers              []*simulatedViewer
	queued, transferring []*simulatedViewer
	usage                admission.Usage
	sendRate             int64
	cpuBudget            float64
	sendBudget           float64
	hasBeenLate          bool
}

func newSimulatedEdge(seed uint64, limits admission.Limits) *simulatedEdge {
	e := &simulatedEdge{
		random: rand.New(rand.NewPCG(seed, 0)), start: time.Unix(1e9, 0), linkRate: 1e12, cpuRate: 1e12,
		maxQueueSeconds: 0.03, bitrateFraction: 1, newestMSN: 100, sizeFactors: map[uint64]float64{},
	}
	e.controller = admission.NewController(limits)
	e.now, e.table = e.start, NewTable(e.controller)
	e.nextSegmentAt = e.now.Add(time.Duration(e.random.Float64() * float64(time.Second)))
	e.runFor(time.Second)
	return e
}

// limitCPU gives the edge a CPU for viewerCount viewers of the reference load.
func (e *simulatedEdge) limitCPU(viewerCount float64) {
	e.cpuRate = viewerCount * (referenceRate + requestsPerSegment*simulatedRequestCost)
}

// spendCPU returns the time that cost takes.
func (e *simulatedEdge) spendCPU(cost float64) time.Duration {
	busyTime := time.Duration(cost / e.cpuRate * float64(time.Second))
	e.cpuBudget -= cost
	return busyTime
}

func (e *simulatedEdge) computeSegmentSize(media *Media) float64 {
	if e.sizeFactors[media.MSN] == 0 {
		e.sizeFactors[media.MSN] = e.bitrateFraction * (0.9 + 0.2*e.random.Float64())
	}
	return media.Demand.ByteRate * e.sizeFactors[media.MSN]
}

func describeVariant(ladder []float64, level int, msn uint64) *Media {
	return &Media{
		Rendition: strconv.Itoa(level), MSN: msn, IsVariant: true, Duration: time.Second, StreamRate: 2 * ladder[len(ladder)-1],
		Demand:    admission.Demand{ByteRate: ladder[level], RequestRate: requestsPerSegment},
		MinDemand: admission.Demand{ByteRate: ladder[0], RequestRate: requestsPerSegment},
	}
}

// runFor is excluded from the race detector, which would take most of the time. Each simulation has one goroutine.
//
//go:norace
func (e *simulatedEdge) runFor(duration time.Duration) {
	for range duration / simulationStep {
		e.now = e.now.Add(simulationStep)
		if e.now.After(e.nextSegmentAt) {
			if e.nextSegmentAt = e.nextSegmentAt.Add(time.Second); e.now.After(e.encoderResumesAt) {
				e.newestMSN++
			}
		}
		e.transferBytes()
		if e.now.Before(e.edgeResumesAt) {
			continue
		}
		e.cpuBudget = min(e.cpuBudget, 0) + e.cpuRate*simulationStep.Seconds()
		for _, viewer := range e.viewers {
			if viewer.nextRequest != nil && !e.now.Before(viewer.requestAt) {
				viewer.nextRequest(viewer)
			} else if viewer.reloadConcurrently && viewer.remainingBytes > 0 && viewer.listedMSN < e.newestMSN && !viewer.isReloadDelayed() {
				viewer.recordPlaylist()
			}
		}
		e.abortLateResponses()
		e.startResponses()
		if e.usage.BacklogAge += simulationStep; len(e.queued) == 0 || e.cpuBudget > 0 {
			e.usage.BacklogAge = 0
		}
		if e.now.Sub(e.start)%admission.TickInterval == 0 {
			e.samplePaths()
			// TCP reports the bytes after a lost packet late.
			usage := e.usage
			usage.BytesAcknowledged -= int64(e.random.Float64() * e.queueSeconds * e.linkRate)
			e.sendRate = e.table.Tick(e.now, usage, func(time.Duration) {})
		}
	}
}

// samplePaths finds a third of the transfers in a queue of more than 10 ms, as the event loops do.
func (e *simulatedEdge) samplePaths() {
	e.usage.HasLinkWaiters = len(e.queued) > 0 && e.sendBudget <= 0
	if e.usage.PathSamples += int64(len(e.transferring)); e.queueSeconds > 0.01 && !e.hasProxy {
		e.usage.LocalQueueSamples += int64(len(e.transferring) / 3)
	}
}

// abortLateResponses makes the viewers that have another edge fail over, as transport.Options.ApproveAbort does.
func (e *simulatedEdge) abortLateResponses() {
	if e.hasBeenLate = e.hasBeenLate || e.controller.IsLate(); !e.hasBeenLate {
		return
	}
	isSweep := e.now.Sub(e.start)%simulatedSweepInterval == 0
	e.queued = slices.DeleteFunc(e.queued, func(v *simulatedViewer) bool {
		if isSweep && !v.isAbortApproved && v.canMove && !v.schedule.IsFirstSegment && v.session.ShouldAbort(v.sentAt, v.schedule.DueAt, e.now) {
			v.session.Release(e.now)
			v.isAbortApproved = true
		}
		if !v.isAbortApproved || e.cpuBudget <= 0 {
			return false
		}
		e.usage.BusyTime += e.spendCPU(requestsPerSegment * simulatedRequestCost)
		v.session.RecordDelivery(Delivery{EndedAt: e.now})
		v.checkBuffer()
		v.remainingBytes, v.bufferEnd, v.wasReduced, v.abortedAt = 0, time.Time{}, true, e.now
		return true
	})
}

func (e *simulatedEdge) startResponses() {
	rank := func(v *simulatedViewer) time.Time {
		if v.schedule.IsLowPriority {
			return v.schedule.DueAt.Add(time.Hour)
		}
		if v.schedule.IsFirstSegment && e.sendRate > 0 {
			return v.sentAt.Add(scheduler.FirstSegmentDelay)
		}
		return v.sentAt.Add(min(v.schedule.DueAt.Sub(v.sentAt), time.Second))
	}
	slices.SortStableFunc(e.queued, func(a, b *simulatedViewer) int { return rank(a).Compare(rank(b)) })
	e.sendBudget = min(e.sendBudget, 0) + float64(cmp.Or(e.sendRate, 1e15))*simulationStep.Seconds()
	for ; len(e.queued) > 0 && e.cpuBudget > 0 && e.sendBudget > 0; e.queued = e.queued[1:] {
		viewer := e.queued[0]
		viewer.startedAt = e.now
		e.usage.RequestCount += requestsPerSegment
		e.usage.BusyTime += e.spendCPU((1-simulatedInterruptShare)*viewer.remainingBytes + requestsPerSegment*simulatedRequestCost)
		e.usage.BulkBytes += int64(viewer.remainingBytes)
		e.usage.BulkTime += time.Duration((1 - simulatedInterruptShare) * viewer.remainingBytes / e.cpuRate * float64(time.Second))
		e.sendBudget -= viewer.remainingBytes
		e.usage.BytesSent += int64(viewer.remainingBytes)
		e.transferring = append(e.transferring, viewer)
		if e.hasProxy {
			e.usage.BytesAcknowledged += int64(viewer.remainingBytes)
			viewer.recordDelivery()
		}
	}
}

// transferBytes divides the link by max-min fairness.
func (e *simulatedEdge) transferBytes() {
	slices.SortFunc(e.transferring, func(a, b *simulatedViewer) int {
		return cmp.Compare(a.computePathRate()/a.linkWeight, b.computePathRate()/b.linkWeight)
	})
	offeredBytes := e.linkRate * (simulationStep.Seconds() + e.maxQueueSeconds - e.queueSeconds)
	availableBytes, totalWeight := offeredBytes, 0.0
	for _, viewer := range e.transferring {
		totalWeight += viewer.linkWeight
	}
	for _, viewer := range e.transferring {
		shareBytes := availableBytes * viewer.linkWeight / max(totalWeight, viewer.linkWeight)
		totalWeight -= viewer.linkWeight
		byteCount := math.Ceil(min(viewer.computePathRate()*simulationStep.Seconds(), shareBytes, viewer.remainingBytes))
		availableBytes, viewer.remainingBytes, viewer.windowBytes = availableBytes-byteCount, viewer.remainingBytes-byteCount, viewer.windowBytes+math.Ln2*byteCount
		if viewer.remainingBytes <= 0 {
			viewer.finishTransfer()
		}
	}
	e.queueSeconds += (offeredBytes - availableBytes) / e.linkRate
	sentBytes := e.linkRate * min(e.queueSeconds, simulationStep.Seconds())
	if e.queueSeconds -= sentBytes / e.linkRate; !e.hasProxy {
		e.usage.BytesAcknowledged += int64(sentBytes)
		if interruptTime := e.spendCPU(simulatedInterruptShare * sentBytes); len(e.queued) > 0 {
			e.usage.BusyTime += interruptTime // An idle worker does not notice interrupts.
		}
	}
	e.transferring = slices.DeleteFunc(e.transferring, func(v *simulatedViewer) bool { return v.remainingBytes <= 0 })
}
