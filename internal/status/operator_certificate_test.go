package status

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/credentials"
	"github.com/segrelay/segrelay/internal/testutil"
)

func TestCollectorWarnsBeforeTheOperatorsCertificateExpires(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const day = 24 * time.Hour
		cluster := &config.Cluster{CredentialsDirectory: config.Path(t.TempDir())}
		authority, err := credentials.NewAuthority()
		testutil.Must(t, err)
		testutil.Must(t, authority.IssueBundles(cluster.CredentialsDirectory, credentials.ListIdentities(cluster)...))
		collector, err := NewCollector(cluster, DefaultTimeout)
		testutil.Must(t, err)
		for _, test := range []struct {
			remaining time.Duration
			expected  string
		}{{15 * day, ""}, {2 * day, "operator: a certificate expires within 14 days"}, {-day, "operator: a certificate has expired"}} {
			time.Sleep(time.Until(collector.bundle.NotAfter()) - test.remaining)
			tree, _ := collector.Collect(t.Context()) // The cluster has no node that could answer.
			var actual string
			for _, problem := range tree.Problems {
				actual += problem.Message
			}
			if actual != test.expected {
				t.Errorf("%v before the expiry: expected the problem %q, got %q", test.remaining, test.expected, actual)
			}
		}
	})
}
