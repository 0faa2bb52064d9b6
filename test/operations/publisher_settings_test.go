package operations

import (
	"maps"
	"slices"
	"testing"

	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/credentials"
	"github.com/segrelay/segrelay/internal/localcluster"
	"github.com/segrelay/segrelay/internal/testutil"
	"github.com/segrelay/segrelay/internal/testutil/cluster"
)

func TestPublisherReportsItsRestartKeysAndCertificateExpiry(t *testing.T) {
	t.Parallel()
	running := cluster.Start(t, localcluster.Options{Sizes: config.TierSizes{Origins: 1}})
	publisher := cluster.StartPublisher(t, running)
	testutil.Must(t, running.EditConfig(func(settings *config.Cluster) {
		settings.Window.MaxBytes, settings.Viewer.Transport = config.GiB, "portable"
	}))
	testutil.Must(t, publisher.Reload())
	tree := waitForProblems(t, running.ConfigPath, "needs a restart to apply window")

	bundle, err := credentials.Load(running.Config().CredentialsDirectory, config.PublisherName)
	testutil.Must(t, err)
	metrics, err := publisher.ReadMetrics(t.Context())
	testutil.Must(t, err)
	reported, exported := slices.Collect(maps.Values(tree.Nodes[0].Ingest.Publishers))[0], metrics.Sum("segrelay_certificate_expiry_timestamp_seconds")
	if expected := bundle.NotAfter(); !reported.CertificateExpiry.Equal(expected) || int64(exported) != expected.Unix() {
		t.Errorf("expected the expiry %s in the status and the metric, got %s and %.0f", expected, reported.CertificateExpiry, exported)
	}
}
