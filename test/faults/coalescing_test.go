package faults

import (
	"bufio"
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/credentials"
	"github.com/segrelay/segrelay/internal/localcluster"
	"github.com/segrelay/segrelay/internal/peer"
	"github.com/segrelay/segrelay/internal/segment"
	"github.com/segrelay/segrelay/internal/testutil"
	"github.com/segrelay/segrelay/internal/testutil/cluster"
)

const (
	mockHeadMSN = 100
	nextMSN     = mockHeadMSN + 1
	// unlistedMSN is inside the parents' range but older than the window that an edge backfills.
	unlistedMSN = mockHeadMSN - 45
)

func sealMockSegment(stream, rendition string, msn uint64) *segment.Segment {
	sealed, err := segment.Seal(segment.Record{
		Stream: stream, Rendition: rendition, MSN: msn, Kind: segment.KindMedia, Epoch: mockEpoch,
		Duration: time.Second, TargetDuration: 1, Extension: "ts", Multivariant: mockMultivariant,
	}, bytes.Repeat(fmt.Appendf(nil, "%s/%s/%d\n", stream, rendition, msn), 200))
	if err != nil {
		panic(err)
	}
	return sealed
}

var mockEpoch = segment.Epoch{Counter: 1, Publisher: "p"}

var mockMultivariant = &segment.Multivariant{Entries: []segment.MultivariantEntry{{Tag: "EXT-X-STREAM-INF", Attributes: "BANDWIDTH=30000", Rendition: "720p"}}}

// mockOrigins stand in for the two origins of one real edge. They answer the requests for one MSN with
// respond, which receives the number of the attempt, from 1.
type mockOrigins struct {
	edge         *localcluster.Node
	segmentURL   *url.URL
	expected     *segment.Segment
	attemptCount atomic.Int64
}

func startMockOrigins(t *testing.T, msn uint64, respond func(w http.ResponseWriter, attempt int64, expected *segment.Segment)) *mockOrigins {
	testCluster := cluster.Create(t, localcluster.Options{Sizes: config.TierSizes{Origins: 2, Edges: 1}})
	mock := &mockOrigins{expected: sealMockSegment(streamName, "720p", msn)}
	mux := http.NewServeMux()
	mux.HandleFunc("POST /v1/watch", func(w http.ResponseWriter, r *http.Request) {
		_ = json.NewEncoder(w).Encode(map[string]any{"announcement": peer.Announcement{
			Ready: true, Streams: peer.Catalog{streamName: {"720p": {First: 40, Last: mockHeadMSN, Newest: mockHeadMSN, Epoch: mock.expected.Epoch}}}}})
		for ; http.NewResponseController(w).Flush() == nil && r.Context().Err() == nil; time.Sleep(peer.HeartbeatInterval) {
			_, _ = w.Write([]byte("\n"))
		}
	})
	mux.HandleFunc("GET /v1/segments/{stream}/{rendition}/{msn}", func(w http.ResponseWriter, r *http.Request) {
		switch requested, _ := strconv.ParseUint(r.PathValue("msn"), 10, 64); {
		case requested == msn:
			respond(w, mock.attemptCount.Add(1), mock.expected)
		case requested <= mockHeadMSN:
			_, _ = sealMockSegment(streamName, "720p", requested).WriteTo(w)
		default:
			<-r.Context().Done()
		}
	})
	mock.edge = startEdgeBelowMocks(t, testCluster, mux)
	playlists, err := findMediaPlaylists(mock.edge)
	testutil.Must(t, err)
	playlist, _ := url.Parse(playlists[0])
	mock.segmentURL, _ = playlist.Parse(mock.expected.FileName())
	return mock
}

// startEdgeBelowMocks serves handler on the peer address of each origin, and starts edge-1.
func startEdgeBelowMocks(t *testing.T, testCluster *localcluster.Cluster, handler http.Handler) *localcluster.Node {
	for _, origin := range testCluster.ListNodes(config.TierOrigin) {
		bundle, err := credentials.Load(testCluster.Config().CredentialsDirectory, origin.Name)
		testutil.Must(t, err)
		listener, err := net.Listen("tcp", origin.PeerListen)
		testutil.Must(t, err)
		server := &http.Server{Handler: handler, TLSConfig: bundle.ServerTLS()}
		go func() { _ = server.ServeTLS(listener, "", "") }()
		t.Cleanup(func() { server.Close() })
	}
	edge := testCluster.GetNode("edge-1")
	cluster.Restart(t, edge.Process)
	return edge
}

func (m *mockOrigins) dialEdge(t *testing.T) net.Conn {
	connection, err := net.Dial("tcp", m.segmentURL.Host)
	testutil.Must(t, err)
	// A reset leaves no socket in TIME_WAIT, where 60,000 would exhaust the ephemeral ports.
	testutil.Must(t, connection.(*net.TCPConn).SetLinger(0))
	t.Cleanup(func() { connection.Close() })
	return connection
}

// sendRequest writes a request for the segment, without reading the response, and returns connection.
func (m *mockOrigins) sendRequest(t *testing.T, connection net.Conn, query string) net.Conn {
	_, err := fmt.Fprintf(connection, "GET %s?%s HTTP/1.1\r\nHost: edge\r\n\r\n", m.segmentURL.Path, query)
	testutil.Must(t, err)
	return connection
}

func (m *mockOrigins) expectSegment(t *testing.T, connection net.Conn) {
	testutil.Must(t, connection.SetDeadline(time.Now().Add(20*time.Second)))
	response, err := http.ReadResponse(bufio.NewReader(connection), nil)
	testutil.Must(t, err)
	if actual, err := io.ReadAll(response.Body); err != nil || !bytes.Equal(actual, m.expected.Body) {
		t.Fatalf("status %d, error %v, body %.80q", response.StatusCode, err, actual)
	}
}

// TestConcurrentMissesFetchOnce holds the parent's response until 10,000 requests have been sent.
func TestConcurrentMissesFetchOnce(t *testing.T) {
	for position, msn := range map[string]uint64{"live_edge": nextMSN, "below_window": unlistedMSN} {
		for _, scenario := range []struct {
			name             string
			expectedAttempts int64
		}{{"headers_withheld", 1}, {"first_requester_disconnects", 1}, {"parent_fails", 2}} {
			t.Run(position+"/"+scenario.name, func(t *testing.T) {
				released := make(chan struct{})
				release := sync.OnceFunc(func() { close(released) })
				defer release()
				mock := startMockOrigins(t, msn, func(w http.ResponseWriter, attempt int64, expected *segment.Segment) {
					if <-released; attempt < scenario.expectedAttempts {
						http.Error(w, "planted failure", http.StatusInternalServerError)
						return
					}
					_, _ = expected.WriteTo(w)
				})
				// Dialing comes first, because on a busy machine it takes longer than an edge holds a request.
				connections := make([]net.Conn, 10_000)
				for index := range connections {
					connections[index] = mock.dialEdge(t)
				}
				if scenario.name == "first_requester_disconnects" {
					first := mock.sendRequest(t, mock.dialEdge(t), "")
					time.Sleep(100 * time.Millisecond)
					testutil.Must(t, first.(*net.TCPConn).SetLinger(-1)) // An orderly close, as a player's.
					first.Close()
				}
				for index, connection := range connections {
					mock.sendRequest(t, connection, "unique="+strconv.Itoa(index))
				}
				time.Sleep(200 * time.Millisecond)
				release()
				for _, connection := range connections {
					mock.expectSegment(t, connection)
				}
				if actual := mock.attemptCount.Load(); actual != scenario.expectedAttempts {
					t.Errorf("%d upstream requests, expected %d", actual, scenario.expectedAttempts)
				}
			})
		}
	}
}

func TestWrongSegmentFromAParentNeverReachesAViewer(t *testing.T) {
	testutil.RunInParallel(t)
	encode := func(encoded *segment.Segment) []byte {
		var frame bytes.Buffer
		_, _ = encoded.WriteTo(&frame)
		return frame.Bytes()
	}
	correct := encode(sealMockSegment(streamName, "720p", nextMSN))
	for name, frame := range map[string][]byte{
		"corrupt_body":    append(bytes.Clone(correct[:len(correct)-1]), '!'),
		"corrupt_record":  bytes.Replace(correct, []byte(`"duration":1`), []byte(`"duration":2`), 1),
		"truncated":       correct[:len(correct)-100],
		"empty":           {},
		"other_msn":       encode(sealMockSegment(streamName, "720p", nextMSN+1)),
		"other_rendition": encode(sealMockSegment(streamName, "360p", nextMSN)),
		"other_stream":    encode(sealMockSegment("other", "720p", nextMSN)),
	} {
		t.Run(name, func(t *testing.T) {
			released := make(chan struct{})
			mock := startMockOrigins(t, nextMSN, func(w http.ResponseWriter, attempt int64, _ *segment.Segment) {
				if <-released; attempt == 1 {
					_, _ = w.Write(frame)
				} else {
					_, _ = w.Write(correct)
				}
			})
			connection := mock.sendRequest(t, mock.dialEdge(t), "")
			close(released)
			mock.expectSegment(t, connection)
			if retries := cluster.ReadMetric(t, mock.edge, retriesMetric, "reason", "corrupt"); retries != 1 || mock.attemptCount.Load() != 2 {
				t.Errorf("%v retries for corruption in %d attempts, expected 1 in 2", retries, mock.attemptCount.Load())
			}
			if !strings.Contains(mock.edge.ReadLog(), "corrupt segment") || cluster.ReadMetric(t, mock.edge, failoversMetric) != 1 {
				t.Error("expected a log line and one failover")
			}
		})
	}
}

func TestSegmentThatEveryParentCorruptsIsRetriedWithBackoff(t *testing.T) {
	testutil.RunInParallel(t)
	released := make(chan struct{})
	mock := startMockOrigins(t, nextMSN, func(w http.ResponseWriter, attempt int64, expected *segment.Segment) {
		if <-released; attempt > 5 {
			_, _ = expected.WriteTo(w)
		}
	})
	close(released)
	testutil.WaitUntil(t, 30*time.Second, func() error {
		_, err := client.FetchBody(mock.segmentURL.String())
		return err
	})
	if switches := cluster.ReadMetric(t, mock.edge, "segrelay_parent_switches_total", "reason", "corrupt"); switches > 1 {
		t.Errorf("%v failovers for one corrupt segment, expected at most 1", switches)
	}
}
