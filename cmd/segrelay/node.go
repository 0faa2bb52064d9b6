package main

import (
	"context"
	"log/slog"
	"os/signal"
	"syscall"

	"github.com/segrelay/segrelay/internal/node"
)

type nodeCommand struct {
	configFlag
	Name          string `required:"" env:"SEGRELAY_NAME" help:"This node's name in the cluster file."`
	DataDirectory string `name:"data-dir" required:"" env:"SEGRELAY_DATA_DIR" placeholder:"DIR" help:"Directory for an origin's window."`
}

func (c nodeCommand) Run(ctx context.Context, logger *slog.Logger) error {
	reloads := notifyReload()
	running, err := node.Start(node.Options{ConfigPath: c.Config, Name: c.Name, DataDirectory: c.DataDirectory, Version: getVersion(), Logger: logger})
	if err != nil {
		return err
	}
	defer running.Close()
	for {
		select {
		case <-reloads:
			if err := running.Reload(); err != nil {
				logger.Error("reload failed; the previous cluster file stays in use", "error", err)
			}
		case <-ctx.Done():
			// A second signal ends the drain.
			ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGINT, syscall.SIGTERM)
			defer stop()
			running.Drain(ctx)
			return nil
		}
	}
}
