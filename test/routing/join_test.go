package routing

import (
	"fmt"
	"maps"
	"net/http"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/loadgen/loadtest"
	"github.com/segrelay/segrelay/internal/loadgen/viewer"
	"github.com/segrelay/segrelay/internal/testutil"
)

func TestSurgeFillsTheNearestZonesFirst(t *testing.T) {
	testutil.RunInParallel(t)
	n := startNetwork(t, networkOptions{zones: []string{"eu/paris", "eu/rome", "us/east"}, edgesPerZone: testutil.SelectByMode(2, 6), maxViewers: testutil.SelectByMode(40, 100)})
	var entryURLs []string
	for _, edge := range n.edges {
		entryURLs = append(entryURLs, formatEntryURL(edge)+"?zone=eu/paris")
	}
	var viewers audience
	zoneSize := n.options.edgesPerZone * n.options.maxViewers
	for _, surge := range []struct {
		viewerCount    int
		expectedCounts map[string]int
	}{
		{zoneSize * 3 / 2, map[string]int{"eu/paris": zoneSize, "eu/rome": zoneSize / 2}},
		{zoneSize * 5 / 4, map[string]int{"eu/paris": zoneSize, "eu/rome": zoneSize, "us/east": zoneSize * 3 / 4}},
		{zoneSize / 4, map[string]int{"eu/paris": zoneSize, "eu/rome": zoneSize, "us/east": zoneSize}},
	} {
		viewers = append(viewers, loadtest.StartPlaying(t, waitTimeout, viewer.Options{URLs: entryURLs, Viewers: surge.viewerCount}))
		actualCounts := map[string]int{}
		for _, session := range viewers.listSessions() {
			actualCounts[n.findZone(session.Server)]++
		}
		if !maps.Equal(actualCounts, surge.expectedCounts) {
			t.Errorf("expected the viewers in %v, got %v", surge.expectedCounts, actualCounts)
		}
	}
	time.Sleep(2 * time.Second)
	if response, _ := fetchURL(t, entryURLs[0], ""); response.StatusCode != http.StatusServiceUnavailable || response.Header.Get("Retry-After") == "" {
		t.Errorf("expected 503 with Retry-After from the full network, got %s", http.StatusText(response.StatusCode))
	}
	if testutil.IsLongMode() {
		n.waitForZoneVerdict("no") // The reserve of a zone with six edges covers only one of them.
	}
	for _, result := range viewers.stopAndCheck(t, 2*time.Second) {
		if t.Logf("result: startup %v", result.Startup); result.Refusals+result.Errors+result.Stalls > 0 {
			t.Errorf("expected no refusal, error or stall, got\n%v", result)
		}
	}
}

func TestJoinsStayInTheirZoneWithoutAnEncoderAndWithoutOrigins(t *testing.T) {
	testutil.RunInParallel(t)
	n := startNetwork(t, networkOptions{zones: []string{"a", "b", "c"}, edgesPerZone: 1, maxViewers: 100, configure: func(settings *config.Cluster) {
		settings.Streams = append(settings.Streams, config.Stream{Name: "other", Prewarm: true})
	}})
	requireZonesKept := func() {
		for range 8 {
			time.Sleep(500 * time.Millisecond)
			for _, edge := range n.edges {
				if own, named := n.findJoinZone(formatEntryURL(edge)), n.findJoinZone(formatEntryURL(edge)+"?zone=c"); own != edge.Zone || named != "c" {
					t.Fatalf("%s: expected joins to go to the zones %s and c, got %q and %q", edge.Name, edge.Zone, own, named)
				}
			}
		}
	}
	other := n.startEncoder("other")
	time.Sleep(time.Second)
	other.Pause()
	requireZonesKept()
	n.ListNodes(config.TierOrigin)[0].Kill()
	requireZonesKept()
	n.edges[2].Kill()
	testutil.WaitUntil(t, waitTimeout, func() error {
		if zone := n.findJoinZone(formatEntryURL(n.edges[0]) + "?zone=c"); zone != "a" && zone != "b" {
			return fmt.Errorf("expected a join for the dead zone to go to another, got %q", zone)
		}
		return nil
	})
}
