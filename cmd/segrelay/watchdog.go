package main

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/coreos/go-systemd/v22/daemon"

	"github.com/segrelay/segrelay/internal/node"
	"github.com/segrelay/segrelay/internal/tick"
	"github.com/segrelay/segrelay/internal/watchdog"
)

// keepAlivesPerTimeout is high so that only a pause of nearly the whole timeout kills the process.
const keepAlivesPerTimeout = 8

// startSystemdKeepAlive notifies a supervisor that has set WATCHDOG_USEC for as long as running is nil,
// which means that the node is starting, or its event loops make progress.
func startSystemdKeepAlive(running *atomic.Pointer[node.Node], logger *slog.Logger) error {
	timeout, err := daemon.SdWatchdogEnabled(false)
	if err != nil {
		return fmt.Errorf("read the supervisor's watchdog settings: %w", err)
	} else if timeout == 0 {
		return nil
	}
	go tick.Repeat(context.Background(), timeout/keepAlivesPerTimeout, func(time.Time) {
		if started := running.Load(); started != nil {
			started.WaitForProgress()
		}
		if _, err := daemon.SdNotify(false, daemon.SdNotifyWatchdog); err != nil {
			logger.Warn("watchdog notification failed", "error", err)
		}
	})
	return nil
}

// startEdgeWatchdog runs watchdogCommand in a child process that watches edge's event loops.
func startEdgeWatchdog(edge *node.Node, flags logFlags, logger *slog.Logger) error {
	return watchdog.Start([]string{"watchdog", strconv.Itoa(os.Getpid()), "--log-format", flags.LogFormat}, edge.WaitForProgress, logger)
}

// watchdogCommand is the child process of startEdgeWatchdog.
type watchdogCommand struct {
	PID int `arg:"" name:"pid" help:"The edge, which writes heartbeats to the standard input."`
}

func (c watchdogCommand) Run(logger *slog.Logger) error {
	if c.PID != os.Getppid() {
		return fmt.Errorf("watch process %d: expected the parent process, which is %d", c.PID, os.Getppid())
	}
	edge, err := os.FindProcess(c.PID)
	if err != nil || !watchdog.WaitForHang(c.PID, os.Stdin) {
		return err
	}
	// The kill comes first, because a full log pipe may be what blocks the edge.
	err = edge.Kill()
	logger.Error("the watchdog killed the edge, whose event loops made no progress", "pid", c.PID, "timeout", watchdog.Timeout)
	return err
}
