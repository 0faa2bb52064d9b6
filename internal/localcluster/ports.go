package localcluster

import (
	"fmt"
	"math"
	"math/rand/v2"
	"net"
	"os"

	"github.com/segrelay/segrelay/internal/config"
)

const (
	firstReservablePort = 20000
	portBlockSize       = 64
)

// ReservePorts finds portCount consecutive free loopback ports. Until release is called,
// no other caller in any process receives them.
//
// The range is divided into blocks. A UDP socket on a block's first port is its lock,
// which the kernel releases if the process dies.
func ReservePorts(portCount int) (basePort int, release func(), err error) {
	blockCount := (portCount + portBlockSize - 1) / portBlockSize
	firstEphemeral, lastEphemeral := readEphemeralRange()
	for _, basePort = range listBasePorts(blockCount*portBlockSize, firstEphemeral, lastEphemeral) {
		if release, err = lockBlocks(basePort, blockCount); err != nil {
			continue
		}
		if checkPortsFree(basePort, portCount) == nil {
			return basePort, release, nil
		}
		release()
	}
	return 0, nil, fmt.Errorf("reserve ports: no %d consecutive free ports from %d to %d", portCount, firstReservablePort, math.MaxUint16)
}

// listBasePorts returns the block-aligned starts of portCount ports in random order. Ranges outside the
// ephemeral one come first, because an outgoing connection could take the port of a node that is restarting.
func listBasePorts(portCount, firstEphemeral, lastEphemeral int) []int {
	var outside, overlapping []int
	for _, index := range rand.Perm((math.MaxUint16 - firstReservablePort) / portBlockSize) {
		first := firstReservablePort + index*portBlockSize
		switch last := first + portCount - 1; {
		case last > math.MaxUint16:
		case last < firstEphemeral || first > lastEphemeral:
			outside = append(outside, first)
		default:
			overlapping = append(overlapping, first)
		}
	}
	return append(outside, overlapping...)
}

// readEphemeralRange returns Linux's setting, or else the IANA range that macOS uses.
func readEphemeralRange() (first, last int) {
	content, _ := os.ReadFile("/proc/sys/net/ipv4/ip_local_port_range") // A missing file fails the scan.
	if _, err := fmt.Sscan(string(content), &first, &last); err != nil {
		return 49152, math.MaxUint16
	}
	return first, last
}

func lockBlocks(basePort, blockCount int) (release func(), err error) {
	var locks []net.PacketConn
	release = func() {
		for _, lock := range locks {
			lock.Close()
		}
	}
	for index := range blockCount {
		lock, err := net.ListenPacket("udp", fmt.Sprintf("127.0.0.1:%d", basePort+index*portBlockSize))
		if err != nil {
			release()
			return nil, err
		}
		locks = append(locks, lock)
	}
	return release, nil
}

// checkPortsFree returns the error of the first of portCount loopback TCP ports that cannot be bound.
func checkPortsFree(basePort, portCount int) error {
	for port := basePort; port < basePort+portCount; port++ {
		listener, err := net.Listen("tcp", fmt.Sprintf("127.0.0.1:%d", port))
		if err != nil {
			return err
		}
		listener.Close()
	}
	return nil
}

// CheckClusterPorts verifies that every listener of settings, and spareCount loopback ports
// after the highest of them, can be bound. It returns the first spare port.
func CheckClusterPorts(settings *config.Cluster, spareCount int) (firstSparePort int, err error) {
	for _, node := range settings.Nodes {
		for _, address := range []string{node.Listen, node.PeerListen, node.AdminListen} {
			listener, err := net.Listen("tcp", address)
			if err != nil {
				return 0, fmt.Errorf("%s: %w", node.Name, err)
			}
			firstSparePort = max(firstSparePort, listener.Addr().(*net.TCPAddr).Port+1)
			listener.Close()
		}
	}
	return firstSparePort, checkPortsFree(firstSparePort, spareCount)
}
