package origin

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/segrelay/segrelay/internal/cache"
	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/credentials"
	"github.com/segrelay/segrelay/internal/peer"
	"github.com/segrelay/segrelay/internal/publisher/spool"
	"github.com/segrelay/segrelay/internal/replication"
	"github.com/segrelay/segrelay/internal/replication/protocol"
	"github.com/segrelay/segrelay/internal/replication/replica"
	"github.com/segrelay/segrelay/internal/segment"
	"github.com/segrelay/segrelay/internal/testutil"
)

const testTimeout = 20 * time.Second

var discardLogger = slog.New(slog.DiscardHandler)

// fixture runs origins and replication clients in this process, over real mutual TLS.
type fixture struct {
	t       testing.TB
	bundles map[string]*credentials.Bundle
	// windowBytes is the window.max_bytes of the origins, or 0 for no bound.
	windowBytes int64
}

type testOrigin struct {
	*Origin
	name, address string
}

func newFixture(t testing.TB) *fixture {
	authority, err := credentials.NewAuthority()
	testutil.Must(t, err)
	f, directory := &fixture{t: t, bundles: map[string]*credentials.Bundle{}}, config.Path(t.TempDir())
	for _, name := range []string{"origin-1", "origin-2", "origin-3", "shield", "edge", "publisher", "operator"} {
		role, _, _ := strings.Cut(name, "-")
		testutil.Must(t, authority.IssueBundles(directory, credentials.Identity{Name: name, Role: credentials.Role(role)}))
		f.bundles[name], err = credentials.Load(directory, name)
		testutil.Must(t, err)
	}
	return f
}

func (f *fixture) startOrigin(name string, neighbors ...Neighbor) testOrigin {
	opened := f.openOrigin(name, neighbors...)
	f.waitUntil(name+" has recovered", func() bool { return opened.State() == cache.StateServing })
	return opened
}

// openOrigin returns as soon as the origin accepts uploads. An empty one reports cache.StateServing only later.
func (f *fixture) openOrigin(name string, neighbors ...Neighbor) testOrigin {
	store := cache.NewStore(cache.Limits{ListedSegments: 30, RetainedSegments: 61, MaxBytes: f.windowBytes})
	server, err := peer.Listen(peer.ServerOptions{Address: "127.0.0.1:0", TLS: f.bundles[name].ServerTLS(), Store: store, Logger: discardLogger})
	testutil.Must(f.t, err)
	f.t.Cleanup(server.Close)
	opened, err := Open(Options{
		Directory: f.t.TempDir(), Store: store, Server: server, Logger: discardLogger, Neighbors: neighbors, Verifier: f.bundles[name],
		Fetches: prometheus.NewCounter(prometheus.CounterOpts{Name: "fetches"}), IngestDelay: prometheus.ObserverFunc(func(float64) {}),
	})
	testutil.Must(f.t, err)
	f.t.Cleanup(opened.Close)
	server.Start(opened)
	f.waitUntil(name+" accepts uploads", func() bool { return opened.getStage() >= replica.StageCatchingUp })
	return testOrigin{opened, name, server.Addr().String()}
}

func (f *fixture) connectOrigins(a, b testOrigin) {
	for self, other := range map[testOrigin]testOrigin{a: b, b: a} {
		self.SetNeighbors([]Neighbor{{Neighbor: replica.Neighbor{Name: other.name, IsOrigin: true}, Address: other.address, TLS: f.bundles[self.name].ClientTLS(other.name)}})
	}
}

func (f *fixture) listTargets(origins ...testOrigin) (targets []spool.Origin) {
	for _, target := range origins {
		targets = append(targets, spool.Origin{Name: target.name, Address: target.address, TLS: f.bundles["publisher"].ClientTLS(target.name)})
	}
	return targets
}

// openClient returns a client that reports 7 rejected uploads and a failed reload.
func (f *fixture) openClient(directory string, origins ...testOrigin) *spool.Client {
	client, err := spool.Open(spool.Options{
		Directory: directory, Origins: f.listTargets(origins...), Logger: discardLogger,
		BuildReport: func() protocol.Report { return protocol.Report{RejectedUploads: 7, ReloadError: "line 3"} },
	})
	testutil.Must(f.t, err)
	f.t.Cleanup(client.Close)
	return client
}

func (f *fixture) connectAs(name string, target testOrigin) *protocol.Connection {
	connection := protocol.NewConnection(target.address, f.bundles[name].ClientTLS(target.name))
	f.t.Cleanup(connection.Close)
	return connection
}

func (f *fixture) waitUntil(description string, isDone func() bool) {
	f.t.Helper()
	testutil.WaitUntil(f.t, testTimeout, func() error {
		if !isDone() {
			return fmt.Errorf("expected that %s", description)
		}
		return nil
	})
}

func (f *fixture) waitForGrant(client *spool.Client) (grant spool.Grant) {
	f.t.Helper()
	f.waitUntil("the stream is granted", func() (isGranted bool) {
		grant, isGranted = client.Claim("final")
		return isGranted
	})
	return grant
}

func (f *fixture) waitForSaved(client *spool.Client, msn uint64) {
	f.t.Helper()
	f.waitUntil("the segment is saved", func() bool {
		savedMSN := client.Status()["final"].Renditions["720p"].SavedMSN
		return savedMSN != nil && *savedMSN == msn
	})
}

func (f *fixture) waitForHead(target testOrigin, expected *segment.Segment) {
	f.t.Helper()
	f.waitUntil(target.name+" lists the segment", func() bool {
		held := target.options.Store.Rendition("final", "720p")
		return held != nil && held.Window() != nil && held.Window().Last().Digest == expected.Digest
	})
}

func (f *fixture) sealSegment(epoch segment.Epoch, msn uint64, body string) *segment.Segment {
	sealed, err := segment.Seal(segment.Record{Stream: "final", Rendition: "720p", MSN: msn, Epoch: epoch, Kind: segment.KindMedia, TargetDuration: 1}, []byte(body))
	testutil.Must(f.t, err)
	return sealed
}

func encodeFrame(sealed *segment.Segment) []byte {
	return bytes.Clone(sealed.Frame())
}

func TestEachRouteRequiresItsRole(t *testing.T) {
	f := newFixture(t)
	target := f.startOrigin("origin-1")
	for route, allowed := range map[string]string{
		"PUT " + protocol.UploadPath:               "publisher",
		"POST " + protocol.ClaimPath + "final":     "publisher",
		"GET " + protocol.InventoriesPath:          "publisher",
		"POST " + protocol.ReportPath:              "publisher",
		"GET " + peerInventoriesPath:               "origin-2",
		"POST " + peerConsentPath + "final":        "origin-2",
		"GET " + peerSegmentsPath + "final/720p/1": "origin-2",
		"GET /v1/heads/final":                      "origin-2 shield edge",
		"GET /v1/heads/final?fence=%7B%7D":         "origin-2",
		"GET /v1/inventory":                        "origin-2 shield edge",
		"GET /v1/held/final/720p/1":                "origin-2 shield edge",
		"GET /v1/segments/final/720p/1":            "origin-2 shield edge",
	} {
		method, path, _ := strings.Cut(route, " ")
		for _, name := range []string{"origin-2", "shield", "edge", "publisher", "operator"} {
			err := f.connectAs(name, target).Call(t.Context(), method, path, nil, new(any))
			if isForbidden := err != nil && strings.Contains(err.Error(), "status 403"); isForbidden == strings.Contains(allowed, name) {
				t.Errorf("%s as %s: %v; expected access for %s only", route, name, err, allowed)
			}
		}
	}
}

func TestUploadsAreVerifiedWriteOnceAndFenced(t *testing.T) {
	f := newFixture(t)
	target := f.startOrigin("origin-1")
	connection := f.connectAs("publisher", target)
	first, second := segment.Epoch{Counter: 1, Publisher: "p"}, segment.Epoch{Counter: 2, Publisher: "p"}
	stored := f.sealSegment(first, 10, "body")
	frame := encodeFrame(stored)
	for _, step := range []struct {
		name, counter string
		frame         []byte
		expected      string
	}{
		{"new", "1", frame, "stored"},
		{"repeated", "1", frame, "stored"},
		{"other bytes", "1", encodeFrame(f.sealSegment(first, 10, "other")), "conflict"},
		{"truncated", "1", frame[:len(frame)-1], "unexpected EOF"},
		{"corrupt", "1", append(bytes.Clone(frame[:len(frame)-1]), '!'), "digest mismatch"},
		{"no epoch", "", frame, "expected a positive integer"},
		{"record above the request's epoch", "1", encodeFrame(f.sealSegment(second, 11, "body")), "fenced"},
		{"implausible epoch", "18446744073709551615", frame, "fenced"},
		{"spool flushed in a higher epoch", "2", frame, "stored"},
		{"lower epoch", "1", encodeFrame(f.sealSegment(first, 11, "body")), "fenced"},
	} {
		var response replication.UploadResponse
		err := connection.Call(t.Context(), http.MethodPut, protocol.UploadPath+"?publisher=p&counter="+step.counter, bytes.NewReader(step.frame), &response)
		if actual := fmt.Sprint(response.Outcome, err); !strings.Contains(actual, step.expected) {
			t.Errorf("%s: expected %q, got %q", step.name, step.expected, actual)
		}
	}
	if entries := target.options.Store.Rendition("final", "720p").Entries(); len(entries) != 1 || entries[0].Digest != stored.Digest {
		t.Errorf("expected only the first upload in the cache, got %d entries", len(entries))
	}
	if actual := target.GetStatus().RejectedUploads; actual != 2 {
		t.Errorf("RejectedUploads is %d, expected 2", actual)
	}
}

func TestInvalidClaimIsRefused(t *testing.T) {
	f := newFixture(t)
	connection := f.connectAs("publisher", f.startOrigin("origin-1"))
	const validBody = `{"epoch": {"counter": 1, "publisher": "p"}}`
	for _, invalid := range []struct{ stream, body, expected string }{
		{"..%2Fescape", validBody, "invalid name"},
		{"final", `{`, "decode request"},
		{"final", `{}`, "expected a counter"},
		{"final", `{"epoch": {"counter": 18446744073709551615, "publisher": "p"}}`, "expected a counter"},
		{"final", strings.Repeat(" ", maxRequestBytes) + validBody, "too large"},
	} {
		err := connection.Call(t.Context(), http.MethodPost, protocol.ClaimPath+invalid.stream, strings.NewReader(invalid.body), new(any))
		if err == nil || !strings.Contains(err.Error(), "status 400") || !strings.Contains(err.Error(), invalid.expected) {
			t.Errorf("stream %q, body %.60q: expected status 400 with %q, got %v", invalid.stream, invalid.body, invalid.expected, err)
		}
	}
}

func TestSingleOriginPublishesButSavesNothing(t *testing.T) {
	f := newFixture(t)
	target, startedAt := f.startOrigin("origin-1"), time.Now()
	client := f.openClient(t.TempDir(), target)
	grant := f.waitForGrant(client)
	if grant.MinimumMSN < uint64(startedAt.Unix()) || len(grant.Heads) > 0 {
		t.Errorf("expected a new stream to start at Unix time, got %+v", grant)
	}
	sealed := f.sealSegment(grant.Epoch, grant.MinimumMSN, "body")
	testutil.Must(t, client.Publish(sealed))
	f.waitUntil("the segment is published and durable", func() bool {
		return client.Status()["final"].Renditions["720p"].PublishedMSN != nil && target.disk.IsDurable(sealed)
	})
	f.waitUntil("the origin has the publisher's report", func() bool {
		return target.GetStatus() == Status{RejectedUploads: 7, PublisherRejections: 7, PublisherReloadError: "line 3"}
	})
	if savedMSN := client.Status()["final"].Renditions["720p"].SavedMSN; savedMSN != nil {
		t.Errorf("saved MSN is %d, expected null", *savedMSN)
	}
}

func TestOriginCopiesWhatOnlyItsPeerReceives(t *testing.T) {
	f := newFixture(t)
	origin1, origin2 := f.startOrigin("origin-1"), f.startOrigin("origin-2")
	f.connectOrigins(origin1, origin2)
	client := f.openClient(t.TempDir(), origin1)
	grant := f.waitForGrant(client)
	for offset := range uint64(3) {
		sealed := f.sealSegment(grant.Epoch, grant.MinimumMSN+offset, "body")
		testutil.Must(t, client.Publish(sealed))
		f.waitForHead(origin2, sealed)
	}
}

func TestRestartedPublisherFlushesItsSpoolWithoutClaim(t *testing.T) {
	f := newFixture(t)
	target, directory := f.startOrigin("origin-1"), t.TempDir()
	client := f.openClient(directory, target)
	grant := f.waitForGrant(client)
	client.SetOrigins(nil)
	sealed := f.sealSegment(grant.Epoch, grant.MinimumMSN, "body")
	testutil.Must(t, client.Publish(sealed))
	client.Close()

	client = f.openClient(directory, target)
	f.waitForHead(target, sealed)
	if next := f.waitForGrant(client); next.Epoch.Compare(grant.Epoch) <= 0 || next.MinimumMSN != sealed.MSN+1 || next.MinimumDiscontinuitySequence != 1 {
		t.Errorf("expected a higher epoch that continues after MSN %d, got %+v", sealed.MSN, next)
	}
}

func TestReplacementOriginReceivesTheSpool(t *testing.T) {
	f := newFixture(t)
	origin1, origin2, replacement := f.startOrigin("origin-1"), f.startOrigin("origin-2"), f.startOrigin("origin-3")
	client := f.openClient(t.TempDir(), origin1, origin2)
	grant := f.waitForGrant(client)
	testutil.Must(t, client.Publish(f.sealSegment(grant.Epoch, grant.MinimumMSN, "body")))
	f.waitForSaved(client, grant.MinimumMSN)
	client.SetOrigins(f.listTargets(origin1, replacement))
	testutil.Must(t, client.Publish(f.sealSegment(grant.Epoch, grant.MinimumMSN+1, "body")))
	f.waitForSaved(client, grant.MinimumMSN+1)
	if actual := len(replacement.options.Store.Rendition("final", "720p").Entries()); actual != 2 {
		t.Errorf("the replacement holds %d segments, expected 2", actual)
	}
}

func TestTakeoverFencesTheWriter(t *testing.T) {
	f := newFixture(t)
	target := f.startOrigin("origin-1")
	writer, standby := f.openClient(t.TempDir(), target), f.openClient(t.TempDir(), target)
	grant := f.waitForGrant(writer)
	changed := writer.Changed("final")
	testutil.Must(t, standby.Takeover(t.Context(), "final"))
	select {
	case <-changed:
	case <-time.After(testTimeout):
		t.Fatal("Changed did not close when the writer was fenced")
	}
	if err := writer.Publish(f.sealSegment(grant.Epoch, grant.MinimumMSN, "body")); !errors.Is(err, spool.ErrFenced) {
		t.Errorf("expected ErrFenced, got %v", err)
	}

	writer.SetOrigins(nil)
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	if err := writer.Takeover(ctx, "final"); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("expected a timeout without origins, got %v", err)
	}
}

func TestInventoryChangeWakesOnlyTheRequestsForItsStream(t *testing.T) {
	f := newFixture(t)
	target := f.startOrigin("origin-1")
	changes := map[string]<-chan struct{}{}
	for _, stream := range []string{"final", "other", ""} {
		changes[stream] = target.getNotifier(stream).Changed()
	}
	target.update(func(now time.Time) {
		target.replica.ObservePosition("final", segment.Epoch{Counter: 1}, replication.Position{MSN: 1}, now)
	})
	for stream, changed := range changes {
		isSignaled := false
		select {
		case <-changed:
			isSignaled = true
		default:
		}
		if expected := stream != "other"; isSignaled != expected {
			t.Errorf("notifier of stream %q: signaled is %t, expected %t", stream, isSignaled, expected)
		}
	}
}
