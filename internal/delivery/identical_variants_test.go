package delivery

import (
	"errors"
	"strings"
	"testing"

	"github.com/segrelay/segrelay/internal/segment"
	"github.com/segrelay/segrelay/internal/testutil"
	"github.com/segrelay/segrelay/internal/transport"
)

func newIdenticalVariantFixture(t *testing.T) *fixture {
	f := newColdFixture(t, "edge-1")
	f.configure(func(s *Settings) { s.CDN = CDNSettings{AcceptsToken: func(string) bool { return true }, Copies: 4} })
	run := f.startRun(0, 100, "high", "low")
	for index := range run.template.Multivariant.Entries {
		run.template.Multivariant.Entries[index].Attributes = "BANDWIDTH=1000"
	}
	run.appendRecords(segment.KindMedia, 5, "high", "low")
	return f
}

func TestCachesGetIdenticalVariantsSeparated(t *testing.T) {
	f := newIdenticalVariantFixture(t)
	requireContains(t, f.start(cdnJoinPath, cacheRequest).finish(200), "BANDWIDTH=1000", "BANDWIDTH=999")
	if body := string(f.get(joinPath, 200).Body()); strings.Contains(body, "BANDWIDTH=999") {
		t.Errorf("expected the encoder's attributes for a standard player, got:\n%s", body)
	}
}

func TestScriptCanTellIdenticalVariantsApartOnAnEdge(t *testing.T) {
	joined := newIdenticalVariantFixture(t).start(joinPath, transport.Request{FetchDestination: "empty"}).finish(200)
	requireContains(t, joined, "high/index.m3u8", "low/index.m3u8")
	var violation error
	if body := string(joined.Body()); strings.Count(body, "BANDWIDTH=") == strings.Count(body, "BANDWIDTH=1000") {
		violation = errors.New("every variant has BANDWIDTH=1000, and hls.js merges them")
	}
	testutil.ExpectFailure(t, "N224", violation)
}
