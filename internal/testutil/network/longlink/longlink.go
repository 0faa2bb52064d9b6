// Package longlink emulates long links between the processes of a local cluster, for TCP and UDP alike. It needs a
// process that network.NewIsolatedCommand started.
//
// Each server has one line in each direction, which all connections to it share. It listens at a local address in
// 198.18.1.0/24, and is reached at the same host number in 198.18.2.0/24.
package longlink

import (
	"fmt"
	"net"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/testutil/network"
	"github.com/segrelay/segrelay/internal/testutil/packetline"
)

const (
	device                    = "longlink"
	localSubnet, remoteSubnet = "198.18.1.", "198.18.2."
	// clientHost is the host number of every client.
	clientHost = 254

	// The offsets in an IPv4 header without options.
	protocolOffset, sourceOffset, destinationOffset, headerSize = 9, 12, 16, 20
	plainIPv4Prefix, protocolUDP                                = 0x45, 17

	mtu, ethernetOverhead = 1500, 38
	tickInterval          = 250 * time.Microsecond
	// lateThreshold is the delay from which the emulator itself distorts a measurement.
	lateThreshold = 10 * time.Millisecond
)

// Counters are totals of all lines.
type Counters struct {
	// TCPBytes and UDPBytes were offered to the lines, headers included.
	TCPBytes, UDPBytes               int
	ForwardedCount, LateCount        int
	RandomLossCount, BufferLossCount int
}

// Emulator forwards packets until the process exits.
type Emulator struct {
	startedAt time.Time

	mu sync.Mutex
	// lines holds the lines to and from each server, by host number.
	lines        map[byte][2]*packetline.Line
	hosts        map[string]byte
	isUDPBlocked bool
	counters     Counters

	// Only the forwarding goroutine uses the remaining fields.
	scheduled   packetline.Queue
	freeBuffers [][]byte
}

// Start creates the device and its routes. A process has at most one Emulator.
func Start() (*Emulator, error) {
	if _, err := network.ApplyKernelSettings("net.ipv4.tcp_no_metrics_save = 1"); err != nil {
		return nil, err
	}
	tunnel, err := openTunnel(device)
	if err != nil {
		return nil, fmt.Errorf("open TUN device %s: %w", device, err)
	}
	script := fmt.Sprintf(`ip link set %[1]s mtu %[2]d txqueuelen 20000 up
		ip address add %[3]s%[5]d dev %[1]s
		ip route add local %[3]s0/24 dev %[1]s
		ip route add %[4]s0/24 dev %[1]s src %[3]s%[5]d`, device, mtu, localSubnet, remoteSubnet, clientHost)
	if err := network.RunCommand("sh", "-ec", script); err != nil {
		return nil, err
	}
	e := &Emulator{startedAt: time.Now(), lines: map[byte][2]*packetline.Line{}, hosts: map[string]byte{}}
	go e.forwardPackets(tunnel)
	return e, nil
}

// SetProfile sets both lines of the server called name. It returns the host at which that listens, and the one at which it is reached.
func (e *Emulator) SetProfile(name string, profile packetline.Profile) (listenHost, publicHost string) {
	e.mu.Lock()
	defer e.mu.Unlock()
	host, isKnown := e.hosts[name]
	if !isKnown {
		host = byte(len(e.hosts) + 1)
		seed := uint64(os.Getpid())<<16 | uint64(host)<<1
		e.hosts[name], e.lines[host] = host, [2]*packetline.Line{packetline.New(profile, seed), packetline.New(profile, seed+1)}
	}
	for _, line := range e.lines[host] {
		line.Profile = profile
	}
	return fmt.Sprint(localSubnet, host), fmt.Sprint(remoteSubnet, host)
}

// AttachNode puts the peer port of node behind lines with profile.
func (e *Emulator) AttachNode(node *config.Node, profile packetline.Profile) {
	listenHost, publicHost := e.SetProfile(node.Name, profile)
	_, port, _ := net.SplitHostPort(node.PeerListen)
	node.PeerListen, node.PeerAddress = net.JoinHostPort(listenHost, port), net.JoinHostPort(publicHost, port)
}

// SetUDPBlocked makes every line drop all UDP packets, as a firewall does, or ends that.
func (e *Emulator) SetUDPBlocked(isBlocked bool) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.isUDPBlocked = isBlocked
}

// TakeCounters returns the totals since its last call.
func (e *Emulator) TakeCounters() (taken Counters) {
	e.mu.Lock()
	defer e.mu.Unlock()
	taken, e.counters = e.counters, Counters{}
	for _, pair := range e.lines {
		for _, line := range pair {
			taken.RandomLossCount, taken.BufferLossCount = taken.RandomLossCount+line.LostCount, taken.BufferLossCount+line.OverflowCount
			line.LostCount, line.OverflowCount = 0, 0
		}
	}
	return taken
}

func (e *Emulator) forwardPackets(device tunnel) {
	const maxBatchLength = 256
	for buffer := make([]byte, mtu); ; {
		readCount := 0
		for ; readCount < maxBatchLength; readCount++ {
			size := device.readPacket(buffer)
			if size < headerSize {
				break
			}
			e.schedulePacket(buffer[:size])
		}
		now, counters := time.Since(e.startedAt), Counters{}
		for due := range e.scheduled.TakeArrived(now) {
			counters.ForwardedCount++
			device.writePacket(due.Data)
			if e.freeBuffers = append(e.freeBuffers, due.Data); now-due.ArrivesAt > lateThreshold {
				counters.LateCount++
			}
		}
		e.mu.Lock()
		e.counters.ForwardedCount += counters.ForwardedCount
		e.counters.LateCount += counters.LateCount
		e.mu.Unlock()
		if readCount < maxBatchLength {
			sleepThread(tickInterval)
		}
	}
}

// schedulePacket exchanges the subnets of packet's source and destination, which changes no checksum.
func (e *Emulator) schedulePacket(packet []byte) {
	e.mu.Lock()
	defer e.mu.Unlock()
	source, destination := packet[sourceOffset:], packet[destinationOffset:]
	line := e.lines[destination[3]][0]
	if destination[3] == clientHost {
		line = e.lines[source[3]][1]
	}
	isUDP := packet[protocolOffset] == protocolUDP
	if packet[0] != plainIPv4Prefix || line == nil || isUDP && e.isUDPBlocked {
		return
	}
	if isUDP {
		e.counters.UDPBytes += len(packet)
	} else {
		e.counters.TCPBytes += len(packet)
	}
	arrivesAt, isDelivered := line.Transmit(len(packet)+ethernetOverhead, time.Since(e.startedAt))
	if !isDelivered {
		return
	}
	source[2], destination[2] = destination[2], source[2]
	var buffer []byte
	if last := len(e.freeBuffers) - 1; last >= 0 {
		buffer, e.freeBuffers = e.freeBuffers[last][:0], e.freeBuffers[:last]
	}
	e.scheduled.Add(append(slices.Grow(buffer, mtu), packet...), arrivesAt)
}
