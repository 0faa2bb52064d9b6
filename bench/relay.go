package main

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"

	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/localcluster"
	"github.com/segrelay/segrelay/internal/provision"
	"github.com/segrelay/segrelay/internal/testutil/network"
)

// relay is a segrelay binary under test.
type relay struct {
	name, binary string
	// settings replaces the values of keys in the generated cluster file.
	settings map[string]string
}

func (r relay) getName() string { return r.name }

func (r relay) deploy(ctx context.Context, w *workspace, t trial, layout coreLayout, d *deployment) error {
	sizes := config.TierSizes{Origins: 2, Edges: 1}
	if t.allTiers {
		sizes.Shields, sizes.Regionals = 1, 1
	}
	var initArguments []string
	if t.protocol != plainHTTP {
		initArguments = []string{"--tls-cert", w.certificatePath, "--tls-key", w.keyPath}
	}
	cluster, err := r.createCluster(d, sizes, initArguments...)
	if err != nil {
		return err
	}
	// The other processes inherit the upstream cores from this one.
	edge := cluster.ListNodes(config.TierEdge)[0]
	edge.CommandPrefix = layout.edge.BuildPrefix()
	if err := moveListener(cluster.ConfigPath, edge, d.edgeAddress); err != nil {
		return err
	}
	if err := startCluster(ctx, cluster, d); err != nil {
		return err
	}
	d.edgeURL, d.edgePID, d.edgeNode = edge.URL, edge.GetPID(), edge
	return nil
}

// moveListener changes the IP address of edge's viewer listener. It edits the text at path, since a
// rewritten file could have keys that an older binary rejects.
func moveListener(path string, edge *localcluster.Node, address string) error {
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	replacer := strings.NewReplacer(edge.Listen, strings.Replace(edge.Listen, loopbackAddress, address, 1))
	edge.URL = replacer.Replace(edge.URL)
	return os.WriteFile(path, []byte(replacer.Replace(string(content))), 0o644)
}

// createCluster has r.binary write the cluster file, so that builds of other
// commits get one that they can read.
func (r relay) createCluster(d *deployment, sizes config.TierSizes, initArguments ...string) (*localcluster.Cluster, error) {
	portCount := 4 * sizes.CountNodes()
	basePort, releasePorts, err := localcluster.ReservePorts(portCount + 1)
	if err != nil {
		return nil, err
	}
	d.addCleanup(releasePorts)
	directory := filepath.Join(d.directory, "cluster")
	err = network.RunCommand(append([]string{r.binary, "init", "--dir", directory, "--base-port", strconv.Itoa(basePort),
		"--origins", strconv.Itoa(sizes.Origins), "--shields", strconv.Itoa(sizes.Shields),
		"--regionals", strconv.Itoa(sizes.Regionals), "--edges", strconv.Itoa(sizes.Edges)}, initArguments...)...)
	if err != nil {
		return nil, err
	}
	path := filepath.Join(directory, provision.ClusterFileName)
	settings, err := config.Load(path)
	if err != nil {
		return nil, err
	}
	cluster := localcluster.Open(r.binary, directory, settings, basePort+portCount)
	d.addCleanup(cluster.Close)
	return cluster, r.applySettings(path)
}

func (r relay) applySettings(path string) error {
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	for key, value := range r.settings {
		line := regexp.MustCompile(`(?m)^( *` + regexp.QuoteMeta(key) + `):.*$`)
		if !line.Match(content) {
			return fmt.Errorf("setting %q of %s: the generated cluster file has no such key", key, r.name)
		}
		content = line.ReplaceAll(content, []byte("$1: "+value))
	}
	return os.WriteFile(path, content, 0o644)
}

func startCluster(ctx context.Context, cluster *localcluster.Cluster, d *deployment) error {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	if err := cluster.StartNodes(ctx); err != nil {
		return err
	}
	publisher, err := cluster.StartPublisher(ctx)
	d.ingestURL = publisher.URL + "/ingest"
	return err
}
