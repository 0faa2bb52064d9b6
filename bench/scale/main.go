// Command scale runs a whole network under verified load on a list of hosts.
// "plan" writes the files, "host" runs once on every host without further
// input, and "merge" joins the results. bench/README.md has the procedure.
package main

import "github.com/segrelay/segrelay/bench/internal/cli"

type commandLine struct {
	Plan     planCommand     `cmd:"" help:"Write the cluster file, the credentials, the placement and the schedule."`
	Host     hostCommand     `cmd:"" help:"Run one host's part of the plan and write its result."`
	Merge    mergeCommand    `cmd:"" help:"Print the report of all hosts and draw the plot."`
	Generate generateCommand `cmd:"" hidden:""`
}

func main() { cli.Run("scale", &commandLine{}) }
