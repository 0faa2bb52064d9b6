package endurance

import (
	"os"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/segrelay/segrelay/internal/localcluster"
	"github.com/segrelay/segrelay/internal/testutil"
	"github.com/segrelay/segrelay/internal/testutil/cluster"
	"github.com/segrelay/segrelay/internal/testutil/network/networktest"
)

type fault struct {
	name           string
	inject, repair func()
	// isTransient is set unless the fault itself ends the process.
	isTransient bool
}

// isSilentEdge reports whether f hangs an edge or cuts it off, which may stall each of its viewers of parts once.
func (f fault) isSilentEdge() bool { return f.isTransient && strings.Contains(f.name, "edge") }

// isRestartable selects one node of each tier. A restart would hide a leak, so the other processes run throughout.
func isRestartable(node *localcluster.Node) bool { return strings.HasSuffix(node.Name, "-2") }

func (b *broadcast) listFaults() []fault {
	var faults []fault
	for _, node := range b.ListNodes() {
		if isRestartable(node) {
			faults = append(faults, b.listRestartFaults(node)...)
		} else {
			faults = append(faults, b.listTransientFaults(node.Name, node.Process)...)
		}
	}
	for _, source := range b.sources {
		faults = append(faults, b.listTransientFaults(source.publisher.Name, source.publisher.Process)...)
		faults = append(faults, fault{
			"kill the encoder of " + source.publisher.Name,
			func() { source.encoder.Stop(os.Kill) },
			func() { source.ensureEncoder(b.t) },
			false,
		})
	}
	pattern, err := regexp.Compile(*faultFilter)
	testutil.Must(b.t, err)
	if faults = slices.DeleteFunc(faults, func(f fault) bool { return !pattern.MatchString(f.name) }); len(faults) == 0 {
		b.t.Fatalf("-faults %q matches no fault", *faultFilter)
	}
	return faults
}

func (b *broadcast) listRestartFaults(node *localcluster.Node) []fault {
	restart := func() { cluster.Restart(b.t, node.Process) }
	faults := []fault{
		{"kill " + node.Name, node.Kill, restart, false},
		{"erase " + node.Name, func() { testutil.Must(b.t, node.EraseData()) }, restart, false},
		{"drain " + node.Name, func() { testutil.Must(b.t, node.Terminate(b.t.Context())) }, restart, false},
	}
	if node.IsSupervised {
		faults = append(faults, fault{"hang " + node.Name, func() { testutil.Must(b.t, node.Pause()) }, restart, true})
	}
	return faults
}

// survivablePause is too short for an edge's watchdog, whose kill would hide a leak.
const survivablePause = 300 * time.Millisecond

// listTransientFaults returns the faults that process survives.
func (b *broadcast) listTransientFaults(name string, process *localcluster.Process) []fault {
	impairLinks := func(condition networktest.Condition) func() {
		return func() { b.links.SetConditions(name, condition, condition) }
	}
	restoreLinks := impairLinks(networktest.Condition{})
	pause, resume := func() { testutil.Must(b.t, process.Pause()) }, func() { testutil.Must(b.t, process.Resume()) }
	paused := fault{"pause " + name, pause, resume, true}
	if process.IsSupervised {
		paused.inject = func() { pause(); time.Sleep(survivablePause); resume() }
	}
	return []fault{
		paused,
		{"partition " + name, impairLinks(networktest.Condition{IsBlocked: true}), restoreLinks, true},
		{"throttle " + name, impairLinks(networktest.Condition{BytesPerSecond: 20_000}), restoreLinks, true},
	}
}
