package localcluster

import (
	"context"
	"fmt"
	"net/url"
	"slices"
	"strings"
)

// Publisher is a segrelay publish process on loopback.
type Publisher struct {
	Name string
	// URL is the base URL of the ingest listener.
	URL string
	// Token is the ingest token with which ReadStatus and ReadMetrics authenticate, or empty.
	Token string
	*Process
}

// AddPublisher adds a stopped publisher, named publisher-1, publisher-2 and so on.
// flags are appended to its command line.
func (c *Cluster) AddPublisher(flags ...string) *Publisher {
	address := c.AllocateAddress()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	publisher := &Publisher{Name: fmt.Sprintf("publisher-%d", len(c.publishers)+1), URL: "http://" + address}
	if c.config.Ingest.TLSCert != "" && slices.Contains(flags, "--require-token") {
		publisher.URL = "https://" + address
	}
	publisher.Process = c.newProcess(publisher.Name, publisher.URL+"/healthz", "publish", "--listen", address)
	publisher.Arguments = append(publisher.Arguments, flags...)
	c.publishers = append(c.publishers, publisher)
	return publisher
}

// StartPublisher adds a publisher, starts it, and waits until it answers.
func (c *Cluster) StartPublisher(ctx context.Context) (*Publisher, error) {
	publisher := c.AddPublisher()
	return publisher, publisher.Restart(ctx)
}

// GetIngestURL returns the URL, without a trailing slash, under which an encoder pushes stream.
func (p *Publisher) GetIngestURL(stream string) string { return p.URL + "/ingest/" + stream }

// ReadStatus decodes the publisher's /v1/status into status.
func (p *Publisher) ReadStatus(ctx context.Context, status any) error {
	return fetchJSON(ctx, p.getMonitorURL()+"/v1/status", status)
}

// getMonitorURL returns URL with Token as the Basic password.
func (p *Publisher) getMonitorURL() string {
	return strings.Replace(p.URL, "://", "://"+url.UserPassword("monitor", p.Token).String()+"@", 1)
}
