// Package cpuusage measures the CPUs on which this process may run.
package cpuusage

import "time"

// Usage holds totals. Subtract two readings for rates.
type Usage struct {
	// CoreCount is the number of cores in the process's affinity mask.
	CoreCount int
	// IdleTime and StealTime are sums over those cores, in steps of 10 ms for each. The rest of the
	// elapsed time is work: of this process, of other processes, and of interrupts.
	IdleTime, StealTime time.Duration
	// InterruptTime is the cores' time in hardware and software interrupts, which process acknowledgements
	// and pacing timers. Most kernels sample it at their tick, and miss much of it on an idle core.
	InterruptTime time.Duration
	// ProcessTime is the process's CPU time, and RunQueueTime the time that its threads waited for a core.
	ProcessTime, RunQueueTime time.Duration
}
