// Command bench measures segrelay, alone and against other HTTP caches, under
// verified load on one Linux machine. bench/README.md describes the method.
package main

import "github.com/segrelay/segrelay/bench/internal/cli"

type commandLine struct {
	Edge       edgeCommand       `cmd:"" help:"CPU per viewer and delay of one pinned edge behind all tiers."`
	Cluster    clusterCommand    `cmd:"" help:"2 + 2 + 3 + 6 nodes under load, with and without killing a regional."`
	Nodes      nodesCommand      `cmd:"" help:"974 nodes on this machine: control traffic and CPU per tier, a stall, a takeover and failed relays."`
	UpperTiers upperTiersCommand `cmd:"" help:"Control traffic and CPU of real origins and shields above 10,000 emulated edges."`
	Compare    compareCommand    `cmd:"" help:"segrelay against nginx, Varnish and Traffic Server, alternately."`
	Players    playersCommand    `cmd:"" help:"Time to first frame, frozen seconds and latency of browser players with default settings, per fault."`
}

func main() { cli.Run("bench", &commandLine{}) }
