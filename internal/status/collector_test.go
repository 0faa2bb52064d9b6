package status

import (
	"encoding/json"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/admin"
	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/credentials"
	"github.com/segrelay/segrelay/internal/peer"
)

// BenchmarkCollect974Nodes collects over mutual TLS from 2 origins and 12 shields. Each answers with
// all 974 summaries, which is more than a shield holds.
func BenchmarkCollect974Nodes(b *testing.B) {
	must := func(err error) {
		if err != nil {
			b.Fatal(err)
		}
	}
	cluster := &config.Cluster{
		CredentialsDirectory: config.Path(b.TempDir()),
		Nodes:                config.NewLocalNodes(config.TierSizes{Origins: 2, Shields: 12, Regionals: 60, Edges: 900}, 1),
	}
	var summaries []peer.Summary
	for _, node := range buildEditedTree(func(*config.Cluster, map[string]*Report) {}).Nodes {
		report, err := json.Marshal(node.Report)
		must(err)
		summaries = append(summaries, peer.Summary{Name: node.Name, ReportedAt: time.Now(), Status: report})
	}
	authority, err := credentials.NewAuthority()
	must(err)
	must(authority.IssueBundles(cluster.CredentialsDirectory, credentials.ListIdentities(cluster)[:maxSourceCount]...))
	for index, node := range cluster.Nodes[:14] {
		bundle, err := credentials.Load(cluster.CredentialsDirectory, node.Name)
		must(err)
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		must(err)
		server := &http.Server{TLSConfig: bundle.ServerTLS(), Handler: http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			admin.WriteJSON(writer, summaries)
		})}
		go server.ServeTLS(listener, "", "")
		defer server.Close()
		cluster.Nodes[index].PeerAddress = listener.Addr().String()
	}
	collector, err := NewCollector(cluster, DefaultTimeout)
	must(err)
	for b.Loop() {
		tree, err := collector.Collect(b.Context())
		must(err)
		if edges := tree.Tiers[3]; edges.ReadyCount != 900 {
			b.Fatalf("expected 900 ready edges, got %+v", edges)
		}
	}
}
