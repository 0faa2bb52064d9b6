package harness

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/segrelay/segrelay/test/promise/history"
	"github.com/segrelay/segrelay/test/promise/workload"
)

// Injector draws faults from a seed and applies them to a loaded cluster.
type Injector struct {
	cluster      *Cluster
	workload     *workload.Workload
	bitrateScale float64
	// random is used only while an episode is drawn, on one goroutine.
	random *rand.Rand
}

// NewInjector returns an injector whose draws depend on the cluster's seed.
// bitrateScale is that of load.
func NewInjector(cluster *Cluster, load *workload.Workload, bitrateScale float64) *Injector {
	return &Injector{cluster: cluster, workload: load, bitrateScale: bitrateScale, random: rand.New(rand.NewPCG(cluster.options.Seed, 0))}
}

// step injects one fault that is already drawn, removes it and records it.
type step func()

// runTogether runs steps concurrently and waits for all of them.
func runTogether(steps ...step) {
	var group sync.WaitGroup
	for _, step := range steps {
		group.Go(step)
	}
	group.Wait()
}

func runInOrder(steps []step) {
	for _, step := range steps {
		step()
	}
}

func delayStep(delay time.Duration, delayed step) step {
	return func() {
		time.Sleep(delay)
		delayed()
	}
}

// recordFault runs apply and records it as a fault that lasted until it returned.
func (i *Injector) recordFault(kind history.FaultKind, target, detail string, apply func(*history.Fault)) {
	recorder := i.cluster.Recorder
	fault := history.Fault{Kind: kind, Target: target, Detail: detail}
	fault.Start = recorder.Now()
	apply(&fault)
	fault.End = recorder.Now()
	recorder.AddFault(fault)
}

// holdStopped calls wait and notes in fault that its target did not run meanwhile.
func (i *Injector) holdStopped(fault *history.Fault, wait func()) {
	fault.Stopped.Start = i.cluster.Recorder.Now()
	wait()
	fault.Stopped.End = i.cluster.Recorder.Now()
}

// restartAfter stops name with kind's signal, changes its disk, calls wait and
// starts it again.
func (i *Injector) restartAfter(kind history.FaultKind, name string, disk diskState, wait func()) step {
	process, random := i.cluster.processes[name], rand.New(rand.NewPCG(i.random.Uint64(), 0))
	signal := syscall.SIGKILL
	if kind == history.FaultDrain {
		signal = syscall.SIGTERM
	}
	return func() {
		i.recordFault(kind, name, fmt.Sprintf("disk %s", disk), func(fault *history.Fault) {
			fault.KeepsDisk = disk == diskIntact
			process.stop(signal)
			i.holdStopped(fault, func() {
				process.changeDisk(disk, random)
				wait()
			})
			process.start()
			process.waitUntilReady()
		})
	}
}

func (i *Injector) killProcess(name string, disk diskState, duration time.Duration) step {
	return i.restartAfter(history.FaultKill, name, disk, func() { time.Sleep(duration) })
}

func (i *Injector) pauseProcess(name string, duration time.Duration) step {
	process := i.cluster.processes[name]
	return func() {
		i.recordFault(history.FaultPause, name, "", func(fault *history.Fault) {
			process.pauseDuring(func() { i.holdStopped(fault, func() { time.Sleep(duration) }) })
			process.waitUntilReady()
		})
	}
}

// pauseRepeatedly alternates name between paused and running until duration has passed.
func (i *Injector) pauseRepeatedly(name string, paused, running, duration time.Duration) step {
	process := i.cluster.processes[name]
	detail := fmt.Sprintf("%.2f s paused and %.2f s running in turn", paused.Seconds(), running.Seconds())
	return func() {
		i.recordFault(history.FaultPause, name, detail, func(*history.Fault) {
			for deadline := time.Now().Add(duration - paused); ; time.Sleep(running) {
				isLast := time.Now().After(deadline)
				if process.pauseDuring(func() { time.Sleep(paused) }); isLast {
					break
				}
			}
			process.waitUntilReady()
		})
	}
}

// slowDownDisk delays each fsync, rename and deletion of name by delay, for duration.
func (i *Injector) slowDownDisk(name string, delay, duration time.Duration) step {
	process, recorder := i.cluster.processes[name], i.cluster.Recorder
	return func() {
		fault := history.Fault{Kind: history.FaultSlowDisk, Target: name, Detail: fmt.Sprint(delay, " per operation"), DiskDelay: delay}
		fault.Start = recorder.Now()
		process.recordError("slow down disk", process.slowDisk.setDelay(delay))
		time.Sleep(duration)
		fault.End = recorder.Now()
		process.recordError("restore disk", process.slowDisk.setDelay(0))
		recorder.Update(func(h *history.History) { h.SlowDisks = append(h.SlowDisks, fault) })
	}
}

func (i *Injector) impairLinks(kind history.FaultKind, name, detail string, condition Condition, duration time.Duration) step {
	return func() {
		i.recordFault(kind, name, detail, func(*history.Fault) {
			i.cluster.network.setCondition(name, condition)
			time.Sleep(duration)
			i.cluster.network.setCondition(name, Condition{})
			i.cluster.processes[name].waitUntilReady()
		})
	}
}

// interruptEncoder keeps the encoders of publisher in state for duration, which
// is at least one tick.
func (i *Injector) interruptEncoder(publisher string, state workload.EncoderState, duration time.Duration) step {
	return func() {
		i.recordFault(history.FaultEncoder, publisher, state.String(), func(*history.Fault) {
			i.workload.SetEncoderState(publisher, state)
			time.Sleep(duration)
			i.workload.SetEncoderState(publisher, workload.EncoderRunning)
		})
	}
}

// drawFault returns a fault of kind on the process name.
func (i *Injector) drawFault(kind history.FaultKind, name string, duration time.Duration) step {
	switch kind {
	case history.FaultKill:
		return i.drawKill(name, duration)
	case history.FaultDrain:
		return i.restartAfter(kind, name, diskIntact, func() {})
	case history.FaultPause:
		return i.pauseProcess(name, duration)
	case history.FaultSlow:
		// The lowest rate passes little more than heartbeats, and the highest most of a stream.
		rate := int(choose(i.random, 4_000, 20_000, 100_000*i.bitrateScale, 250_000*i.bitrateScale, 1_000_000*i.bitrateScale))
		return i.impairLinks(kind, name, fmt.Sprint(rate, " bytes/s"), Condition{BytesPerSecond: rate}, duration)
	default:
		return i.drawPartition(name, duration)
	}
}

func (i *Injector) drawKill(name string, duration time.Duration) step {
	if i.random.IntN(4) == 0 {
		duration = 0
	}
	disk := choose(i.random, diskIntact, diskEmpty, diskOld, diskDamaged)
	kill := i.killProcess(name, disk, duration)
	if disk == diskIntact || i.findNode(name) != nil {
		return kill
	}
	// Encoders send initialization sections once, so they restart with a publisher that lost its disk.
	return func() {
		runTogether(kill, i.interruptEncoder(name, workload.EncoderKilled, duration+2*history.TickDuration))
	}
}

func (i *Injector) drawPartition(name string, duration time.Duration) step {
	direction := choose(i.random, "both ways", "inbound", "outbound")
	condition := Condition{BlocksInbound: direction != "outbound", BlocksOutbound: direction != "inbound"}
	var others []string
	switch {
	case i.random.IntN(2) == 0:
	case i.findNode(name) == nil:
		others = []string{choose(i.random, i.cluster.listTier(history.TierOrigin)...)}
	default:
		others = i.listSources(name)
	}
	if others != nil {
		condition.AppliesTo = func(process string) bool { return slices.Contains(others, process) }
		direction += fmt.Sprint(" with ", others)
	}
	return i.impairLinks(history.FaultPartition, name, direction, condition, duration)
}

// listSources returns the processes from which the node name can get new segments.
func (i *Injector) listSources(name string) []string {
	if node := i.findNode(name); node.Tier != history.TierOrigin {
		return node.Parents
	}
	return append(i.cluster.listTier(history.TierOrigin), i.listPublishers()...)
}

// drawPath returns a random edge and the first parent of each node from there up to an origin.
func (i *Injector) drawPath() []string {
	path := []string{choose(i.random, i.cluster.listTier(history.TierEdge)...)}
	for node := i.findNode(path[0]); node.Tier != history.TierOrigin; node = i.findNode(node.Parents[0]) {
		path = append(path, node.Parents[0])
	}
	return path
}

// sleepUntilPhase waits for the next instant that is phase after a tick.
func (i *Injector) sleepUntilPhase(phase time.Duration) {
	time.Sleep((history.TickDuration + phase - i.cluster.Recorder.Now()%history.TickDuration) % history.TickDuration)
}

// findNode returns nil for a publisher.
func (i *Injector) findNode(name string) *history.Node {
	if index := slices.IndexFunc(i.cluster.Nodes, func(node history.Node) bool { return node.Name == name }); index >= 0 {
		return &i.cluster.Nodes[index]
	}
	return nil
}

func (i *Injector) listPublishers() []string {
	return []string{i.cluster.Publishers[0].Name, i.cluster.Publishers[1].Name}
}

func (i *Injector) drawDuration(minimum, maximum time.Duration) time.Duration {
	return minimum + time.Duration(i.random.Int64N(int64(maximum-minimum)))
}

func choose[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }
