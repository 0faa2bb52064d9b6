package networktest

import (
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/loadgen/encoder"
	"github.com/segrelay/segrelay/internal/loadgen/loadtest"
	"github.com/segrelay/segrelay/internal/loadgen/viewer"
	"github.com/segrelay/segrelay/internal/localcluster"
	"github.com/segrelay/segrelay/internal/testutil"
	"github.com/segrelay/segrelay/internal/testutil/cluster"
	"github.com/segrelay/segrelay/internal/testutil/network"
)

// timeDownload returns the durations of a connection setup and of a transfer of byteCount bytes
// from edge over line number lineIndex, which is below 256.
func timeDownload(t *testing.T, edge *network.Edge, lineIndex, byteCount int) (setup, transfer time.Duration) {
	t.Helper()
	listener, err := net.Listen("tcp", edge.Address+":0")
	testutil.Must(t, err)
	defer listener.Close()
	go func() {
		if connection, err := listener.Accept(); err == nil {
			connection.Write(make([]byte, byteCount))
			connection.Close()
		}
	}()
	source := network.ViewerAddresses.Addr().AsSlice()
	source[3] = byte(lineIndex)
	dialer, start := net.Dialer{LocalAddr: &net.TCPAddr{IP: source}, Timeout: 10 * time.Second}, time.Now()
	connection, err := dialer.Dial("tcp", listener.Addr().String())
	testutil.Must(t, err)
	defer connection.Close()
	setup = time.Since(start)
	if actual, err := io.Copy(io.Discard, connection); err != nil || actual != int64(byteCount) {
		t.Fatalf("expected %d bytes, got %d, error %v", byteCount, actual, err)
	}
	return setup, time.Since(start)
}

func TestEachAddressHasItsOwnLine(t *testing.T) {
	lines := network.HouseholdLines
	lines.LossProbability = 0.01
	Run(t, network.Options{Lines: lines}, func(path *network.Path) {
		const byteCount = 1_000_000
		for index := range 4 {
			line := lines.DrawLine(index)
			setup, transfer := timeDownload(t, path.Edges[0], index, byteCount)
			if t.Logf("%+v: setup %v, transfer %v", line, setup, transfer); setup < line.RoundTrip-time.Millisecond || 8*byteCount/transfer.Seconds() > line.BitsPerSecond {
				t.Errorf("line %d was faster than its parameters", index)
			}
		}
		counters, err := path.ReadCounters()
		if err != nil || counters.DownstreamPackets < 4*byteCount/1500 || counters.DroppedPackets == 0 {
			t.Errorf("expected 1,500-byte packets and some loss, got %+v, error %v", counters, err)
		}
	})
}

func TestViewerAcknowledgesEverySecondPacket(t *testing.T) {
	lines := network.HouseholdLines
	lines.LossProbability, lines.IsUniform, lines.AcknowledgesPairs = 0, true, true
	Run(t, network.Options{Lines: lines}, func(path *network.Path) {
		// The whole transfer fits in the line's buffer, because an acknowledgement that reports a loss is not multiplied.
		const byteCount, expected = 400_000, 400_000 / (2 * 1448)
		timeDownload(t, path.Edges[0], 1, byteCount)
		testutil.WaitUntil(t, 10*time.Second, func() error {
			output, err := os.ReadFile("/sys/class/net/edge1/statistics/rx_packets")
			testutil.Must(t, err)
			if actual, _ := strconv.Atoi(strings.TrimSpace(string(output))); actual < expected || actual > 2*expected {
				return fmt.Errorf("expected %d to %d acknowledgements, got %d", expected, 2*expected, actual)
			}
			return nil
		})
	})
}

func TestLinkRateChangesDuringARun(t *testing.T) {
	Run(t, network.Options{Edges: make([]network.EdgeOptions, 2)}, func(path *network.Path) {
		// The token bucket passes 140 kB at once, and the rest takes 2.08 s.
		isLimited := func(edge *network.Edge) bool {
			_, transfer := timeDownload(t, edge, 1, 400_000)
			return transfer > 2*time.Second
		}
		testutil.Must(t, path.Edges[0].SetLinkRate(1e9))
		testutil.Must(t, path.Edges[0].SetLinkRate(1e6))
		if !isLimited(path.Edges[0]) || isLimited(path.Edges[1]) {
			t.Error("expected a limit on the first edge only")
		}
		if testutil.Must(t, path.Edges[0].SetLinkRate(0)); isLimited(path.Edges[0]) {
			t.Error("expected no limit after its removal")
		}
	})
}

func TestCPUShareLimitsAProcessAndIsNotItsCost(t *testing.T) {
	Run(t, network.Options{Edges: []network.EdgeOptions{{CPUCount: 1, CPUShare: 0.8}}}, func(path *network.Path) {
		edge := path.Edges[0]
		testutil.Must(t, edge.SetCPUShare(0.3))
		start := time.Now()
		before, err := edge.ReadBusyTime()
		testutil.Must(t, err)
		stolenBefore, err := edge.CPUs.ReadStolenTime()
		testutil.Must(t, err)
		busyLoop := exec.Command("timeout", "1", "taskset", "-c", edge.CPUs.String(), "sh", "-c", "while :; do :; done")
		_ = busyLoop.Run() // The timeout is its only exit.
		after, err := edge.ReadBusyTime()
		testutil.Must(t, err)
		stolenAfter, err := edge.CPUs.ReadStolenTime()
		testutil.Must(t, err)
		processTime, elapsedSeconds := busyLoop.ProcessState.UserTime(), time.Since(start).Seconds()
		busyShare, stolenShare := (after-before).Seconds()/elapsedSeconds, (stolenAfter-stolenBefore).Seconds()/elapsedSeconds
		t.Logf("process time %v, busy share %.2f, stolen share %.2f", processTime, busyShare, stolenShare)
		// ReadBusyTime subtracts all steal time, including that within the throttle's share.
		if processTime > 500*time.Millisecond || busyShare+stolenShare < 0.1 || busyShare > 0.5 {
			t.Error("expected about 300 ms and 0.3")
		}
	})
}

func TestNamespaceIsReusableAndMachineSettingsStayUnchanged(t *testing.T) {
	if !network.IsIsolated() {
		if _, err := network.ApplyKernelSettings(""); err == nil {
			t.Error("expected an error outside a namespace")
		}
		runInNamespace(t)
		return
	}
	skippedKeys, err := network.ApplyKernelSettings("# a = b\r\nnet.core.somaxconn = 777\r\n\nvm.absent_key = 1\nnet.absent_key = 1")
	output, _ := exec.Command("cat", "/proc/sys/net/core/somaxconn").Output()
	if err != nil || fmt.Sprint(skippedKeys) != "[vm.absent_key net.absent_key]" || strings.TrimSpace(string(output)) != "777" {
		t.Errorf("got skipped keys %v, somaxconn %q, error %v", skippedKeys, output, err)
	}
	for range 2 {
		path, err := network.Start(network.Options{})
		testutil.Must(t, err)
		if setup, _ := timeDownload(t, path.Edges[0], 0, 1); setup < path.Lines.DrawLine(0).RoundTrip/2 {
			t.Errorf("a connection setup of %v bypassed the emulator", setup)
		}
		testutil.Must(t, path.Close())
	}
}

func TestViewersPlayAndFailOverOnTheHouseholdPath(t *testing.T) {
	Run(t, network.Options{Edges: []network.EdgeOptions{{CPUCount: 1}, {LinkBitsPerSecond: 100e6}}}, func(path *network.Path) {
		testCluster := CreateCluster(t, path, localcluster.Options{Configure: func(settings *config.Cluster) {
			settings.Streams = []config.Stream{{Name: "final", Prewarm: true}}
		}})
		testutil.Must(t, testCluster.StartNodes(t.Context()))
		loadtest.StartEncoder(t, encoder.Options{
			URL: cluster.StartPublisher(t, testCluster).URL + "/ingest", Streams: []string{"final"}, BitrateScale: 0.2, InitialSegments: 4, SeparateAudio: true,
		})
		edge := testCluster.GetNode("edge-1")
		cluster.WaitForMetric(t, time.Minute, edge, "segrelay_segments_stored_total", func(count float64) bool { return count >= 25 })
		load := loadtest.StartPlaying(t, time.Minute, ConfigureViewers(viewer.Options{URLs: []string{edge.GetJoinURL("final")}, Viewers: 10, Adaptive: true}))
		edge.Kill()
		expected := load.Progress().Segments + 120
		testutil.WaitUntil(t, time.Minute, func() error {
			if progress := load.Progress(); progress.Segments < expected {
				return fmt.Errorf("expected %d segments, got %+v", expected, progress)
			}
			return nil
		})
		result := load.Stop()
		counters, err := path.ReadCounters()
		if t.Logf("%+v\n%v", counters, result); err != nil || result.Err() != nil || result.Switches == 0 || !load.ListSessions()[0].IsDisplaced() || counters.DownstreamPackets < result.Bytes/1500 {
			t.Errorf("expected switches, a move, every byte through the emulator and no violation; error %v", err)
		}
	})
}
