package main

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/segrelay/segrelay/internal/loadgen/encoder"
)

type encodeCommand struct {
	URL              string        `arg:"" help:"Upload prefix without the stream name, such as http://127.0.0.1:8439/ingest."`
	Stream           []string      `default:"test" placeholder:"NAME" help:"Streams to push (default: test)."`
	Duration         time.Duration `help:"Stop after this time. By default, run until interrupted."`
	BitrateScale     float64       `default:"1" help:"Factor for the reference bitrates of 0.8, 1.6, 3 and 6 Mbps."`
	BitrateFraction  float64       `default:"1" placeholder:"FRACTION" help:"Run at this fraction of the declared BANDWIDTH."`
	FullBitrateAfter time.Duration `placeholder:"TIME" help:"Rise to the declared BANDWIDTH at this time."`
	SeparateAudio    bool          `help:"Add an audio rendition of 128 kbps, cut at AAC frames."`
	Drift            time.Duration `placeholder:"TIME" help:"Make each rendition's segments this much longer than the previous rendition's."`
	SegmentDuration  time.Duration `default:"1s" help:"Duration of one segment."`
	PartDuration     time.Duration `placeholder:"TIME" help:"Push low-latency parts of about this duration."`
	SizeVariation    float64       `placeholder:"FRACTION" help:"Vary segment sizes by up to this fraction of the mean."`
	Jitter           time.Duration `help:"Delay each round of uploads by a random time up to this."`
	InitialSegments  int           `default:"1" help:"Segments to upload at once at the start. Viewers need 3."`
	EndList          bool          `help:"Send EXT-X-ENDLIST on exit."`
	Token            string        `env:"SEGRELAY_INGEST_TOKEN" help:"Ingest token, sent as a Bearer credential."`
	Seed             uint64        `help:"Seed of the sizes and the jitter."`
	clientTLSFlags
}

func (c *encodeCommand) Help() string {
	return "SIGUSR1 pauses the uploads and SIGUSR2 resumes them. SIGHUP restarts the encoder: " +
		"it numbers from 0 again, with the same file names and different bytes."
}

func (c *encodeCommand) Run(ctx context.Context, logger *slog.Logger) error {
	tlsConfig, err := c.buildTLSConfig()
	if err != nil {
		return err
	}
	signals := make(chan os.Signal, 4)
	signal.Notify(signals, syscall.SIGUSR1, syscall.SIGUSR2, syscall.SIGHUP)
	encoder, err := encoder.Start(encoder.Options{
		URL: c.URL, Streams: c.Stream, BitrateScale: c.BitrateScale, SegmentDuration: c.SegmentDuration, PartDuration: c.PartDuration,
		SizeVariation: c.SizeVariation, Jitter: c.Jitter, InitialSegments: c.InitialSegments,
		BitrateFraction: c.BitrateFraction, SeparateAudio: c.SeparateAudio, Drift: c.Drift,
		Token: c.Token, TLS: tlsConfig, Seed: c.Seed, Logger: logger,
	})
	if err != nil {
		return err
	}
	logger.Info("pushing synthetic segments", "streams", c.Stream)
	if c.FullBitrateAfter > 0 {
		defer time.AfterFunc(c.FullBitrateAfter, func() { encoder.SetBitrateFraction(1) }).Stop()
	}
	if c.Duration > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, c.Duration)
		defer cancel()
	}
	actions := map[os.Signal]func(){syscall.SIGUSR1: encoder.Pause, syscall.SIGUSR2: encoder.Resume, syscall.SIGHUP: encoder.Restart}
	for ctx.Err() == nil {
		select {
		case received := <-signals:
			actions[received]()
		case <-ctx.Done():
		}
	}
	if c.EndList {
		encoder.End()
	}
	encoder.Stop()
	stats := encoder.Stats()
	logger.Info("stopped", "segments", stats.Segments, "failures", stats.Failures)
	if stats.Segments == 0 {
		return fmt.Errorf("no segment was accepted: %d uploads failed", stats.Failures)
	}
	if refused := encoder.ListRefusedRenditions(); len(refused) > 0 {
		return fmt.Errorf("no segment of %q was accepted", refused)
	}
	return nil
}
