package main

import (
	"cmp"
	"fmt"
	"os"
	"strings"
	"text/tabwriter"

	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/topology"
)

// printedParentCount is the number of parents per node in the table. JSON has all of them.
const printedParentCount = 3

type topologyCommand struct {
	configFlag
	JSON       bool `xor:"format" help:"Print JSON, with the complete rankings."`
	Prometheus bool `xor:"format" help:"Print the enabled nodes as targets for Prometheus's file_sd_configs."`
}

type topologyEntry struct {
	Name        string      `json:"name"`
	Tier        config.Tier `json:"tier"`
	Zone        string      `json:"zone,omitempty"`
	Disabled    bool        `json:"disabled,omitempty"`
	URL         string      `json:"url"`
	AdminURL    string      `json:"admin_url"`
	PeerAddress string      `json:"peer_address"`
	Parents     []string    `json:"parents"`
}

func (c *topologyCommand) Run() error {
	cluster, err := c.loadCluster()
	if err != nil {
		return err
	}
	if c.Prometheus {
		return printIndentedJSON(listScrapeTargets(cluster))
	}
	rankings := topology.RankParents(cluster)
	entries := make([]topologyEntry, len(cluster.Nodes))
	for index, node := range cluster.Nodes {
		entries[index] = topologyEntry{node.Name, node.Tier, node.Zone, node.Disabled, node.URL, node.AdminURL, node.PeerAddress, rankings[node.Name]}
	}
	if c.JSON {
		return printIndentedJSON(entries)
	}
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "NAME\tTIER\tZONE\tURL\tPARENTS")
	for _, entry := range entries {
		parents := strings.Join(entry.Parents[:min(len(entry.Parents), printedParentCount)], ", ")
		if len(entry.Parents) > printedParentCount {
			parents += fmt.Sprintf(" and %d more", len(entry.Parents)-printedParentCount)
		}
		if entry.Disabled {
			entry.Name += " (disabled)"
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\n", entry.Name, entry.Tier, cmp.Or(entry.Zone, "-"), entry.URL, cmp.Or(parents, "-"))
	}
	return table.Flush()
}

type scrapeTarget struct {
	Targets []string          `json:"targets"`
	Labels  map[string]string `json:"labels"`
}

func listScrapeTargets(cluster *config.Cluster) []scrapeTarget {
	var targets []scrapeTarget
	for _, node := range cluster.Nodes {
		if scheme, address, _ := strings.Cut(node.AdminURL, "://"); !node.Disabled {
			labels := map[string]string{"__scheme__": scheme, "node": node.Name, "tier": string(node.Tier), "zone": node.Zone}
			targets = append(targets, scrapeTarget{Targets: []string{address}, Labels: labels})
		}
	}
	return targets
}
