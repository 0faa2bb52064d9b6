package watchdog

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/exec"
	"syscall"
	"time"

	"github.com/segrelay/segrelay/internal/tick"
)

// replacementRetryInterval follows a failure to replace a watchdog that has exited.
const replacementRetryInterval = 10 * time.Second

// Start runs this executable with arguments, which must make it call WaitForHang on its standard input and
// then kill this process. Until this process exits, it sends a heartbeat whenever waitForProgress returns.
func Start(arguments []string, waitForProgress func(), logger *slog.Logger) error {
	heartbeats, err := startProcess(arguments)
	if err != nil {
		return err
	}
	go tick.Repeat(context.Background(), HeartbeatInterval, func(time.Time) {
		waitForProgress()
		if _, err := heartbeats.Write([]byte{0}); err == nil {
			return
		}
		if replacement, err := startProcess(arguments); err == nil {
			heartbeats = replacement
		} else {
			logger.Error("the watchdog has exited and cannot be replaced", "error", err, "retry_in", replacementRetryInterval)
			time.Sleep(replacementRetryInterval)
		}
	})
	return nil
}

// startProcess starts a watchdog and returns its standard input.
func startProcess(arguments []string) (heartbeats io.Writer, err error) {
	executable, err := os.Executable()
	command := exec.Command(executable, arguments...)
	command.Stderr = os.Stderr
	// A SIGSTOP for the edge's process group must not stop the watchdog.
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	if err == nil {
		heartbeats, err = command.StdinPipe()
	}
	if err == nil {
		err = command.Start()
	}
	if err != nil {
		return nil, fmt.Errorf("start the watchdog: %w", err)
	}
	go command.Wait()
	return heartbeats, nil
}
