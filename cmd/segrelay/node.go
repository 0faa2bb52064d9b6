package main

import (
	"context"
	"log/slog"
	"os"
	"runtime/debug"

	"github.com/segrelay/segrelay/internal/node"
)

// nodeGCPercent keeps the collector from doubling a heap that is mostly segment bodies.
// They contain no pointers, so the more frequent collections cost little.
const nodeGCPercent = 25

type nodeCommand struct {
	configFlag
	Name          string `required:"" env:"SEGRELAY_NAME" help:"This node's name in the cluster file."`
	DataDirectory string `name:"data-dir" required:"" env:"SEGRELAY_DATA_DIR" placeholder:"DIR" help:"Directory for an origin's window."`
}

func (c nodeCommand) Run(ctx context.Context, logger *slog.Logger) error {
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(nodeGCPercent)
	}
	if err := startWatchdogKeepAlive(logger); err != nil {
		return err
	}
	reloads := notifyReload()
	running, err := node.Start(node.Options{ConfigPath: c.Config, Name: c.Name, DataDirectory: c.DataDirectory, Version: getVersion(), Logger: logger})
	if err != nil {
		return err
	}
	defer running.Close()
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
