package watchdog

import (
	"bufio"
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/exec"
	"strconv"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/testutil"
)

// TestMain lets the test binary act as an edge and as its watchdog.
func TestMain(m *testing.M) {
	switch os.Args[len(os.Args)-1] {
	case "edge":
		runEdge()
	case "watchdog":
		if pid, _ := strconv.Atoi(os.Args[1]); WaitForHang(pid, os.Stdin) {
			syscall.Kill(pid, syscall.SIGKILL)
		}
	default:
		os.Exit(m.Run())
	}
}

// runEdge prints a line for each heartbeat, until its standard input names a way to hang.
func runEdge() {
	var fault atomic.Value
	err := Start([]string{strconv.Itoa(os.Getpid()), "watchdog"}, func() {
		for fault.Load() == "spin" {
		}
		if fault.Load() == "block" {
			select {}
		}
		fmt.Println("progress")
	}, slog.Default())
	for lines := bufio.NewScanner(os.Stdin); err == nil && lines.Scan(); {
		fault.Store(lines.Text())
	}
}

func TestEdgeIsKilledOnlyAfterItHangs(t *testing.T) {
	for _, fault := range []string{"block", "spin", "stop"} {
		t.Run(fault, func(t *testing.T) {
			t.Parallel()
			edge := exec.CommandContext(t.Context(), os.Args[0], "edge")
			edge.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
			input, err := edge.StdinPipe()
			testutil.Must(t, err)
			output, err := edge.StdoutPipe()
			testutil.Must(t, err)
			testutil.Must(t, edge.Start())
			defer time.AfterFunc(30*time.Second, func() { edge.Process.Signal(syscall.SIGQUIT); edge.Process.Signal(syscall.SIGCONT) }).Stop()

			heartbeats := bufio.NewScanner(output)
			for range 2 * Timeout / HeartbeatInterval {
				if !heartbeats.Scan() {
					t.Fatalf("expected a healthy edge to survive, got %v", edge.Wait())
				}
			}
			hangTime := time.Now()
			if fmt.Fprintln(input, fault); fault == "stop" {
				testutil.Must(t, syscall.Kill(-edge.Process.Pid, syscall.SIGSTOP))
			}
			io.Copy(io.Discard, output)
			t.Logf("result: exit after %v", time.Since(hangTime).Round(time.Millisecond))
			if err := edge.Wait(); edge.ProcessState.Sys().(syscall.WaitStatus).Signal() != syscall.SIGKILL {
				t.Errorf("expected SIGKILL, got %v", err)
			}
		})
	}
}
