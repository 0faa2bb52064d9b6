// Command scale runs a whole network under verified load on a list of hosts.
// "plan" writes the files, "host" runs once on every host without further
// input, and "merge" joins the results. bench/README.md has the procedure.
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
	Plan  planCommand  `cmd:"" help:"Write the cluster file, the credentials, the placement and the schedule."`
	Host  hostCommand  `cmd:"" help:"Run one host's part of the plan and write its result."`
	Merge mergeCommand `cmd:"" help:"Print the report of all hosts and draw the plot."`
}

func main() {
	command := kong.Parse(&commandLine{}, kong.Name("scale"))
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	command.BindTo(ctx, (*context.Context)(nil))
	if err := command.Run(); err != nil {
		fmt.Fprintln(os.Stderr, "scale:", err)
		os.Exit(1)
	}
}
