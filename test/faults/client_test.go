package faults

import (
	"net/http"
	"strings"
	"time"

	"github.com/segrelay/segrelay/internal/localcluster"
	"github.com/segrelay/segrelay/internal/testutil/hlsclient"
)

var client = hlsclient.Client{Timeout: 30 * time.Second, Transport: &http.Transport{MaxIdleConnsPerHost: 64}}

// findMediaPlaylists joins at node and returns the variants that it serves itself.
func findMediaPlaylists(node *localcluster.Node) ([]string, error) {
	uris, err := client.FetchURIs(node.GetJoinURL(streamName))
	var own []string
	for _, uri := range uris {
		if strings.HasPrefix(uri, node.URL+"/") {
			own = append(own, uri)
		}
	}
	return own, err
}
