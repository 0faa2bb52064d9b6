package network

import (
	"cmp"
	"errors"
	"fmt"
	"sync"
	"time"
)

const (
	defaultLinkQueueLimit = 50 * time.Millisecond
	// The token bucket holds linkBurstDuration of traffic, and at least two offloaded bursts.
	linkBurstDuration = 2 * time.Millisecond
	minLinkBurstSize  = 140_000
)

// EdgeOptions describes the machine of one edge.
type EdgeOptions struct {
	// CPUs run the edge and its network interrupts. If it is empty, Start takes CPUCount CPUs from
	// Options.CPUs. With neither, the edge shares the CPUs of all other processes.
	CPUs     CPUSet
	CPUCount int
	// CPUShare and LinkBitsPerSecond are the initial values of SetCPUShare and SetLinkRate. Zero is unlimited.
	CPUShare          float64
	LinkBitsPerSecond float64
	// LinkQueueLimit is the depth of the drop-tail queue of a rate-limited link. Zero is 50 ms.
	LinkQueueLimit time.Duration
	// HasConstantSpeed makes a CPUShare below 1 a fixed rate of work: the share follows changes of the CPUs' own speed.
	HasConstantSpeed bool
}

// Edge is the machine of one edge: an address, a link and CPUs. It is safe for concurrent use.
type Edge struct {
	// Address is the IP address on which the edge must listen for viewers.
	Address string
	// CPUs is empty unless the edge has CPUs of its own. Start its process under CPUs.BuildPrefix.
	CPUs CPUSet

	path             *Path
	device           string
	hasConstantSpeed bool
	linkQueueLimit   time.Duration

	mutex    sync.Mutex
	throttle *subprocess
	// earlierCounters covers the earlier throttles.
	earlierCounters throttleCounters
}

// configureMachine routes the edge's packets to its device with routing table tableID, and applies options.
func (e *Edge) configureMachine(tableID int, options EdgeOptions) error {
	err := runScript(`ip address add %[1]s dev %[2]s
		tc qdisc add dev %[2]s root noqueue
		ip link set %[2]s txqueuelen %[3]d up
		ip route add default dev %[2]s table %[4]d
		ip rule add priority %[5]d iif lo from %[1]s to %[6]s table %[4]d`,
		e.Address, e.device, deviceQueueLength, tableID, rulePriority, ViewerAddresses)
	if err == nil && len(e.CPUs) > 0 {
		// Receive packet steering charges acknowledgements, and the transmissions that they trigger, to e.CPUs.
		err = runScript(`for file in /sys/class/net/%s/queues/rx-*/rps_cpus; do echo %s >$file; done`, e.device, e.CPUs.formatMask())
	}
	if err != nil {
		return err
	}
	e.hasConstantSpeed, e.linkQueueLimit = options.HasConstantSpeed, cmp.Or(options.LinkQueueLimit, defaultLinkQueueLimit)
	return errors.Join(e.SetLinkRate(options.LinkBitsPerSecond), e.SetCPUShare(cmp.Or(options.CPUShare, 1)))
}

// SetLinkRate limits what the edge sends to viewers, IP headers included. Zero removes the limit.
func (e *Edge) SetLinkRate(bitsPerSecond float64) error {
	if bitsPerSecond == 0 {
		return runScript("tc qdisc replace dev %s root handle 2: noqueue", e.device)
	}
	return runScript("tc qdisc replace dev %s root handle 1: tbf rate %.0fbit burst %.0f latency %dus",
		e.device, bitsPerSecond, max(bitsPerSecond/8*linkBurstDuration.Seconds(), minLinkBurstSize), e.linkQueueLimit.Microseconds())
}

// DropPackets discards everything that the edge sends to viewers, until the next SetLinkRate.
func (e *Edge) DropPackets() error {
	return runScript("tc qdisc replace dev %s root handle 3: pfifo limit 0", e.device)
}

// SetCPUShare leaves the edge share of the time of each of its CPUs, as a competing process would.
func (e *Edge) SetCPUShare(share float64) error {
	const minShare = 0.05 // The kernel reserves this much for processes that are not real-time.
	if !(share >= minShare && share <= 1) || share < 1 && len(e.CPUs) == 0 {
		return fmt.Errorf("share %v of %d CPUs: expected %v to 1 of at least one CPU", share, len(e.CPUs), minShare)
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	counters, err := e.readThrottleCounters()
	e.throttle.kill()
	e.throttle, e.earlierCounters = nil, counters
	if err == nil && share < 1 {
		e.throttle, err = startSubprocess(e.path.buildSubprocessPrefix(), task{CPUs: e.CPUs, CPUShare: share, HasConstantSpeed: e.hasConstantSpeed, ReferenceTime: counters.ReferenceTime})
	}
	return err
}

// readThrottleCounters returns the counters of all throttles so far. The caller holds e.mutex.
func (e *Edge) readThrottleCounters() (counters throttleCounters, err error) {
	if e.throttle == nil {
		return e.earlierCounters, nil
	}
	err = e.throttle.readCounters(&counters)
	counters.WithheldTime += e.earlierCounters.WithheldTime
	return counters, err
}

// ReadBusyTime returns the edge's cost: CPUs.ReadBusyTime, less the time that SetCPUShare withheld.
func (e *Edge) ReadBusyTime() (time.Duration, error) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	counters, throttleErr := e.readThrottleCounters()
	busyTime, err := e.CPUs.ReadBusyTime()
	return busyTime - counters.WithheldTime, errors.Join(throttleErr, err)
}
