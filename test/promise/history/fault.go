package history

import (
	"fmt"
	"slices"
	"strings"
	"time"
)

// FaultKind is the class of a fault, as far as the promises distinguish them.
type FaultKind string

const (
	// FaultKill is SIGKILL and a later start, possibly with a changed disk.
	FaultKill FaultKind = "kill"
	// FaultDrain is SIGTERM and a later start.
	FaultDrain FaultKind = "drain"
	// FaultPause is SIGSTOP and a later SIGCONT.
	FaultPause FaultKind = "pause"
	// FaultPartition blocks the target's peer traffic in one or both directions.
	FaultPartition FaultKind = "partition"
	// FaultSlow limits the rate of the target's peer traffic.
	FaultSlow FaultKind = "slow"
	// FaultSlowDisk delays the target's disk operations. It appears only in History.SlowDisks.
	FaultSlowDisk FaultKind = "slow-disk"
	// FaultEncoder stops, pauses, slows or partly stops the encoders of the target publisher.
	FaultEncoder FaultKind = "encoder"
	// FaultBudget marks a period in which other streams have reserved all of window.max_bytes. It has no target.
	FaultBudget FaultKind = "budget"
	// FaultOverload offers more viewers than the edges admit. It has no target.
	FaultOverload FaultKind = "overload"
	// FaultOutage marks a period with more failures than P5 tolerates. It has no
	// target. Only the limits on delay are suspended.
	FaultOutage FaultKind = "outage"
	// FaultSplit marks an outage in which each side of the network has an origin and
	// a publisher, and may number its own segments. It has no target.
	FaultSplit FaultKind = "split"
	// FaultUnknown marks a period in which any process may fail, at most one per
	// tier at a time. It has no target.
	FaultUnknown FaultKind = "unknown"
)

// DetailWithoutAudio is the Fault.Detail of an encoder that loses its audio.
const DetailWithoutAudio = "without audio"

// DetailWithoutVariants is the Fault.Detail of an encoder that loses every variant but the lowest.
const DetailWithoutVariants = "without variants"

// Fault is one injected fault. It ends when its cause has been removed and,
// after a restart, the target reports ready.
type Fault struct {
	Interval
	Kind   FaultKind
	Target string
	Detail string
	// Stopped is the part of a kill or pause in which the target certainly did
	// not run. It is zero if unknown.
	Stopped Interval
	// DiskDelay is what a FaultSlowDisk adds to each operation.
	DiskDelay time.Duration `json:",omitempty"`
	// KeepsDisk is true if the target is known to restart with its data directory intact.
	KeepsDisk bool
	// AffectsClients is true if the fault may also impair the link between the
	// target and its clients. The harness impairs only peer traffic.
	AffectsClients bool
}

// IsRestart reports whether the fault replaces its target with a new process.
func (f Fault) IsRestart() bool { return f.Kind == FaultKill || f.Kind == FaultDrain }

// IsOutage reports whether the fault exceeds what P5 tolerates.
func (f Fault) IsOutage() bool { return f.Kind == FaultOutage || f.Kind == FaultSplit }

func (f Fault) String() string {
	return fmt.Sprintf("%7.2fs to %7.2fs %s %s %s", f.Start.Seconds(), f.End.Seconds(), f.Kind, f.Target, f.Detail)
}

// ApplyFaultLog replaces the FaultUnknown periods with the faults in text. Each
// line is "START END KIND [TARGET]" in Unix seconds, blank, or a # comment.
func (h *History) ApplyFaultLog(text string) error {
	kinds := []FaultKind{FaultKill, FaultDrain, FaultPause, FaultPartition, FaultSlow, FaultOutage, FaultSplit, FaultUnknown}
	faults := slices.DeleteFunc(slices.Clone(h.Faults), func(fault Fault) bool { return fault.Kind == FaultUnknown })
	for index, line := range strings.Split(strings.TrimPrefix(text, "\ufeff"), "\n") {
		if line = strings.TrimSpace(line); line == "" || line[0] == '#' {
			continue
		}
		fault := Fault{AffectsClients: true}
		var start, end float64
		// Sscan reports an error for the optional TARGET, so the count decides.
		fieldCount, _ := fmt.Sscan(line, &start, &end, &fault.Kind, &fault.Target)
		needsTarget := !fault.IsOutage() && fault.Kind != FaultUnknown
		if fieldCount < 3 || !(start <= end) || !slices.Contains(kinds, fault.Kind) || needsTarget && fault.Target == "" {
			return fmt.Errorf("line %d: expected START END KIND [TARGET] with START <= END and KIND in %v, got %q", index+1, kinds, line)
		}
		fault.Start = time.UnixMicro(int64(start * 1e6)).Sub(h.StartedAt)
		fault.End = time.UnixMicro(int64(end * 1e6)).Sub(h.StartedAt)
		faults = append(faults, fault)
	}
	h.Faults = faults
	return nil
}

// DeclareMachinePauses records each stall of the recorder of at least minimumDuration as a pause
// of every process, which it is if the cluster and the encoders share the recorder's CPUs.
func (h *History) DeclareMachinePauses(minimumDuration time.Duration) {
	for _, stall := range h.RecorderStalls {
		if stall.End-stall.Start >= minimumDuration {
			h.Faults = append(h.Faults, Fault{Interval: stall, Kind: FaultOutage, Detail: "machine paused"}, Fault{Interval: stall, Kind: FaultUnknown})
		}
	}
}
