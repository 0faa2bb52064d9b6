// Package network provides the household path for tests and benchmarks: every viewer reaches the
// edges over a line with its own round-trip time, rate, buffer and loss.
//
// A Path occupies the network namespace of a process that NewIsolatedCommand started. All traffic
// to an Edge's address crosses the emulator, and loopback traffic does not. A socket's source
// address in ViewerAddresses selects its line. Sockets without one share the median line.
package network

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"github.com/segrelay/segrelay/internal/testutil/network/emulator"
)

// The audiences. Their values are plausible choices, not survey data.
var (
	HouseholdLines = emulator.Profile{MedianRoundTrip: 30 * time.Millisecond, MedianBitsPerSecond: 80e6, MinimumBitsPerSecond: 20e6, LossProbability: 0.0005}
	HarshLines     = emulator.Profile{MedianRoundTrip: 60 * time.Millisecond, MedianBitsPerSecond: 25e6, MinimumBitsPerSecond: 8e6, LossProbability: 0.005}
)

// ViewerAddresses has one address per line, in order. RFC 2544 reserves 198.18.0.0/15 for benchmarks.
var ViewerAddresses = netip.MustParsePrefix("198.19.0.0/16")

const (
	edgeSubnet   = "198.18.0."
	viewerDevice = "viewers"
	// deviceQueueLength is the number of bursts that can wait for the emulator in one TUN queue. The devices have no qdisc,
	// because the default one allocates that length for each of 256 queues, and holds the routing lock of all namespaces for 0.4 s.
	deviceQueueLength = 20000
	// rulePriority marks the routing rules of a Path, which precede the lookup of local addresses.
	rulePriority = 1
	// viewerTableID is the viewers' routing table. The edges' tables follow it.
	viewerTableID = 1000
)

// namespaceSettings lets packets from local addresses arrive on the TUN devices, and keeps the
// TCP estimates of one run from the next.
const namespaceSettings = `
	net.ipv4.conf.all.accept_local = 1
	net.ipv4.conf.all.rp_filter = 0
	net.ipv4.conf.default.rp_filter = 0
	net.ipv4.tcp_no_metrics_save = 1`

// Options describes a Path.
type Options struct {
	// Lines defaults to HouseholdLines.
	Lines emulator.Profile
	// Edges defaults to one edge without limits.
	Edges []EdgeOptions
	// CPUs are divided between the edges and all other processes. The default is ListAllowedCPUs.
	CPUs CPUSet
}

// Path is a running emulator with its edges' machines.
type Path struct {
	// Lines.DrawLine(index) describes the line of address number index in ViewerAddresses.
	Lines emulator.Profile
	Edges []*Edge
	// SharedCPUs belong to no edge. They run the emulator, this process and its children.
	SharedCPUs CPUSet

	emulator *subprocess
}

// Start creates a Path and pins this process to its SharedCPUs. A process has at most one open Path.
func Start(options Options) (*Path, error) {
	_, err := ApplyKernelSettings(namespaceSettings)
	if err == nil && len(options.CPUs) == 0 {
		options.CPUs, err = ListAllowedCPUs()
	}
	if err != nil {
		return nil, err
	}
	if len(options.Edges) == 0 {
		options.Edges = []EdgeOptions{{}}
	}
	p := &Path{Lines: cmp.Or(options.Lines, HouseholdLines), SharedCPUs: slices.Clone(options.CPUs)}
	devices := []string{viewerDevice}
	for index, edgeOptions := range options.Edges {
		edge := &Edge{Address: fmt.Sprint(edgeSubnet, index+1), path: p, device: fmt.Sprint("edge", index+1)}
		if edge.CPUs, err = p.reserveCPUs(edgeOptions); err != nil {
			return nil, err
		}
		p.Edges, devices = append(p.Edges, edge), append(devices, edge.device)
	}
	if p.emulator, err = startSubprocess(p.buildSubprocessPrefix(), task{Lines: p.Lines, Devices: devices}); err != nil {
		return nil, err
	}
	err = errors.Join(p.SharedCPUs.PinSelf(), routeViewers())
	for index, edge := range p.Edges {
		err = errors.Join(err, edge.configureMachine(viewerTableID+1+index, options.Edges[index]))
	}
	if err != nil {
		return nil, errors.Join(err, p.Close())
	}
	return p, nil
}

// reserveCPUs removes the CPUs of an edge from p.SharedCPUs and returns them.
func (p *Path) reserveCPUs(options EdgeOptions) (CPUSet, error) {
	cpus := options.CPUs
	if count := cmp.Or(len(cpus), options.CPUCount); count >= len(p.SharedCPUs) {
		return nil, fmt.Errorf("an edge with %d CPUs: expected fewer than the %d available", count, len(p.SharedCPUs))
	} else if len(cpus) == 0 && count > 0 {
		// The first CPU handles device interrupts. A random offset separates simultaneous Paths.
		offset := 1 + rand.IntN(len(p.SharedCPUs)-count)
		cpus = slices.Clone(p.SharedCPUs[offset : offset+count])
	}
	p.SharedCPUs = slices.DeleteFunc(p.SharedCPUs, func(cpu int) bool { return slices.Contains(cpus, cpu) })
	return cpus, nil
}

// buildSubprocessPrefix gives a subprocess priority over the viewers, whose CPUs it shares.
func (p *Path) buildSubprocessPrefix() []string {
	return append(p.SharedCPUs.BuildPrefix(), "nice", "-n", "-20")
}

// routeViewers sends locally generated ("iif lo") packets for the edges to viewerDevice. Their
// destination is local too, so the rule for local addresses moves behind rulePriority.
func routeViewers() error {
	return runScript(`ip rule add priority $((%[1]d + 1)) table local
		ip rule delete priority 0 table local
		tc qdisc add dev %[2]s root noqueue
		ip link set %[2]s txqueuelen %[3]d up
		ip route add local %[4]s dev %[2]s
		ip address add %[5]s dev %[2]s
		ip route add default dev %[2]s src %[5]s table %[6]d
		ip rule add priority %[1]d iif lo to %[7]s0/24 table %[6]d`,
		rulePriority, viewerDevice, deviceQueueLength, ViewerAddresses, getLineAddress(emulator.MedianLineIndex), viewerTableID, edgeSubnet)
}

// ReadCounters returns the emulator's totals. Their CheckTiming tells whether a measurement is valid.
func (p *Path) ReadCounters() (counters emulator.Counters, err error) {
	err = p.emulator.readCounters(&counters)
	return counters, err
}

// Close stops the subprocesses and removes the devices and routes.
func (p *Path) Close() (err error) {
	for _, edge := range p.Edges {
		err = errors.Join(err, edge.SetCPUShare(1))
	}
	p.emulator.kill()
	return errors.Join(err, runScript(`ip rule add priority 0 table local
		ip rule flush priority %[1]d
		ip rule delete priority $((%[1]d + 1))`, rulePriority))
}
