package main

import (
	"context"
	"log/slog"
	"os"

	"github.com/segrelay/segrelay/internal/node"
)

type nodeCommand struct {
	configFlag
	Name          string `required:"" env:"SEGRELAY_NAME" help:"This node's name in the cluster file."`
	DataDirectory string `name:"data-dir" required:"" env:"SEGRELAY_DATA_DIR" placeholder:"DIR" help:"Directory for an origin's window."`
}

func (c nodeCommand) Run(ctx context.Context, logger *slog.Logger) error {
	if os.Getenv("GOGC") == "" {
		adjustGCPercent()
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
