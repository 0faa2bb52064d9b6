package main

import (
	"context"
	"log/slog"

	"github.com/coreos/go-systemd/v22/activation"

	"github.com/segrelay/segrelay/internal/publisher"
)

// ingestFlags describe a publisher's listener. publish and validate share them.
type ingestFlags struct {
	Listen       string `default:"127.0.0.1:8439" env:"SEGRELAY_LISTEN" placeholder:"HOST:PORT" help:"The publisher's address for HLS push, status and metrics. Any address but loopback needs TLS and ingest tokens."`
	RequireToken bool   `env:"SEGRELAY_REQUIRE_TOKEN" help:"Require ingest tokens (and TLS, if ingest.tls_cert is set) on loopback too, such as behind a local reverse proxy."`
}

type publishCommand struct {
	configFlag
	ingestFlags
	DataDirectory string `name:"data-dir" required:"" env:"SEGRELAY_DATA_DIR" placeholder:"DIR" help:"Directory for the publisher's identity and spool."`
}

func (c publishCommand) Run(ctx context.Context, logger *slog.Logger) error {
	reloads := notifyReload()
	inherited, err := activation.Listeners()
	if err != nil {
		return err
	}
	server, err := publisher.Start(publisher.Options{
		ConfigPath: c.Config, ListenAddress: c.Listen, DataDirectory: c.DataDirectory, RequireToken: c.RequireToken, Logger: logger,
		InheritedListeners: inherited,
	})
	if err != nil {
		return err
	}
	defer server.Close()
	logger.Info("publisher started", "ingest_url", server.URL()+"/ingest/{stream}/", "version", getVersion())
	for {
		select {
		case <-reloads:
			if err := server.Reload(); err != nil {
				logger.Error("reload failed; the previous cluster file stays in use", "error", err)
			} else {
				logger.Info("reloaded the cluster file")
			}
		case <-ctx.Done():
			return nil
		}
	}
}
