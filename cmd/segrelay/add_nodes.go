package main

import (
	"fmt"

	"github.com/segrelay/segrelay/internal/credentials"
	"github.com/segrelay/segrelay/internal/provision"
)

type addNodesCommand struct {
	authorityFlags
	Inventory string `required:"" placeholder:"FILE" help:"CSV file of the new nodes only, in the format of init."`
	BasePort  int    `default:"8400" help:"First port on each host. Ports of existing nodes are skipped."`
}

func (c *addNodesCommand) Run() error {
	cluster, authority, err := c.loadClusterAndAuthority()
	if err != nil {
		return err
	}
	inventory, err := provision.ReadInventory(c.Inventory)
	if err != nil {
		return err
	}
	added, err := provision.AddNodes(c.Config, authority, inventory, c.BasePort)
	if err != nil {
		return err
	}
	for _, node := range added {
		fmt.Printf("Added %s at %s with %s\n", node.Name, node.PeerAddress, credentials.GetBundlePath(cluster.CredentialsDirectory, node.Name))
	}
	fmt.Println("Start the new nodes, then copy the cluster file to the others and send them SIGHUP.")
	return nil
}
