//go:build linux

// Command longlinks measures a tree whose peer links are long and lose packets. See bench/README.md.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/segrelay/segrelay/bench/internal/cli"
	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/testutil/network"
	"github.com/segrelay/segrelay/internal/testutil/packetline"
)

type command struct {
	Binary string `help:"The segrelay executable. The default is a build of the checkout." type:"existingfile"`

	RoundTrip    time.Duration `help:"Round trip of each long link." default:"160ms"`
	Loss         float64       `help:"Percent of the packets that each direction loses." default:"1"`
	BurstLength  float64       `help:"Mean number of consecutive lost packets."`
	Reorder      float64       `help:"Percent of the packets that arrive --reorder-delay late."`
	ReorderDelay time.Duration `default:"10ms" help:"See --reorder."`
	Rate         float64       `help:"Mbit/s of each node's link, which its children share." default:"1000"`
	Queue        time.Duration `help:"Drop-tail buffer of each link." default:"100ms"`
	LongTiers    []config.Tier `help:"The tiers that are reached over long links. The others' links take 1 ms and lose nothing." default:"origin,shield,regional"`

	NodesPerTier   int           `default:"2" help:"Nodes in each of the four tiers."`
	Duration       time.Duration `default:"50s" help:"Measured time."`
	PartDuration   time.Duration `help:"Publish parts, and measure their viewers too."`
	SmallStream    bool          `help:"Add a stream at 1% of the bitrates, and measure its viewers too."`
	CompetingFlows int           `help:"Bulk CUBIC flows that share the link from shield-1."`
	Fault          string        `enum:"none,kill,pause,block-udp,upgrade" default:"none" help:"One of ${enum}. All but upgrade happen halfway."`
	FaultTiers     []config.Tier `default:"regional" help:"The tiers in which kill and pause hit the node on the path to edge-1."`
	Standby        bool          `help:"Add a standby publisher with its own encoder."`
	UpgradeTo      string        `type:"existingfile" help:"With --fault upgrade, the executable that replaces --binary, from the edges to the origins."`
	Verbose        bool          `help:"Print the nodes' warnings."`
}

func main() { cli.Run("longlinks", new(command)) }

func (c *command) Run(ctx context.Context) error {
	if c.NodesPerTier < 1 || (c.Fault == "upgrade") != (c.UpgradeTo != "") {
		return errors.New("expected --nodes-per-tier of 1 or more, and --upgrade-to exactly with --fault upgrade")
	}
	directory, err := os.MkdirTemp("", "segrelay-longlinks")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	if network.IsIsolated() {
		return c.measureTree(ctx, directory)
	}
	arguments := os.Args[1:]
	if c.Binary == "" {
		binary := filepath.Join(directory, "segrelay")
		if err := network.RunCommand("go", "build", "-o", binary, "./cmd/segrelay"); err != nil {
			return err
		}
		arguments = append(arguments, "--binary", binary)
	}
	if err := network.CheckSupport(); err != nil {
		return err
	}
	child := network.NewIsolatedCommand(ctx, arguments...)
	child.Stdout, child.Stderr = os.Stdout, os.Stderr
	if err := child.Run(); err != nil {
		return fmt.Errorf("process in the network namespace: %w", err)
	}
	return nil
}

// getProfile returns the lines of a node of tier.
func (c *command) getProfile(tier config.Tier) packetline.Profile {
	if !slices.Contains(c.LongTiers, tier) {
		return packetline.Profile{Delay: 500 * time.Microsecond, BitsPerSecond: 10e9, QueueLimit: c.Queue}
	}
	return packetline.Profile{
		Delay: c.RoundTrip / 2, BitsPerSecond: c.Rate * 1e6, QueueLimit: c.Queue, LossProbability: c.Loss / 100, MeanBurstLength: c.BurstLength,
		ReorderProbability: c.Reorder / 100, ReorderDelay: c.ReorderDelay,
	}
}
