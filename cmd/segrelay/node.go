package main

import (
	"context"
	"log/slog"
	"os"
	"sync/atomic"

	"github.com/segrelay/segrelay/internal/node"
)

type nodeCommand struct {
	configFlag
	Name          string `required:"" env:"SEGRELAY_NAME" help:"This node's name in the cluster file."`
	DataDirectory string `name:"data-dir" required:"" env:"SEGRELAY_DATA_DIR" placeholder:"DIR" help:"Directory for the node's revocations, and for an origin's segments."`
	Supervised    bool   `env:"SEGRELAY_SUPERVISED" help:"A supervisor restarts this node when it is killed. An edge then runs a watchdog that kills it within 1 s of a hang."`
}

func (c nodeCommand) Run(ctx context.Context, commands *commandLine, logger *slog.Logger) error {
	ignoreBrokenPipes()
	if os.Getenv("GOGC") == "" {
		gcTuner{}.adjustGCPercent()
	}
	var started atomic.Pointer[node.Node]
	if err := startSystemdKeepAlive(&started, logger); err != nil {
		return err
	}
	reloads := notifyReload()
	running, err := node.Start(node.Options{ConfigPath: c.Config, Name: c.Name, DataDirectory: c.DataDirectory, Version: getVersion(), Logger: logger})
	if err != nil {
		return err
	}
	defer running.Close()
	started.Store(running)
	if c.Supervised && running.IsEdge() {
		if err := startEdgeWatchdog(running, commands.logFlags, logger); err != nil {
			return err
		}
	}
	for {
		select {
		case <-reloads:
			running.ReloadAndReport()
		case <-ctx.Done():
			running.Drain(context.Background()) // A second signal ends the process; see main.
			return nil
		}
	}
}
