package main

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/loadgen/report"
)

const resultSuffix = ".result.json.gz"

// hostResult is all that one host measured. Phases and Faults follow plan.Phases.
type hostResult struct {
	Host    string `json:"host"`
	Machine string `json:"machine"`
	// Version is the output of segrelay version.
	Version string `json:"version"`
	// Start is the common start, in Unix seconds on the reference clock.
	Start int64 `json:"start"`
	// Clock holds the offset before the run, which was applied, and the one after it.
	Clock   []clockOffset `json:"clock"`
	Reports viewerReports `json:"reports"`
	Nodes   []*nodeResult `json:"nodes"`
	Phases  []hostUsage   `json:"phases"`
	Faults  []faultRecord `json:"faults"`
	// GeneratorLags follows plan.Phases for each kind.
	GeneratorLags map[viewerKind][]report.Histogram `json:"generator_lags"`
	// NodeProfile and GeneratorProfile cover the cores of the nodes and of the generators in the phase peak.
	NodeProfile      roundProfile `json:"node_profile"`
	GeneratorProfile roundProfile `json:"generator_profile"`
	// Seconds has the values of listMachineColumns.
	Seconds timeSeries `json:"seconds"`
	// Incidents are the worst ones of the viewers who played on this host at the time.
	Incidents []report.Incident `json:"incidents"`
	// Problems lists what went wrong outside the plan, such as a node that exited.
	Problems []string `json:"problems"`
}

func (r *hostResult) runsTier(tier config.Tier) bool {
	return slices.ContainsFunc(r.Nodes, func(node *nodeResult) bool { return node.Tier == tier })
}

// faultRecord names what failed in a phase. Only the first host sets Busiest.
type faultRecord struct {
	Victims []string     `json:"victims,omitempty"`
	Busiest *busiestLoad `json:"busiest,omitempty"`
}

// gauge is the mean and the peak of a rate that is sampled every second.
type gauge struct {
	Sum   float32 `json:"sum,omitzero"`
	Count int     `json:"count,omitzero"`
	Peak  float32 `json:"peak,omitzero"`
}

func (g *gauge) addSample(value float64) { g.merge(gauge{float32(value), 1, float32(value)}) }

func (g *gauge) merge(other gauge) {
	g.Sum, g.Count, g.Peak = g.Sum+other.Sum, g.Count+other.Count, max(g.Peak, other.Peak)
}

func (g gauge) computeMean() float64 { return float64(g.Sum) / float64(max(g.Count, 1)) }

// hostUsage is one phase of a whole machine.
type hostUsage struct {
	// Busy is the fraction of the nodes' cores in use, and Stolen the fraction that a hypervisor withheld.
	Busy   gauge `json:"busy"`
	Stolen gauge `json:"stolen"`
	// GeneratorCores is the CPU time of the generators' processes, and GeneratorBusy the fraction of their cores that was not idle.
	GeneratorCores gauge `json:"generator_cores"`
	GeneratorBusy  gauge `json:"generator_busy"`
	// SentMbps and ReceivedMbps are those of the busiest interface other than loopback.
	SentMbps     gauge `json:"sent_mbps"`
	ReceivedMbps gauge `json:"received_mbps"`
	LoopbackMbps gauge `json:"loopback_mbps"`
}

func (u *hostUsage) merge(other hostUsage) {
	u.Busy.merge(other.Busy)
	u.Stolen.merge(other.Stolen)
	u.GeneratorCores.merge(other.GeneratorCores)
	u.GeneratorBusy.merge(other.GeneratorBusy)
	u.SentMbps.merge(other.SentMbps)
	u.ReceivedMbps.merge(other.ReceivedMbps)
	u.LoopbackMbps.merge(other.LoopbackMbps)
}

type nodeResult struct {
	Name   string      `json:"name"`
	Tier   config.Tier `json:"tier"`
	Zone   string      `json:"zone"`
	Phases []nodeUsage `json:"phases"`
	// Address is the authority of an edge's URL, and Seconds has its values of listEdgeMetrics.
	Address string     `json:"address"`
	Seconds timeSeries `json:"seconds"`
	// RestartCount is the number of processes after the first.
	RestartCount int `json:"restart_count"`
	// Totals holds the counters of the whole run, read after the encoder stopped.
	Totals counters `json:"totals"`
}

// nodeUsage is one phase of one node.
type nodeUsage struct {
	Cores gauge `json:"cores"`
	// MemoryMB is the resident memory at the end of the phase.
	MemoryMB int64 `json:"memory_mb"`
	// Counters holds the increase during the phase.
	Counters counters `json:"counters"`
}

// counters maps a metric name, a reason or a bucket of package ingestdelay to its value.
type counters map[string]float64

const (
	fetchesMetric   = "segrelay_upstream_fetches_total"
	storedMetric    = "segrelay_segments_stored_total"
	sentMetric      = "segrelay_peer_segments_sent_total"
	sentBytesMetric = "segrelay_peer_segment_bytes_sent_total"
	// controlBytesMetric has the label direction, whose value follows it in a key of counters.
	controlBytesMetric = "segrelay_peer_control_bytes_total"
	retriesMetric      = "segrelay_upstream_retries_total"
	failoversMetric    = "segrelay_failovers_total"
	// reasonPrefix precedes the reason of a retry, of a parent switch or of an error response.
	reasonPrefix = "reason:"
)

// addScaled adds factor times other to c.
func (c counters) addScaled(other counters, factor float64) counters {
	for key, value := range other {
		if c[key] += factor * value; c[key] == 0 {
			delete(c, key)
		}
	}
	return c
}

func writeCompressed(path string, content []byte) error {
	var compressed bytes.Buffer
	writer := gzip.NewWriter(&compressed)
	_, err := writer.Write(content)
	return errors.Join(err, writer.Close(), os.WriteFile(path, compressed.Bytes(), 0o644))
}

// readResults returns the one or more results in directory and its subdirectories.
func readResults(directory string) (results []*hostResult, err error) {
	err = filepath.WalkDir(directory, func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, resultSuffix) {
			return err
		}
		result, err := readResult(path)
		results = append(results, result)
		return err
	})
	if err == nil && results == nil {
		err = fmt.Errorf("%s: expected a file that ends with %s", directory, resultSuffix)
	}
	return results, err
}

func readResult(path string) (*hostResult, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	var result hostResult
	reader, err := gzip.NewReader(file)
	if err == nil {
		err = json.NewDecoder(reader).Decode(&result)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return &result, nil
}
