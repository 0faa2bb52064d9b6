package harness

import (
	"fmt"
	"slices"
	"time"

	"github.com/segrelay/segrelay/test/promise/history"
	"github.com/segrelay/segrelay/test/promise/workload"
)

// The episodes in this file time one fault against the detection of, or the recovery from, another.

// compoundFaultDuration exceeds the 9 s in which a standby must take over, and its start's delay.
const compoundFaultDuration = 12 * time.Second

// ListShortCompoundEpisodes returns episodes with fixed timing for the default mode. ExhaustBudget is the last.
func ListShortCompoundEpisodes() []Episode {
	return []Episode{
		func(i *Injector) { i.restartBelowCutOffParent(i.drawPath()[1:], 1500*time.Millisecond) },
		func(i *Injector) {
			pauses := i.pauseRepeatedly(i.cluster.listTier(history.TierOrigin)[1], 1200*time.Millisecond, time.Second, 7*time.Second)
			runTogether(pauses, i.interruptEncoder(i.findActivePublisher(), workload.EncoderWithoutVariants, 9*history.TickDuration))
		},
		(*Injector).ExhaustBudget,
	}
}

// drawRepeatedPauses returns pauses of name that are too short for most timeouts to expire.
func (i *Injector) drawRepeatedPauses(name string) step {
	paused := choose(i.random, 1200*time.Millisecond, i.drawDuration(200*time.Millisecond, 1800*time.Millisecond))
	running := choose(i.random, time.Second, i.drawDuration(100*time.Millisecond, 1500*time.Millisecond))
	return i.pauseRepeatedly(name, paused, running, compoundFaultDuration)
}

// PausePathRepeatedly pauses one node of a path again and again, and each other one and the active
// publisher with a probability of one in three.
func (i *Injector) PausePathRepeatedly() {
	names := append(i.drawPath(), i.findActivePublisher())
	certain := choose(i.random, names...)
	var steps []step
	for _, name := range names {
		if name == certain || i.random.IntN(3) == 0 {
			steps = append(steps, delayStep(i.drawDuration(0, time.Second), i.drawRepeatedPauses(name)))
		}
	}
	runTogether(steps...)
}

// FailEncoderBesidePausingOrigin requires a takeover while one origin is paused again and again.
func (i *Injector) FailEncoderBesidePausingOrigin() {
	state := choose(i.random, workload.EncoderWithoutVariants, workload.EncoderWithoutVariants, workload.EncoderWithoutAudio, workload.EncoderSlow, workload.EncoderPaused)
	encoderFault := i.interruptEncoder(i.findActivePublisher(), state, 9*history.TickDuration)
	runTogether(i.drawRepeatedPauses(choose(i.random, i.cluster.listTier(history.TierOrigin)...)), delayStep(i.drawDuration(0, 2*time.Second), encoderFault))
}

// FailBesideSlowDisks slows the disks of some origins and publishers, and runs another episode meanwhile.
func (i *Injector) FailBesideSlowDisks() {
	names := append(i.cluster.listTier(history.TierOrigin), i.listPublishers()...)
	var steps []step
	for _, index := range i.random.Perm(len(names))[:1+i.random.IntN(len(names))] {
		steps = append(steps, i.slowDownDisk(names[index], choose(i.random, 100*time.Millisecond, 700*time.Millisecond, 5*time.Second), compoundFaultDuration))
	}
	episode := choose(i.random, (*Injector).FailOnePerTier, (*Injector).FailPublisher, (*Injector).RestartEncoder, (*Injector).DegradeEncoder, (*Injector).RestartWriterPath)
	runTogether(append(steps, delayStep(i.drawDuration(time.Second, 3*time.Second), func() { episode(i) }))...)
}

// RestartBelowCutOffParent cuts a relay's first parent off from its sources, and restarts the relay
// when it has failed over but that parent may still report ready.
func (i *Injector) RestartBelowCutOffParent() {
	path := i.drawPath()
	i.restartBelowCutOffParent(path[i.random.IntN(len(path)-1):], choose(i.random, 1500*time.Millisecond, i.drawDuration(300*time.Millisecond, 4*time.Second)))
}

// restartBelowCutOffParent cuts off path[1], and restarts path[0] after delay.
func (i *Injector) restartBelowCutOffParent(path []string, delay time.Duration) {
	child, parent := path[0], path[1]
	sources := i.listSources(parent)
	condition := Condition{BlocksInbound: true, BlocksOutbound: true, AppliesTo: func(process string) bool { return slices.Contains(sources, process) }}
	runTogether(
		i.impairLinks(history.FaultPartition, parent, fmt.Sprint("both ways with ", sources), condition, 6*time.Second),
		delayStep(delay, i.killProcess(child, diskIntact, 0)))
}

// RestartWriterPath kills the active publisher, one origin and one shield between two parts of a segment.
func (i *Injector) RestartWriterPath() {
	path := i.drawPath()
	i.drawRestartsWithinSegment(append(path[len(path)-2:], i.findActivePublisher()))()
}

// RestartUpperTiers kills all publishers, origins and shields between two parts of a segment, so
// that only the lower tiers hold those parts.
func (i *Injector) RestartUpperTiers() {
	restarts := i.drawRestartsWithinSegment(slices.Concat(i.listPublishers(), i.cluster.listTier(history.TierOrigin), i.cluster.listTier(history.TierShield)))
	i.recordFault(history.FaultOutage, "", "upper tiers restart", func(*history.Fault) { restarts() })
}

// drawRestartsWithinSegment returns a simultaneous kill of names after the first or second part of
// a segment. They restart at once, or in random order within 3 s.
func (i *Injector) drawRestartsWithinSegment(names []string) step {
	phase := i.drawDuration(history.TickDuration*2/5, history.TickDuration)
	spread := choose(i.random, time.Millisecond, 3*time.Second)
	var steps []step
	for _, name := range names {
		steps = append(steps, i.killProcess(name, diskIntact, i.drawDuration(0, spread)))
	}
	return func() {
		i.sleepUntilPhase(phase)
		runTogether(steps...)
	}
}

// ExhaustBudget lets the standby publisher take the free part of Options.WindowMaxBytes just before the active
// encoder's segments grow, and then audits the window on an empty path. The budget stays exhausted, so
// it must be the last episode.
func (i *Injector) ExhaustBudget() {
	active, path, recorder := i.findActivePublisher(), i.drawPath(), i.cluster.Recorder
	standby := i.cluster.Publishers[1-slices.Index(i.listPublishers(), active)]
	reserve := i.workload.StartFillerStream(standby, i.cluster.options.WindowMaxBytes)
	time.Sleep(history.TickDuration)
	i.sleepUntilPhase(history.TickDuration - i.drawDuration(100*time.Millisecond, 250*time.Millisecond))
	recorder.AddFault(history.Fault{Kind: history.FaultBudget, Interval: history.Interval{Start: recorder.Now(), End: recorder.Now() + time.Minute}})
	runTogether(reserve, i.interruptEncoder(active, workload.EncoderOversized, history.TickDuration))
	time.Sleep(3 * history.TickDuration)
	var restarts []step
	for _, name := range path[:len(path)-1] {
		restarts = append(restarts, i.killProcess(name, diskEmpty, 0))
	}
	runTogether(restarts...)
	i.workload.AuditWindow(path...)
}
