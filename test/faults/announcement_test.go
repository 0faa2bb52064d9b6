package faults

import (
	"bytes"
	"context"
	"path"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/loadgen/encoder"
	"github.com/segrelay/segrelay/internal/testutil"
	"github.com/segrelay/segrelay/internal/testutil/network/networktest"
)

// TestListedURIIsDeliverableOnEveryTier polls every node over slow links. The moment one lists a
// segment, it is requested from that node and from all others, most of which cannot hold it yet.
func TestListedURIIsDeliverableOnEveryTier(t *testing.T) {
	testutil.RunInParallel(t)
	var uploaded sync.Map
	b := startBroadcast(t, standardSizes, encoder.Options{OnUpload: func(info encoder.SegmentInfo, body []byte) {
		uploaded.Store([2]any{info.Rendition, info.Number}, bytes.Clone(body))
	}})
	var playlists [][]string // by node, then by rendition
	for _, node := range b.cluster.ListNodes() {
		b.links.SetConditions(node.Name, networktest.Condition{Delay: 60 * time.Millisecond, BytesPerSecond: testutil.SelectByMode(2_000_000, 20_000_000)}, networktest.Condition{})
		own, err := findMediaPlaylists(node)
		testutil.Must(t, err)
		playlists = append(playlists, own)
	}

	var group sync.WaitGroup
	var requested sync.Map
	var checkedCount atomic.Int64
	checkSegment := func(uri string) {
		body, err := client.FetchBody(uri)
		info, _ := encoder.VerifySegment(body)
		expected, _ := uploaded.Load([2]any{path.Base(path.Dir(uri)), info.Number})
		if err != nil || expected == nil || !bytes.Equal(body, expected.([]byte)) {
			t.Errorf("%s: %d bytes that differ from the upload; error %v", uri, len(body), err)
		}
		checkedCount.Add(1)
	}
	ctx, cancel := context.WithTimeout(t.Context(), testutil.SelectByMode(6*time.Second, time.Minute))
	defer cancel()
	for _, own := range playlists {
		for rendition, playlist := range own {
			group.Go(func() {
				for newest := ""; ctx.Err() == nil; time.Sleep(testutil.SelectByMode(40*time.Millisecond, 5*time.Millisecond)) {
					uris, err := client.FetchURIs(playlist)
					if err != nil {
						t.Error(err)
						return
					}
					if uris[len(uris)-1] == newest {
						continue
					}
					newest = uris[len(uris)-1]
					if _, isKnown := requested.LoadOrStore(path.Base(newest), true); !isKnown {
						for _, other := range playlists {
							uri := other[rendition][:strings.LastIndex(other[rendition], "/")+1] + path.Base(newest)
							group.Go(func() { checkSegment(uri) })
						}
					}
					checkSegment(newest)
				}
			})
		}
	}
	group.Wait()
	if t.Logf("checked %d responses", checkedCount.Load()); checkedCount.Load() < 300 {
		t.Error("expected at least 300 responses")
	}
	b.expectSingleFetches(b.readCounters())
}
