package eventloop

import (
	"runtime"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// noCore is eventLoop.core while the loop is parked or has not yet looked it up.
	noCore = -1
	// migrationInterval bounds the cost of migrations on a machine that has no idle core.
	migrationInterval = 10 * time.Millisecond
)

// separateFromOtherLoops moves the loop's thread to another core if a running loop shares its own.
//
// Linux often wakes two loops on one core and leaves them there for a whole burst while another
// core is idle, which doubles the delay (journal/design/transport/event-loop.md). Permanent pinning would instead
// collide with the other processes of a shared machine.
func (l *eventLoop) separateFromOtherLoops() {
	core := readCurrentCore()
	l.core.Store(core)
	if core == noCore || l.now.Sub(l.migratedAt) < migrationInterval {
		return
	}
	var occupied []int32
	isShared := false
	for _, other := range l.engine.listLoops() {
		if otherCore := other.core.Load(); other != l && otherCore != noCore {
			occupied = append(occupied, otherCore)
			isShared = isShared || otherCore == core
		}
	}
	if isShared {
		l.migratedAt = l.now
		l.core.Store(noCore) // Keeps the other loop from following during the migration.
		migrateThread(occupied)
		l.core.Store(readCurrentCore())
	}
}

// migrateThread moves the calling thread to an allowed core outside excluded, if there is one, and
// leaves its affinity as it was.
func migrateThread(excluded []int32) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var allowed unix.CPUSet
	if unix.SchedGetaffinity(0, &allowed) != nil {
		return
	}
	remaining := allowed
	for _, core := range excluded {
		remaining.Clear(int(core))
	}
	if unix.SchedSetaffinity(0, &remaining) == nil { // An empty set is refused.
		_ = unix.SchedSetaffinity(0, &allowed) // It contains the set that was just accepted.
	}
}

func readCurrentCore() int32 {
	core := int32(noCore)
	_, _, _ = unix.RawSyscall(unix.SYS_GETCPU, uintptr(unsafe.Pointer(&core)), 0, 0) // A failure leaves noCore.
	return core
}
