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

	"github.com/segrelay/segrelay/internal/config"
)

const (
	planFileName        = "plan.json"
	certificateFileName = "viewer-certificate.pem"
	keyFileName         = "viewer-key.pem"
	streamName          = "final"
	partDuration        = 200 * time.Millisecond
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
	phaseStream     = "no viewers"
	phaseJoin       = "join"
	phasePeak       = "peak"
	phaseSlow       = "slow"
	phaseBursts     = "bursts"
	phaseCrash      = "crash"
	phaseHang       = "hang"
	phaseWriter     = "writer"
	phaseEncoder    = "encoder"
	phaseCorrelated = "correlated"
	phaseDemand     = "demand"
	phaseZone       = "zone"
)

// viewerKind is what a viewer asks for at its join.
type viewerKind string

const (
	kindSegments viewerKind = "segments"
	kindParts    viewerKind = "parts"
	// kindExcess viewers ask for whole segments in the phase demand, and may be refused.
	kindExcess viewerKind = "excess"
)

// listKinds returns the kinds of the viewers that play from their join to the end of the run.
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
	// SegmentDuration is a whole number of seconds. The encoders complete a segment at each of its multiples.
	SegmentDuration time.Duration `json:"segment_duration_ns"`
	PartShare       float64       `json:"part_share"`
	// Targets selects the audienceLimits.
	Targets string  `json:"targets"`
	Phases  []phase `json:"phases"`
}

type hostPlan struct {
	Name  string `json:"name"`
	Cores int    `json:"cores"`
	// NodeCores of Cores run the nodes. The load generators have the others.
	NodeCores  int             `json:"node_cores"`
	Tiers      []string        `json:"tiers"`
	Nodes      []string        `json:"nodes"`
	Generators []generatorPlan `json:"generators"`
}

// countCoresPerNode returns the GOMAXPROCS of the host's nodes. Threads beyond a
// node's share of the cores would only look for work.
func (h hostPlan) countCoresPerNode() int { return (h.NodeCores + len(h.Nodes) - 1) / len(h.Nodes) }

func (h hostPlan) runsEdges() bool { return slices.Contains(h.Tiers, string(config.TierEdge)) }

// generatorID names the one process that plays the viewers of Kind at the edge whose URL has the authority Address.
type generatorID struct {
	Address string     `json:"address"`
	Kind    viewerKind `json:"kind"`
}

// generatorPlan is a load generator whose ViewerCount new viewers request /join from Edge, at JoinRate from Start on.
// All of its viewers leave at End.
type generatorPlan struct {
	generatorID
	Edge        string        `json:"edge"`
	FirstViewer int           `json:"first_viewer"`
	ViewerCount int           `json:"viewer_count"`
	JoinRate    float64       `json:"join_rate"`
	Start       time.Duration `json:"start_ns"`
	End         time.Duration `json:"end_ns"`
}

type phase struct {
	Name  string        `json:"name"`
	Start time.Duration `json:"start_ns"`
	End   time.Duration `json:"end_ns"`
	// FaultStart is zero in a phase without a fault, and FaultEnd if nothing returns.
	FaultStart time.Duration `json:"fault_start_ns,omitempty"`
	FaultEnd   time.Duration `json:"fault_end_ns,omitempty"`
	// Faults is empty if the victims depend on the run.
	Faults []plannedFault `json:"faults,omitempty"`
}

// plannedFault affects the host or node Victim from Start to End. End is zero if Victim does not return.
type plannedFault struct {
	Victim string        `json:"victim"`
	Start  time.Duration `json:"start_ns"`
	End    time.Duration `json:"end_ns"`
}

// hitsBusiestNodes reports whether the victims of p follow from the load at its start.
func (p phase) hitsBusiestNodes() bool {
	return slices.Contains([]string{phaseCrash, phaseHang, phaseWriter, phaseZone}, p.Name)
}

func (p phase) pausesNodes() bool { return p.Name == phaseHang || p.Name == phaseWriter }

func (p phase) throttlesHosts() bool { return p.Name == phaseSlow || p.Name == phaseBursts }

// roundUpToSegment returns the least multiple of the segment duration that is not below duration.
func (p *plan) roundUpToSegment(duration time.Duration) time.Duration {
	return (duration + p.SegmentDuration - 1).Truncate(p.SegmentDuration)
}

// getMediaInterval returns the time between two deliveries to a viewer of kind.
func (p *plan) getMediaInterval(kind viewerKind) time.Duration {
	if kind == kindParts {
		return partDuration
	}
	return p.SegmentDuration
}

// countViewers returns the number of planned viewers of kind.
func (p *plan) countViewers(kind viewerKind) (count int64) {
	for _, host := range p.Hosts {
		for _, generator := range host.Generators {
			if generator.Kind == kind {
				count += int64(generator.ViewerCount)
			}
		}
	}
	return count
}

// findPhase returns the index of the phase called name, or -1.
func (p *plan) findPhase(name string) int {
	return slices.IndexFunc(p.Phases, func(candidate phase) bool { return candidate.Name == name })
}

// findPhaseAt returns the index of the phase that contains elapsed, or of the nearest one.
func (p *plan) findPhaseAt(elapsed time.Duration) int {
	return slices.IndexFunc(p.Phases, func(candidate phase) bool { return elapsed < candidate.End || candidate.End == p.getEnd() })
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
