package main

import (
	"context"
	"crypto/tls"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/segrelay/segrelay/bench/internal/ingestdelay"
	"github.com/segrelay/segrelay/internal/loadgen/encoder"
	"github.com/segrelay/segrelay/internal/loadgen/viewer"
	"github.com/segrelay/segrelay/internal/localcluster"
	"github.com/segrelay/segrelay/internal/testutil/network"
)

const (
	loopbackAddress = "127.0.0.1"
	startTimeout    = 30 * time.Second
	// initialSegmentCount lets viewers join at once, and exceeds a delta update.
	initialSegmentCount = 10
)

// server is software that can be measured as an edge.
type server interface {
	getName() string
	// deploy starts the edge and all that is upstream of it, and fills d.
	deploy(ctx context.Context, w *workspace, t trial, layout coreLayout, d *deployment) error
}

// deployment is the running processes of one run.
type deployment struct {
	directory          string
	ingestURL, edgeURL string
	// renditionURLs, if set, are the join URLs of the reference renditions, which the server has as separate streams.
	renditionURLs []string
	// edgeAddress is the IP address on which the edge listens. path is nil on loopback.
	edgeAddress string
	path        *network.Path
	// edgePID leads the edge's process group.
	edgePID int
	// edgeNode is nil unless the edge is segrelay.
	edgeNode *localcluster.Node
	cleanups []func()
}

func (w *workspace) newDeployment() (*deployment, error) {
	directory, err := os.MkdirTemp(w.directory, "")
	return &deployment{directory: directory, edgeAddress: loopbackAddress, cleanups: []func(){func() { os.RemoveAll(directory) }}}, err
}

func (d *deployment) addCleanup(cleanup func()) { d.cleanups = append(d.cleanups, cleanup) }

func (d *deployment) close() {
	for _, cleanup := range slices.Backward(d.cleanups) {
		cleanup()
	}
}

// readIngestDelay returns the edge's ingest delay buckets, or nil if it has none.
func (d *deployment) readIngestDelay(ctx context.Context) (map[string]float64, error) {
	if d.edgeNode == nil {
		return nil, nil
	}
	metrics, err := d.edgeNode.ReadMetrics(ctx)
	return ingestdelay.ReadBuckets(metrics), err
}

// readIterations returns how many iterations of the edge's event loops took longer than each bound, in milliseconds.
func (d *deployment) readIterations(ctx context.Context) (map[int]uint64, error) {
	if d.edgeNode == nil {
		return nil, nil
	}
	metrics, err := d.edgeNode.ReadMetrics(ctx)
	counts := map[int]uint64{}
	for _, metric := range metrics["segrelay_viewer_loop_iteration_seconds"].GetMetric() {
		histogram := metric.GetHistogram()
		counts[0] = histogram.GetSampleCount()
		for _, bucket := range histogram.GetBucket() {
			if count := counts[0] - bucket.GetCumulativeCount(); count > 0 {
				counts[int(bucket.GetUpperBound()*1000)] = count
			}
		}
	}
	return counts, err
}

// startEncoder pushes options.Streams and returns once every one of joinURLs plays.
func (d *deployment) startEncoder(ctx context.Context, options encoder.Options, joinURLs []string) error {
	// Measured intervals are whole seconds, so no round of uploads may straddle one.
	if err := sleepUntil(ctx, time.Now().Truncate(time.Second).Add(time.Second+10*time.Millisecond)); err != nil {
		return err
	}
	options.URL, options.InitialSegments = d.ingestURL, initialSegmentCount
	source, err := encoder.Start(options)
	if err != nil {
		return err
	}
	d.addCleanup(source.Stop)
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	for source.Stats().Segments < int64(len(options.Streams)*len(encoder.ReferenceRenditions())*initialSegmentCount) {
		if err := sleepUntil(ctx, time.Now().Add(20*time.Millisecond)); err != nil {
			return fmt.Errorf("wait for the first uploads: %+v: %w", source.Stats(), err)
		}
	}
	return waitUntilPlayable(ctx, joinURLs)
}

func waitUntilPlayable(ctx context.Context, joinURLs []string) error {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	probe, err := viewer.Start(viewer.Options{URLs: joinURLs, Viewers: len(joinURLs), TLS: &tls.Config{InsecureSkipVerify: true}})
	if err != nil {
		return err
	}
	defer probe.Stop()
	return probe.WaitUntilPlaying(ctx, len(joinURLs))
}

func sleepUntil(ctx context.Context, deadline time.Time) error {
	select {
	case <-ctx.Done():
	case <-time.After(time.Until(deadline)):
	}
	return ctx.Err()
}
