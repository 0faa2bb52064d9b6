package config

import (
	"slices"
	"strings"
)

// ListRestartKeys returns the sorted keys that the node called name, or with PublisherName a publisher, applies only at its start,
// and whose values differ between started and current.
func ListRestartKeys(started, current *Cluster, name string) (keys []string) {
	startedNode, _ := started.FindNode(name)
	currentNode, _ := current.FindNode(name)
	for key, isEqual := range map[string]bool{
		"window":                    started.Window == current.Window,
		"credentials_directory":     started.CredentialsDirectory == current.CredentialsDirectory,
		"viewer.transport":          started.Viewer.Transport == current.Viewer.Transport,
		"viewer.congestion_control": started.Viewer.CongestionControl == current.Viewer.CongestionControl,
		"viewer.max_pacing_rate":    started.Viewer.MaxPacingRate == current.Viewer.MaxPacingRate,
		"viewer.max_unsent_bytes":   started.Viewer.MaxUnsentBytes == current.Viewer.MaxUnsentBytes,
		"viewer.max_connections":    started.Viewer.MaxConnections == current.Viewer.MaxConnections,
		"neighbor":                  slices.Equal(started.describePair(name), current.describePair(name)),
		"listen":                    startedNode.Listen == currentNode.Listen,
		"peer_listen":               startedNode.PeerListen == currentNode.PeerListen,
		"admin_listen":              startedNode.AdminListen == currentNode.AdminListen,
	} {
		if !isEqual && (name != PublisherName || !strings.HasPrefix(key, "viewer.")) {
			keys = append(keys, key)
		}
	}
	slices.Sort(keys)
	return keys
}
