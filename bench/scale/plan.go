package main

import (
	"encoding/json"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"
)

const (
	planFileName        = "plan.json"
	certificateFileName = "viewer-certificate.pem"
	keyFileName         = "viewer-key.pem"
	streamName          = "final"
	partDuration        = 200 * time.Millisecond
	// In the phase slow, one in slowHostInterval of the hosts with edges keeps slowCPUShare of each CPU.
	slowHostInterval, slowCPUShare = 20, 0.5
)

// The ports of a run, as offsets from plan.BasePort.
const (
	// The first host tells its time on referencePort over UDP, and its measurement of the load over HTTP.
	referencePort = 0
	handoffPort   = 1
	// Each of the two publishers listens on loopback.
	firstPublisherPort = 2
	firstNodePort      = 4
)

// The phases of a run, in order. A plan may omit any of the faults.
const (
	phaseStream  = "no viewers"
	phaseJoin    = "join"
	phasePeak    = "peak"
	phaseSlow    = "slow"
	phaseCrash   = "crash"
	phaseHang    = "hang"
	phaseEncoder = "encoder"
	phaseZone    = "zone"
)

// viewerKind is what a viewer asks for at its join.
type viewerKind string

const (
	kindSegments viewerKind = "segments"
	kindParts    viewerKind = "parts"
)

func listKinds() []viewerKind { return []viewerKind{kindSegments, kindParts} }

// plan is everything that the hosts must agree on. Times are relative to the common start.
type plan struct {
	// Hosts[0] runs the active encoder and its publisher, and its clock is the reference. Hosts[1] runs the standby pair.
	Hosts    []hostPlan `json:"hosts"`
	BasePort int        `json:"base_port"`
	Viewers  int        `json:"viewers"`
	JoinRate float64    `json:"join_rate"`
	// ZoneShares holds the fraction of the viewers that asks for each zone.
	ZoneShares    []float64 `json:"zone_shares"`
	BitrateScale  float64   `json:"bitrate_scale"`
	SizeVariation float64   `json:"size_variation"`
	Phases        []phase   `json:"phases"`
}

type hostPlan struct {
	Name       string          `json:"name"`
	Cores      int             `json:"cores"`
	Tiers      []string        `json:"tiers"`
	Nodes      []string        `json:"nodes"`
	Generators []generatorPlan `json:"generators"`
}

// countCoresPerNode returns the GOMAXPROCS of the host's nodes. Threads beyond a
// node's share of the cores would only look for work.
func (h hostPlan) countCoresPerNode() int { return (h.Cores + len(h.Nodes) - 1) / len(h.Nodes) }

// generatorID names the one process that plays the viewers of Kind at the edge whose URL has the authority Address.
type generatorID struct {
	Address string     `json:"address"`
	Kind    viewerKind `json:"kind"`
}

// generatorPlan is a load generator whose ViewerCount new viewers request /join from Edge.
type generatorPlan struct {
	generatorID
	Edge        string `json:"edge"`
	FirstViewer int    `json:"first_viewer"`
	ViewerCount int    `json:"viewer_count"`
}

type phase struct {
	Name  string        `json:"name"`
	Start time.Duration `json:"start_ns"`
	End   time.Duration `json:"end_ns"`
	// FaultStart is zero in a phase without a fault, and FaultEnd if nothing returns.
	FaultStart time.Duration `json:"fault_start_ns,omitempty"`
	FaultEnd   time.Duration `json:"fault_end_ns,omitempty"`
}

func (p phase) hasNodeFault() bool {
	return p.FaultStart > 0 && p.Name != phaseEncoder && p.Name != phaseSlow
}

// findPhase returns the index of the phase called name, or -1.
func (p *plan) findPhase(name string) int {
	return slices.IndexFunc(p.Phases, func(candidate phase) bool { return candidate.Name == name })
}

// findPhaseAt returns the index of the phase that contains elapsed, or of the nearest one.
func (p *plan) findPhaseAt(elapsed time.Duration) int {
	return slices.IndexFunc(p.Phases, func(candidate phase) bool { return elapsed < candidate.End || candidate.End == p.getEnd() })
}

// listSlowHosts returns the names of the hosts that lose CPU time in the phase slow. The first is in the popular zone.
func (p *plan) listSlowHosts() (names []string) {
	edgeHosts := slices.DeleteFunc(slices.Clone(p.Hosts), func(host hostPlan) bool { return len(host.Generators) == 0 })
	for group := range slices.Chunk(edgeHosts, slowHostInterval) {
		names = append(names, group[0].Name)
	}
	return names
}

// getEnd returns the time at which the viewers stop.
func (p *plan) getEnd() time.Duration { return p.Phases[len(p.Phases)-1].End }

func (p *plan) formatAddress(host string, portOffset int) string {
	return net.JoinHostPort(host, strconv.Itoa(p.BasePort+portOffset))
}

func formatZoneName(index int) string { return fmt.Sprint("zone-", index+1) }

func readPlan(directory string) (*plan, error) {
	path := filepath.Join(directory, planFileName)
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	var loaded plan
	if err := json.Unmarshal(content, &loaded); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if len(loaded.Hosts) == 0 || loaded.findPhase(phasePeak) < 0 {
		return nil, fmt.Errorf("%s: expected the output of scale plan", path)
	}
	return &loaded, nil
}
