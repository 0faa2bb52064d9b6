package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/segrelay/segrelay/internal/admin"
	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/demo"
	"github.com/segrelay/segrelay/internal/localcluster"
	"github.com/segrelay/segrelay/internal/provision"
	"github.com/segrelay/segrelay/internal/status"
	"github.com/segrelay/segrelay/internal/ui/treepage"
	"github.com/segrelay/segrelay/internal/ui/watchpage"
)

const (
	demoStream     = "demo"
	exampleStream  = "mine"
	upStartTimeout = 3 * time.Minute
	// upExtraPortCount counts the ports of HLS push, of the page, and of RTMP and SRT, which follow the nodes' ports.
	upExtraPortCount = 3
)

type upCommand struct {
	Dir string `placeholder:"DIR" help:"Directory for the cluster's files, data and logs. If it holds a cluster file, that cluster starts again. Default: a temporary directory."`
	clusterFlags
	Demo bool `default:"true" negatable:"" help:"Push the built-in demo stream."`
}

func (c *upCommand) Run(ctx context.Context, logger *slog.Logger) error {
	ignoreBrokenPipes()
	// Closing the terminal also stops the children, on systems without a parent-death signal.
	ctx, stop := signal.NotifyContext(ctx, syscall.SIGHUP)
	defer stop()
	if c.Dir == "" {
		directory, err := os.MkdirTemp("", "segrelay-")
		if err != nil {
			return err
		}
		defer os.RemoveAll(directory)
		c.Dir = directory
	}
	cluster, err := c.prepareCluster()
	if err != nil {
		return err
	}
	defer cluster.Close()
	if err := c.runCluster(ctx, cluster, logger); ctx.Err() == nil {
		return err
	}
	return nil
}

// prepareCluster opens the cluster in c.Dir, or creates one there.
func (c *upCommand) prepareCluster() (*localcluster.Cluster, error) {
	binary, err := os.Executable()
	if err != nil {
		return nil, err
	}
	path := filepath.Join(c.Dir, provision.ClusterFileName)
	settings, err := config.Load(path)
	isNew := errors.Is(err, fs.ErrNotExist)
	if isNew {
		settings, err = c.buildLocalCluster()
	}
	if err != nil {
		return nil, err
	}
	firstSparePort, err := localcluster.CheckClusterPorts(settings, upExtraPortCount)
	switch {
	case err != nil && isNew:
		return nil, fmt.Errorf("%w; choose other ports with --base-port", err)
	case err != nil:
		return nil, fmt.Errorf("%s: %w", path, err)
	case isNew:
		settings.Streams = []config.Stream{{Name: demoStream, Prewarm: true}}
		if settings, err = provision.Create(c.Dir, settings); err != nil {
			return nil, err
		}
	default:
		fmt.Printf("Using %s. The flags that describe a new cluster are ignored.\n", path)
	}
	return localcluster.Open(binary, c.Dir, settings, firstSparePort), nil
}

func (c *upCommand) runCluster(ctx context.Context, cluster *localcluster.Cluster, logger *slog.Logger) error {
	fmt.Printf("Starting %s and a publisher...\n", formatTierSizes(cluster.Config()))
	startContext, cancel := context.WithTimeout(ctx, upStartTimeout)
	defer cancel()
	if err := cluster.StartNodes(startContext); err != nil {
		return err
	}
	publisher := cluster.AddPublisher()
	pageAddress, encoderAddress := cluster.AllocateAddress(), cluster.AllocateAddress()
	publisher.Arguments = append(publisher.Arguments, "--rtmp-listen", encoderAddress, "--srt-listen", encoderAddress)
	if err := publisher.Restart(startContext); err != nil {
		return err
	}
	collector, err := status.NewCollector(cluster.Config(), status.DefaultTimeout)
	if err != nil {
		return err
	}
	viewerNodes := listViewerNodes(cluster)
	playerOptions := watchpage.Options{Stream: demoStream, Latency: config.LatencyLow}
	for _, node := range viewerNodes {
		playerOptions.EdgeURLs = append(playerOptions.EdgeURLs, node.URL)
	}
	page, err := admin.Serve(pageAddress,
		treepage.NewHandler(ctx, treepage.Options{Collect: collector.Collect, Cluster: cluster, Player: watchpage.NewHandler(playerOptions)}), logger)
	if err != nil {
		return err
	}
	defer page.Close()

	demoResult := make(chan error, 1)
	if c.Demo {
		go func() {
			demoResult <- demo.Push(ctx, demo.Options{IngestURL: publisher.URL + "/fmp4/" + demoStream, Logger: logger})
		}()
		if err := waitForStream(startContext, collector, demoStream); err != nil {
			return err
		}
	}
	fmt.Printf(`
  Watch     http://%[1]s/
  Player    http://%[1]s/watch/
  Playlist  %[2]s
  Ingest    %[3]s
  Status    segrelay status --config %[4]s
  Logs      %[5]s

Push your own stream, and watch it at http://%[1]s/?stream=%[6]s

  OBS       Server rtmp://%[8]s/live, stream key %[6]s, keyframe interval 1 s
  SRT       srt://%[8]s?streamid=%[6]s

%[7]s

Ctrl-C stops every process.
`, page.Addr, viewerNodes[0].GetJoinURL(demoStream), publisher.GetIngestURL("STREAM/"), cluster.ConfigPath, cluster.LogDirectory,
		exampleStream, demo.FormatFFmpegCommand(publisher.GetIngestURL(exampleStream)), encoderAddress)
	select {
	case err := <-demoResult:
		return err
	case <-ctx.Done():
		return nil
	}
}

// listViewerNodes returns the enabled nodes of the lowest tier that has any.
func listViewerNodes(cluster *localcluster.Cluster) []*localcluster.Node {
	var nodes []*localcluster.Node
	for _, tier := range config.ListTiers() {
		if enabled := cluster.Config().ListEnabledNodes(tier); len(enabled) > 0 {
			nodes = nil
			for _, node := range enabled {
				nodes = append(nodes, cluster.GetNode(node.Name))
			}
		}
	}
	return nodes
}

// waitForStream returns when the origins list stream. It does not join, which would count as a viewer.
func waitForStream(ctx context.Context, collector *status.Collector, stream string) error {
	for {
		tree, _ := collector.Collect(ctx) // A tree without streams follows from an error.
		if slices.ContainsFunc(tree.Streams, func(candidate status.Stream) bool { return candidate.Name == stream }) {
			return nil
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("wait for stream %s at the origins: %w", stream, ctx.Err())
		case <-time.After(100 * time.Millisecond):
		}
	}
}
