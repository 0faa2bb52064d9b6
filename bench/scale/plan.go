package main

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"
)

const (
	planFileName = "plan.json"
	streamName   = "final"
)

// The phases of a run, in order. A plan may omit the last three.
const (
	phaseIdle   = "idle"       // every node runs, without a stream
	phaseStream = "no viewers" // every node follows the stream
	phaseJoin   = "join"
	phasePeak   = "peak"
	phaseCrash  = "crash"
	phaseHang   = "hang"
	phaseCutOff = "cut-off"
)

// audience says which faults a group of viewers is directly exposed to.
type audience string

const (
	healthyEdges audience = "healthy edges"
	failedEdges  audience = "failed edges"
	// cutOffEdges share the cut-off machine with their viewers, who can reach no other edge.
	cutOffEdges audience = "cut-off edges"
)

// plan is everything that the hosts must agree on. Times are relative to the common start.
type plan struct {
	// Hosts[0] runs the encoder and the publisher, and its clock is the reference.
	Hosts []hostPlan `json:"hosts"`
	// ClockPort is the UDP port on which Hosts[0] tells its time. The
	// publisher listens on the next port, on loopback.
	ClockPort     int     `json:"clock_port"`
	Viewers       int     `json:"viewers"`
	JoinRate      float64 `json:"join_rate"`
	BitrateScale  float64 `json:"bitrate_scale"`
	SizeVariation float64 `json:"size_variation"`
	GeneratorNice int     `json:"generator_nice"`
	// LoadArguments is appended to every segrelay load command.
	LoadArguments []string `json:"load_arguments"`
	Phases        []phase  `json:"phases"`
}

type hostPlan struct {
	Name       string          `json:"name"`
	Cores      int             `json:"cores"`
	Nodes      []string        `json:"nodes"`
	Generators []generatorPlan `json:"generators"`
}

// countCoresPerNode returns the GOMAXPROCS of the host's nodes. Threads beyond a
// node's share of the cores would only look for work.
func (h hostPlan) countCoresPerNode() int { return max(1, h.Cores/max(1, len(h.Nodes))) }

// generatorPlan is one segrelay load process. Its edges are on its own host.
type generatorPlan struct {
	Audience     audience `json:"audience"`
	Edges        []string `json:"edges"`
	ViewerCounts []int    `json:"viewer_counts"`
}

func (g generatorPlan) countViewers() (total int) {
	for _, count := range g.ViewerCounts {
		total += count
	}
	return total
}

type phase struct {
	Name  string        `json:"name"`
	Start time.Duration `json:"start_ns"`
	End   time.Duration `json:"end_ns"`
	// Victims, which are nodes or the cut-off host, fail from FaultStart to FaultEnd.
	Victims    []string      `json:"victims,omitempty"`
	FaultStart time.Duration `json:"fault_start_ns,omitempty"`
	FaultEnd   time.Duration `json:"fault_end_ns,omitempty"`
}

// findPhase returns the index of the phase called name, or -1.
func (p *plan) findPhase(name string) int {
	return slices.IndexFunc(p.Phases, func(candidate phase) bool { return candidate.Name == name })
}

// getEnd returns the time at which the viewers stop.
func (p *plan) getEnd() time.Duration { return p.Phases[len(p.Phases)-1].End }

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
