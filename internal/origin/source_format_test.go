package origin

import (
	"slices"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/replication/lease"
	"github.com/segrelay/segrelay/internal/replication/protocol"
	"github.com/segrelay/segrelay/internal/replication/replicationtest"
	"github.com/segrelay/segrelay/internal/segment"
	"github.com/segrelay/segrelay/internal/testutil"
)

func TestSourceKeepsOnlyTheRenditionsThatAreListedWithAMap(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	target := f.openOrigin("origin-1")
	for name, section := range map[string]*segment.Resource{"video": {Extension: "mp4", Data: []byte("ftyp")}, "audio": nil} {
		target.options.Store.Insert(replicationtest.SealRecord(segment.Record{
			Stream: "final", Rendition: name, Epoch: segment.Epoch{Counter: 1, Publisher: "a.1"}, MSN: 1, TargetDuration: 1, Duration: time.Second, Init: section,
		}))
	}
	report := protocol.Report{Publisher: "b.1", Encoders: map[string]lease.Condition{"final": {}}, RenditionsWithoutMap: map[string][]string{"final": {"audio", "other", "video"}}}
	testutil.Must(t, f.connectAs("publisher", target).PostJSON(t.Context(), protocol.ReportPath, report, new(any)))
	if sources, _ := target.ListSources(); len(sources["final"]) != 1 || !slices.Equal(sources["final"][0].RenditionsWithoutMap, []string{"video"}) {
		t.Errorf("expected one source without a map in video, got %+v", sources)
	}
}
