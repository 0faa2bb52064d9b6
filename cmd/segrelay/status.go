package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"sync/atomic"
	"time"

	"github.com/segrelay/segrelay/internal/admin"
	"github.com/segrelay/segrelay/internal/status"
	"github.com/segrelay/segrelay/internal/ui/treepage"
)

type statusCommand struct {
	configFlag
	JSON    bool          `xor:"json-all,json-listen" help:"Print JSON, with every node."`
	All     bool          `xor:"json-all" help:"Print every problem and every node, also in a large cluster."`
	Check   bool          `xor:"check-listen" help:"Exit with status 1 if there is a critical problem."`
	Listen  string        `xor:"json-listen,check-listen" placeholder:"HOST:PORT" help:"Serve the tree as a web page, without authentication, instead of printing it."`
	Timeout time.Duration `default:"800ms" help:"How long to wait for the nodes. Raise it on a link with a long round trip."`
}

func (c *statusCommand) Run(ctx context.Context, logger *slog.Logger) error {
	collector, err := c.newCollector()
	if err != nil {
		return err
	}
	if c.Listen != "" {
		return c.servePage(ctx, collector, logger)
	}
	tree, err := collector.Collect(ctx)
	if err != nil {
		return err
	}
	if c.JSON {
		err = printIndentedJSON(tree)
	} else {
		err = tree.WriteText(os.Stdout, c.All)
	}
	if err == nil && c.Check && tree.HasCriticalProblem() {
		return errors.New("the cluster has a critical problem")
	}
	return err
}

func (c *statusCommand) newCollector() (*status.Collector, error) {
	cluster, err := c.loadCluster()
	if err != nil {
		return nil, err
	}
	return status.NewCollector(cluster, c.Timeout)
}

// servePage serves until ctx ends. SIGHUP reloads the cluster file and the operator's bundle.
func (c *statusCommand) servePage(ctx context.Context, first *status.Collector, logger *slog.Logger) error {
	var current atomic.Pointer[status.Collector]
	current.Store(first)
	ignoreBrokenPipes()
	reloads := notifyReload()
	server, err := admin.Serve(c.Listen, treepage.NewHandler(ctx, treepage.Options{
		Collect: func(ctx context.Context) (*status.Tree, error) { return current.Load().Collect(ctx) },
	}), logger)
	if err != nil {
		return err
	}
	fmt.Printf("Serving the tree at http://%s/\n", server.Addr)
	for {
		select {
		case <-ctx.Done():
			return server.Close()
		case <-reloads:
			if collector, err := c.newCollector(); err != nil {
				logger.Error("reload failed; the previous cluster file stays in use", "error", err)
			} else {
				current.Store(collector)
			}
		}
	}
}
