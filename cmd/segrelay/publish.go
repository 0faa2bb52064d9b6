package main

import (
	"context"
	"log/slog"

	"github.com/coreos/go-systemd/v22/activation"

	"github.com/segrelay/segrelay/internal/publisher"
)

// ingestFlags describe a publisher's inputs. publish and validate share them.
type ingestFlags struct {
	Listen        string   `default:"127.0.0.1:8439" env:"SEGRELAY_LISTEN" placeholder:"HOST:PORT" help:"The publisher's address for HLS push, status and metrics. Any address but loopback needs TLS and ingest tokens."`
	RTMPListen    string   `name:"rtmp-listen" env:"SEGRELAY_RTMP_LISTEN" placeholder:"HOST:PORT" help:"Also accept rtmp://HOST:PORT/live/STREAM. Any address but loopback needs RTMPS and STREAM?token=TOKEN."`
	SRTListen     string   `name:"srt-listen" env:"SEGRELAY_SRT_LISTEN" placeholder:"HOST:PORT" help:"Also accept SRT with the stream ID STREAM. Any address but loopback needs the stream's passphrase."`
	Pull          []string `sep:" " env:"SEGRELAY_PULL" placeholder:"STREAM=URL" help:"Relay the HLS playlist at URL as STREAM. Repeatable."`
	PullAllowHost []string `env:"SEGRELAY_PULL_ALLOW_HOST" placeholder:"HOST[:PORT]" help:"Another host to which pulled playlists and redirects may lead. Repeatable."`
	RequireToken  bool     `env:"SEGRELAY_REQUIRE_TOKEN" help:"Require ingest tokens and SRT passphrases (and TLS, if ingest.tls_cert is set) on loopback too, such as behind a local reverse proxy."`
}

func (f ingestFlags) buildOptions(configPath string) publisher.Options {
	return publisher.Options{
		ConfigPath: configPath, ListenAddress: f.Listen, RTMPAddress: f.RTMPListen, SRTAddress: f.SRTListen, RequireToken: f.RequireToken,
		Pulls: f.Pull, PullAllowedHosts: f.PullAllowHost,
	}
}

type publishCommand struct {
	configFlag
	ingestFlags
	DataDirectory string `name:"data-dir" required:"" env:"SEGRELAY_DATA_DIR" placeholder:"DIR" help:"Directory for the publisher's identity and spool."`
}

func (c publishCommand) Run(ctx context.Context, logger *slog.Logger) error {
	ignoreBrokenPipes()
	reloads := notifyReload()
	inherited, err := activation.Listeners()
	if err != nil {
		return err
	}
	options := c.buildOptions(c.Config)
	options.DataDirectory, options.InheritedListeners, options.Logger = c.DataDirectory, inherited, logger
	options.Version = getVersion()
	server, err := publisher.Start(options)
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
