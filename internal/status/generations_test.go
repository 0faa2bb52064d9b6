package status

import (
	"encoding/json"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/admin"
	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/credentials"
	"github.com/segrelay/segrelay/internal/peer"
	"github.com/segrelay/segrelay/internal/testutil"
)

func TestGenerationsAreComparedWithTheOperatorsBundle(t *testing.T) {
	for generations, isCritical := range map[string]bool{"1": false, "1,2": true} {
		cluster := &config.Cluster{CredentialsDirectory: config.Path(t.TempDir()), Nodes: config.NewLocalNodes(config.TierSizes{Origins: 1}, 1)}
		authority, err := credentials.NewAuthority()
		testutil.Must(t, err)
		testutil.Must(t, authority.IssueBundles(cluster.CredentialsDirectory, credentials.ListIdentities(cluster)...))
		bundle, err := credentials.Load(cluster.CredentialsDirectory, "origin-1")
		testutil.Must(t, err)
		report, err := json.Marshal(Report{Generations: generations})
		testutil.Must(t, err)
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		testutil.Must(t, err)
		server := &http.Server{TLSConfig: bundle.ServerTLS(), Handler: http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			admin.WriteJSON(writer, []peer.Summary{{Name: "origin-1", Status: report}})
		})}
		go server.ServeTLS(listener, "", "")
		defer server.Close()
		cluster.Nodes[0].PeerAddress = listener.Addr().String()
		collector, err := NewCollector(cluster, time.Minute)
		testutil.Must(t, err)
		tree, err := collector.Collect(t.Context())
		testutil.Must(t, err)
		if tree.HasCriticalProblem() != isCritical || isCritical && !strings.Contains(tree.Problems[0].Message, "credential generations") {
			t.Errorf("generations %s: expected a critical problem: %t, got %v", generations, isCritical, tree.Problems)
		}
	}
}
