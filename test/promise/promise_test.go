// Package promise checks the product's promises from outside. See README.md.
package promise

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/segrelay/segrelay/test/promise/harness"
	"github.com/segrelay/segrelay/test/promise/history"
	"github.com/segrelay/segrelay/test/promise/validate"
	"github.com/segrelay/segrelay/test/promise/workload"
)

// binaryPath is the segrelay binary under test.
var binaryPath = os.Getenv("SEGRELAY_BINARY")

var isLongMode = os.Getenv("SEGRELAY_LONG") == "1"

// machinePauseDuration is the time without CPU from which the default mode, which may run on any
// machine, counts an outage. Two such pauses exceed the slack of a viewer or of the writer's lease.
const machinePauseDuration = history.SegmentDuration / 2

// referenceWindowMaxBytes holds the retained segments of both streams at the reference bitrates twice.
const referenceWindowMaxBytes = 256 << 20

func TestMain(m *testing.M) {
	if flag.Parse(); binaryPath != "" || testing.Short() {
		m.Run()
		return
	}
	directory, err := os.MkdirTemp("", "segrelay-binary-")
	if err != nil {
		panic(err)
	}
	defer os.RemoveAll(directory)
	binaryPath = filepath.Join(directory, "segrelay")
	if output, err := exec.Command("go", "build", "-o", binaryPath, "../../cmd/segrelay").CombinedOutput(); err != nil {
		panic(fmt.Sprintf("build segrelay: %v\n%s", err, output))
	}
	m.Run()
}

func TestPromisesHoldUnderFaults(t *testing.T) {
	options := harness.Options{ShieldCount: 2, RegionalCount: 2, EdgeCount: 3, ZoneCount: 3, JoinLimit: 40, UsesTLS: true, Seed: readNumber(t, "SEGRELAY_SEED", 1)}
	options.FallbackRoundTrip, options.WindowMaxBytes = 40*time.Millisecond, referenceWindowMaxBytes/4
	report := runCheck(t, options, workload.Options{SecondStream: "studio", ViewerCount: 30, BitrateScale: 0.25}, func(injector *harness.Injector) {
		for _, episode := range harness.ListShortEpisodes() {
			injector.RunEpisode(episode, 2*time.Second)
		}
		for range 2 {
			time.Sleep(3 * time.Second) // Random episodes are 5 s apart, as in the long mode.
			injector.RunEpisode(injector.DrawShortEpisode(), 2*time.Second)
		}
		for _, episode := range harness.ListShortCompoundEpisodes() {
			time.Sleep(2 * time.Second)
			injector.RunEpisode(episode, time.Second)
		}
	})
	if count := report.CountViolations(false); count > 0 {
		t.Errorf("seed %d: %d violations", options.Seed, count)
	}
}

func TestPromisesHoldForParts(t *testing.T) {
	options := harness.Options{ShieldCount: 2, EdgeCount: 2, JoinLimit: 40, UsesTLS: true, Seed: readNumber(t, "SEGRELAY_SEED", 1)}
	report := runCheck(t, options, workload.Options{ViewerCount: 12, BitrateScale: 0.1, UsesParts: true}, func(injector *harness.Injector) {
		for _, episode := range harness.ListPartEpisodes() {
			injector.RunEpisode(episode, 3*time.Second)
		}
	})
	if count := report.CountViolations(false); count > 0 {
		t.Errorf("seed %d: %d violations", options.Seed, count)
	}
}

// source is one way in which the main stream reaches the publishers.
type source struct {
	ingest    workload.Ingest
	usesParts bool
}

var sources = []source{
	{workload.IngestPush, false}, {workload.IngestPush, true}, {workload.IngestPull, false}, {workload.IngestPull, true},
	{workload.IngestRTMP, true}, {workload.IngestSRT, true}, {workload.IngestFMP4, true},
}

// latencies holds the values of harness.Options.RoundTrip and FallbackRoundTrip in long runs.
var latencies = []struct{ roundTrip, fallbackRoundTrip time.Duration }{
	{0, 0}, {0, 40 * time.Millisecond}, {0, 40 * time.Millisecond}, {0, 120 * time.Millisecond}, {40 * time.Millisecond, 0},
}

func TestPromisesHoldUnderRandomFaults(t *testing.T) {
	if !isLongMode {
		t.Skip("set SEGRELAY_LONG=1 to run")
	}
	options := harness.Options{ShieldCount: 2, RegionalCount: 3, EdgeCount: 6, ZoneCount: 3, Seed: readNumber(t, "SEGRELAY_SEED", uint64(rand.Uint32()))}
	load := workload.Options{ViewerCount: int(readNumber(t, "SEGRELAY_VIEWERS", 200)), BitrateScale: float64(readNumber(t, "SEGRELAY_BITRATE_PERCENT", 100)) / 100}
	options.JoinLimit, options.UsesTLS, options.UsesCDN = load.ViewerCount/3+20, options.Seed%4 != 0, options.Seed%3 == 0
	source := sources[options.Seed%uint64(len(sources))]
	load.SecondStream, load.Ingest, load.UsesParts = "studio", source.ingest, source.usesParts
	options.SupervisesEdges = options.Seed%11 > 5
	load.UsesDefaultTimeouts = options.SupervisesEdges
	latency := latencies[options.Seed%uint64(len(latencies))]
	options.RoundTrip, options.FallbackRoundTrip = latency.roundTrip, latency.fallbackRoundTrip
	namePattern, err := regexp.Compile(os.Getenv("SEGRELAY_EPISODE_NAMES"))
	if err != nil {
		t.Fatalf("SEGRELAY_EPISODE_NAMES must be a regular expression: %v", err)
	}
	if !load.UsesParts {
		options.WindowMaxBytes = int(referenceWindowMaxBytes * load.BitrateScale)
	}
	fmt.Printf("SEGRELAY_SEED=%d: ingest %s, parts %v, TLS %v, CDN %v, watchdog %v, round trip %v and %v more to fallbacks\n",
		options.Seed, load.Ingest, load.UsesParts, options.UsesTLS, options.UsesCDN, options.SupervisesEdges, options.RoundTrip, options.FallbackRoundTrip)
	report := runCheck(t, options, load, func(injector *harness.Injector) {
		startDeadline := time.Duration(readNumber(t, "SEGRELAY_SECONDS", math.MaxInt32)) * time.Second
		if err := injector.RunRandomEpisodes(int(readNumber(t, "SEGRELAY_EPISODES", 30)), namePattern, startDeadline); err != nil {
			t.Error(err)
		}
		if options.WindowMaxBytes > 0 {
			injector.RunEpisode((*harness.Injector).ExhaustBudget, 0)
		}
	})
	if count := report.CountViolations(true); count > 0 {
		t.Errorf("seed %d: %d violations, of which %d break a promise", options.Seed, count, report.CountViolations(false))
	}
	if coverage := report.MeasureCoverage(); load.UsesParts && coverage.PartSessionCount == 0 || coverage.HasOverload && coverage.RefusedJoinCount == 0 {
		t.Errorf("parts or full edges were not exercised: %v", coverage)
	}
}

// runCheck loads a new cluster, calls injectFaults and validates the history. It
// fails the test if a validator had nothing to check.
func runCheck(t *testing.T, clusterOptions harness.Options, loadOptions workload.Options, injectFaults func(*harness.Injector)) *validate.Report {
	loadOptions.Stream = "final"
	if loadOptions.Ingest == workload.IngestPull {
		clusterOptions.PulledStream = loadOptions.Stream
	}
	cluster, directory := startCluster(t, clusterOptions)
	loadOptions.Seed, loadOptions.Nodes, loadOptions.Publishers = clusterOptions.Seed, cluster.Nodes, cluster.Publishers
	loadOptions.TLS, loadOptions.CDN, loadOptions.GetReceivedBytes = cluster.ClientTLS, cluster.CDN, cluster.GetReceivedBytes
	load := workload.Start(loadOptions, cluster.Recorder)
	injector := harness.NewInjector(cluster, load, loadOptions.BitrateScale)
	injector.WarmUp()
	injectFaults(injector)
	// P5 applies again 4 s after an outage, and then needs 6 s to expose a stream that never resumed.
	time.Sleep(9 * time.Second)
	load.Stop()

	recorded := cluster.Recorder.Snapshot()
	if !isLongMode {
		recorded.DeclareMachinePauses(machinePauseDuration)
	}
	if err := recorded.Write(filepath.Join(directory, "history.json.gz")); err != nil {
		t.Error(err)
	}
	report := validate.Check(recorded)
	t.Log(formatReport(report))
	for _, result := range report.Results {
		if len(result.CheckCounts) == 0 {
			t.Errorf("%s was not exercised", result.Name)
		}
	}
	return report
}

// startCluster returns a running cluster and its directory, which is kept if the test fails.
func startCluster(t *testing.T, options harness.Options) (*harness.Cluster, string) {
	if testing.Short() {
		t.Skip("-short omits the tests that run segrelay")
	}
	directory, err := os.MkdirTemp("", fmt.Sprintf("segrelay-promise-%d-", options.Seed))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if t.Failed() {
			t.Logf("the logs and the history are in %s", directory)
			return
		}
		os.RemoveAll(directory)
	})
	options.Binary, options.Directory = binaryPath, directory
	cluster, err := harness.StartCluster(options)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(cluster.Close)
	return cluster, directory
}

func formatReport(report *validate.Report) string {
	var text strings.Builder
	report.Print(&text)
	return text.String()
}

// readNumber returns the environment variable name, or fallback if it is unset.
func readNumber(t *testing.T, name string, fallback uint64) uint64 {
	if os.Getenv(name) == "" {
		return fallback
	}
	number, err := strconv.ParseUint(os.Getenv(name), 10, 64)
	if err != nil {
		t.Fatalf("%s must be a non-negative integer: %v", name, err)
	}
	return number
}
