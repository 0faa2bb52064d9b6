package main

import (
	"fmt"
	"strings"

	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/node"
	"github.com/segrelay/segrelay/internal/publisher"
)

type validateCommand struct {
	configFlag
	Name string `help:"Also check the bundle, certificate and JWT keys that this node reads, or with 'publisher' a publisher's files. Run it on that machine."`
	ingestFlags
}

func (c *validateCommand) Run() error {
	cluster, err := c.loadCluster()
	if err != nil {
		return err
	}
	switch c.Name {
	case "":
	case config.PublisherName:
		err = publisher.CheckFiles(c.buildOptions(c.Config))
	default:
		err = node.CheckFiles(node.Options{ConfigPath: c.Config, Name: c.Name})
	}
	if err != nil {
		return err
	}
	fmt.Printf("%s is valid: %s\n", c.Config, formatTierSizes(cluster))
	return nil
}

// formatTierSizes returns the enabled nodes of cluster as "2 origins, 1 shield, ...".
func formatTierSizes(cluster *config.Cluster) string {
	var sizes []string
	for _, tier := range config.ListTiers() {
		sizes = append(sizes, formatCount(len(cluster.ListEnabledNodes(tier)), string(tier)))
	}
	return strings.Join(sizes, ", ")
}

func formatCount(count int, noun string) string {
	if count == 1 {
		return "1 " + noun
	}
	return fmt.Sprintf("%d %ss", count, noun)
}
