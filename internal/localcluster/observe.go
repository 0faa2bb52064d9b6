package localcluster

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"

	"github.com/segrelay/segrelay/internal/admin"
)

// fetchTimeout bounds a request to a process, which may be paused.
const fetchTimeout = 5 * time.Second

// Metrics is one scrape of a node.
type Metrics = admin.Metrics

// ReadMetrics scrapes the node's /metrics.
func (n *Node) ReadMetrics(ctx context.Context) (Metrics, error) {
	return fetchMetrics(ctx, n.AdminURL)
}

// ReadMetrics scrapes the publisher's /metrics.
func (p *Publisher) ReadMetrics(ctx context.Context) (Metrics, error) {
	return fetchMetrics(ctx, p.getMonitorURL())
}

func fetchMetrics(ctx context.Context, baseURL string) (Metrics, error) {
	body, err := fetchBody(ctx, baseURL+"/metrics")
	if err != nil {
		return nil, err
	}
	parser := expfmt.NewTextParser(model.UTF8Validation)
	return parser.TextToMetricFamilies(bytes.NewReader(body))
}

// ReadStatus decodes the node's /v1/status into status.
func (n *Node) ReadStatus(ctx context.Context, status any) error {
	return fetchJSON(ctx, n.AdminURL+"/v1/status", status)
}

// ReadParent returns the name of the parent in use, or "" if there is none.
func (n *Node) ReadParent(ctx context.Context) (string, error) {
	var status struct{ Parent string }
	err := n.ReadStatus(ctx, &status)
	return status.Parent, err
}

// GetJoinURL returns the URL of the multivariant playlist of stream on this node.
func (n *Node) GetJoinURL(stream string) string {
	return n.URL + "/live/" + stream + "/master.m3u8"
}

func fetchJSON(ctx context.Context, url string, value any) error {
	body, err := fetchBody(ctx, url)
	if err != nil {
		return err
	}
	return json.Unmarshal(body, value)
}

// fetchBody returns the body of a 200 response from a child process. It skips certificate
// verification because a publisher's certificate names its public host, not loopback.
func fetchBody(ctx context.Context, url string) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil, err
	}
	client := http.Client{
		Timeout:   fetchTimeout,
		Transport: &http.Transport{DisableKeepAlives: true, TLSClientConfig: &tls.Config{InsecureSkipVerify: true}},
	}
	response, err := client.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err == nil && response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("GET %s: %s: %s", url, response.Status, bytes.TrimSpace(body))
	}
	return body, err
}
