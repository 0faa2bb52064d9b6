package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/segrelay/segrelay/bench/internal/plot"
	"github.com/segrelay/segrelay/internal/testutil/network"
)

type compareCommand struct {
	Scenarios      []string          `default:"household,lines" enum:"household,lines,household-capacity,plain,tiers,upload,tls,http2,uneven,generator,viewers,cores,memory,capacity" help:"Scenarios to run."`
	Peers          []string          `default:"nginx-new,nginx-new-short" enum:"nginx,nginx-short,nginx-new,nginx-new-short,varnish,trafficserver,mediamtx,none" help:"Peers to run. \"short\" is nginx with short cache locks."`
	Roofline       []string          `enum:"shaper,ring,zerocopy,splice,full,kernel,cubic" placeholder:"VARIANT" help:"Also run the cheapest program that sends the same bytes, on the household path: shaper, ring, zerocopy, splice, full, kernel or cubic."`
	NewNginx       string            `placeholder:"FILE" help:"Executable of nginx-new. By default micromamba installs conda-forge's into the user's cache directory."`
	Build          map[string]string `placeholder:"NAME=FILE" help:"Also run this segrelay binary, such as one of an older commit."`
	Variant        map[string]string `placeholder:"NAME=KEY:VALUE,..." help:"Also run this checkout with other values in the cluster file."`
	Rounds         int               `default:"3" help:"Runs of each server in each scenario."`
	MemoryDuration time.Duration     `default:"2m" help:"Measured interval of the memory scenario, which runs once."`
	Output         string            `default:"bin/compare" placeholder:"PREFIX" help:"Write every run to PREFIX.json and the plot to PREFIX.svg."`
	trialFlags
}

func (c *compareCommand) Run(ctx context.Context) error {
	needsPath := slices.ContainsFunc(c.selectScenarios(trial{}), func(s scenario) bool { return s.trial.protocol == household })
	if !network.IsIsolated() && (needsPath || len(c.Sysctl) > 0) {
		// The peers are installed here, since the namespace has no network.
		if _, err := c.listServers("", io.Discard); err != nil {
			return err
		}
		return c.runIsolated(ctx)
	}
	w, err := openWorkspace(c.trialFlags)
	if err != nil {
		return err
	}
	defer w.close()
	servers, err := c.listServers(cmp.Or(c.Binary, w.binary), os.Stdout)
	if err != nil {
		return err
	}
	if len(c.Roofline) > 0 {
		if err := c.buildCheckout(w.getRooflinePath(), rooflinePackage); err != nil {
			return err
		}
	}
	var runs []result
	var panels []plot.Panel
	var summary strings.Builder
	printResultHeader()
	for _, current := range c.selectScenarios(c.buildTrial(w)) {
		if 2*current.trial.edgeCores > len(w.cores) && current.group == "cores" {
			fmt.Printf("%-16s skipped: it needs %d cores\n", current.name, 2*current.trial.edgeCores)
			continue
		}
		var outcomes map[string][]result
		outcomes, err = c.runScenario(ctx, w, current, servers, &runs)
		panels = summarizeScenario(&summary, panels, current, servers, outcomes)
		if err != nil {
			break
		}
	}
	fmt.Print(summary.String())
	return errors.Join(err, c.writeOutput(w, runs, panels))
}

func (c *compareCommand) selectScenarios(base trial) []scenario {
	return slices.DeleteFunc(listScenarios(base, c.MemoryDuration), func(s scenario) bool { return !slices.Contains(c.Scenarios, s.group) })
}

// runScenario runs the servers alternately. It appends every run to runs, and
// returns each server's outcome per round.
func (c *compareCommand) runScenario(ctx context.Context, w *workspace, current scenario, servers []server, runs *[]result) (map[string][]result, error) {
	outcomes, roundCount := map[string][]result{}, c.Rounds
	if current.group == "memory" || current.trial.linesAlone {
		roundCount = 1
	}
	for range roundCount {
		for _, target := range servers {
			if _, isRelay := target.(relay); !isRelay && current.relayOnly {
				continue
			}
			measure := func(viewerCount int) (result, error) {
				t := current.trial
				t.viewerCount = viewerCount
				measured, err := w.runTrial(ctx, target, t)
				if err == nil {
					measured.Scenario = current.name
					measured.printRow()
					*runs = append(*runs, measured)
				}
				return measured, err
			}
			var outcome result
			var err error
			switch earlier := outcomes[target.getName()]; {
			case !current.searchesCapacity:
				outcome, err = measure(current.trial.viewerCount)
			case len(earlier) > 0 && earlier[0].Viewers > 0:
				outcome, err = searchCapacity(ctx, earlier[0].Viewers, 1.09, measure)
			default:
				outcome, err = searchCapacity(ctx, current.trial.viewerCount, 1.6, measure)
			}
			if err != nil {
				return outcomes, err
			}
			outcomes[target.getName()] = append(outcomes[target.getName()], outcome)
		}
	}
	return outcomes, nil
}

// listServers returns the segrelay binary first, and prints the peers' versions to output.
func (c *compareCommand) listServers(binary string, output io.Writer) ([]server, error) {
	servers := []server{relay{name: "segrelay", binary: binary}}
	for _, name := range slices.Sorted(maps.Keys(c.Build)) {
		servers = append(servers, relay{name: name, binary: c.Build[name]})
	}
	for _, name := range slices.Sorted(maps.Keys(c.Variant)) {
		variant := relay{name: name, binary: binary, settings: map[string]string{}}
		for setting := range strings.SplitSeq(c.Variant[name], ",") {
			key, value, _ := strings.Cut(setting, ":")
			variant.settings[key] = value
		}
		servers = append(servers, variant)
	}
	for _, variant := range c.Roofline {
		servers = append(servers, roofline{variant})
	}
	for _, name := range c.Peers {
		selected := peer{name: name, templateName: "nginx.tmpl", executable: "nginx", shortLock: strings.HasSuffix(name, "-short")}
		versionFlag := "-v"
		var err error
		switch {
		case name == "none":
			continue
		case name == "varnish":
			selected, versionFlag = peer{name: name, templateName: "varnish.tmpl", executable: "varnishd"}, "-V"
		case name == "trafficserver":
			selected.templateName, selected.executable, versionFlag = "trafficserver.tmpl", "traffic_server", "-V"
		case name == "mediamtx":
			selected.templateName, versionFlag = "mediamtx.tmpl", "--version"
			selected.executable, err = installCondaPackage(name)
		case strings.HasPrefix(name, "nginx-new") && c.NewNginx != "":
			selected.executable, err = filepath.Abs(c.NewNginx)
		case strings.HasPrefix(name, "nginx-new"):
			selected.executable, err = installCondaPackage("nginx")
		}
		if err == nil {
			selected.executable, err = exec.LookPath(selected.executable)
		}
		if err != nil {
			return nil, fmt.Errorf("peer %s: %w; install it or omit it from --peers", name, err)
		}
		banner, _ := exec.Command(selected.executable, versionFlag).CombinedOutput()
		version, _, _ := strings.Cut(string(banner), "\n")
		fmt.Fprintf(output, "%s: %s\n", name, version)
		servers = append(servers, selected)
	}
	return servers, nil
}

// installCondaPackage returns the executable of the conda-forge package called name.
func installCondaPackage(name string) (string, error) {
	cacheDirectory, err := os.UserCacheDir()
	if err != nil {
		return "", err
	}
	prefix := filepath.Join(cacheDirectory, "segrelay-bench", name)
	executable := filepath.Join(prefix, "bin", name)
	if _, err := os.Stat(executable); err == nil {
		return executable, nil
	}
	return executable, network.RunCommand("micromamba", "create", "-y", "-p", prefix, "-c", "conda-forge", name)
}

func (c *compareCommand) writeOutput(w *workspace, runs []result, panels []plot.Panel) error {
	content, err := json.MarshalIndent(map[string]any{"machine": w.machine, "runs": runs}, "", " ")
	if err != nil {
		return err
	}
	caption := fmt.Sprintf("%s. Bars are medians and lines are ranges of %d alternating runs.", w.machine, c.Rounds)
	return errors.Join(os.MkdirAll(filepath.Dir(c.Output), 0o755),
		os.WriteFile(c.Output+".json", content, 0o644), os.WriteFile(c.Output+".svg", plot.DrawBars(panels, caption), 0o644))
}
