package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"time"

	"github.com/segrelay/segrelay/bench/internal/usage"
	"github.com/segrelay/segrelay/internal/testutil/network"
	"github.com/segrelay/segrelay/test/players"
)

// playersDirectory holds the players' harness, whose TestBenchmarkTrial runs each trial.
const playersDirectory = "test/players"

type playersCommand struct {
	Players       []string          `default:"hls.js,shaka,video.js" enum:"hls.js,shaka,video.js,chromium,segrelay" help:"Players to run. \"chromium\" is the browser's native player."`
	Scenarios     []string          `default:"startup,none,edge-crash,edge-hang,edge-restart,edge-drop,neighbor-drop,neighbor-split,edge-drain,encoder-crash,publisher-crash,publisher-hang" enum:"startup,none,edge-crash,edge-hang,edge-restart,edge-drop,neighbor-drop,neighbor-split,edge-drain,encoder-crash,publisher-crash,publisher-hang" help:"Joins beside nginx or MediaMTX, and the faults."`
	Streams       []string          `default:"segments,parts" enum:"pushed,audio,segments,parts" help:"HLS that ffmpeg pushes, the same with a separate audio playlist, and RTMP played in whole segments or in parts."`
	Steering      bool              `default:"true" negatable:"" help:"Use content steering."`
	Rounds        int               `default:"1" help:"Runs of each scenario, each on a new cluster."`
	Joins         int               `default:"5" help:"Joins of each player on each server in a run of startup."`
	Duration      time.Duration     `default:"15s" help:"Observed time after a fault."`
	TierRoundTrip time.Duration     `placeholder:"TIME" help:"Round-trip time between the nodes."`
	Build         map[string]string `placeholder:"NAME=FILE" help:"Run these segrelay binaries alternately, instead of the checkout."`
	Logs          string            `default:"bin/players" type:"path" placeholder:"DIR" help:"Write each player's requests and events to a subdirectory of DIR."`
}

// Validate is called by the command line parser.
func (c *playersCommand) Validate() error {
	if min(c.Rounds, c.Joins) < 1 || c.Duration <= 0 || c.TierRoundTrip < 0 {
		return errors.New("--rounds, --joins, --duration and --tier-round-trip: expected positive values")
	}
	if slices.Contains(c.Scenarios, players.Startup) && slices.Contains(c.Streams, players.AudioGroup) {
		return errors.New("--streams audio: expected --scenarios without startup")
	}
	return nil
}

func (c *playersCommand) Run(ctx context.Context) error {
	if err := network.CheckSupport(); err != nil {
		return err
	}
	directory, err := os.MkdirTemp("", "bench")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	harnessPath := filepath.Join(directory, "players.test")
	if err := c.preparePrograms(directory, harnessPath); err != nil {
		return err
	}
	fmt.Println("Machine:", usage.DescribeMachine())
	fmt.Printf(playerRowFormat, "stream", "scenario", "build", "server", "player", "first frame, s", "frozen, s", "latency before", "latency after", "kbit/s", "changed edge")
	var failures []error
	for _, stream := range c.Streams {
		for _, scenario := range c.Scenarios {
			trial := players.Trial{
				Stream: stream, Scenario: scenario, Players: c.Players, JoinCount: c.Joins, TierRoundTrip: c.TierRoundTrip,
				HasContentSteering: c.Steering, Duration: c.Duration, ResultPath: filepath.Join(directory, "result.json"),
			}
			if failures = append(failures, c.measureScenario(ctx, harnessPath, trial)); ctx.Err() != nil {
				return ctx.Err()
			}
		}
	}
	return errors.Join(failures...)
}

// preparePrograms builds the harness and, without c.Build, the checkout. It adds MediaMTX to PATH if a trial needs it.
func (c *playersCommand) preparePrograms(directory, harnessPath string) error {
	if len(c.Build) == 0 {
		c.Build = map[string]string{"checkout": filepath.Join(directory, "segrelay")}
		if err := network.RunCommand("go", "build", "-o", c.Build["checkout"], mainPackage); err != nil {
			return err
		}
	}
	if slices.Contains(c.Scenarios, players.Startup) && !slices.Equal(c.Streams, []string{players.PushedSegments}) {
		executable, err := installCondaPackage("mediamtx")
		if err != nil {
			return err
		}
		os.Setenv("PATH", os.Getenv("PATH")+string(filepath.ListSeparator)+filepath.Dir(executable))
	}
	return network.RunCommand("go", "test", "-c", "-o", harnessPath, "./"+playersDirectory)
}

// measureScenario runs trial c.Rounds times for each build, and prints a row for each build, server and player.
func (c *playersCommand) measureScenario(ctx context.Context, harnessPath string, trial players.Trial) (err error) {
	type rowKey struct{ build, server, player string }
	var keys []rowKey
	rows := map[rowKey][]players.Observation{}
	for round := range c.Rounds {
		for _, build := range slices.Sorted(maps.Keys(c.Build)) {
			name := fmt.Sprint(trial.Stream, "-", trial.Scenario, "-", build, "-", round+1)
			observations, trialErr := runPlayerTrial(ctx, harnessPath, c.Build[build], filepath.Join(c.Logs, name), trial)
			if trialErr != nil {
				fmt.Println(name, "FAILED")
				err = errors.Join(err, trialErr)
			}
			for _, observation := range observations {
				key := rowKey{build, observation.Server, observation.Player}
				if rows[key] == nil {
					keys = append(keys, key)
				}
				rows[key] = append(rows[key], observation)
			}
		}
	}
	for _, key := range keys {
		printPlayerRow(trial, key.build, rows[key])
	}
	return err
}

func runPlayerTrial(ctx context.Context, harnessPath, binary, logDirectory string, trial players.Trial) (observations []players.Observation, err error) {
	encodedTrial, _ := json.Marshal(trial) // A Trial has only types that always encode.
	binary, err = filepath.Abs(binary)
	if err = errors.Join(err, os.RemoveAll(trial.ResultPath), os.MkdirAll(logDirectory, 0o755)); err != nil {
		return nil, err
	}
	command := exec.CommandContext(ctx, harnessPath, "-test.v", "-test.run=^TestBenchmarkTrial$")
	command.Dir = playersDirectory
	// With CI set, a missing program fails the trial instead of skipping it.
	command.Env = append(os.Environ(), "CI=true", "SEGRELAY_BINARY="+binary, "SEGRELAY_PLAYER_ARTIFACTS="+logDirectory, players.TrialVariable+"="+string(encodedTrial))
	output, err := command.CombinedOutput()
	outputPath := filepath.Join(logDirectory, "harness.log")
	if err = errors.Join(err, os.WriteFile(outputPath, output, 0o644)); err != nil {
		return nil, fmt.Errorf("%w; see %s", err, outputPath)
	}
	result, err := os.ReadFile(trial.ResultPath)
	if err != nil {
		return nil, err
	}
	return observations, json.Unmarshal(result, &observations)
}

const playerRowFormat = "%-8s %-15s %-9s %-21s %-8s  %-17s %-18s %-17s %-18s %-6v %v\n"

// printPlayerRow prints the observations of one player on one server.
func printPlayerRow(trial players.Trial, build string, observations []players.Observation) {
	var firstFrames, frozen, latenciesBefore, latenciesAfter []time.Duration
	var bitrates []int
	changeCount := 0
	for _, observation := range observations {
		firstFrames, frozen = append(firstFrames, observation.FirstFrame), append(frozen, observation.Frozen)
		latenciesBefore, latenciesAfter = append(latenciesBefore, observation.LatencyBefore), append(latenciesAfter, observation.LatencyAfter)
		bitrates = append(bitrates, observation.Kbps)
		if observation.HasChangedEdge {
			changeCount++
		}
	}
	latencyBefore, changes := formatSpread(latenciesBefore), fmt.Sprint(changeCount, " of ", len(observations))
	if trial.Scenario == players.Startup {
		latencyBefore, changes = "", ""
	}
	slices.Sort(bitrates)
	fmt.Printf(playerRowFormat, trial.Stream, trial.Scenario, build, observations[0].Server, observations[0].Player,
		formatSpread(firstFrames), formatSpread(frozen), latencyBefore, formatSpread(latenciesAfter), bitrates[len(bitrates)/2], changes)
}

// formatSpread returns the median of durations in seconds, and their range if there are several. It sorts durations.
func formatSpread(durations []time.Duration) string {
	slices.Sort(durations)
	formatSeconds := func(index int) string {
		if durations[index] == math.MaxInt64 {
			return "never"
		}
		return fmt.Sprintf("%.2f", durations[index].Seconds())
	}
	if len(durations) == 1 {
		return formatSeconds(0)
	}
	return fmt.Sprintf("%s (%s-%s)", formatSeconds(len(durations)/2), formatSeconds(0), formatSeconds(len(durations)-1))
}
