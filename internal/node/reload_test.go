package node

import (
	"fmt"
	"log/slog"
	"path/filepath"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/admin"
	"github.com/segrelay/segrelay/internal/audience"
	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/credentials"
	"github.com/segrelay/segrelay/internal/localcluster"
	"github.com/segrelay/segrelay/internal/testutil"
	"github.com/segrelay/segrelay/internal/testutil/cluster"
)

// createClusterFiles writes the files of a cluster whose nodes run in the test's process.
func createClusterFiles(t *testing.T, sizes config.TierSizes) *localcluster.Cluster {
	return cluster.Create(t, localcluster.Options{Binary: "unused", Sizes: sizes})
}

func startNodeInProcess(t *testing.T, files *localcluster.Cluster, name, dataDirectory string) *Node {
	t.Helper()
	started, err := Start(Options{ConfigPath: files.ConfigPath, Name: name, DataDirectory: dataDirectory, Logger: slog.New(slog.DiscardHandler)})
	testutil.Must(t, err)
	t.Cleanup(started.Close)
	return started
}

func loadAuthority(t *testing.T, files *localcluster.Cluster) *credentials.Authority {
	authority, err := credentials.LoadAuthority(filepath.Join(filepath.Dir(files.ConfigPath), credentials.AuthorityFileName))
	testutil.Must(t, err)
	return authority
}

func TestFailedReloadKeepsTheOldBundle(t *testing.T) {
	t.Parallel()
	files := createClusterFiles(t, config.TierSizes{Origins: 1})
	origin := startNodeInProcess(t, files, "origin-1", t.TempDir())
	identity := origin.bundle.Identity()
	authority := loadAuthority(t, files)
	testutil.Must(t, authority.Rotate(authority.GetNextStep()))
	expectFailedReload := func(cause string, issued credentials.Identity) {
		testutil.Must(t, authority.IssueBundles(files.Config().CredentialsDirectory, issued))
		if err := origin.Reload(); err == nil || origin.bundle.Generations() != "1" {
			t.Errorf("%s: expected an error and generation 1, got %v and %s", cause, err, origin.bundle.Generations())
		}
	}
	expectFailedReload("bundle of another tier", credentials.Identity{Name: identity.Name, Role: credentials.RoleEdge})
	testutil.Must(t, files.EditConfig(func(settings *config.Cluster) {
		settings.Streams = []config.Stream{{Name: "final", JWT: &config.JWT{KeyFiles: []config.Path{"absent.pem"}}}}
	}))
	expectFailedReload("absent JWT key", identity)
}

func TestRetireClosesTheConnectionOfAnOldBundle(t *testing.T) {
	t.Parallel()
	files := createClusterFiles(t, config.TierSizes{Origins: 1, Edges: 1})
	origin := startNodeInProcess(t, files, "origin-1", t.TempDir())
	startNodeInProcess(t, files, "edge-1", t.TempDir())
	waitForChildCount := func(expected int) {
		testutil.WaitUntil(t, revocationTimeout, func() error {
			if actual := origin.peers.CountChildren(); actual != expected {
				return fmt.Errorf("expected %d children, got %d", expected, actual)
			}
			return nil
		})
	}
	waitForChildCount(1)
	authority := loadAuthority(t, files)
	for range 3 {
		testutil.Must(t, authority.Rotate(authority.GetNextStep()))
	}
	testutil.Must(t, authority.IssueBundles(files.Config().CredentialsDirectory, origin.bundle.Identity()))
	testutil.Must(t, origin.Reload())
	waitForChildCount(0)
}

func TestViewerMetricHasTheReloadedZone(t *testing.T) {
	t.Parallel()
	files := createClusterFiles(t, config.TierSizes{Origins: 1})
	origin := startNodeInProcess(t, files, "origin-1", t.TempDir())
	testutil.Must(t, files.EditConfig(func(settings *config.Cluster) { settings.Nodes[0].Zone = "eu/paris" }))
	testutil.Must(t, origin.Reload())
	recordJoin(origin).ObserveVariant("720p", time.Minute, audience.MediaPosition{})
	origin.audience.Tick(time.Now())
	families, err := origin.registry.Gather()
	if actual := admin.IndexMetrics(families).Sum("segrelay_stream_viewers", "zone", "eu/paris"); err != nil || actual != 1 {
		t.Errorf("expected 1 viewer in the zone eu/paris, got %g and %v", actual, err)
	}
}
