package upstream

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/segrelay/segrelay/internal/cache"
	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/credentials"
	"github.com/segrelay/segrelay/internal/peer"
	"github.com/segrelay/segrelay/internal/segment"
	"github.com/segrelay/segrelay/internal/testutil"
)

const (
	streamName    = "final"
	renditionName = "720p"
)

var testLimits = cache.Limits{ListedSegments: 30, RetainedSegments: 61}

// fakeOrigin is a real peer server whose store the test fills.
type fakeOrigin struct {
	Parent
	t        *testing.T
	store    *cache.Store
	arrivals *peer.Arrivals
	// isRecovering makes the origin announce every MSN from 1, and hold the requests for those that it lacks.
	isRecovering atomic.Bool
	body         []byte // of each new record
}

func (o *fakeOrigin) Follow(stream string) bool { return o.store.Stream(stream) != nil }
func (o *fakeOrigin) State() cache.State        { return cache.StateServing }

func (o *fakeOrigin) BuildCatalog() peer.Catalog {
	catalog := peer.BuildCatalog(o.store)
	if announced, exists := catalog[streamName][renditionName]; exists && o.isRecovering.Load() {
		announced.First = 1
		catalog[streamName][renditionName] = announced
	}
	return catalog
}

func (o *fakeOrigin) Fetch(stream, rendition string, msn uint64) bool {
	cachedRendition := o.store.Rendition(stream, rendition)
	return cachedRendition != nil && (msn > cachedRendition.Head().MSN || o.isRecovering.Load())
}

// insertRecords stores the MSNs first to last, and moves the head over a hole before them.
func (o *fakeOrigin) insertRecords(kind segment.Kind, first, last uint64) {
	for msn := first; msn <= last; msn++ {
		sealed, err := segment.Seal(segment.Record{Stream: streamName, Rendition: renditionName, MSN: msn, Kind: kind, TargetDuration: 1}, o.body)
		testutil.Must(o.t, err)
		o.store.Insert(sealed)
	}
	o.store.Rendition(streamName, renditionName).SkipTo(last)
}

// fixture is an Upstream whose passes the test runs, and its origins in the order of their rank.
type fixture struct {
	*testing.T
	upstream *Upstream
	store    *cache.Store
	origins  []*fakeOrigin
	fetches  *fetchCounter
	// clockOffset is added to the time of each pass.
	clockOffset time.Duration
}

// newFixture ranks the first two of three origins.
func newFixture(t *testing.T) *fixture {
	t.Parallel()
	authority, err := credentials.NewAuthority()
	testutil.Must(t, err)
	issueBundle := func(name string, role credentials.Role) *credentials.Bundle {
		directory := config.Path(t.TempDir())
		testutil.Must(t, authority.IssueBundles(directory, credentials.Identity{Name: name, Role: role}))
		bundle, err := credentials.Load(directory, name)
		testutil.Must(t, err)
		return bundle
	}
	logger := slog.New(slog.DiscardHandler)
	f := &fixture{T: t, store: cache.NewStore(testLimits), fetches: &fetchCounter{}}
	for _, name := range []string{"origin-1", "origin-2", "origin-3"} {
		origin := &fakeOrigin{t: t, store: cache.NewStore(testLimits)}
		server, err := peer.Listen(peer.ServerOptions{
			Address: "127.0.0.1:0", TLS: issueBundle(name, credentials.RoleOrigin).ServerTLS(), Store: origin.store, Logger: logger,
		})
		testutil.Must(t, err)
		t.Cleanup(server.Close)
		server.Start(origin)
		origin.arrivals = &server.Arrivals
		origin.Parent = Parent{Name: name, Address: server.Addr().String()}
		f.origins = append(f.origins, origin)
	}
	f.upstream = New(Options{
		Settings: Settings{Parents: []Parent{f.origins[0].Parent, f.origins[1].Parent}, Depth: 1},
		Store:    f.store, Arrivals: &peer.Arrivals{}, Logger: logger,
		ClientTLS: issueBundle("shield-1", credentials.RoleShield).ClientTLS,
		Fetches:   f.fetches, Failovers: prometheus.NewCounter(prometheus.CounterOpts{Name: "failovers"}),
		BuildSummaries: func(peer.SummaryMode) []peer.Summary { return nil }, OnConnect: func(context.Context, string, *peer.Conn) {},
		OnWatchesChange: func([]string) {}, OnCoverage: func(bool) {}, OnCatalogChange: func() {}, OnProgress: func(int64) {}, OnMargin: func(time.Duration) {},
		OnOriginContact: func(bool, bool) {},
	})
	t.Cleanup(func() {
		for _, open := range f.upstream.links {
			open.Close()
		}
	})
	return f
}

type fetchCounter struct {
	prometheus.Counter
	count atomic.Int64
}

func (c *fetchCounter) Inc() { c.count.Add(1) }

// insertMedia stores the MSNs first to last on every origin.
func (f *fixture) insertMedia(first, last uint64) {
	for _, origin := range f.origins {
		origin.insertRecords(segment.KindMedia, first, last)
	}
}

// runUntil runs passes until check returns nil. The timeout is far below one window.
func (f *fixture) runUntil(check func() error) {
	f.Helper()
	testutil.WaitUntil(f, 10*time.Second, func() error {
		f.upstream.runPass(f.Context(), time.Now().Add(f.clockOffset))
		return check()
	})
}

// followUntilListed requests the stream until the playlist ends at the MSN last, and returns that playlist.
func (f *fixture) followUntilListed(last uint64) (window *cache.Window) {
	f.Helper()
	f.runUntil(func() error {
		f.upstream.Follow(streamName)
		if cachedRendition := f.store.Rendition(streamName, renditionName); cachedRendition != nil {
			window = cachedRendition.Window()
		}
		if window == nil {
			return errors.New("nothing is listed")
		}
		return compareValues("last listed MSN", window.Last().MSN, last)
	})
	return window
}

func compareValues[T comparable](name string, actual, expected T) error {
	if actual != expected {
		return fmt.Errorf("%s is %v, expected %v", name, actual, expected)
	}
	return nil
}
