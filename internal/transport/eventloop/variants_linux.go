package eventloop

import (
	"runtime"
	"runtime/debug"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/segrelay/segrelay/internal/exp"
)

var (
	hasExtraProcessors = exp.IsSet("procs")
	ownsThread         = exp.IsSet("thread")
	isPinned           = exp.IsSet("pin")
	skipsMigration     = exp.IsSet("nomigrate") || isPinned
)

func (e *Engine) applyVariants() {
	if hasExtraProcessors {
		runtime.GOMAXPROCS(e.maxLoopCount*4/3 + 1)
	}
	if exp.IsSet("spare") {
		e.maxLoopCount--
		hasExtraProcessors = true
	}
	if exp.IsSet("nogc") {
		debug.SetGCPercent(-1)
	}
}

func (l *eventLoop) applyVariants() {
	if ownsThread {
		runtime.LockOSThread()
	}
	if isPinned {
		var allowed, chosen unix.CPUSet
		unix.SchedGetaffinity(0, &allowed)
		var cores []int
		for core := range 1024 {
			if allowed.IsSet(core) {
				cores = append(cores, core)
			}
		}
		chosen.Set(cores[slices.Index(l.engine.listLoops(), l)%len(cores)])
		unix.SchedSetaffinity(0, &chosen)
	}
	if exp.IsSet("slice") {
		unix.SchedSetAttr(0, &unix.SchedAttr{Runtime: 100_000}, 0)
	}
	if exp.IsSet("fifo") {
		unix.SchedSetAttr(0, &unix.SchedAttr{Policy: unix.SCHED_FIFO, Priority: 1, Flags: unix.SCHED_FLAG_RESET_ON_FORK}, 0)
	}
}
