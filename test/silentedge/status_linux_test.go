package silentedge

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/status"
	"github.com/segrelay/segrelay/internal/testutil"
)

func TestStatusNamesBothEdgesOfAMovedAddress(t *testing.T) {
	testutil.RunInParallel(t)
	runWithPair(t, func(p pair) {
		settings, err := config.Load(p.cluster.ConfigPath)
		testutil.Must(t, err)
		collector, err := status.NewCollector(settings, time.Second)
		testutil.Must(t, err)
		waitForProblems := func(expected ...string) {
			testutil.WaitUntil(t, waitTimeout, func() error {
				tree, err := collector.Collect(t.Context())
				if err != nil {
					return err
				}
				var actual []string
				for _, problem := range tree.Problems {
					if prefix, _, isFound := strings.Cut(problem.Message, " floating address"); isFound && problem.Severity == status.HealthCritical {
						actual = append(actual, prefix)
					}
				}
				if !slices.Equal(actual, expected) {
					return fmt.Errorf("expected the critical problems %q about floating addresses, got %v", expected, tree.Problems)
				}
				return nil
			})
		}
		waitForProblems()
		p.owner.StopKeepalived()
		waitForProblems("edge-1: lacks its", "edge-2: holds its neighbor's")
	})
}
