package delivery

import (
	"errors"
	"regexp"
	"strings"
	"testing"

	"github.com/segrelay/segrelay/internal/segment"
	"github.com/segrelay/segrelay/internal/testutil"
	"github.com/segrelay/segrelay/internal/transport"
)

func newIdenticalVariantFixture(t *testing.T, names ...string) *fixture {
	f := newColdFixture(t, "edge-1")
	f.configure(func(s *Settings) { s.CDN = CDNSettings{AcceptsToken: func(string) bool { return true }, Copies: 4} })
	run := f.startRun(0, 100, names...)
	for index := range run.template.Multivariant.Entries {
		run.template.Multivariant.Entries[index].Attributes = "BANDWIDTH=1000"
	}
	run.appendRecords(segment.KindMedia, 5, names...)
	return f
}

func TestCachesGetIdenticalVariantsSeparated(t *testing.T) {
	f := newIdenticalVariantFixture(t, "high", "low")
	requireContains(t, f.start(cdnJoinPath, cacheRequest).finish(200), "BANDWIDTH=1000", "BANDWIDTH=999")
	if body := string(f.get(joinPath, 200).Body()); strings.Contains(body, "BANDWIDTH=999") {
		t.Errorf("expected the encoder's attributes for a standard player, got:\n%s", body)
	}
}

// countDistinctVariants returns the number of distinct pairs of BANDWIDTH and VIDEO-RANGE in a script's join.
func countDistinctVariants(f *fixture) int {
	keys := map[string]bool{}
	for line := range strings.Lines(string(f.start(joinPath, scriptJoinRequest).finish(200).Body())) {
		if strings.HasPrefix(line, "#EXT-X-STREAM-INF:") {
			keys[strings.Join(regexp.MustCompile(`(BANDWIDTH|VIDEO-RANGE)=\w+`).FindAllString(line, -1), ",")] = true
		}
	}
	return len(keys)
}

var scriptJoinRequest = transport.Request{FetchDestination: "empty"}

func TestScriptCanTellIdenticalVariantsApartOnAnEdge(t *testing.T) {
	f := newIdenticalVariantFixture(t, "high", "low")
	if count := countDistinctVariants(f); count != 2 {
		t.Errorf("expected 2 distinct variants, got %d", count)
	}
	if body := string(f.start(joinPath, scriptJoinRequest).finish(200).Body()); strings.Count(body, "BANDWIDTH=") != strings.Count(body, "BANDWIDTH=1000") {
		t.Errorf("expected the encoder's BANDWIDTH in every variant, got:\n%s", body)
	}
	if body := string(f.get(joinPath, 200).Body()); strings.Contains(body, "VIDEO-RANGE") {
		t.Errorf("expected no VIDEO-RANGE for a standard player, got:\n%s", body)
	}
}

func TestScriptCanTellThreeIdenticalVariantsApartOnAnEdge(t *testing.T) {
	var violation error
	switch count := countDistinctVariants(newIdenticalVariantFixture(t, "high", "middle", "low")); count {
	case 2:
		violation = errors.New("two of three variants have the same BANDWIDTH and VIDEO-RANGE, and hls.js merges them")
	case 3:
	default:
		t.Fatalf("expected at least 2 distinct variants, got %d", count)
	}
	testutil.ExpectFailure(t, "N224", violation)
}
