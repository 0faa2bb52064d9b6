package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/loadgen/encoder"
	"github.com/segrelay/segrelay/internal/loadgen/report"
	"github.com/segrelay/segrelay/internal/loadgen/viewer"
	"github.com/segrelay/segrelay/internal/localcluster"
)

type clusterCommand struct {
	Viewers  int           `default:"2600" help:"Viewers at the reference load, over all edges."`
	Duration time.Duration `default:"60s" help:"Length of each run."`
	MaxP99   time.Duration `name:"max-p99" default:"500ms" help:"Highest p99 delivery delay that passes."`
}

func (c *clusterCommand) Run(ctx context.Context) error {
	w, err := openWorkspace(trialFlags{})
	if err != nil {
		return err
	}
	defer w.close()
	return errors.Join(c.runCluster(ctx, w, false), c.runCluster(ctx, w, true))
}

func (c *clusterCommand) runCluster(ctx context.Context, w *workspace, killsRegional bool) error {
	d, err := w.newDeployment()
	defer d.close()
	if err != nil {
		return err
	}
	cluster, err := relay{binary: w.binary}.createCluster(d, config.TierSizes{Origins: 2, Shields: 2, Regionals: 3, Edges: 6})
	if err != nil {
		return err
	}
	if err := startCluster(ctx, cluster, d); err != nil {
		return err
	}
	var joinURLs []string
	for _, edge := range cluster.ListNodes(config.TierEdge) {
		joinURLs = append(joinURLs, edge.GetJoinURL("final"))
	}
	if err := d.startEncoder(ctx, encoder.Options{Streams: []string{"final"}, SizeVariation: 0.2}, joinURLs); err != nil {
		return err
	}
	load, err := viewer.Start(viewer.Options{URLs: joinURLs, Weights: []float64{8, 4, 2, 2, 1, 1}, Viewers: c.Viewers})
	if err != nil {
		return err
	}
	defer load.Stop()
	start, title := time.Now(), "Healthy"
	if killsRegional {
		sleepUntil(ctx, start.Add(c.Duration/2))
		name, err := killBusiestParent(ctx, cluster)
		if err != nil {
			return err
		}
		title = fmt.Sprintf("With %s killed after %v", name, c.Duration/2)
	}
	if err := sleepUntil(ctx, start.Add(c.Duration)); err != nil {
		return err
	}
	played := load.Stop()
	fmt.Printf("\n== %s ==\n%v", title, played)
	if p99 := played.Delay.Quantile(0.99); p99 > c.MaxP99 || played.Stalls > 0 || played.NeverStarted > 0 {
		err = fmt.Errorf("%s: p99 %s, %d stalls and %d viewers that never started; expected at most %v and none",
			title, report.FormatDelay(p99), played.Stalls, played.NeverStarted, c.MaxP99)
	}
	return errors.Join(err, played.Err(), checkFetchCounts(ctx, cluster))
}

// killBusiestParent kills the regional that feeds the edge with the most viewers.
func killBusiestParent(ctx context.Context, cluster *localcluster.Cluster) (string, error) {
	name, err := cluster.GetNode("edge-1").ReadParent(ctx)
	if err != nil || name == "" {
		return "", fmt.Errorf("read the parent of edge-1: got %q, error %v", name, err)
	}
	cluster.GetNode(name).Kill()
	return name, nil
}

// checkFetchCounts checks P7 on every running relay. One fetch per rendition
// may be in flight during the scrape.
func checkFetchCounts(ctx context.Context, cluster *localcluster.Cluster) error {
	var fetchTotal, storedTotal, retryTotal float64
	for _, node := range cluster.ListNodes(config.TierShield, config.TierRegional, config.TierEdge) {
		if node.GetState() != localcluster.StateRunning {
			continue
		}
		metrics, err := node.ReadMetrics(ctx)
		if err != nil {
			return err
		}
		fetches, stored := metrics.Sum("segrelay_upstream_fetches_total"), metrics.Sum("segrelay_segments_stored_total")
		retries := metrics.Sum("segrelay_upstream_retries_total")
		if fetches > stored+retries+float64(len(encoder.ReferenceRenditions())) {
			return fmt.Errorf("P7 broken: %s began %.0f fetches for %.0f segments, with %.0f retries", node.Name, fetches, stored, retries)
		}
		fetchTotal, storedTotal, retryTotal = fetchTotal+fetches, storedTotal+stored, retryTotal+retries
	}
	fmt.Printf("\nP7 one fetch: kept, %.0f fetches for %.0f stored segments, %.0f retries\n", fetchTotal, storedTotal, retryTotal)
	return nil
}
