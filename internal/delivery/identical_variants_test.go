package delivery

import (
	"strings"
	"testing"

	"github.com/segrelay/segrelay/internal/segment"
	"github.com/segrelay/segrelay/internal/transport"
)

func TestScriptsAndCachesGetIdenticalVariantsSeparated(t *testing.T) {
	f := newColdFixture(t, "edge-1")
	f.configure(func(s *Settings) { s.CDN = CDNSettings{AcceptsToken: func(string) bool { return true }, Copies: 4} })
	run := f.startRun(0, 100, "high", "low")
	for index := range run.template.Multivariant.Entries {
		run.template.Multivariant.Entries[index].Attributes = "BANDWIDTH=1000"
	}
	run.appendRecords(segment.KindMedia, 5, "high", "low")
	requireContains(t, f.start(joinPath, transport.Request{FetchDestination: "empty"}).finish(200), "BANDWIDTH=1000", "BANDWIDTH=999")
	requireContains(t, f.start(cdnJoinPath, cacheRequest).finish(200), "BANDWIDTH=1000", "BANDWIDTH=999")
	if body := string(f.get(joinPath, 200).Body()); strings.Contains(body, "BANDWIDTH=999") {
		t.Errorf("expected the encoder's attributes for a standard player, got:\n%s", body)
	}
}
