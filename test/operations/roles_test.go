package operations

import (
	"net/http"
	"testing"

	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/credentials"
	"github.com/segrelay/segrelay/internal/localcluster"
	"github.com/segrelay/segrelay/internal/peer"
	"github.com/segrelay/segrelay/internal/replication/protocol"
	"github.com/segrelay/segrelay/internal/status"
	"github.com/segrelay/segrelay/internal/testutil"
	"github.com/segrelay/segrelay/internal/testutil/cluster"
)

func TestEachBundleOpensOnlyTheRoutesOfItsRole(t *testing.T) {
	t.Parallel()
	testCluster := cluster.Start(t, localcluster.Options{Sizes: config.TierSizes{Origins: 1, Edges: 1}})
	origin := testCluster.GetNode("origin-1")
	routesByBundle := map[string]struct{ method, path string }{
		"edge-1":             {http.MethodGet, "/v1/inventory"},
		config.PublisherName: {http.MethodPut, protocol.UploadPath},
		config.OperatorName:  {http.MethodGet, status.SummariesPath},
	}
	for name := range routesByBundle {
		bundle, err := credentials.Load(testCluster.Config().CredentialsDirectory, name)
		testutil.Must(t, err)
		connection, err := peer.Dial(t.Context(), origin.PeerAddress, bundle.ClientTLS(origin.Name))
		testutil.Must(t, err)
		defer connection.Close()
		for owner, route := range routesByBundle {
			response, err := connection.Do(t.Context(), route.method, route.path, nil)
			testutil.Must(t, err)
			response.Body.Close()
			if expectsRefusal := owner != name; (response.StatusCode == http.StatusForbidden) != expectsRefusal {
				t.Errorf("%s with the bundle of %s: expected refusal %v, got %s", route.path, name, expectsRefusal, response.Status)
			}
		}
	}
}
