package node

import (
	"cmp"
	"fmt"
	"net"
	"os"
	"slices"

	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/delivery"
	"github.com/segrelay/segrelay/internal/routing"
)

func describeEdge(node config.Node) routing.Edge {
	host, _, _ := net.SplitHostPort(node.PeerAddress) // The cluster file is validated.
	return routing.Edge{Name: node.Name, URL: node.URL, Host: host, Zone: node.Zone}
}

// listEdges includes the disabled edges, which report their health as long as they run.
func listEdges(cluster *config.Cluster) (edges []routing.Edge) {
	for _, node := range cluster.Nodes {
		if node.Tier == config.TierEdge {
			edge := describeEdge(node)
			edge.IsDisabled = node.Disabled
			edges = append(edges, edge)
		}
	}
	return edges
}

// loadRoutingSettings adds the other edges, the reserve, the CDN and the locator to the settings of an edge.
func loadRoutingSettings(cluster *config.Cluster, settings *delivery.Settings) (err error) {
	others := slices.DeleteFunc(listEdges(cluster), func(edge routing.Edge) bool { return edge.Name == settings.Self.Name })
	settings.OtherEdges = slices.DeleteFunc(slices.Clone(others), func(edge routing.Edge) bool { return edge.IsDisabled })
	settings.DisabledEdges = slices.DeleteFunc(slices.Clone(others), func(edge routing.Edge) bool { return !edge.IsDisabled })
	settings.FallbackURL = cluster.Routing.FallbackURL
	settings.IsDisabled = slices.ContainsFunc(cluster.Nodes, func(node config.Node) bool { return node.Name == settings.Self.Name && node.Disabled })
	sizes := listEdgeSizes(cluster)
	hasZoneReserve := cluster.Routing.Reserve == config.ReserveZone
	for index := range settings.OtherEdges {
		settings.OtherEdges[index].HasZoneReserve = hasZoneReserve
		settings.OtherEdges[index].HasMeasuredSize = sizes == nil
	}
	settings.Limits.ReserveRatio = routing.ComputeReserveRatio(settings.Self, others, hasZoneReserve,
		func(edge routing.Edge) float64 { return cmp.Or(sizes[edge.Name], 1) })
	if cdn := cluster.CDN; len(cdn.TokenSHA256) > 0 {
		settings.CDN = delivery.CDNSettings{AcceptsToken: cdn.AcceptsToken, URL: cdn.URL, Copies: cdn.Copies}
	}
	if settings.Locator, err = loadLocator(cluster.Routing); err != nil {
		return fmt.Errorf("routing.geoip_database %s: %w", cluster.Routing.GeoIPDatabase, err)
	}
	return nil
}

// listEdgeSizes returns the edges' join limits by name, or nil unless all have a limit of the same kind.
func listEdgeSizes(cluster *config.Cluster) map[string]float64 {
	viewerLimits, bandwidthLimits, hasViewerLimits, hasBandwidthLimits := map[string]float64{}, map[string]float64{}, true, true
	for _, node := range cluster.Nodes {
		if viewer := cluster.GetViewer(node); node.Tier == config.TierEdge {
			viewerLimits[node.Name], bandwidthLimits[node.Name] = float64(viewer.MaxViewers), float64(viewer.MaxBandwidth)
			hasViewerLimits, hasBandwidthLimits = hasViewerLimits && viewer.MaxViewers > 0, hasBandwidthLimits && viewer.MaxBandwidth > 0
		}
	}
	switch {
	case hasViewerLimits:
		return viewerLimits
	case hasBandwidthLimits:
		return bandwidthLimits
	}
	return nil
}

func loadLocator(settings config.Routing) (locator routing.Locator, err error) {
	// The file is copied to memory, because an updater may overwrite a mapped one.
	var database []byte
	if settings.GeoIPDatabase != "" {
		if database, err = os.ReadFile(string(settings.GeoIPDatabase)); err != nil {
			return routing.Locator{}, err
		}
	}
	var rules []routing.ZoneRule
	for _, rule := range settings.Zones {
		rules = append(rules, routing.ZoneRule{
			Zone: rule.Zone, Networks: config.ParseNetworks(rule.Networks), AutonomousSystems: rule.AutonomousSystems,
			Subdivisions: rule.Subdivisions, Countries: rule.Countries, Continents: rule.Continents,
		})
	}
	return routing.NewLocator(rules, database, config.ParseNetworks(settings.TrustedProxies))
}
