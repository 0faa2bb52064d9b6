package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/segrelay/segrelay/internal/audience"
	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/credentials"
)

// operatorFlags is embedded by the commands that ask nodes about their audience.
type operatorFlags struct {
	configFlag
	Timeout time.Duration `default:"2s" help:"How long to wait for the nodes."`
}

func (f operatorFlags) newClient() (*config.Cluster, audience.Client, error) {
	cluster, err := f.loadCluster()
	if err != nil {
		return nil, audience.Client{}, err
	}
	bundle, err := credentials.Load(cluster.CredentialsDirectory, config.OperatorName)
	return cluster, audience.Client{Bundle: bundle, Timeout: f.Timeout}, err
}

// reportFailures returns an error if all of nodeCount nodes failed, and otherwise warns of those that did.
func reportFailures(failures []error, nodeCount int) error {
	firstFailures := errors.Join(failures[:min(len(failures), 3)]...)
	if len(failures) == nodeCount {
		return fmt.Errorf("no node answered:\n%w", firstFailures)
	} else if len(failures) > 0 {
		fmt.Fprintf(os.Stderr, "%d of %d nodes did not answer:\n%v\n", len(failures), nodeCount, firstFailures)
	}
	return nil
}

type audienceCommand struct {
	operatorFlags
	Stream string        `required:"" placeholder:"NAME" help:"The stream to count."`
	Since  time.Duration `placeholder:"DURATION" help:"Count only this recent period, such as 3h, for a stream name that is used again."`
	JSON   bool          `xor:"format" help:"Print JSON, with the curve."`
	CSV    bool          `xor:"format" help:"Print the curve as CSV, with the totals up to each row."`
}

func (c *audienceCommand) Run(ctx context.Context) error {
	cluster, client, err := c.newClient()
	if err != nil {
		return err
	}
	origins := cluster.ListEnabledNodes(config.TierOrigin)
	figures, failures := client.FetchFigures(ctx, origins, c.Stream)
	if err := reportFailures(failures, len(origins)); err != nil {
		return err
	}
	if figures[c.Stream] == nil {
		fmt.Fprintf(os.Stderr, "No session of a stream called %q is known.\n", c.Stream)
	}
	var since time.Time
	if c.Since > 0 {
		since = time.Now().Add(-c.Since)
	}
	switch summary := figures.Summarize(c.Stream, since); {
	case c.JSON:
		return printIndentedJSON(summary)
	case c.CSV:
		fmt.Println("time,viewers,sessions,stalled_sessions,watch_seconds")
		for _, point := range summary.Curve {
			fmt.Printf("%s,%d,%d,%d,%.0f\n", point.Time.Format(time.RFC3339), point.Viewers, point.Sessions, point.StalledSessions, point.WatchSeconds)
		}
	default:
		printAudience(summary)
	}
	return nil
}

func printAudience(summary audience.Summary) {
	const maxRowCount, barWidth = 24, 40
	fmt.Printf("Sessions       %d\nPeak viewers   %d\nWatch time     %.2f h\nNever stalled  %.2f%%\n",
		summary.Sessions, summary.PeakViewers, summary.WatchSeconds/3600, 100*summary.NeverStalledShare)
	if summary.PeakViewers == 0 {
		return
	}
	fmt.Println("\nTIME (UTC)            VIEWERS")
	for points := range slices.Chunk(summary.Curve, (len(summary.Curve)+maxRowCount-1)/maxRowCount) {
		viewerCount := slices.MaxFunc(points, func(a, b audience.TimedPoint) int { return a.Viewers - b.Viewers }).Viewers
		fmt.Printf("%s %9d %s\n", points[0].Time.Format(time.DateTime), viewerCount, strings.Repeat("#", barWidth*viewerCount/summary.PeakViewers))
	}
}
