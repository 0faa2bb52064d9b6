// Command promisecheck plays encoders and viewers against a running cluster,
// records what they see and checks the record against each promise. Faults are
// injected from outside. It exits with 1 on a violation and 2 on any other error.
package main

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/signal"
	"strings"
	"syscall"
	"time"

	"github.com/alecthomas/kong"

	"github.com/segrelay/segrelay/test/promise/history"
	"github.com/segrelay/segrelay/test/promise/validate"
	"github.com/segrelay/segrelay/test/promise/workload"
)

var errViolation = errors.New("the history violates a rule")

type checkFlags struct {
	Faults  string `type:"path" help:"File of the injected faults, read when the run ends: one 'START END KIND [TARGET]' per line, in Unix seconds. Without it, at most one node per tier is assumed to be failing at any time."`
	Targets bool   `help:"Also fail on a missed speed target."`
}

type runCommand struct {
	Topology     string          `required:"" type:"existingfile" help:"Output of 'segrelay topology --json', or the part of it to observe. It must hold every edge."`
	Publisher    []string        `required:"" help:"Base URL of a publisher. A second one gets the standby encoder. They are named publisher-1 and publisher-2."`
	Duration     time.Duration   `default:"2m" help:"Length of the broadcast. Remove all faults 15 s before its end."`
	Viewers      int             `default:"100" help:"Number of viewers."`
	BitrateScale float64         `default:"1" help:"Factor on the bitrates of 0.8, 1.6, 3 and 6 Mbps."`
	Stream       string          `help:"Name of a stream that has not been used before (default: promise-SEED)."`
	Seed         uint64          `help:"Seed of the segments and the viewers' behaviour (default: random)."`
	Parts        bool            `help:"Push EXT-X-PART, and let some of the viewers play parts."`
	Ingest       workload.Ingest `enum:"push,fmp4" default:"push" help:"Send HLS (push) or one streamed fMP4 per variant (fmp4)."`
	JoinLimit    int             `help:"The edges' max_viewers. If set, a crowd overloads the edges for 12 s in the middle of the run."`
	IngestToken  string          `env:"SEGRELAY_INGEST_TOKEN" help:"Bearer token for the publishers."`
	CAFile       string          `name:"ca-file" type:"existingfile" help:"PEM certificates to trust for HTTPS."`
	Output       string          `default:"history.json.gz" type:"path" help:"Where to write the history."`
	checkFlags
}

type checkCommand struct {
	History string `arg:"" type:"existingfile" help:"A history that 'run' or a test wrote."`
	checkFlags
}

func main() {
	var commands struct {
		Run   runCommand   `cmd:"" help:"Record a broadcast on a running cluster and check it."`
		Check checkCommand `cmd:"" help:"Check a recorded history again."`
	}
	if err := kong.Parse(&commands).Run(); err != nil {
		fmt.Fprintln(os.Stderr, "promisecheck:", err)
		if errors.Is(err, errViolation) {
			os.Exit(1)
		}
		os.Exit(2)
	}
}

func (c *runCommand) Run() error {
	options, err := c.buildOptions()
	if err != nil {
		return err
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	fmt.Printf("seed %d, stream %s: recording for %v\n", options.Seed, options.Stream, c.Duration)
	recorder := history.NewRecorder(history.History{Seed: options.Seed, JoinLimit: c.JoinLimit, Nodes: options.Nodes})
	load := workload.Start(options, recorder)
	if c.JoinLimit > 0 {
		defer time.AfterFunc(c.Duration/2, func() { load.Overload(c.JoinLimit, 12*time.Second) }).Stop()
	}
	select {
	case <-ctx.Done():
	case <-time.After(c.Duration):
	}
	load.Stop()
	recorded := recorder.Snapshot()
	recorded.Faults = append(recorded.Faults, history.Fault{Kind: history.FaultUnknown, Interval: history.Interval{End: recorded.IngestEnd}})
	if err := recorded.Write(c.Output); err != nil {
		return err
	}
	return c.checkHistory(recorded)
}

func (c *runCommand) buildOptions() (workload.Options, error) {
	options := workload.Options{Seed: c.Seed, Stream: c.Stream, ViewerCount: c.Viewers, BitrateScale: c.BitrateScale, IngestToken: c.IngestToken, UsesParts: c.Parts, Ingest: c.Ingest}
	if options.Seed == 0 {
		options.Seed = uint64(rand.Uint32())
	}
	if options.Stream == "" {
		options.Stream = fmt.Sprint("promise-", options.Seed)
	}
	for index, address := range c.Publisher {
		options.Publishers = append(options.Publishers, workload.Publisher{Name: fmt.Sprint("publisher-", index+1), URL: strings.TrimSuffix(address, "/")})
	}
	topology, err := os.ReadFile(c.Topology)
	if err != nil {
		return options, err
	}
	if err := json.Unmarshal(topology, &options.Nodes); err != nil {
		return options, fmt.Errorf("parse --topology %s: %w", c.Topology, err)
	}
	if len(history.ListTier(options.Nodes, history.TierEdge)) == 0 {
		return options, fmt.Errorf("--topology %s lists no edge", c.Topology)
	}
	if c.CAFile != "" {
		certificates, err := os.ReadFile(c.CAFile)
		if err != nil {
			return options, err
		}
		options.TLS = &tls.Config{RootCAs: x509.NewCertPool()}
		if !options.TLS.RootCAs.AppendCertsFromPEM(certificates) {
			return options, fmt.Errorf("--ca-file %s holds no PEM certificate", c.CAFile)
		}
	}
	return options, nil
}

func (c *checkCommand) Run() error {
	recorded, err := history.Read(c.History)
	if err != nil {
		return err
	}
	return c.checkHistory(recorded)
}

func (f *checkFlags) checkHistory(recorded *history.History) error {
	if f.Faults != "" {
		text, err := os.ReadFile(f.Faults)
		if err != nil {
			return err
		}
		if err := recorded.ApplyFaultLog(string(text)); err != nil {
			return fmt.Errorf("--faults %s: %w", f.Faults, err)
		}
	}
	report := validate.Check(recorded)
	report.Print(os.Stdout)
	if report.CountViolations(f.Targets) > 0 {
		return errViolation
	}
	return nil
}
