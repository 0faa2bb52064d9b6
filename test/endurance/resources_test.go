package endurance

import (
	"io/fs"
	"net/http"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/localcluster"
	"github.com/segrelay/segrelay/internal/testutil"
	"github.com/segrelay/segrelay/internal/testutil/cluster"
)

const mebibyte = 1 << 20

// sampleProcesses records the resources of the processes that are never restarted.
func (b *broadcast) sampleProcesses(recorded history) {
	for _, node := range b.ListNodes() {
		if !isRestartable(node) {
			sampleNode(b.t, recorded, node)
		}
	}
	for _, source := range b.sources {
		metrics, err := source.publisher.ReadMetrics(b.t.Context())
		testutil.Must(b.t, err)
		recordResources(recorded, source.publisher.Name, metrics, source.publisher.DataDirectory)
	}
}

func sampleNode(t *testing.T, recorded history, node *localcluster.Node) {
	metrics, err := node.ReadMetrics(t.Context())
	testutil.Must(t, err)
	recordResources(recorded, node.Name, metrics, node.DataDirectory)
}

func recordResources(recorded history, name string, metrics localcluster.Metrics, dataDirectory string) {
	recorded.addSample(name, residentMemory, metrics.Sum("process_resident_memory_bytes")/mebibyte)
	recorded.addSample(name, heapTarget, metrics.Sum("go_memstats_next_gc_bytes")/mebibyte)
	recorded.addSample(name, goroutineCount, metrics.Sum("go_goroutines"))
	recorded.addSample(name, descriptorCount, metrics.Sum("process_open_fds"))
	recorded.addSample(name, diskUsage, float64(sumFileSizes(dataDirectory))/mebibyte)
}

// sumFileSizes omits the files that are deleted during the walk.
func sumFileSizes(directory string) (byteCount int64) {
	_ = filepath.Walk(directory, func(_ string, info fs.FileInfo, err error) error {
		if err == nil {
			byteCount += info.Sys().(*syscall.Stat_t).Blocks * 512 // A log file has holes.
		}
		return nil
	})
	return byteCount
}

// The planted leak is connections to a node's admin port that stay open.
func TestPlantedLeakIsDetected(t *testing.T) {
	testutil.RequireLongMode(t)
	const leakedConnectionsPerSample = 100
	node := cluster.Start(t, localcluster.Options{Sizes: config.TierSizes{Origins: 1}}).GetNode("origin-1")
	recorded := history{}
	for range 2 * minSampleCount {
		for range leakedConnectionsPerSample {
			client := &http.Client{Transport: &http.Transport{}}
			t.Cleanup(client.CloseIdleConnections)
			response, err := client.Head(node.AdminURL + "/healthz")
			testutil.Must(t, err)
			response.Body.Close()
		}
		sampleNode(t, recorded, node)
	}
	err := recorded.checkFlat()
	for _, leaked := range []quantity{residentMemory, heapTarget, descriptorCount, goroutineCount} {
		if err == nil || !strings.Contains(err.Error(), leaked.name+" grew") {
			t.Errorf("expected an error for %s, got %v", leaked.name, err)
		}
	}
}
