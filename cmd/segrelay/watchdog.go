package main

import (
	"fmt"
	"log/slog"
	"time"

	"github.com/coreos/go-systemd/v22/daemon"
)

// keepAlivesPerTimeout is high so that only a pause of nearly the whole timeout kills the process.
const keepAlivesPerTimeout = 8

// startWatchdogKeepAlive notifies a supervisor that has set WATCHDOG_USEC until the process exits. The
// supervisor kills a frozen process, which closes its viewers' connections. See journal/single-host-players.md.
func startWatchdogKeepAlive(logger *slog.Logger) error {
	timeout, err := daemon.SdWatchdogEnabled(false)
	if err != nil {
		return fmt.Errorf("read the supervisor's watchdog settings: %w", err)
	} else if timeout == 0 {
		return nil
	}
	go func() {
		for ticks := time.Tick(timeout / keepAlivesPerTimeout); ; <-ticks {
			if _, err := daemon.SdNotify(false, daemon.SdNotifyWatchdog); err != nil {
				logger.Warn("watchdog notification failed", "error", err)
			}
		}
	}()
	return nil
}
