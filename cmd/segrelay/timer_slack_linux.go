package main

import (
	"os"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

const (
	kernelTimerSlack = 50 * time.Microsecond
	// nodeTimerSlack is how late the kernel may fire a node's timers. The Go runtime's monitor thread asks for one every
	// 20 µs after each wake-up, which is a quarter of a relay's CPU time. See journal/design/tree/hop-cost.md.
	nodeTimerSlack = time.Millisecond
)

// init gives a node nodeTimerSlack unless its supervisor has chosen a value. A thread can set only its own slack, and the
// monitor thread exists already, so the program executes itself again. init runs on the main thread, whose parent-death
// signal survives that.
func init() {
	slack, _ := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0)
	if time.Duration(slack) != kernelTimerSlack || !slices.Contains(os.Args[1:], "node") {
		return
	}
	if path, err := os.Executable(); err == nil && unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(nodeTimerSlack), 0, 0, 0) == nil {
		_ = unix.Exec(path, os.Args, os.Environ()) // After a failure the node only uses more CPU time.
	}
}
