package main

import (
	"cmp"
	"os"
	"path"

	"github.com/segrelay/segrelay/internal/neighbor"
	"github.com/segrelay/segrelay/internal/provision"
)

type keepalivedCommand struct {
	configFlag
	Name          string `required:"" help:"The edge on whose machine keepalived runs."`
	Interface     string `required:"" help:"That machine's network interface for its peer address and the floating addresses, such as eth0."`
	DataDirectory string `name:"data-dir" placeholder:"DIR" help:"The edge's data directory. Default: /var/lib/segrelay/NAME, as in the packaged unit."`
}

func (c keepalivedCommand) Run() error {
	cluster, err := c.loadCluster()
	if err != nil {
		return err
	}
	trackFile := path.Join(cmp.Or(c.DataDirectory, "/var/lib/segrelay/"+c.Name), neighbor.TrackFileName)
	return provision.WriteKeepalivedConfig(os.Stdout, cluster, c.Name, c.Interface, trackFile)
}
