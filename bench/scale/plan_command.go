package main

import (
	"cmp"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/segrelay/segrelay/bench/internal/certificate"
	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/provision"
)

type planCommand struct {
	Hosts    string `required:"" placeholder:"FILE" help:"One host per line: its name, its number of cores and its tiers. The first two also run an encoder and its publisher."`
	Dir      string `required:"" help:"Directory to create. Copy it to every host."`
	BasePort int    `default:"10000" help:"First port on each host. Each of its nodes takes 3."`

	EdgeCoreShare float64 `default:"0.5" help:"Fraction of an edge host's cores for its nodes. The load generators get the others."`
	Targets       string  `default:"final" enum:"final,phones" help:"Limits on delay, startup and memory: ${enum}."`
	Seed          uint64  `default:"1" help:"Seed of the random faults."`

	Origins   int `default:"2"`
	Shields   int `default:"12"`
	Regionals int `default:"60"`
	Edges     int `default:"900"`
	Zones     int `default:"10"`

	Viewers       int     `default:"1200000"`
	JoinRate      float64 `default:"20000" help:"Joins per second over all edges."`
	PopularShare  float64 `default:"0.4" help:"Fraction of the viewers that asks for the first zone."`
	PartShare     float64 `default:"0.25" help:"Fraction of the viewers that asks for parts."`
	BitrateScale  float64 `default:"1" help:"Factor for the reference bitrates."`
	SizeVariation float64 `default:"0.1" help:"Vary part sizes by up to this fraction."`

	SegmentDuration time.Duration `default:"1s" help:"Duration of one segment, in whole seconds."`
	ExcessViewers   int           `help:"Further viewers who try to join in the phase demand. The default is 30% of --viewers."`

	Startup       time.Duration `default:"20s" help:"Time in which the tiers and the encoders start, one after the other."`
	Idle          time.Duration `default:"10s" help:"Length of the phase without viewers."`
	Hold          time.Duration `default:"1m" help:"Time at the peak before the first fault."`
	Faults        []string      `default:"slow,crash,hang,encoder,zone" enum:"slow,bursts,crash,hang,writer,encoder,correlated,demand,zone,none" help:"Faults after the hold: ${enum}."`
	FaultDuration time.Duration `default:"15s" help:"Time until a slow host recovers, a crashed node restarts or a hung one resumes. The encoder and the zone stay down."`
	RestartDelay  time.Duration `default:"1s" help:"Time until a relay returns, empty, in the phase correlated."`
	Recovery      time.Duration `default:"20s" help:"Time from the end of one fault to the next."`
}

func (c *planCommand) Run() error {
	hosts, err := readHosts(c.Hosts)
	if err != nil {
		return err
	}
	c.ExcessViewers = cmp.Or(c.ExcessViewers, c.Viewers*3/10)
	if err := c.validateFlags(); err != nil {
		return err
	}
	cluster := config.NewDefaultCluster()
	cluster.Streams, cluster.Routing.Reserve = []config.Stream{{Name: streamName, Prewarm: true}}, config.ReserveZone
	cluster.Viewer.TLSCert, cluster.Viewer.TLSKey = certificateFileName, keyFileName
	cluster.Nodes = config.NewLocalNodes(config.TierSizes{Origins: c.Origins, Shields: c.Shields, Regionals: c.Regionals, Edges: c.Edges}, c.BasePort+firstNodePort)
	if err := placeNodes(cluster, hosts, c.Zones, c.BasePort+firstNodePort); err != nil {
		return fmt.Errorf("%s: %w", c.Hosts, err)
	}
	created := &plan{
		Hosts: hosts, BasePort: c.BasePort, Viewers: c.Viewers, JoinRate: c.JoinRate, Targets: c.Targets,
		ZoneShares:   append([]float64{c.PopularShare}, slices.Repeat([]float64{(1 - c.PopularShare) / float64(c.Zones-1)}, c.Zones-1)...),
		BitrateScale: c.BitrateScale, SizeVariation: c.SizeVariation, SegmentDuration: c.SegmentDuration, PartShare: c.PartShare,
	}
	c.schedulePhases(created, cluster)
	placeViewers(created, cluster, c.ExcessViewers)
	divideCores(hosts, c.EdgeCoreShare)
	if _, err := provision.Create(c.Dir, cluster); err != nil {
		return err
	}
	printPlan(created, cluster)
	content, err := json.MarshalIndent(created, "", " ")
	return errors.Join(err, writeViewerCertificate(c.Dir, hosts), os.WriteFile(filepath.Join(c.Dir, planFileName), content, 0o644))
}

func (c *planCommand) validateFlags() error {
	switch {
	case !(c.JoinRate > 0):
		return fmt.Errorf("--join-rate %v: expected above 0", c.JoinRate)
	case c.Zones < 2 || c.Edges < c.Zones:
		return fmt.Errorf("--zones %d, --edges %d: expected 2 or more zones, and an edge in each", c.Zones, c.Edges)
	case !(c.PopularShare >= 0 && c.PopularShare <= 1):
		return fmt.Errorf("--popular-share %v: expected 0 to 1", c.PopularShare)
	case !(c.EdgeCoreShare > 0 && c.EdgeCoreShare < 1):
		return fmt.Errorf("--edge-core-share %v: expected between 0 and 1", c.EdgeCoreShare)
	case c.SegmentDuration < time.Second || c.SegmentDuration%time.Second != 0:
		return fmt.Errorf("--segment-duration %v: expected whole seconds", c.SegmentDuration)
	case c.Viewers < c.Edges || c.PartShare != 0 && !(float64(c.Viewers/c.Edges)*min(c.PartShare, 1-c.PartShare) >= 1):
		return fmt.Errorf("--viewers %d, --part-share %v: expected a viewer of each kind for each of %d edges", c.Viewers, c.PartShare, c.Edges)
	case slices.Contains(c.Faults, phaseDemand) && c.ExcessViewers < c.Edges:
		return fmt.Errorf("--excess-viewers %d: expected one or more for each of %d edges", c.ExcessViewers, c.Edges)
	}
	return nil
}

func writeViewerCertificate(directory string, hosts []hostPlan) error {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return err
	}
	var names []string
	for _, host := range hosts {
		names = append(names, host.Name)
	}
	return certificate.WriteSelfSigned(filepath.Join(directory, certificateFileName), filepath.Join(directory, keyFileName), key, names...)
}

func readHosts(path string) ([]hostPlan, error) {
	content, err := os.ReadFile(path)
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
		host := hostPlan{Name: fields[0]}
		if len(fields) > 1 {
			host.Tiers = fields[2:]
			host.Cores, err = strconv.Atoi(fields[1])
		}
		hasUnknownTier := slices.ContainsFunc(host.Tiers, func(tier string) bool { return !slices.Contains(config.ListTiers(), config.Tier(tier)) })
		if err != nil || host.Cores < 1 || hasUnknownTier || findHost(hosts, host.Name) >= 0 {
			return nil, fmt.Errorf("%s:%d: %q: expected a new host name, a number of cores and any of %v", path, index+1, line, config.ListTiers())
		}
		hosts = append(hosts, host)
	}
	if len(hosts) < ingestHostCount {
		return nil, fmt.Errorf("%s: expected at least %d hosts, got %d", path, ingestHostCount, len(hosts))
	}
	return hosts, nil
}

func findHost(hosts []hostPlan, name string) int {
	return slices.IndexFunc(hosts, func(host hostPlan) bool { return host.Name == name })
}

func printPlan(p *plan, cluster *config.Cluster) {
	nodeCount := 0
	for _, host := range p.Hosts {
		nodeCount = max(nodeCount, len(host.Nodes))
	}
	fmt.Printf("%d nodes on %d hosts, ports %d to %d; %d viewers\n", len(cluster.Nodes), len(p.Hosts),
		p.BasePort, p.BasePort+firstNodePort+config.LocalPortsPerNode*nodeCount-1, p.Viewers)
	for _, current := range p.Phases {
		fmt.Printf("%4.0f s  %s\n", current.Start.Seconds(), current.Name)
	}
	fmt.Printf("%4.0f s  viewers stop\n%4.0f s  results are written\n", p.getEnd().Seconds(), (p.getEnd() + shutdownDelay).Seconds())
}
