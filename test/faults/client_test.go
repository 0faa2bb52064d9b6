package faults

import (
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/segrelay/segrelay/internal/localcluster"
)

var client = &http.Client{Timeout: 30 * time.Second, Transport: &http.Transport{MaxIdleConnsPerHost: 64}}

// fetchResponse returns the body of a 200 response.
func fetchResponse(address string) ([]byte, error) {
	response, err := client.Get(address)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err == nil && response.StatusCode != http.StatusOK {
		err = fmt.Errorf("GET %s: status %d: %.100s", address, response.StatusCode, body)
	}
	return body, err
}

// listURIs returns the absolute form of a playlist's URI lines.
func listURIs(address string) ([]string, error) {
	body, err := fetchResponse(address)
	if err != nil {
		return nil, err
	}
	base, _ := url.Parse(address)
	var uris []string
	for line := range strings.Lines(string(body)) {
		if line = strings.TrimSpace(line); line != "" && line[0] != '#' {
			resolved, err := base.Parse(line)
			if err != nil {
				return nil, err
			}
			uris = append(uris, resolved.String())
		}
	}
	return uris, nil
}

// findMediaPlaylists joins at node and returns the variants that it serves itself.
func findMediaPlaylists(node *localcluster.Node) ([]string, error) {
	uris, err := listURIs(node.GetJoinURL(streamName))
	var own []string
	for _, uri := range uris {
		if strings.HasPrefix(uri, node.URL+"/") {
			own = append(own, uri)
		}
	}
	return own, err
}
