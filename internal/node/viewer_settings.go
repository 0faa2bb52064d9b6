package node

import (
	"crypto/tls"
	"fmt"
	"net"
	"slices"
	"strings"

	"github.com/segrelay/segrelay/internal/admission"
	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/delivery"
	"github.com/segrelay/segrelay/internal/session/jwtauth"
)

// loadViewerSettings maps the cluster file onto the handler's settings, and reads the files that it
// names. The certificate is nil for plain HTTP.
func loadViewerSettings(cluster *config.Cluster, self config.Node) (delivery.Settings, *tls.Certificate, error) {
	viewer := cluster.GetViewer(self)
	settings := delivery.Settings{
		Self: describeEdge(self),
		Limits: admission.Limits{
			MaxViewers: viewer.MaxViewers, MaxBitsPerSecond: int64(viewer.MaxBandwidth), IsMeasured: viewer.MeasureSaturation,
		},
		Verifiers:            map[string]*jwtauth.Verifier{},
		SessionLifetime:      viewer.SessionLifetime,
		HasBackupVariants:    viewer.BackupVariants,
		HasContentSteering:   viewer.ContentSteering,
		ReloadTimeout:        viewer.ReloadTimeout,
		FailsReloadOnTimeout: viewer.FailReloadOnTimeout,
	}
	if self.Tier == config.TierEdge {
		settings.OtherEdges, settings.Limits.OtherEdgeCount = listOtherEdges(cluster, self)
	}
	for _, stream := range cluster.Streams {
		if stream.JWT == nil {
			continue
		}
		verifier, err := jwtauth.LoadVerifier(*stream.JWT)
		if err != nil {
			return delivery.Settings{}, nil, fmt.Errorf("jwt of stream %s: %w", stream.Name, err)
		}
		settings.Verifiers[stream.Name] = verifier
	}
	if viewer.TLSCert == "" {
		return settings, nil, nil
	}
	certificate, err := tls.LoadX509KeyPair(string(viewer.TLSCert), string(viewer.TLSKey))
	if err != nil {
		return delivery.Settings{}, nil, fmt.Errorf("viewer certificate %s with key %s: %w", viewer.TLSCert, viewer.TLSKey, err)
	}
	return settings, &certificate, nil
}

func describeEdge(node config.Node) admission.Edge {
	host, _, _ := net.SplitHostPort(node.PeerAddress) // The cluster file is validated.
	return admission.Edge{Name: node.Name, URL: node.URL, Host: host}
}

// listOtherEdges returns the enabled edges but self, and how many of them are in the nearest zone.
func listOtherEdges(cluster *config.Cluster, self config.Node) (edges []admission.Edge, nearestCount int) {
	nodes := slices.DeleteFunc(cluster.ListEnabledNodes(config.TierEdge), func(node config.Node) bool { return node.Name == self.Name })
	greatestDepth := 0
	for _, node := range nodes {
		greatestDepth = max(greatestDepth, countCommonElements(self.Zone, node.Zone))
	}
	for _, node := range nodes {
		edge := describeEdge(node)
		if edge.Distance = greatestDepth - countCommonElements(self.Zone, node.Zone); edge.Distance == 0 {
			nearestCount++
		}
		edges = append(edges, edge)
	}
	return edges, nearestCount
}

// countCommonElements returns the number of leading path elements that two zones share.
func countCommonElements(firstZone, secondZone string) int {
	first, second := strings.Split(firstZone, "/"), strings.Split(secondZone, "/")
	count := 0
	for count < min(len(first), len(second)) && first[count] == second[count] {
		count++
	}
	return count
}
