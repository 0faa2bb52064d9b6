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

// openIdleConnection returns a connection that the edge at address has answered.
func openIdleConnection(t *testing.T, address string) net.Conn {
	t.Helper()
	connection := dialEdge(t, address)
	_, err := requestEdgeName(connection)
	testutil.Must(t, err)
	return connection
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
		time.Sleep(100 * time.Millisecond) // SIGSTOP is asynchronous.
		join := dialEdge(t, edge.Listen)   // The kernel accepts it, and the edge never does.
		_, err := io.WriteString(join, "GET /join/final.m3u8 HTTP/1.1\r\nHost: edge\r\n\r\n")
		testutil.Must(t, err)
		requireClosed(t, hangTime, connection, join)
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
		if _, err := requestEdgeName(connection); err != nil {
			t.Fatalf("expected the edge to survive, got %v\n%s", err, edge.ReadLog())
		}
		maxDelay = max(maxDelay, time.Since(requestTime))
	}
	t.Logf("result: the slowest response took %v", maxDelay.Round(time.Millisecond))
	if maxDelay < time.Second {
		t.Errorf("expected the competing processes to delay a response by 1 s, got %v", maxDelay)
	}
}
