package silentedge

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/localcluster"
	"github.com/segrelay/segrelay/internal/testutil"
	"github.com/segrelay/segrelay/internal/testutil/cluster"
	"github.com/segrelay/segrelay/internal/testutil/network"
)

const waitTimeout = 30 * time.Second

// maxSilence is the target in the long mode. The default mode allows more for a busy machine, but less than
// any player's timeout.
var maxSilence = testutil.SelectByMode(3*time.Second, time.Second)

// openIdleConnection returns a connection that the edge at address has answered, and that then carries no packet.
func openIdleConnection(t *testing.T, address string) net.Conn {
	t.Helper()
	connection, err := (&net.Dialer{KeepAlive: -1, Timeout: waitTimeout}).Dial("tcp", address)
	testutil.Must(t, err)
	t.Cleanup(func() { connection.Close() })
	testutil.Must(t, connection.SetDeadline(time.Now().Add(waitTimeout)))
	_, err = io.WriteString(connection, "HEAD /livez HTTP/1.1\r\nHost: edge\r\n\r\n")
	testutil.Must(t, err)
	_, err = connection.Read(make([]byte, 4096))
	testutil.Must(t, err)
	return connection
}

// requireClosed fails the test unless each of connections is closed or reset within maxSilence of faultTime.
func requireClosed(t *testing.T, faultTime time.Time, connections ...net.Conn) {
	t.Helper()
	for index, connection := range connections {
		testutil.Must(t, connection.SetDeadline(faultTime.Add(maxSilence)))
		if _, err := connection.Read(make([]byte, 1)); err != io.EOF && !errors.Is(err, syscall.ECONNRESET) {
			t.Fatalf("connection %d of %d: expected a close within %v, got %v", index, len(connections), maxSilence, err)
		}
	}
	t.Logf("result: %d connections closed after %v", len(connections), time.Since(faultTime).Round(time.Millisecond))
}

func startSupervisedEdge(t *testing.T) *localcluster.Node {
	return cluster.Start(t, localcluster.Options{Sizes: config.TierSizes{Origins: 1, Edges: 1}}).GetNode("edge-1")
}

func TestHungEdgeClosesItsConnectionsAndRestarts(t *testing.T) {
	testutil.RunInParallel(t)
	edge := startSupervisedEdge(t)
	for range testutil.SelectByMode(2, 20) {
		connection := openIdleConnection(t, edge.Listen)
		time.Sleep(rand.N(250 * time.Millisecond))
		hangTime := time.Now()
		testutil.Must(t, syscall.Kill(edge.GetPID(), syscall.SIGSTOP))
		requireClosed(t, hangTime, connection)
		if _, err := net.Dial("tcp", edge.Listen); !errors.Is(err, syscall.ECONNREFUSED) {
			t.Fatalf("expected a new connection to be refused, got %v", err)
		}
		testutil.Must(t, edge.WaitUntilReady(t.Context()))
	}
	if log := edge.ReadLog(); !strings.Contains(log, "the watchdog killed the edge") {
		t.Errorf("expected the cause in the log, got\n%s", log)
	}
}

// findWatchdog returns the ID of the child process of edge, once it is not excludedPID.
func findWatchdog(t *testing.T, edge *localcluster.Node, excludedPID int) (pid int) {
	testutil.WaitUntil(t, waitTimeout, func() error {
		threads, err := os.ReadDir(fmt.Sprintf("/proc/%d/task", edge.GetPID()))
		for _, thread := range threads {
			children, _ := os.ReadFile(fmt.Sprintf("/proc/%d/task/%s/children", edge.GetPID(), thread.Name()))
			if pid, _ = strconv.Atoi(strings.TrimSpace(string(children))); pid != 0 && pid != excludedPID {
				return nil
			}
		}
		return errors.Join(err, fmt.Errorf("expected a child process of %s other than %d", edge.Name, excludedPID))
	})
	return pid
}

func TestEdgeSurvivesAPauseOfTheWholeMachineAndTheLossOfItsWatchdog(t *testing.T) {
	testutil.RunInParallel(t)
	edge := startSupervisedEdge(t)
	edgePID, watchdogPID := edge.GetPID(), findWatchdog(t, edge, 0)
	testutil.Must(t, errors.Join(syscall.Kill(watchdogPID, syscall.SIGSTOP), syscall.Kill(edgePID, syscall.SIGSTOP)))
	time.Sleep(2 * time.Second)
	testutil.Must(t, errors.Join(syscall.Kill(watchdogPID, syscall.SIGCONT), syscall.Kill(edgePID, syscall.SIGCONT)))
	time.Sleep(time.Second)
	if edge.GetPID() != edgePID {
		t.Fatalf("expected the edge to survive, got\n%s", edge.ReadLog())
	}

	testutil.Must(t, syscall.Kill(watchdogPID, syscall.SIGKILL))
	findWatchdog(t, edge, watchdogPID)
	connection, hangTime := openIdleConnection(t, edge.Listen), time.Now()
	testutil.Must(t, edge.Pause())
	requireClosed(t, hangTime, connection)
}

// The edge gets the lowest scheduling class on one CPU that other processes fill, while its watchdog runs normally.
func TestEdgeThatWaitsForACPUIsNotKilled(t *testing.T) {
	testutil.RequireLongMode(t)
	edge := startSupervisedEdge(t)
	cpus, err := network.ListAllowedCPUs()
	testutil.Must(t, err)
	edgePID, cpu := edge.GetPID(), strconv.Itoa(cpus[0])
	findWatchdog(t, edge, 0)
	connection := openIdleConnection(t, edge.Listen)
	testutil.Must(t, network.RunCommand("taskset", "--all-tasks", "--cpu-list", "--pid", cpu, strconv.Itoa(edgePID)))
	testutil.Must(t, network.RunCommand("chrt", "--all-tasks", "--idle", "--pid", "0", strconv.Itoa(edgePID)))
	for range 4 {
		cluster.StartProgram(t, io.Discard, "taskset", "--cpu-list", cpu, "sh", "-c", "while :; do :; done")
	}
	var maxDelay time.Duration
	for end := time.Now().Add(30 * time.Second); time.Now().Before(end); {
		requestTime := time.Now()
		testutil.Must(t, connection.SetDeadline(requestTime.Add(waitTimeout)))
		_, writeError := io.WriteString(connection, "HEAD /livez HTTP/1.1\r\nHost: edge\r\n\r\n")
		if _, err := connection.Read(make([]byte, 4096)); err != nil || writeError != nil {
			t.Fatalf("expected the edge to survive, got %v\n%s", errors.Join(writeError, err), edge.ReadLog())
		}
		maxDelay = max(maxDelay, time.Since(requestTime))
	}
	t.Logf("result: the slowest response took %v", maxDelay.Round(time.Millisecond))
	if maxDelay < time.Second {
		t.Errorf("expected the competing processes to delay a response by 1 s, got %v", maxDelay)
	}
}
