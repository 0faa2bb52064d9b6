package main

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"math"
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

// faultDelay runs from the start of a phase, when the load is measured, to its fault. The encoder
// completes a segment at each whole second, so the fault hits a burst.
const faultDelay = 3*time.Second + 30*time.Millisecond

type planCommand struct {
	Hosts    string `required:"" placeholder:"FILE" help:"One host per line: its name, its number of cores and its tiers. The first two also run an encoder and its publisher."`
	Dir      string `required:"" help:"Directory to create. Copy it to every host."`
	BasePort int    `default:"10000" help:"First port. Each node takes 3."`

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

	Startup       time.Duration `default:"20s" help:"Time in which the tiers and the encoders start, one after the other."`
	Idle          time.Duration `default:"10s" help:"Length of the phase without viewers."`
	Hold          time.Duration `default:"1m" help:"Time at the peak before the first fault."`
	Faults        []string      `default:"slow,crash,hang,encoder,zone" enum:"slow,crash,hang,encoder,zone,none" help:"Faults after the hold."`
	FaultDuration time.Duration `default:"15s" help:"Time until a slow host recovers, a crashed node restarts or a hung one resumes. The encoder and the zone stay down."`
	Recovery      time.Duration `default:"20s" help:"Time from the end of one fault to the next."`
}

func (c *planCommand) Run() error {
	hosts, err := readHosts(c.Hosts)
	if err != nil {
		return err
	}
	if !(c.JoinRate > 0) || c.Zones < 2 || !(c.PopularShare >= 0 && c.PopularShare <= 1) {
		return fmt.Errorf("--join-rate %v, --zones %d, --popular-share %v: expected a rate above 0, 2 or more zones and a share from 0 to 1", c.JoinRate, c.Zones, c.PopularShare)
	}
	if c.Edges < c.Zones || !(float64(c.Viewers/c.Edges)*min(c.PartShare, 1-c.PartShare) >= 1) {
		return fmt.Errorf("--edges %d, --viewers %d, --part-share %v: expected an edge in every zone, and a viewer of each kind for every edge", c.Edges, c.Viewers, c.PartShare)
	}
	cluster := config.NewDefaultCluster()
	cluster.Streams, cluster.Routing.Reserve = []config.Stream{{Name: streamName, Prewarm: true}}, config.ReserveZone
	cluster.Viewer.TLSCert, cluster.Viewer.TLSKey = certificateFileName, keyFileName
	cluster.Nodes = config.NewLocalNodes(config.TierSizes{Origins: c.Origins, Shields: c.Shields, Regionals: c.Regionals, Edges: c.Edges}, c.BasePort+firstNodePort)
	if err := placeNodes(cluster, hosts, c.Zones); err != nil {
		return fmt.Errorf("%s: %w", c.Hosts, err)
	}
	created := &plan{
		Hosts: hosts, BasePort: c.BasePort, Viewers: c.Viewers, JoinRate: c.JoinRate, Phases: c.schedulePhases(),
		ZoneShares:   append([]float64{c.PopularShare}, slices.Repeat([]float64{(1 - c.PopularShare) / float64(c.Zones-1)}, c.Zones-1)...),
		BitrateScale: c.BitrateScale, SizeVariation: c.SizeVariation,
	}
	placeViewers(created, cluster, c.PartShare)
	if _, err := provision.Create(c.Dir, cluster); err != nil {
		return err
	}
	printPlan(created, cluster)
	content, err := json.MarshalIndent(created, "", " ")
	return errors.Join(err, writeViewerCertificate(c.Dir, hosts), os.WriteFile(filepath.Join(c.Dir, planFileName), content, 0o644))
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

// schedulePhases returns phases whose boundaries are whole seconds.
func (c *planCommand) schedulePhases() (phases []phase) {
	now := c.Startup.Round(time.Second)
	addPhase := func(added phase, duration time.Duration) {
		added.Start, added.End = now, now+max(duration.Round(time.Second), time.Second)
		phases, now = append(phases, added), added.End
	}
	addPhase(phase{Name: phaseStream}, c.Idle)
	addPhase(phase{Name: phaseJoin}, time.Duration(math.Ceil(float64(c.Viewers)/c.JoinRate)+2)*time.Second)
	addPhase(phase{Name: phasePeak}, c.Hold)
	for _, name := range []string{phaseSlow, phaseCrash, phaseHang, phaseEncoder, phaseZone} {
		fault, duration := phase{Name: name, FaultStart: now + faultDelay}, max(c.Recovery, 2*faultDelay)
		if name == phaseSlow || name == phaseCrash || name == phaseHang {
			fault.FaultEnd, duration = fault.FaultStart+c.FaultDuration, duration+c.FaultDuration
		}
		if slices.Contains(c.Faults, name) {
			addPhase(fault, duration)
		}
	}
	return phases
}

func printPlan(p *plan, cluster *config.Cluster) {
	fmt.Printf("%d nodes on %d hosts, ports %d to %d; %d viewers\n", len(cluster.Nodes), len(p.Hosts),
		p.BasePort, p.BasePort+firstNodePort+config.LocalPortsPerNode*len(cluster.Nodes)-1, p.Viewers)
	for _, current := range p.Phases {
		fmt.Printf("%4.0f s  %s\n", current.Start.Seconds(), current.Name)
	}
	fmt.Printf("%4.0f s  viewers stop\n%4.0f s  results are written\n", p.getEnd().Seconds(), (p.getEnd() + shutdownDelay).Seconds())
}
