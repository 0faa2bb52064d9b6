package main

import (
	"cmp"
	"encoding/json"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/provision"
	"github.com/segrelay/segrelay/internal/topology"
)

type planCommand struct {
	Hosts           string `required:"" placeholder:"FILE" help:"One host name per line, optionally followed by its number of cores."`
	Dir             string `required:"" help:"Directory to create. Copy it to every host."`
	Cores           int    `default:"8" help:"Cores of a host whose line has no number."`
	UpstreamHosts   int    `default:"-1" help:"The first N hosts run all tiers but the edges, and the others only edges. 0 mixes them. -1 means a fifth of the hosts."`
	DedicatedIngest bool   `help:"Run nothing but the encoder and the publisher on the first host, which counts towards --upstream-hosts."`
	BasePort        int    `default:"10000" help:"First port. Each node takes 3."`

	Origins   int `default:"2"`
	Shields   int `default:"12"`
	Regionals int `default:"60"`
	Edges     int `default:"900"`

	Viewers          int      `default:"1200000"`
	JoinRate         float64  `default:"20000" help:"Joins per second over all edges."`
	Skew             float64  `default:"4" help:"Viewers of a host's busiest edge over those of its quietest."`
	BitrateScale     float64  `default:"1" help:"Factor for the reference bitrates."`
	SizeVariation    float64  `default:"0.1" help:"Vary segment sizes by up to this fraction."`
	GeneratorViewers int      `default:"1400" help:"Most viewers in one generator process, unless one edge has more."`
	GeneratorNice    int      `default:"0" help:"Niceness of the generators, so that they delay the edges less."`
	LoadArgument     []string `placeholder:"FLAG" sep:"none" help:"Extra flag for segrelay load, such as --load-argument=--polling=0.1."`

	Startup       time.Duration `default:"20s" help:"Time in which the tiers start, one after the other."`
	Idle          time.Duration `default:"10s" help:"Length of the phase without a stream, and of the one without viewers."`
	Hold          time.Duration `default:"3m" help:"Time at the peak before the first fault."`
	Faults        []string      `default:"crash,hang,cut-off" enum:"crash,hang,cut-off,none" help:"Faults after the hold."`
	FaultDuration time.Duration `default:"15s" help:"Time until a crashed node restarts or a hung one resumes."`
	Recovery      time.Duration `default:"20s" help:"Time from the end of one fault to the next."`
	CutHost       string        `help:"Host that the operator cuts off. By default, the one with the most regionals, other than the first."`
}

func (c *planCommand) Run() error {
	hosts, err := c.readHosts()
	if err != nil {
		return err
	}
	if c.Edges < 1 || c.Viewers < c.Edges || !(c.JoinRate > 0) || !(c.Skew >= 1) {
		return fmt.Errorf("--edges %d, --viewers %d, --join-rate %v, --skew %v: expected a viewer for every edge, a rate above 0 and a skew of 1 or more",
			c.Edges, c.Viewers, c.JoinRate, c.Skew)
	}
	if c.UpstreamHosts < 0 {
		c.UpstreamHosts = (len(hosts) + 3) / 5
	}
	if c.UpstreamHosts >= len(hosts) {
		return fmt.Errorf("--upstream-hosts %d: expected fewer than the %d hosts", c.UpstreamHosts, len(hosts))
	}
	cluster := config.NewDefaultCluster()
	cluster.Streams = []config.Stream{{Name: streamName, Prewarm: true}}
	cluster.Nodes = config.NewLocalNodes(config.TierSizes{Origins: c.Origins, Shields: c.Shields, Regionals: c.Regionals, Edges: c.Edges}, c.BasePort+2)
	if !c.DedicatedIngest {
		placeNodes(cluster, hosts, c.UpstreamHosts, c.Origins)
	} else if c.UpstreamHosts >= 2 {
		placeNodes(cluster, hosts[1:], c.UpstreamHosts-1, 0)
	} else {
		return fmt.Errorf("--upstream-hosts %d: expected at least 2 with --dedicated-ingest", c.UpstreamHosts)
	}
	created := &plan{
		Hosts: hosts, ClockPort: c.BasePort, Viewers: c.Viewers, JoinRate: c.JoinRate,
		BitrateScale: c.BitrateScale, SizeVariation: c.SizeVariation, LoadArguments: c.LoadArgument, GeneratorNice: c.GeneratorNice,
	}
	if err := c.schedulePhases(created, cluster); err != nil {
		return err
	}
	placeViewers(created, c.Skew, c.GeneratorViewers)
	if _, err := provision.Create(c.Dir, cluster); err != nil {
		return err
	}
	content, err := json.MarshalIndent(created, "", " ")
	if err != nil {
		return err
	}
	printPlan(created, cluster)
	return os.WriteFile(filepath.Join(c.Dir, planFileName), content, 0o644)
}

func (c *planCommand) readHosts() ([]hostPlan, error) {
	content, err := os.ReadFile(c.Hosts)
	if err != nil {
		return nil, err
	}
	var hosts []hostPlan
	for index, line := range strings.Split(strings.TrimPrefix(string(content), "\ufeff"), "\n") {
		line, _, _ = strings.Cut(line, "#")
		fields := strings.Fields(line)
		if len(fields) == 0 {
			continue
		}
		host := hostPlan{Name: fields[0], Cores: c.Cores}
		if len(fields) > 1 {
			host.Cores, err = strconv.Atoi(fields[1])
		}
		if err != nil || host.Cores < 1 || len(fields) > 2 || findHost(hosts, host.Name) >= 0 {
			return nil, fmt.Errorf("%s:%d: %q: expected a new host name and optionally a number of cores", c.Hosts, index+1, line)
		}
		hosts = append(hosts, host)
	}
	if len(hosts) == 0 {
		return nil, fmt.Errorf("%s: expected at least one host", c.Hosts)
	}
	return hosts, nil
}

func findHost(hosts []hostPlan, name string) int {
	return slices.IndexFunc(hosts, func(host hostPlan) bool { return host.Name == name })
}

// schedulePhases fills p.Phases. All boundaries are whole seconds.
func (c *planCommand) schedulePhases(p *plan, cluster *config.Cluster) error {
	now := c.Startup.Round(time.Second)
	addPhase := func(name string, duration time.Duration, victims ...string) {
		added := phase{Name: name, Start: now, End: now + max(duration.Round(time.Second), time.Second), Victims: victims}
		if len(victims) > 0 {
			// The encoder uploads at whole seconds, so the fault hits a burst.
			added.FaultStart = now + 2*time.Second + 30*time.Millisecond
			added.FaultEnd = added.FaultStart + c.FaultDuration
		}
		p.Phases, now = append(p.Phases, added), added.End
	}
	addPhase(phaseIdle, c.Idle)
	addPhase(phaseStream, max(c.Idle, 5*time.Second))
	addPhase(phaseJoin, time.Duration(math.Ceil(float64(c.Viewers)/c.JoinRate)+2)*time.Second)
	addPhase(phasePeak, c.Hold)
	faultPhaseDuration := c.FaultDuration + max(c.Recovery, 5*time.Second)
	edges, rankings := cluster.ListEnabledNodes(config.TierEdge), topology.RankParents(cluster)
	if slices.Contains(c.Faults, phaseCrash) {
		addPhase(phaseCrash, faultPhaseDuration, listPath(rankings, edges[0].Name)...)
	}
	if slices.Contains(c.Faults, phaseHang) {
		addPhase(phaseHang, faultPhaseDuration, listPath(rankings, edges[len(edges)/2].Name)...)
	}
	if slices.Contains(c.Faults, phaseCutOff) && len(p.Hosts) > 1 {
		busiest := slices.MaxFunc(p.Hosts[1:], func(a, b hostPlan) int {
			return cmp.Compare(len(listTier(a, config.TierRegional)), len(listTier(b, config.TierRegional)))
		})
		name := cmp.Or(c.CutHost, busiest.Name)
		if findHost(p.Hosts, name) < 1 {
			return fmt.Errorf("--cut-host %q: expected a listed host other than the first, which runs the encoder", name)
		}
		addPhase(phaseCutOff, faultPhaseDuration, name)
	}
	return nil
}

// listPath returns name and its chain of first parents: one node in each tier.
func listPath(rankings map[string][]string, name string) []string {
	path := []string{name}
	for len(rankings[name]) > 0 {
		name = rankings[name][0]
		path = append(path, name)
	}
	return path
}

func printPlan(p *plan, cluster *config.Cluster) {
	var counts []int
	for _, host := range p.Hosts {
		for _, generator := range host.Generators {
			counts = append(counts, generator.ViewerCounts...)
		}
	}
	fmt.Printf("%d nodes on %d hosts, ports %d to %d; %d viewers, %d to %d per edge\n", len(cluster.Nodes), len(p.Hosts),
		p.ClockPort, p.ClockPort+1+config.LocalPortsPerNode*len(cluster.Nodes), p.Viewers, slices.Min(counts), slices.Max(counts))
	for _, current := range p.Phases {
		fmt.Printf("%4.0f s  %s", current.Start.Seconds(), current.Name)
		if len(current.Victims) > 0 {
			fmt.Printf(": %s from %.0f s to %.0f s", strings.Join(current.Victims, ", "), current.FaultStart.Seconds(), current.FaultEnd.Seconds())
		}
		if current.Name == phaseCutOff {
			nodes := p.Hosts[findHost(p.Hosts, current.Victims[0])].Nodes
			fmt.Printf(" (with %s). Cut it off from outside; the hosts only mark the time.", strings.Join(nodes, ", "))
		}
		fmt.Println()
	}
	fmt.Printf("%4.0f s  viewers stop\n%4.0f s  results are written\n", p.getEnd().Seconds(), (p.getEnd() + shutdownDelay).Seconds())
}
