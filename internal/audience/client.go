package audience

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"net/url"
	"sync"
	"time"

	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/credentials"
	"github.com/segrelay/segrelay/internal/replication/protocol"
)

// The routes that a node adds to its peer server for operators.
const (
	// SessionsPath returns the []Description that match the query parameter "subject" or "id".
	SessionsPath = "/v1/sessions"
	// FiguresPath returns an origin's Figures, for the query parameter "stream" if it is set. With "max_age", a duration,
	// it returns every stream as Figures.CopySince does.
	FiguresPath = "/v1/audience"
	// RevocationsPath returns a node's Rules, or none if the query parameter "digest" is their RuleSet.ComputeDigest.
	// POST merges Rules, and returns those in force for their subjects once they are on disk.
	RevocationsPath = "/v1/revocations"
)

// Client asks nodes about their audience.
type Client struct {
	Bundle *credentials.Bundle
	// Timeout bounds each round of requests.
	Timeout time.Duration
}

// callNodes sends one request to all nodes at once. It returns the answers by node name, and the failures of the other nodes.
func callNodes[Answer any](ctx context.Context, c Client, nodes []config.Node, method, path string, body []byte) (answers map[string]Answer, failures []error) {
	answers = map[string]Answer{}
	ctx, cancel := context.WithTimeout(ctx, c.Timeout)
	defer cancel()
	var mu sync.Mutex
	var group sync.WaitGroup
	for _, node := range nodes {
		group.Go(func() {
			connection := protocol.NewConnection(node.PeerAddress, c.Bundle.ClientTLS(node.Name))
			defer connection.Close()
			var answer Answer
			err := connection.Call(ctx, method, path, bytes.NewReader(body), &answer)
			mu.Lock()
			defer mu.Unlock()
			if err != nil {
				failures = append(failures, fmt.Errorf("%s: %w", node.Name, err))
			} else {
				answers[node.Name] = answer
			}
		})
	}
	group.Wait()
	return answers, failures
}

// FindSessions returns the live sessions on nodes that have subject or id.
func (c Client) FindSessions(ctx context.Context, nodes []config.Node, subject, id string) ([]Description, []error) {
	query := url.Values{"subject": {NormalizeSubject(subject)}, "id": {id}}
	answers, failures := callNodes[[]Description](ctx, c, nodes, http.MethodGet, SessionsPath+"?"+query.Encode(), nil)
	found := []Description{}
	for _, answer := range answers {
		found = append(found, answer...)
	}
	return found, failures
}

// FetchFigures returns what origins know together about stream, or about all streams if it is empty.
func (c Client) FetchFigures(ctx context.Context, origins []config.Node, stream string) (Figures, []error) {
	return c.queryFigures(ctx, origins, url.Values{"stream": {stream}})
}

// FetchRecentFigures is FetchFigures for all streams, with only what has changed within maxAge.
func (c Client) FetchRecentFigures(ctx context.Context, origins []config.Node, maxAge time.Duration) (Figures, []error) {
	return c.queryFigures(ctx, origins, url.Values{"max_age": {maxAge.String()}})
}

func (c Client) queryFigures(ctx context.Context, origins []config.Node, query url.Values) (Figures, []error) {
	answers, failures := callNodes[Figures](ctx, c, origins, http.MethodGet, FiguresPath+"?"+query.Encode(), nil)
	figures := Figures{}
	for _, answer := range answers {
		figures.Merge(answer)
	}
	return figures, failures
}
