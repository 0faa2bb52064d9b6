package harness

import (
	"fmt"
	"regexp"
	"slices"
	"sync"
	"time"

	"github.com/segrelay/segrelay/test/promise/history"
	"github.com/segrelay/segrelay/test/promise/workload"
)

// Episode injects a group of faults and returns when all are removed.
type Episode func(*Injector)

// warmUpDuration lets the streams start and the viewers join.
const warmUpDuration = 7 * time.Second

// faultKinds are the ways in which a process fails.
var faultKinds = []history.FaultKind{
	history.FaultKill, history.FaultKill, history.FaultPause, history.FaultPartition, history.FaultPartition, history.FaultSlow, history.FaultDrain,
}

// ListShortEpisodes returns one episode of each main class.
func ListShortEpisodes() []Episode {
	return []Episode{
		func(i *Injector) {
			i.failPath(history.FaultKill, history.FaultPause, history.FaultSlow, history.FaultPartition)
		},
		(*Injector).RestartEncoder,
		func(i *Injector) {
			i.failPath(history.FaultPartition, history.FaultKill, history.FaultPause, history.FaultPause)
		},
		func(i *Injector) {
			i.interruptEncoder(i.findActivePublisher(), workload.EncoderSlow, 9*history.TickDuration)()
		},
		func(i *Injector) { i.killProcess(i.findActivePublisher(), diskIntact, 4*time.Second)() },
		(*Injector).OverloadEdges,
		(*Injector).CutPower,
	}
}

// ListPartEpisodes returns the episodes that interrupt a segment between its parts.
func ListPartEpisodes() []Episode {
	killPublisher := func(duration time.Duration) Episode {
		return func(i *Injector) {
			i.sleepUntilPhase(history.TickDuration / 2)
			i.killProcess(i.findActivePublisher(), diskIntact, duration)()
		}
	}
	return []Episode{
		func(i *Injector) { i.failPath(history.FaultKill, history.FaultPause, history.FaultKill) },
		func(i *Injector) {
			i.interruptEncoder(i.findActivePublisher(), workload.EncoderKilled, history.TickDuration)()
		},
		killPublisher(0), killPublisher(4 * time.Second), (*Injector).RestartUpperTiers,
	}
}

// DrawShortEpisode returns a random episode of at most 15 s.
func (i *Injector) DrawShortEpisode() Episode {
	return choose(i.random, (*Injector).FailOnePerTier, (*Injector).FailPublisher, (*Injector).DegradeEncoder,
		(*Injector).FailZone, (*Injector).FailMany, (*Injector).SplitNetwork)
}

// randomEpisodes holds the episodes of a long run. Each is drawn in proportion to its weight.
var randomEpisodes = []struct {
	name    string
	weight  int
	episode Episode
}{
	{"FailOnePerTier", 4, (*Injector).FailOnePerTier},
	{"RestartEncoder", 2, (*Injector).RestartEncoder},
	{"FailPublisher", 2, (*Injector).FailPublisher},
	{"OverloadEdges", 1, (*Injector).OverloadEdges},
	{"CutPower", 1, (*Injector).CutPower},
	{"ReplaceOrigins", 1, (*Injector).ReplaceOrigins},
	{"FailMany", 2, (*Injector).FailMany},
	{"RestartEncoderRepeatedly", 1, (*Injector).RestartEncoderRepeatedly},
	{"RestartAllNodes", 1, (*Injector).RestartAllNodes},
	{"SplitNetwork", 1, (*Injector).SplitNetwork},
	{"DegradeEncoder", 2, (*Injector).DegradeEncoder},
	{"FailZone", 1, (*Injector).FailZone},
	{"FailEdgesInTurn", 1, (*Injector).FailEdgesInTurn},
	{"NarrowLink", 1, (*Injector).NarrowLink},
	{"PausePathRepeatedly", 2, (*Injector).PausePathRepeatedly},
	{"FailEncoderBesidePausingOrigin", 1, (*Injector).FailEncoderBesidePausingOrigin},
	{"FailBesideSlowDisks", 2, (*Injector).FailBesideSlowDisks},
	{"RestartBelowCutOffParent", 2, (*Injector).RestartBelowCutOffParent},
	{"RestartWriterPath", 1, (*Injector).RestartWriterPath},
	{"RestartUpperTiers", 1, (*Injector).RestartUpperTiers},
}

// RunRandomEpisodes draws and runs count of the episodes whose names match namePattern, and prints
// when each ends. It starts none after startDeadline on the recorder's clock.
func (i *Injector) RunRandomEpisodes(count int, namePattern *regexp.Regexp, startDeadline time.Duration) error {
	var candidates []int
	for index, candidate := range randomEpisodes {
		if namePattern.MatchString(candidate.name) {
			candidates = append(candidates, slices.Repeat([]int{index}, candidate.weight)...)
		}
	}
	if len(candidates) == 0 {
		return fmt.Errorf("no episode's name matches %q", namePattern)
	}
	for index := 0; index < count && i.cluster.Recorder.Now() < startDeadline; index++ {
		drawn := randomEpisodes[choose(i.random, candidates...)]
		i.RunEpisode(drawn.episode, 5*time.Second)
		fmt.Printf("episode %d of %d, %s, ended at %.0f s\n", index+1, count, drawn.name, i.cluster.Recorder.Now().Seconds())
	}
	return nil
}

// WarmUp waits for a loaded cluster and takes the first snapshot of each disk.
func (i *Injector) WarmUp() {
	time.Sleep(warmUpDuration)
	for _, process := range i.cluster.processes {
		process.saveSnapshot()
	}
}

// RunEpisode runs episode at a random phase of the tick, and then leaves the
// cluster without faults for recoveryDuration.
func (i *Injector) RunEpisode(episode Episode, recoveryDuration time.Duration) {
	// Half of the episodes start within the burst that follows a tick.
	i.sleepUntilPhase(i.drawDuration(0, choose(i.random, 40*time.Millisecond, history.TickDuration)))
	episode(i)
	time.Sleep(recoveryDuration)
	if i.random.IntN(3) == 0 {
		i.cluster.processes[choose(i.random, append(i.cluster.listTier(history.TierOrigin), i.listPublishers()...)...)].saveSnapshot()
	}
}

// FailOnePerTier fails at most one node of each tier, all on one path. In one
// episode of three, all fail in the same way.
func (i *Injector) FailOnePerTier() {
	kinds := make([]history.FaultKind, 4)
	isUniform, uniformKind := i.random.IntN(3) == 0, choose(i.random, faultKinds...)
	for index := range kinds {
		if kinds[index] = choose(i.random, faultKinds...); isUniform {
			kinds[index] = uniformKind
		}
		if i.random.IntN(4) == 0 {
			kinds[index] = ""
		}
	}
	i.failPath(kinds...)
}

// failPath applies kinds to the nodes, origin first, of a random
// edge's preferred path, together or staggered. An empty kind skips its tier.
func (i *Injector) failPath(kinds ...history.FaultKind) {
	stagger := choose(i.random, time.Millisecond, 2*time.Second)
	var steps []step
	path := i.drawPath()
	for index, kind := range slices.Backward(kinds) {
		if kind != "" {
			steps = append(steps, delayStep(i.drawDuration(0, stagger), i.drawFault(kind, path[len(kinds)-1-index], i.drawFaultDuration())))
		}
	}
	runTogether(steps...)
}

// drawFaultDuration mostly exceeds the 6 s of P5, so that a missing failover shows.
func (i *Injector) drawFaultDuration() time.Duration {
	if i.random.IntN(5) == 0 {
		return i.drawDuration(300*time.Millisecond, 3*time.Second)
	}
	return i.drawDuration(7*time.Second, 9*time.Second)
}

// NarrowLink leaves one node 35 to 90% of the streams' rate for 20 s. It falls behind so slowly
// that a shorter fault would end before a missing reaction breaks P5.
func (i *Injector) NarrowLink() {
	rate := i.workload.ComputeBytesPerSecond() * (35 + i.random.IntN(56)) / 100
	i.impairLinks(history.FaultSlow, choose(i.random, i.cluster.Nodes...).Name, fmt.Sprint(rate, " bytes/s"), Condition{BytesPerSecond: rate}, 20*time.Second)()
}

// RestartEncoder pauses, terminates or kills the active encoder. The standby
// takes over if the interruption is long.
func (i *Injector) RestartEncoder() {
	state := choose(i.random, workload.EncoderPaused, workload.EncoderTerminated, workload.EncoderKilled, workload.EncoderKilled)
	i.interruptEncoder(i.findActivePublisher(), state, choose[time.Duration](i.random, 1, 1, 2, 3, 8)*history.TickDuration)()
}

// DegradeEncoder slows the active encoder or stops some of its renditions. One
// tick without a rendition is a lost upload. In half of the episodes an origin fails too.
func (i *Injector) DegradeEncoder() {
	state := choose(i.random, workload.EncoderSlow, workload.EncoderWithoutVariants, workload.EncoderWithoutAudio)
	steps := []step{i.interruptEncoder(i.findActivePublisher(), state, choose[time.Duration](i.random, 1, 3, 9, 9)*history.TickDuration)}
	if i.random.IntN(2) == 0 {
		originFault := i.drawFault(choose(i.random, faultKinds...), choose(i.random, i.cluster.listTier(history.TierOrigin)...), i.drawFaultDuration())
		steps = append(steps, delayStep(i.drawDuration(0, 4*time.Second), originFault))
	}
	runTogether(steps...)
}

// RestartEncoderRepeatedly gives both encoders four runs of one to three segments,
// whose names, numbers and playlists are nearly identical.
func (i *Injector) RestartEncoderRepeatedly() {
	var sequences []step
	for _, publisher := range i.listPublishers() {
		var steps []step
		for range 4 {
			restart := i.interruptEncoder(publisher, choose(i.random, workload.EncoderTerminated, workload.EncoderKilled), history.TickDuration)
			steps = append(steps, delayStep(choose[time.Duration](i.random, 1, 2, 3)*history.TickDuration, restart))
		}
		sequences = append(sequences, func() { runInOrder(steps) })
	}
	runTogether(sequences...)
}

// RestartAllNodes drains and restarts one node after the other, in random order.
func (i *Injector) RestartAllNodes() {
	var steps []step
	for _, index := range i.random.Perm(len(i.cluster.Nodes)) {
		steps = append(steps, i.drawFault(history.FaultDrain, i.cluster.Nodes[index].Name, 0))
	}
	runInOrder(steps)
}

// SplitNetwork separates the first publisher and half of every tier from the
// rest. Viewers still reach every edge.
func (i *Injector) SplitNetwork() {
	side := []string{i.listPublishers()[0]}
	for _, tier := range []string{history.TierOrigin, history.TierShield, history.TierRegional, history.TierEdge} {
		names := i.cluster.listTier(tier)
		for _, index := range i.random.Perm(len(names))[:len(names)/2] {
			side = append(side, names[index])
		}
	}
	steps := i.separateProcesses(side, 10*time.Second)
	i.recordFault(history.FaultSplit, "", "", func(*history.Fault) { runTogether(steps...) })
}

// separateProcesses returns the steps that cut side off from all other processes.
func (i *Injector) separateProcesses(side []string, duration time.Duration) (steps []step) {
	condition := Condition{BlocksInbound: true, BlocksOutbound: true, AppliesTo: func(process string) bool { return !slices.Contains(side, process) }}
	for _, name := range side {
		steps = append(steps, i.impairLinks(history.FaultPartition, name, "split", condition, duration))
	}
	return steps
}

// FailSite kills, pauses or cuts off publisher together with the parents of one edge, up to its origin.
// Processes that are cut off still reach each other.
func (i *Injector) FailSite(publisher string, kind history.FaultKind, duration time.Duration) {
	site := append(i.drawPath()[1:], publisher)
	if kind == history.FaultPartition {
		runTogether(i.separateProcesses(site, duration)...)
		return
	}
	var steps []step
	for _, name := range site {
		if kind == history.FaultKill {
			steps = append(steps, i.killProcess(name, diskIntact, duration))
		} else {
			steps = append(steps, i.pauseProcess(name, duration))
		}
	}
	runTogether(steps...)
}

// FailPublisher fails the active publisher or, less often, either publisher.
func (i *Injector) FailPublisher() {
	active := i.findActivePublisher()
	i.drawFault(choose(i.random, faultKinds...), choose(i.random, append(i.listPublishers(), active, active)...), i.drawFaultDuration())()
}

// OverloadEdges offers more viewers than all edges admit, and kills or pauses one
// edge once they are full.
func (i *Injector) OverloadEdges() {
	edges := i.cluster.listTier(history.TierEdge)
	edgeFault := i.drawFault(choose(i.random, history.FaultKill, history.FaultPause), choose(i.random, edges...), 4*time.Second)
	i.runWhileFull(12*time.Second, edgeFault)
}

// runWhileFull overloads the edges for duration, and runs fault once they are full.
func (i *Injector) runWhileFull(duration time.Duration, fault step) {
	runTogether(func() { i.workload.Overload(i.cluster.options.JoinLimit, duration) }, delayStep(i.drawDuration(4*time.Second, 5*time.Second), fault))
}

// FailZone kills, pauses or cuts off every edge of one zone while the edges are full.
func (i *Injector) FailZone() {
	edges := i.cluster.listTier(history.TierEdge)
	zone, kind := i.findNode(choose(i.random, edges...)).Zone, choose(i.random, history.FaultKill, history.FaultPause, history.FaultPartition)
	var steps []step
	for _, name := range edges {
		if i.findNode(name).Zone == zone {
			steps = append(steps, i.drawFault(kind, name, 7*time.Second))
		}
	}
	i.runWhileFull(14*time.Second, func() { runTogether(steps...) })
}

// FailEdgesInTurn kills, pauses or drains every edge, one after the other, while
// the edges are full. Each session thus loses both of its listed edges.
func (i *Injector) FailEdgesInTurn() {
	const faultDuration, separation = 3 * time.Second, 2 * time.Second
	edges := i.cluster.listTier(history.TierEdge)
	var steps []step
	for _, index := range i.random.Perm(len(edges)) {
		kind := choose(i.random, history.FaultKill, history.FaultPause, history.FaultDrain)
		steps = append(steps, i.drawFault(kind, edges[index], faultDuration), func() { time.Sleep(separation) })
	}
	i.runWhileFull(time.Duration(len(edges))*(faultDuration+separation), func() { runInOrder(steps) })
}

// CutPower kills every process at once. The nodes return, with one origin's disk
// possibly lost, and must serve the saved window before a publisher returns.
// SIGKILL keeps the page cache, so this does not test fsync.
func (i *Injector) CutPower() {
	weakOrigin, weakDisk := choose(i.random, i.cluster.listTier(history.TierOrigin)...), choose(i.random, diskIntact, diskEmpty, diskOld, diskDamaged)
	var nodeSteps []step
	var nodeNames []string
	for _, node := range i.cluster.Nodes {
		disk := diskIntact
		if node.Name == weakOrigin {
			disk = weakDisk
		}
		nodeSteps = append(nodeSteps, i.killProcess(node.Name, disk, i.drawDuration(time.Second, 1300*time.Millisecond)))
		nodeNames = append(nodeNames, node.Name)
	}
	i.runWithoutPublishers("power cut", func() {
		runTogether(nodeSteps...)
		i.workload.AuditWindow(nodeNames...)
	})
}

// ReplaceOrigins lets one origin recover from a lost disk, and then destroys the
// other and restarts every relay. The first must then supply the saved window.
func (i *Injector) ReplaceOrigins() {
	origins := i.cluster.listTier(history.TierOrigin)
	survivorIndex := i.random.IntN(2)
	recoverSurvivor := i.killProcess(origins[survivorIndex], choose(i.random, diskEmpty, diskOld, diskDamaged), 0)
	// The survivor restarts too, so that the window must be on its disk.
	restarts := []step{i.killProcess(origins[survivorIndex], diskIntact, 500*time.Millisecond)}
	for _, node := range i.cluster.Nodes {
		if node.Tier != history.TierOrigin {
			restarts = append(restarts, i.killProcess(node.Name, diskEmpty, 500*time.Millisecond))
		}
	}
	destroyOther := i.restartAfter(history.FaultKill, origins[1-survivorIndex], diskEmpty, func() {
		runTogether(restarts...)
		i.workload.AuditWindow(append(i.cluster.listTier(history.TierEdge), origins[survivorIndex])...)
	})
	i.runWithoutPublishers("origins replaced", func() {
		recoverSurvivor()
		destroyOther()
	})
}

// runWithoutPublishers runs body as an outage while both publishers are killed,
// so that their spools cannot hide an origin's loss of data.
func (i *Injector) runWithoutPublishers(detail string, body step) {
	var finished sync.WaitGroup
	finished.Add(1)
	steps := []step{func() { defer finished.Done(); body() }}
	for _, name := range i.listPublishers() {
		steps = append(steps, i.restartAfter(history.FaultKill, name, diskIntact, finished.Wait))
	}
	i.recordFault(history.FaultOutage, "", detail, func(*history.Fault) { runTogether(steps...) })
}

// FailMany fails three to six processes of any tiers. At most one origin loses data.
func (i *Injector) FailMany() {
	origins := i.cluster.listTier(history.TierOrigin)
	names := slices.Concat(origins, i.listPublishers(), i.cluster.listTier(history.TierShield), i.cluster.listTier(history.TierRegional))
	protectedOrigin := choose(i.random, origins...)
	var steps []step
	for _, index := range i.random.Perm(len(names))[:3+i.random.IntN(4)] {
		kind, duration := choose(i.random, faultKinds...), i.drawFaultDuration()
		fault := i.drawFault(kind, names[index], duration)
		if kind == history.FaultKill && names[index] == protectedOrigin {
			fault = i.killProcess(protectedOrigin, diskIntact, duration)
		}
		steps = append(steps, delayStep(i.drawDuration(0, 3*time.Second), fault))
	}
	i.recordFault(history.FaultOutage, "", "many failures", func(*history.Fault) { runTogether(steps...) })
}

// findActivePublisher returns the publisher that last reported the active role
// for the stream that both publishers receive.
func (i *Injector) findActivePublisher() string {
	var samples []history.PublisherSample
	i.cluster.Recorder.Update(func(h *history.History) { samples = h.PublisherSamples })
	names := i.listPublishers()
	for _, sample := range slices.Backward(samples) {
		if sample.Publisher == names[1] {
			if sample.Role == "active" {
				return names[1]
			}
			break
		}
	}
	return names[0]
}
