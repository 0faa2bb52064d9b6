package silentedge

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/loadgen/encoder"
	"github.com/segrelay/segrelay/internal/loadgen/loadtest"
	"github.com/segrelay/segrelay/internal/loadgen/viewer"
	"github.com/segrelay/segrelay/internal/localcluster"
	"github.com/segrelay/segrelay/internal/neighbor"
	"github.com/segrelay/segrelay/internal/testutil"
	"github.com/segrelay/segrelay/internal/testutil/cluster"
	"github.com/segrelay/segrelay/internal/testutil/network"
	"github.com/segrelay/segrelay/internal/testutil/network/networktest"
)

const (
	streamName  = "final"
	movesMetric = "segrelay_floating_address_moves_total"
)

// pair is two edges that are neighbors. The faults hit the owner.
type pair struct {
	networktest.Rack
	t               *testing.T
	cluster         *localcluster.Cluster
	owner, neighbor *network.Machine
}

func runWithPair(t *testing.T, body func(p pair)) {
	networktest.RunWithRack(t, 2, func(rack networktest.Rack) {
		testCluster := rack.StartCluster(t, localcluster.Options{Sizes: config.TierSizes{Origins: 1}, Configure: func(settings *config.Cluster) {
			settings.Streams = []config.Stream{{Name: streamName, Prewarm: true}}
		}})
		body(pair{rack, t, testCluster, rack.Machines[0], rack.Machines[1]})
	})
}

// openConnections opens an idle connection to each floating address of machine, and requires that expectedEdge answers.
func (p pair) openConnections(machine *network.Machine, expectedEdge string) (connections []net.Conn) {
	p.t.Helper()
	for _, address := range machine.FloatingAddresses {
		connection := dialEdge(p.t, net.JoinHostPort(address, network.RackViewerPort))
		if actual, err := requestEdgeName(connection); actual != expectedEdge {
			p.t.Fatalf("expected %s to answer at %s, got %q and error %v", expectedEdge, address, actual, err)
		}
		connections = append(connections, connection)
	}
	time.Sleep(250*time.Millisecond + rand.N(200*time.Millisecond)) // After the delayed ACKs, at any phase of VRRP.
	return connections
}

// requireReset runs fault, and requires that it closes connections.
func (p pair) requireReset(connections []net.Conn, fault func() error) {
	p.t.Helper()
	faultTime := time.Now()
	testutil.Must(p.t, fault())
	requireClosed(p.t, faultTime, connections...)
}

func (p pair) waitForOwners() {
	p.t.Helper()
	testutil.Must(p.t, errors.Join(p.owner.WaitForAddresses(p.owner), p.neighbor.WaitForAddresses(p.neighbor)))
	for _, edge := range p.cluster.ListNodes(config.TierEdge) {
		cluster.WaitForMetric(p.t, waitTimeout, edge, "segrelay_neighbor_unreachable", func(value float64) bool { return value == 0 })
	}
}

// waitForTrackFile waits until the track file of the edge called name holds expected.
func (p pair) waitForTrackFile(name, expected string, timeout time.Duration) {
	p.t.Helper()
	testutil.WaitUntil(p.t, timeout, func() error {
		if content, err := os.ReadFile(filepath.Join(p.cluster.GetNode(name).DataDirectory, neighbor.TrackFileName)); string(content) != expected {
			return fmt.Errorf("expected %q in the track file of %s, got %q and error %v", expected, name, content, err)
		}
		return nil
	})
}

// waitUntilAvailable waits until the edge called name has its full priority, without which its keepalived rightly leaves
// the addresses to the other machine. An edge reports that only after an fsync, and not for 25 s after a pause of the machine.
func (p pair) waitUntilAvailable(name string) {
	p.t.Helper()
	p.waitForTrackFile(name, "0\n", time.Minute)
}

func TestConnectionsOfALostMachineAreResetAndItsNeighborServesItsAddresses(t *testing.T) {
	testutil.RunInParallel(t)
	runWithPair(t, func(p pair) {
		unaffected := p.openConnections(p.neighbor, "edge-2")
		p.requireReset(p.openConnections(p.owner, "edge-1"), func() error { return p.owner.SetCut(true) })
		unaffected = append(unaffected, p.openConnections(p.owner, "edge-2")...)

		// When the machine returns, it claims every address, but its edge has no media yet.
		p.waitForTrackFile("edge-1", "1\n", waitTimeout)
		p.waitUntilAvailable("edge-2")
		testutil.Must(t, errors.Join(p.owner.SetCut(false), p.owner.WaitForAddresses()))
		time.Sleep(2 * time.Second) // The probes of the returned machine end.
		for _, connection := range unaffected {
			if _, err := requestEdgeName(connection); err != nil {
				t.Errorf("expected the neighbor's connection on %s to stay open, got %v", connection.RemoteAddr(), err)
			}
		}
	})
}

func TestConnectionsAreResetWhenAnAddressLeavesAHealthyMachineAndReturns(t *testing.T) {
	testutil.RunInParallel(t)
	runWithPair(t, func(p pair) {
		for range testutil.SelectByMode(1, 10) {
			p.waitUntilAvailable("edge-1")
			p.requireReset(p.openConnections(p.owner, "edge-1"), func() error { return p.owner.SignalKeepalived(syscall.SIGSTOP) })
			p.waitUntilAvailable("edge-1")
			// The owner never loses the address, so only the neighbor sees this move.
			p.requireReset(p.openConnections(p.owner, "edge-2"), func() error { return p.owner.SignalKeepalived(syscall.SIGCONT) })
			p.waitForOwners()
		}
	})
}

func TestRestartedMachineTakesItsAddressesBack(t *testing.T) {
	testutil.RequireLongMode(t)
	runWithPair(t, func(p pair) {
		edge := p.cluster.GetNode("edge-1")
		p.requireReset(p.openConnections(p.owner, "edge-1"), func() error { return p.owner.SetCut(true) })
		edge.Kill()
		p.owner.StopKeepalived()
		testutil.Must(t, errors.Join(p.owner.SetCut(false), p.owner.StartKeepalived()))
		cluster.Restart(t, edge.Process)
		time.Sleep(20 * time.Second)
		connections := p.openConnections(p.owner, "edge-2")
		testutil.Must(t, p.owner.WaitForAddresses(p.owner))
		requireClosed(t, time.Now(), connections...)
		p.openConnections(p.owner, "edge-1")
	})
}

func TestNeighborTakesTheAddressesOfAnEdgeThatStaysStopped(t *testing.T) {
	testutil.RequireLongMode(t)
	runWithPair(t, func(p pair) {
		testutil.Must(t, errors.Join(p.cluster.GetNode("edge-1").Terminate(t.Context()), p.owner.WaitForAddresses()))
		p.openConnections(p.owner, "edge-2")
	})
}

// Each fault moves an address away from a healthy edge and back.
func TestFalseAlarmCostsViewersOnlyAReconnect(t *testing.T) {
	testutil.RunInParallel(t)
	runWithPair(t, func(p pair) {
		ingestURL := cluster.StartPublisher(t, p.cluster).URL + "/ingest"
		loadtest.StartEncoder(t, encoder.Options{URL: ingestURL, Streams: []string{streamName}, BitrateScale: 0.02, InitialSegments: 4})
		var joinURLs []string
		for _, edge := range p.cluster.ListNodes(config.TierEdge) {
			cluster.WaitForMetric(t, waitTimeout, edge, "segrelay_segments_stored_total", func(count float64) bool { return count >= 16 })
			joinURLs = append(joinURLs, edge.GetJoinURL(streamName))
		}
		viewerCount := testutil.SelectByMode(20, 1000)
		load := loadtest.StartPlaying(t, waitTimeout, viewer.Options{URLs: joinURLs, Viewers: viewerCount, SourceAddresses: network.ViewerAddresses})
		pauseKeepalived := func(isPaused bool) error {
			return p.owner.SignalKeepalived(map[bool]syscall.Signal{true: syscall.SIGSTOP, false: syscall.SIGCONT}[isPaused])
		}
		const moveCount = 4
		for _, setFault := range []func(bool) error{p.SetSplit, pauseKeepalived} {
			testutil.Must(t, errors.Join(setFault(true), p.neighbor.WaitForAddresses(p.owner, p.neighbor)))
			time.Sleep(testutil.SelectByMode(3*time.Second, 15*time.Second))
			testutil.Must(t, setFault(false))
			p.waitForOwners()
			time.Sleep(3 * time.Second)
		}
		report := load.Stop()
		t.Logf("result: %d viewers, %d errors, %d stalls, delay %v", viewerCount, report.Errors, report.Stalls, report.Delay)
		if report.Err() != nil || report.Stalls > 0 || report.Delay.Max() > 2*time.Second || report.Errors > int64(2*moveCount*viewerCount) {
			t.Errorf("expected no stall, a delay of at most 2 s, and at most one error per move at each of a viewer's two edges, got\n%v", report)
		}
	})
}

// A virtual machine on an overloaded host stops as a whole.
func TestMachineThatPausesRepeatedlyLeavesItsAddressesToItsNeighbor(t *testing.T) {
	testutil.RequireLongMode(t)
	runWithPair(t, func(p pair) {
		edge := p.cluster.GetNode("edge-1")
		edgePID, watchdogPID := edge.GetPID(), findWatchdog(t, edge, 0)
		for range 10 {
			for _, signal := range []syscall.Signal{syscall.SIGSTOP, syscall.SIGCONT} {
				testutil.Must(t, errors.Join(syscall.Kill(watchdogPID, signal), syscall.Kill(edgePID, signal), p.owner.SignalKeepalived(signal)))
				time.Sleep(time.Second)
			}
		}
		moveCount := cluster.ReadMetric(t, p.cluster.GetNode("edge-2"), movesMetric) / float64(len(p.owner.FloatingAddresses))
		t.Logf("result: 10 pauses moved each address %v times", moveCount)
		if moveCount > 3 || edge.GetPID() != edgePID {
			t.Errorf("expected at most 3 moves and no restart, got %v and\n%s", moveCount, edge.ReadLog())
		}
		p.waitForOwners()
	})
}

func TestBusyMachinesMoveNoAddress(t *testing.T) {
	testutil.RequireLongMode(t)
	runWithPair(t, func(p pair) {
		cpus, err := network.ListAllowedCPUs()
		testutil.Must(t, err)
		connections := p.openConnections(p.owner, "edge-1")
		for range 100 * len(cpus) {
			cluster.StartProgram(t, io.Discard, "sh", "-c", "sleep 2; exec timeout 30 sh -c 'while :; do :; done'")
		}
		time.Sleep(35 * time.Second)
		for _, edge := range p.cluster.ListNodes(config.TierEdge) {
			if moves := cluster.ReadMetric(t, edge, movesMetric); moves > 0 {
				t.Errorf("%s: expected no move, got %v", edge.Name, moves)
			}
		}
		for _, connection := range connections {
			if _, err := requestEdgeName(connection); err != nil {
				t.Errorf("expected the connection to %s to stay open, got %v", connection.RemoteAddr(), err)
			}
		}
	})
}
