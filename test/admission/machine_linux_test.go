package admission

import (
	"encoding/json"
	"fmt"
	"net"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/loadgen/report"
	"github.com/segrelay/segrelay/internal/localcluster"
	"github.com/segrelay/segrelay/internal/testutil"
	"github.com/segrelay/segrelay/internal/testutil/cluster"
)

// runLoadProcess runs segrelay load under commandPrefix and returns its report.
func runLoadProcess(t *testing.T, commandPrefix []string, arguments ...string) *report.Report {
	arguments = slices.Concat(commandPrefix, []string{cluster.BuildBinary(t), "load", "--json"}, arguments)
	output, runError := exec.CommandContext(t.Context(), arguments[0], arguments[1:]...).Output()
	report := report.New()
	if err := json.Unmarshal(output, report); err != nil {
		t.Fatalf("decode the report: %v; the process returned %v", err, runError)
	}
	return report
}

func runCommand(t *testing.T, format string, values ...any) {
	arguments := strings.Fields(fmt.Sprintf(format, values...))
	if output, err := exec.Command(testutil.RequireProgram(t, arguments[0]), arguments[1:]...).CombinedOutput(); err != nil {
		t.Fatalf("%v: %v: %s", arguments, err, output)
	}
}

// createShapedLink creates a network namespace for viewers behind a link of bitsPerSecond. It returns
// the namespace, and the address at which its processes reach this machine.
func createShapedLink(t *testing.T, bitsPerSecond float64) (namespace, address string) {
	if os.Geteuid() != 0 {
		t.Skip("creating a network namespace requires root")
	}
	// 198.18.0.0/15 is reserved for benchmarks.
	namespace, subnet := "sra"+strconv.Itoa(os.Getpid()), fmt.Sprintf("198.19.%d", os.Getpid()%256)
	runCommand(t, "ip netns add %s", namespace)
	t.Cleanup(func() { runCommand(t, "ip netns delete %s", namespace) })
	runCommand(t, "ip link add %[1]s type veth peer name eth0 netns %[1]s", namespace)
	t.Cleanup(func() { runCommand(t, "ip link delete %s", namespace) })
	runCommand(t, "ip address add %s.1/30 dev %s", subnet, namespace)
	runCommand(t, "ip link set %s up", namespace)
	runCommand(t, "ip -netns %s address add %s.2/30 dev eth0", namespace, subnet)
	runCommand(t, "ip -netns %s link set eth0 up", namespace)
	runCommand(t, "tc qdisc add dev %s root tbf rate %.0fbit burst 512k latency 50ms", namespace, bitsPerSecond)
	return namespace, subnet + ".1"
}

// TestOverloadOfLinkBandwidth limits the edge's own interface, so that TCP sees queueing and loss.
func TestOverloadOfLinkBandwidth(t *testing.T) {
	testutil.RequireLongMode(t)
	const viewerCapacity, linkRate = 200, 200 * referenceBitsPerSecond
	for _, scenario := range listOverloadScenarios() {
		t.Run(scenario.name, func(t *testing.T) {
			namespace, address := createShapedLink(t, linkRate)
			edge := startEnvironment(t, environmentOptions{configure: func(settings *config.Cluster) {
				node := &settings.Nodes[len(settings.Nodes)-1]
				_, port, _ := net.SplitHostPort(node.Listen)
				node.Listen = net.JoinHostPort(address, port)
				node.URL = "http://" + node.Listen
			}}).edges[0]
			arguments := []string{edge.GetJoinURL(streamName), "--duration=40s", fmt.Sprint("--viewers=", 3*viewerCapacity),
				fmt.Sprint("--polling=", scenario.options.PollingFraction), fmt.Sprint("--ignore-retry-after=", scenario.options.IgnoreRetryAfter)}
			if scenario.switchesToHighest {
				arguments = append(arguments, "--switch-to-highest-after=15s")
			}
			report := runLoadProcess(t, []string{"ip", "netns", "exec", namespace}, arguments...)
			requireOnlyJoinsRefused(t, report, scenario)
			settled := report.MergeSeconds(report.Start.Add(15*time.Second), report.Start.Add(38*time.Second))
			requireUsedShare(t, 8*float64(settled.Bytes)/23/linkRate)
		})
	}
}

// TestEdgeOnTwoCoresAdmitsEightThousandViewers needs about six more cores for the viewers.
func TestEdgeOnTwoCoresAdmitsEightThousandViewers(t *testing.T) {
	testutil.RequireLongMode(t)
	cores := listCores(t)
	if len(cores) < 8 {
		t.Skipf("expected at least 8 cores, got %d", len(cores))
	}
	edge := startEnvironment(t, environmentOptions{
		prepare: func(testCluster *localcluster.Cluster) {
			testCluster.GetNode("edge-1").CommandPrefix = pinToCores(t, cores[:2])
		},
	}).edges[0]
	requireNobodyRefused(t, edge, runLoadProcess(t, pinToCores(t, cores[2:]), edge.GetJoinURL(streamName), "--viewers=8000", "--duration=35s"))
}

func listCores(t *testing.T) []string {
	var set unix.CPUSet
	testutil.Must(t, unix.SchedGetaffinity(0, &set))
	var cores []string
	for core := 0; len(cores) < set.Count(); core++ {
		if set.IsSet(core) {
			cores = append(cores, strconv.Itoa(core))
		}
	}
	return cores
}

func pinToCores(t *testing.T, cores []string) (commandPrefix []string) {
	return []string{testutil.RequireProgram(t, "taskset"), "-c", strings.Join(cores, ",")}
}

func requireNobodyRefused(t *testing.T, edge *localcluster.Node, report *report.Report) {
	t.Logf("result: %d refusals, utilization %.2f, startup %v, delay %v", report.Refusals,
		cluster.ReadMetric(t, edge, "segrelay_viewer_utilization_ratio"), report.Startup, report.Delay)
	if err := report.Err(); err != nil || report.Stalls != 0 || report.Refusals != 0 {
		t.Errorf("expected no violation, stall or refusal, got %v\n%v", err, report)
	}
}

// TestBusyEdgeRefusesNobodyWhoFits runs the edge and its viewers on one core, which the burst then
// keeps busy for about half of each second.
func TestBusyEdgeRefusesNobodyWhoFits(t *testing.T) {
	testutil.RequireLongMode(t)
	commandPrefix := pinToCores(t, listCores(t)[:1])
	for _, joinRate := range []string{"40", "1000"} {
		t.Run(joinRate+"JoinsPerSecond", func(t *testing.T) {
			edge := startEnvironment(t, environmentOptions{
				sizes:   config.TierSizes{Origins: 1, Edges: 8},
				prepare: func(testCluster *localcluster.Cluster) { testCluster.GetNode("edge-1").CommandPrefix = commandPrefix },
			}).edges[0]
			requireNobodyRefused(t, edge, runLoadProcess(t, commandPrefix, edge.GetJoinURL(streamName), "--viewers=1700", "--duration=55s", "--join-rate="+joinRate))
		})
	}
}
