package localcluster

import (
	"fmt"
	"math/rand/v2"
	"net"

	"github.com/segrelay/segrelay/internal/config"
)

// The reservable ports lie below the ephemeral range of Linux and macOS,
// so an outgoing connection cannot take the port of a node that is restarting.
const (
	firstReservablePort = 20000
	lastReservablePort  = 32767
	portBlockSize       = 64
)

// ReservePorts finds portCount consecutive free loopback ports. Until release is called,
// no other caller in any process receives them.
//
// The range is divided into blocks. A UDP socket on a block's first port is its lock,
// which the kernel releases if the process dies.
func ReservePorts(portCount int) (basePort int, release func(), err error) {
	blockCount := (portCount + portBlockSize - 1) / portBlockSize
	startCount := (lastReservablePort+1-firstReservablePort)/portBlockSize - blockCount + 1
	for _, start := range rand.Perm(max(startCount, 0)) {
		basePort = firstReservablePort + start*portBlockSize
		if release, err = lockBlocks(basePort, blockCount); err != nil {
			continue
		}
		if checkPortsFree(basePort, portCount) == nil {
			return basePort, release, nil
		}
		release()
	}
	return 0, nil, fmt.Errorf("reserve ports: no %d consecutive free ports from %d to %d", portCount, firstReservablePort, lastReservablePort)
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
