package main

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"net/netip"
	"os"
	"time"

	"golang.org/x/term"

	"github.com/segrelay/segrelay/internal/loadgen/report"
	"github.com/segrelay/segrelay/internal/loadgen/viewer"
)

type loadCommand struct {
	URLs     []string      `arg:"" name:"url" help:"Playlist URLs, or report files with --merge."`
	Viewers  int           `default:"100" help:"Concurrent viewers, each on its own connection."`
	Duration time.Duration `default:"30s" help:"Length of the run, joins included."`
	JSON     bool          `help:"Print the report as JSON, with histograms and the time series."`
	Merge    bool          `help:"Play nothing; merge JSON reports of simultaneous runs into one."`

	JoinRate             float64       `group:"Audience" default:"1000" help:"Viewers that start per second."`
	Weights              []float64     `group:"Audience" placeholder:"W" help:"Share of the viewers for each URL (default: even)."`
	RenditionWeights     []float64     `group:"Audience" placeholder:"W" help:"Share for each rendition, lowest first (default: 1,2,3,...)."`
	Adaptive             bool          `group:"Audience" help:"Choose renditions from throughput and buffer, as hls.js does."`
	SourceAddresses      netip.Prefix  `group:"Audience" placeholder:"CIDR" help:"Give each viewer its own address from this local IPv4 range."`
	FirstViewer          uint32        `group:"Audience" placeholder:"N" help:"Number of the first viewer, which selects its address and rendition."`
	LowLatency           float64       `group:"Audience" placeholder:"FRACTION" help:"Viewers that join with latency=low. The others then join with latency=normal."`
	Polling              float64       `group:"Audience" placeholder:"FRACTION" help:"Viewers that poll instead of blocking."`
	Slow                 float64       `group:"Audience" placeholder:"FRACTION" help:"Viewers that read at --slow-rate."`
	SlowRate             int           `group:"Audience" default:"500000" help:"Bits per second of a slow viewer."`
	SessionDuration      time.Duration `group:"Audience" placeholder:"MEAN" help:"Replace each viewer after this mean time."`
	SwitchInterval       time.Duration `group:"Audience" placeholder:"MEAN" help:"Switch rendition at this mean interval."`
	SwitchToHighestAfter time.Duration `group:"Audience" placeholder:"TIME" help:"Switch every viewer to the highest rendition at this time."`
	Seed                 uint64        `group:"Audience" help:"Seed of the switches and session durations."`

	IgnoreRetryAfter bool          `group:"Player" help:"Retry a refused join without a pause."`
	NoFailover       bool          `group:"Player" help:"Ignore backup variants."`
	NoDeltaUpdates   bool          `group:"Player" help:"Always request whole playlists."`
	Gzip             bool          `group:"Player" default:"true" negatable:"" help:"Accept compressed playlists."`
	NoKeepAlive      bool          `group:"Player" help:"Open a connection for every request."`
	ForgetRedirects  bool          `group:"Player" help:"Request a redirected media playlist at its listed URL on every reload."`
	FollowSteering   bool          `group:"Player" help:"Follow content steering."`
	TLS12            bool          `group:"Player" name:"tls12" help:"Use TLS 1.2."`
	HTTP2            bool          `group:"Player" name:"http2" help:"Use HTTP/2, which needs https URLs."`
	PlaylistTimeout  time.Duration `group:"Player" placeholder:"TIME" help:"Silence before a failover (default: 10s, as in players)."`
	SegmentTimeout   time.Duration `group:"Player" placeholder:"TIME" help:"The same for a segment (default: 10s)."`

	MaxDelay    time.Duration `placeholder:"TIME" help:"Delivery delay that breaks P5 (default: 6 target durations)."`
	ClockOffset time.Duration `placeholder:"TIME" help:"This machine's clock minus the encoder's; subtracted from each delay."`
	clientTLSFlags
}

func (c *loadCommand) Run(ctx context.Context) error {
	produceReport := c.playViewers
	if c.Merge {
		produceReport = c.mergeReports
	}
	report, err := produceReport(ctx)
	if err != nil {
		return err
	}
	if !c.JSON {
		fmt.Print(report)
	} else if err := printIndentedJSON(report); err != nil {
		return err
	}
	return report.Err()
}

func (c *loadCommand) playViewers(ctx context.Context) (*report.Report, error) {
	if c.Duration <= 0 {
		return nil, fmt.Errorf("--duration %v: expected above 0", c.Duration)
	}
	tlsConfig, err := c.buildTLSConfig()
	if err != nil {
		return nil, err
	}
	if c.TLS12 {
		tlsConfig.MaxVersion = tls.VersionTLS12
	}
	load, err := viewer.Start(viewer.Options{
		URLs: c.URLs, Weights: c.Weights, Viewers: c.Viewers, JoinRate: c.JoinRate, RenditionWeights: c.RenditionWeights,
		LowLatencyFraction: c.LowLatency, PollingFraction: c.Polling, SlowFraction: c.Slow, SlowBitsPerSecond: c.SlowRate,
		SwitchInterval: c.SwitchInterval, SessionDuration: c.SessionDuration, IgnoreRetryAfter: c.IgnoreRetryAfter,
		DisableFailover: c.NoFailover, DisableDeltaUpdates: c.NoDeltaUpdates, DisableGzip: !c.Gzip,
		Adaptive: c.Adaptive, SourceAddresses: c.SourceAddresses, FirstIndex: int(c.FirstViewer),
		DisableKeepAlive: c.NoKeepAlive, ForgetRedirects: c.ForgetRedirects, FollowSteering: c.FollowSteering,
		PlaylistTimeout: c.PlaylistTimeout, SegmentTimeout: c.SegmentTimeout, MaxDelay: c.MaxDelay,
		TLS: tlsConfig, HTTP2: c.HTTP2, ClockOffset: c.ClockOffset, Seed: c.Seed,
	})
	if err != nil {
		return nil, err
	}
	if c.SwitchToHighestAfter > 0 {
		defer time.AfterFunc(c.SwitchToHighestAfter, load.SwitchToHighest).Stop()
	}
	running, cancel := context.WithTimeout(ctx, c.Duration)
	defer cancel()
	if term.IsTerminal(int(os.Stderr.Fd())) {
		c.printProgress(running, load)
	}
	<-running.Done()
	stallWait, cancel := context.WithTimeout(ctx, max(stallCauseTimeout, c.MaxDelay))
	defer cancel()
	return load.StopAfterStalls(stallWait), nil
}

// stallCauseTimeout exceeds the default ingest.end_grace_period, for which a relay withholds EXT-X-ENDLIST.
const stallCauseTimeout = 75 * time.Second

// printProgress rewrites one line of the terminal every second until ctx ends.
func (c *loadCommand) printProgress(ctx context.Context, load *viewer.Load) {
	const clearLine = "\r\x1b[K"
	defer fmt.Fprint(os.Stderr, clearLine)
	var previous report.Progress
	ticks := time.Tick(time.Second)
	for second := 1; ; second++ {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
		current := load.Progress()
		fmt.Fprintf(os.Stderr, clearLine+"%ds %d playing %.2f Gbps p99 %s stalls %d refused %d errors %d broken %d",
			second, current.Playing, float64(current.Bytes-previous.Bytes)*8/1e9, report.FormatDelay(current.DelayP99),
			current.Stalls, current.Refusals, current.Errors, current.Violations)
		previous = current
	}
}

func (c *loadCommand) mergeReports(context.Context) (*report.Report, error) {
	merged := report.New()
	for _, path := range c.URLs {
		content, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		var report report.Report
		if err := json.Unmarshal(content, &report); err != nil {
			return nil, fmt.Errorf("%s: expected the output of segrelay load --json: %w", path, err)
		}
		if report.Viewers == 0 {
			return nil, fmt.Errorf("%s: expected the output of segrelay load --json: no \"viewers\" key", path)
		}
		merged.Merge(&report)
	}
	return merged, nil
}
