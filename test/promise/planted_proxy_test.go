package promise

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"path"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/segrelay/segrelay/test/promise/harness"
	"github.com/segrelay/segrelay/test/promise/history"
	"github.com/segrelay/segrelay/test/promise/validate"
	"github.com/segrelay/segrelay/test/promise/workload"
)

// proxiedResponse is a successful response that a planted bug may change.
type proxiedResponse struct {
	*http.Response
	body []byte
	// elapsed is the time since the workload started.
	elapsed time.Duration
	// memory holds what the bug has kept from earlier responses.
	memory map[string][]byte
}

func (r *proxiedResponse) getPath() string { return r.Request.URL.Path }
func (r *proxiedResponse) isSegment() bool { return strings.HasSuffix(r.getPath(), ".m4s") }
func (r *proxiedResponse) isJoin() bool    { return path.Base(r.getPath()) == "master.m3u8" }
func (r *proxiedResponse) isMediaPlaylist() bool {
	return strings.HasSuffix(r.getPath(), ".m3u8") && !r.isJoin()
}

// recall returns the first body that was stored under key, and whether it is an earlier one.
func (r *proxiedResponse) recall(key string) ([]byte, bool) {
	earlier, found := r.memory[key]
	if !found {
		earlier, r.memory[key] = r.body, r.body
	}
	return earlier, found
}

// proxyBug is a defect that a proxy adds to the edge's and the publisher's answers.
type proxyBug struct {
	name, promise, rule string
	apply               func(*proxiedResponse)
}

func listProxyBugs() []proxyBug {
	savedField := regexp.MustCompile(`"saved_msn":\s*\d+`)
	fetchesLine := regexp.MustCompile(`(?m)^segrelay_upstream_fetches_total.* [1-9]\d*$`)
	return []proxyBug{
		{"flipped bit", "P1", "uploaded-bytes", func(r *proxiedResponse) {
			if r.isSegment() && r.elapsed > 5*time.Second {
				r.body[len(r.body)/2] ^= 1
			}
		}},
		{"truncated body framed as complete", "P1", "uploaded-bytes", func(r *proxiedResponse) {
			if r.isSegment() {
				r.body = r.body[:len(r.body)-1]
			}
		}},
		{"stale segment", "P1", "one-body-per-url", func(r *proxiedResponse) {
			if r.isSegment() {
				if first, _ := r.recall(path.Dir(r.getPath())); r.elapsed > 5*time.Second {
					r.body = first
				}
			}
		}},
		{"early eviction", "P2", "stays-fetchable", func(r *proxiedResponse) {
			if r.isSegment() {
				if _, isRepeated := r.recall(r.getPath()); isRepeated {
					r.StatusCode = http.StatusNotFound
				}
			}
		}},
		{"saved ahead of published", "P2", "status-order", func(r *proxiedResponse) {
			r.body = savedField.ReplaceAll(r.body, []byte(`"saved_msn":999999999999999`))
		}},
		{"playlist moves backwards", "P3", "append-only", func(r *proxiedResponse) {
			if r.isMediaPlaylist() {
				if first, _ := r.recall(r.getPath()); r.elapsed > 6*time.Second {
					r.body = first
				}
			}
		}},
		{"premature announcement", "P4", "deliverable", func(r *proxiedResponse) {
			if r.isSegment() {
				if _, isRepeated := r.recall(path.Base(r.getPath())); !isRepeated {
					r.StatusCode = http.StatusNotFound
				}
			}
		}},
		{"frozen playlist", "P5", "six-seconds", func(r *proxiedResponse) {
			if r.isMediaPlaylist() {
				r.body, _ = r.recall(r.getPath())
			}
		}},
		{"watching viewer refused", "P6", "watching-not-refused", func(r *proxiedResponse) {
			if r.isSegment() && r.elapsed > 6*time.Second {
				r.StatusCode = http.StatusServiceUnavailable
			}
		}},
		{"refusal without Retry-After", "P6", "refusal-form", func(r *proxiedResponse) {
			if r.isJoin() {
				r.StatusCode = http.StatusServiceUnavailable
			}
		}},
		{"tenfold fetches", "P7", "fetched-once", func(r *proxiedResponse) {
			// P7 needs two equal readings. The other streams of the edge can prevent
			// that in every tick, so the proxy repeats the first reading with a fetch.
			if fetchesLine.Match(r.body) {
				first, _ := r.recall(r.getPath())
				r.body = fetchesLine.ReplaceAll(first, []byte("${0}0"))
			}
		}},
	}
}

// TestValidatorsCatchPlantedBugs runs one stream per bug through a healthy
// cluster, and then plants the remaining bugs in the record of an unchanged stream.
func TestValidatorsCatchPlantedBugs(t *testing.T) {
	// Planted delays can look like a full link to the edge, and the control record needs all its viewers.
	cluster, _ := startCluster(t, harness.Options{ShieldCount: 1, EdgeCount: 1, JoinLimit: 500, AdmitsByLimitOnly: true})
	proxyBugs, noBug := listProxyBugs(), proxyBug{name: "none", apply: func(*proxiedResponse) {}}
	bugs := append(proxyBugs, noBug, noBug) // The last stream has parts.
	histories := make([]*history.History, len(bugs))
	var workloads sync.WaitGroup
	for index, bug := range bugs {
		workloads.Go(func() { histories[index] = recordThroughProxies(t, cluster, index, bug, index == len(bugs)-1) })
	}
	workloads.Wait()

	for index, bug := range proxyBugs {
		t.Run("proxy/"+bug.name, func(t *testing.T) { expectViolation(t, histories[index], bug.promise, bug.rule) })
	}
	plantRecordBugs(t, histories[len(proxyBugs)], listRecordBugs())
	plantRecordBugs(t, histories[len(proxyBugs)+1], listPartBugs())
}

// plantRecordBugs expects no violation in control, and its violation in a copy with each of bugs.
func plantRecordBugs(t *testing.T, control *history.History, bugs []recordBug) {
	if report := validate.Check(control); report.CountViolations(false) > 0 {
		t.Fatalf("expected no violation without a planted bug:\n%s", formatReport(report))
	}
	for _, bug := range bugs {
		t.Run("record/"+bug.name, func(t *testing.T) {
			record := copyRecord(t, control)
			bug.apply(record)
			expectViolation(t, record.History, bug.promise, bug.rule)
		})
	}
}

func expectViolation(t *testing.T, recorded *history.History, promise, rule string) {
	report := validate.Check(recorded)
	for _, result := range report.Results {
		if result.Name == promise && slices.ContainsFunc(result.Violations, func(v validate.Violation) bool { return v.Rule == rule }) {
			return
		}
	}
	t.Errorf("expected a violation of %s %s:\n%s", promise, rule, formatReport(report))
}

// recordThroughProxies records a stream of its own, with bug in front of
// the publisher and the edge.
func recordThroughProxies(t *testing.T, cluster *harness.Cluster, index int, bug proxyBug, usesParts bool) *history.History {
	nodes := slices.Clone(cluster.Nodes)
	if bug.promise != "" {
		nodes = nodes[len(nodes)-1:]
	}
	edge := &nodes[len(nodes)-1]
	edge.URL, edge.AdminURL = startProxy(t, edge.URL, bug), startProxy(t, edge.AdminURL, bug)
	publisher := workload.Publisher{Name: cluster.Publishers[0].Name, URL: startProxy(t, cluster.Publishers[0].URL, bug)}
	options := workload.Options{
		Seed: uint64(index), Nodes: nodes, Publishers: []workload.Publisher{publisher},
		Stream: "planted" + strconv.Itoa(index), ViewerCount: 3, BitrateScale: 0.01, HasOneRendition: bug.promise != "",
	}
	if usesParts {
		options.UsesParts, options.BitrateScale = true, 0.1 // A second copy must exceed the allowance for heartbeats.
	}
	return recordBroadcast(options)
}

// recordBroadcast records 13 s without faults.
func recordBroadcast(options workload.Options) *history.History {
	recorder := history.NewRecorder(history.History{Nodes: options.Nodes})
	load := workload.Start(options, recorder)
	time.Sleep(13 * time.Second)
	load.Stop()
	return recorder.Snapshot()
}

// startProxy returns the URL of a reverse proxy for address that applies bug.
func startProxy(t *testing.T, address string, bug proxyBug) string {
	var mu sync.Mutex
	startedAt, memory := time.Now(), map[string][]byte{}
	server := httptest.NewServer(&httputil.ReverseProxy{
		Rewrite: func(request *httputil.ProxyRequest) {
			request.SetURL(&url.URL{Scheme: "http", Host: strings.TrimPrefix(address, "http://")})
			request.Out.Header.Del("Accept-Encoding")
		},
		Transport:    &http.Transport{MaxIdleConnsPerHost: 16},
		ErrorHandler: func(writer http.ResponseWriter, _ *http.Request, _ error) { writer.WriteHeader(http.StatusBadGateway) },
		ModifyResponse: func(response *http.Response) error {
			if location := response.Header.Get("Location"); location != "" {
				response.Header.Set("Location", strings.TrimPrefix(location, address))
			}
			if response.StatusCode != http.StatusOK || response.Request.Method != http.MethodGet {
				return nil
			}
			defer response.Body.Close()
			body, err := io.ReadAll(response.Body)
			if err != nil {
				return err
			}
			mu.Lock()
			defer mu.Unlock()
			proxied := &proxiedResponse{Response: response, body: body, elapsed: time.Since(startedAt), memory: memory}
			bug.apply(proxied)
			response.Body, response.ContentLength = io.NopCloser(bytes.NewReader(proxied.body)), int64(len(proxied.body))
			response.Header.Set("Content-Length", strconv.Itoa(len(proxied.body)))
			return nil
		},
	})
	t.Cleanup(server.Close)
	return server.URL
}
