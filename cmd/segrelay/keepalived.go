package main

import (
	"os"

	"github.com/segrelay/segrelay/internal/provision"
)

type keepalivedCommand struct {
	configFlag
	Name      string `required:"" help:"The edge on whose machine keepalived runs."`
	Interface string `required:"" help:"That machine's network interface for its peer address and the floating addresses, such as eth0."`
}

func (c keepalivedCommand) Run() error {
	cluster, err := c.loadCluster()
	if err != nil {
		return err
	}
	return provision.WriteKeepalivedConfig(os.Stdout, cluster, c.Name, c.Interface)
}
