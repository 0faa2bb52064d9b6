// Command bench measures segrelay, alone and against other HTTP caches, under
// verified load on one Linux machine. bench/README.md describes the method.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/alecthomas/kong"
)

type commandLine struct {
	Edge    edgeCommand    `cmd:"" help:"CPU per viewer and delay of one pinned edge behind all tiers."`
	Cluster clusterCommand `cmd:"" help:"2 + 2 + 3 + 6 nodes under load, with and without killing a regional."`
	Compare compareCommand `cmd:"" help:"segrelay against nginx, Varnish and Traffic Server, alternately."`
}

func main() {
	command := kong.Parse(&commandLine{}, kong.Name("bench"))
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	command.BindTo(ctx, (*context.Context)(nil))
	if err := command.Run(); err != nil {
		fmt.Fprintln(os.Stderr, "bench:", err)
		os.Exit(1)
	}
}
