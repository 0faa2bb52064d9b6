package status

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/credentials"
	"github.com/segrelay/segrelay/internal/peer"
	"github.com/segrelay/segrelay/internal/topology"
)

const (
	// DefaultTimeout keeps a collection under one second when a node that it contacts hangs.
	DefaultTimeout = 800 * time.Millisecond
	// subtreeTimeout is the further time for a node that has answered the handshake, and asks the relays below it.
	subtreeTimeout = 4 * time.Second
	// maxSourceCount bounds the nodes that one collection contacts.
	maxSourceCount = 16
)

// Collector reads the tree from the peer ports of its top nodes. It is safe for concurrent use.
type Collector struct {
	cluster  *config.Cluster
	rankings map[string][]string
	bundle   *credentials.Bundle
	sources  []config.Node
	timeout  time.Duration
}

// NewCollector loads the operator's bundle. timeout bounds the connection to each node.
func NewCollector(cluster *config.Cluster, timeout time.Duration) (*Collector, error) {
	bundle, err := credentials.Load(cluster.CredentialsDirectory, config.OperatorName)
	if err != nil {
		return nil, err
	}
	return &Collector{cluster: cluster, rankings: topology.RankParents(cluster), bundle: bundle, sources: ListTopNodes(cluster), timeout: timeout}, nil
}

// ListTopNodes returns the nodes that operators' commands contact: whole tiers from the top, up to
// maxSourceCount nodes, so that the commands work without the origins.
func ListTopNodes(cluster *config.Cluster) (topNodes []config.Node) {
	for _, tier := range config.ListTiers() {
		nodes := cluster.ListEnabledNodes(tier)
		if len(topNodes)+len(nodes) > maxSourceCount {
			break
		}
		topNodes = append(topNodes, nodes...)
	}
	return topNodes
}

// Collect returns the present tree. If no node answers, it returns a tree without reports and an error.
func (c *Collector) Collect(ctx context.Context) (*Tree, error) {
	_ = c.bundle.Reload() // The tree page outlasts a rotation. A failed reload leaves the previous bundle in use.
	answers, failures := make([][]peer.Summary, len(c.sources)), make([]error, len(c.sources))
	var group sync.WaitGroup
	for index, source := range c.sources {
		group.Go(func() {
			if err := c.fetchSummaries(ctx, source, &answers[index]); err != nil {
				failures[index] = fmt.Errorf("%s at %s: %w", source.Name, source.PeerAddress, err)
			}
		})
	}
	group.Wait()
	reports := decodeNewestReports(answers)
	tree := BuildTree(c.cluster, c.rankings, reports)
	tree.checkOperatorCertificate(c.bundle.NotAfter())
	if len(reports) == 0 {
		return tree, fmt.Errorf("no node answered:\n%w", errors.Join(failures[:min(len(failures), config.MaxOrigins)]...))
	}
	tree.checkGenerations(c.bundle.Generations(), c.bundle.GetAuthorityDigest())
	return tree, nil
}

func (c *Collector) fetchSummaries(ctx context.Context, source config.Node, summaries *[]peer.Summary) error {
	ctx, cancel := context.WithTimeout(ctx, c.timeout+subtreeTimeout)
	defer cancel()
	dialContext, cancelDial := context.WithTimeout(ctx, c.timeout)
	defer cancelDial()
	connection, err := peer.Dial(dialContext, source.PeerAddress, c.bundle.ClientTLS(source.Name))
	if err != nil {
		return err
	}
	defer connection.Close()
	return connection.GetJSON(ctx, SummariesPath, summaries)
}

func decodeNewestReports(answers [][]peer.Summary) map[string]*Report {
	newest := map[string]peer.Summary{}
	for _, summaries := range answers {
		for _, summary := range summaries {
			newest[summary.Name] = newest[summary.Name].Merge(summary)
		}
	}
	reports := make(map[string]*Report, len(newest))
	for name, summary := range newest {
		report := &Report{}
		if err := json.Unmarshal(summary.Status, report); err != nil {
			report = &Report{NotReady: "its report is unreadable"}
		}
		report.IsDuplicated, reports[name] = summary.IsDuplicated, report
	}
	return reports
}
