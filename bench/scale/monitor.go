package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/procfs"

	"github.com/segrelay/segrelay/bench/internal/ingestdelay"
	"github.com/segrelay/segrelay/bench/internal/usage"
	"github.com/segrelay/segrelay/internal/localcluster"
	"github.com/segrelay/segrelay/internal/testutil/network"
)

const (
	scrapeConcurrency = 16
	// scrapeTimeout bounds the scrape of all nodes at one phase boundary.
	scrapeTimeout = 20 * time.Second
	// A scrape precedes the end of a segment by scrapeLead, so as not to disturb its burst.
	scrapeLead = 130 * time.Millisecond
)

// monitoredNode is a node whose counters continue across a planned crash.
type monitoredNode struct {
	*localcluster.Node
	result *nodeResult
	// sampledPID is the latest process that sampleUsage has seen.
	sampledPID int

	mu sync.Mutex
	// carried holds the final counters of the node's earlier process.
	carried counters
	// hasEnded is true if no process follows that one.
	hasEnded bool
}

func newMonitoredNode(node *localcluster.Node, phaseCount int) *monitoredNode {
	return &monitoredNode{Node: node, result: &nodeResult{
		Name: node.Name, Tier: node.Tier, Zone: node.Zone, Phases: make([]nodeUsage, phaseCount),
		Address: strings.TrimPrefix(node.URL, "https://"), Seconds: timeSeries{},
	}}
}

// readCounters returns the node's counters since the start of the run.
func (n *monitoredNode) readCounters(ctx context.Context) (counters, error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.hasEnded {
		return n.carried, nil
	}
	metrics, err := n.ReadMetrics(ctx)
	if err != nil {
		return nil, fmt.Errorf("scrape %s, which is %s: %w\n%s", n.Name, n.GetState(), err, n.ReadLogTail(3))
	}
	values := counters(ingestdelay.ReadBuckets(metrics))
	for _, name := range []string{fetchesMetric, storedMetric, sentMetric, sentBytesMetric, retriesMetric, failoversMetric} {
		values[name] = metrics.Sum(name)
	}
	for _, direction := range []string{"sent", "received"} {
		values[controlBytesMetric+direction] = metrics.Sum(controlBytesMetric, "direction", direction)
	}
	for name, event := range map[string]string{retriesMetric: "retry ", "segrelay_parent_switches_total": "switch ", "segrelay_viewer_refusals_total": "error "} {
		for _, metric := range metrics[name].GetMetric() {
			for _, label := range metric.GetLabel() {
				values[reasonPrefix+event+label.GetValue()] += metric.GetCounter().GetValue()
			}
		}
	}
	return values.addScaled(n.carried, 1), nil
}

// carryCounters saves the finalCounters of a killed process. isLast is true if the node stays down.
func (n *monitoredNode) carryCounters(finalCounters counters, isLast bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.carried, n.hasEnded = finalCounters, isLast
}

// countRestart counts a process that has replaced the one of the previous call.
func (n *monitoredNode) countRestart() {
	pid := cmp.Or(n.GetPID(), n.sampledPID)
	if n.sampledPID != 0 && pid != n.sampledPID {
		n.result.RestartCount++
	}
	n.sampledPID = pid
}

// scrapePhases reads every node's counters and memory at each phase boundary, and once at rest.
func (r *hostRun) scrapePhases(ctx context.Context) {
	r.scrapeNodes(ctx, r.plan.Phases[0].Start-scrapeLead, func(*monitoredNode, counters) {})
	for index, current := range r.plan.Phases {
		r.scrapeNodes(ctx, current.End-scrapeLead, func(node *monitoredNode, increase counters) {
			node.result.Phases[index].Counters = increase
			if process, err := usage.OpenProcess(node.GetPID()); err == nil {
				byteCount, _ := process.ReadMemory() // The next scrape reports a process that has exited.
				node.result.Phases[index].MemoryMB = byteCount / 1e6
			}
		})
	}
	r.scrapeNodes(ctx, r.plan.getEnd()+finalScrapeDelay, func(*monitoredNode, counters) {})
}

// scrapeNodes updates each node's totals at elapsed and passes their increase to record.
func (r *hostRun) scrapeNodes(ctx context.Context, elapsed time.Duration, record func(*monitoredNode, counters)) {
	if !r.waitUntil(ctx, elapsed) {
		return
	}
	// On an overloaded host, one timeout per node would make the run overrun by minutes.
	ctx, cancel := context.WithDeadline(ctx, r.start.Add(elapsed+scrapeTimeout))
	defer cancel()
	var scrapes sync.WaitGroup
	for nodes := range slices.Chunk(r.nodes, len(r.nodes)/scrapeConcurrency+1) {
		scrapes.Go(func() {
			for _, node := range nodes {
				totals, err := node.readCounters(ctx)
				if r.reportProblem(err); err == nil {
					record(node, counters{}.addScaled(totals, 1).addScaled(node.result.Totals, -1))
					node.result.Totals = totals
				}
			}
		})
	}
	scrapes.Wait()
}

// rateMeter turns successive readings of cumulative values into rates.
type rateMeter map[any]reading

type reading struct {
	value float64
	time  time.Time
}

// computeRate returns the increase per second of the value called key. It is 0 for the first reading.
func (m rateMeter) computeRate(key any, value float64) float64 {
	previous, known := m[key]
	if m[key] = (reading{value, time.Now()}); !known {
		return 0
	}
	return (value - previous.value) / time.Since(previous.time).Seconds()
}

// measureCores returns the cores that pid has used since the last call, or 0 if it is not running.
func (m rateMeter) measureCores(pid int) float64 {
	process, err := usage.OpenProcess(pid)
	if err != nil {
		return 0
	}
	used, err := process.ReadCPUTime()
	if err != nil {
		return 0
	}
	return m.computeRate(pid, used.Seconds())
}

// sampleUsage samples CPU and link load every second of every phase.
func (r *hostRun) sampleUsage(ctx context.Context) {
	meter := rateMeter{}
	r.waitUntil(ctx, r.plan.Phases[0].Start-sampleLead)
	for _, node := range r.nodes {
		meter.measureCores(node.GetPID())
	}
	r.reportProblem(r.sampleHost(meter, &hostUsage{}))
	for index, current := range r.plan.Phases {
		used := &r.result.Phases[index]
		for elapsed := current.Start + time.Second; elapsed <= current.End && r.waitUntil(ctx, elapsed-sampleLead); elapsed += time.Second {
			if time.Since(r.start) > elapsed+time.Second {
				continue // A late sample would describe another second.
			}
			for _, node := range r.nodes {
				node.result.Phases[index].Cores.addSample(meter.measureCores(node.GetPID()))
				node.countRestart()
			}
			var sample hostUsage
			r.reportProblem(r.sampleHost(meter, &sample))
			used.merge(sample)
			r.result.Seconds[int(elapsed.Seconds())-1] = []int{int(100 * sample.Busy.Sum), int(100 * sample.Stolen.Sum), int(100 * sample.GeneratorBusy.Sum)}
		}
		slog.Info("phase ended", "phase", current.Name, "busy", fmt.Sprintf("%.0f%%", 100*used.Busy.computeMean()),
			"loopback_mbps", int(used.LoopbackMbps.computeMean()))
	}
}

// measureCPUShares returns the fractions of cpus that were busy and stolen since the last call with name.
func (m rateMeter) measureCPUShares(name string, cpus network.CPUSet) (busy, stolen float64, err error) {
	busyTime, busyErr := cpus.ReadBusyTime()
	stolenTime, stolenErr := cpus.ReadStolenTime()
	busy, stolen = m.computeRate("busy "+name, busyTime.Seconds()), m.computeRate("stolen "+name, stolenTime.Seconds())
	return busy / float64(len(cpus)), stolen / float64(len(cpus)), errors.Join(busyErr, stolenErr)
}

func (r *hostRun) sampleHost(meter rateMeter, used *hostUsage) error {
	busy, stolen, nodeErr := meter.measureCPUShares("nodes", r.cpus.nodes)
	generatorBusy, generatorStolen, generatorErr := meter.measureCPUShares("generators", r.cpus.generators)
	if err := errors.Join(nodeErr, generatorErr); err != nil {
		return err
	}
	used.Busy.addSample(busy)
	used.Stolen.addSample(stolen)
	used.GeneratorBusy.addSample(generatorBusy + generatorStolen)
	var generatorCores, sent, received float64
	for index := range r.generatorPIDs {
		generatorCores += meter.measureCores(int(r.generatorPIDs[index].Load()))
	}
	used.GeneratorCores.addSample(generatorCores)
	self, err := procfs.Self()
	if err != nil {
		return err
	}
	interfaces, err := self.NetDev()
	for name, device := range interfaces {
		sentRate := meter.computeRate("sent "+name, float64(device.TxBytes)*8/1e6)
		if name == "lo" {
			used.LoopbackMbps.addSample(sentRate)
			continue
		}
		sent, received = max(sent, sentRate), max(received, meter.computeRate("received "+name, float64(device.RxBytes)*8/1e6))
	}
	used.SentMbps.addSample(sent)
	used.ReceivedMbps.addSample(received)
	return err
}
