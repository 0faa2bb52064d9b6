package ingest

import (
	"fmt"
	"net/http"
	"path"
	"slices"
	"strings"
	"testing"

	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/localcluster"
	"github.com/segrelay/segrelay/internal/publisher"
	"github.com/segrelay/segrelay/internal/testutil"
	"github.com/segrelay/segrelay/internal/testutil/cluster"
)

func TestHugeStreamIsRefusedAndEvictsNothingListed(t *testing.T) {
	small := startFixture(t, func(settings *config.Cluster) {
		settings.Window.ListedSegments, settings.Window.MaxBytes, settings.Ingest.MaxSegmentSize = 30, 8*config.MiB, 4*config.MiB
	})
	// The streams have separate publishers, so only the origins know both.
	huge := *small
	huge.publisher = cluster.StartPublisher(t, small.cluster)
	huge.ingestURL = huge.publisher.GetIngestURL("huge")
	for index := range 40 {
		smallStatus := small.pushSegment(index, 50<<10)
		if index == 0 { // If the huge stream reached an origin first, it would reserve its BANDWIDTH, and the small one would not fit.
			for _, node := range small.cluster.ListNodes(config.TierOrigin) {
				cluster.WaitForMetric(t, waitTimeout, node, "segrelay_cache_bytes", func(actual float64) bool { return actual > 0 })
			}
		}
		if statuses := [2]int{smallStatus, huge.pushSegment(index, 200<<10)}; statuses != [2]int{200, 200} {
			t.Fatalf("segment %d: expected both streams to fit, got statuses %v", index, statuses)
		}
	}
	testutil.WaitUntil(t, waitTimeout, func() error {
		if status := huge.put("probe.ts", strings.Repeat("x", 240<<10)); status != http.StatusInsufficientStorage {
			return fmt.Errorf("expected 507 for a stream that fits only without the other, got %d", status)
		}
		return nil
	})
	for index := 40; index < 70; index++ {
		if statuses := [2]int{small.pushSegment(index, 50<<10), huge.pushSegment(index, 2<<20)}; statuses != [2]int{200, 507} {
			t.Fatalf("segment %d: expected statuses 200 and 507, got %v", index, statuses)
		}
	}
	if problems := readStatus(t, huge.publisher).Problems; !slices.ContainsFunc(problems, func(problem publisher.Problem) bool {
		return problem.Reason == "over_budget" && strings.Contains(problem.Message, "window.max_bytes")
	}) {
		t.Errorf("expected a problem that names window.max_bytes, got %v", problems)
	}
	for _, node := range small.cluster.ListNodes(config.TierOrigin) {
		testutil.WaitUntil(t, waitTimeout, func() error {
			uris, err := viewerClient.FetchURIs(node.GetJoinURL(streamName))
			if err == nil {
				uris, err = viewerClient.FetchURIs(uris[0])
			}
			if len(uris) != 30 {
				return fmt.Errorf("%s: expected 30 listed segments, got %d: %v", node.Name, len(uris), err)
			}
			for index, uri := range uris {
				if body, err := viewerClient.FetchBody(uri); !strings.HasPrefix(string(body), fmt.Sprint(40+index, "x")) {
					return fmt.Errorf("%s: expected segment %d, got %.8q: %v", uri, 40+index, body, err)
				}
			}
			return nil
		})
		cluster.WaitForMetric(t, waitTimeout, node, "segrelay_cache_bytes", func(actual float64) bool { return actual <= float64(8*config.MiB) })
	}
}

// The first publisher judges by a report that precedes the second publisher's upload.
func TestSegmentThatLosesTheRaceForTheBudgetLeavesNoHole(t *testing.T) {
	const largeIndex, lastIndex = 11, 14
	first := startFixture(t, func(settings *config.Cluster) {
		settings.Window.ListedSegments, settings.Window.MaxBytes = 30, 64*config.MiB
	})
	second := *first
	second.publisher = cluster.StartPublisher(t, first.cluster)
	second.ingestURL = second.publisher.GetIngestURL("other")
	origins := first.cluster.ListNodes(config.TierOrigin)
	waitForCachedBytes := func(minByteCount float64) {
		for _, node := range origins {
			cluster.WaitForMetric(t, waitTimeout, node, "segrelay_cache_bytes", func(actual float64) bool { return actual >= minByteCount })
		}
	}
	for index := range largeIndex {
		first.pushSegment(index, 10<<10)
	}
	waitForCachedBytes(largeIndex * 10 << 10)
	var firstNames []string
	testutil.WaitUntil(t, waitTimeout, func() (err error) {
		_, firstNames, err = listSegmentNames(origins[0])
		return err
	})
	second.pushSegment(0, 1900<<10)
	waitForCachedBytes(1900 << 10)
	isRefused := first.pushSegment(largeIndex, 1<<20) == http.StatusInsufficientStorage
	// If the report arrives before the segment has a number, its upload is refused, or it is named as a problem if that
	// upload was answered. It then gets no number, because no other rendition has that time.
	listExpectedIndexes := func() []int {
		indexes := []int{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, largeIndex, 12, 13, lastIndex}
		report := fmt.Sprintf("segment %d.ts of rendition main was not published: the stream does not fit in window.max_bytes", largeIndex)
		if isRefused || strings.Contains(fmt.Sprint(readStatus(t, first.publisher).Problems), report) {
			return slices.Delete(indexes, largeIndex, largeIndex+1)
		}
		return indexes
	}
	for index := largeIndex + 1; index <= lastIndex; index++ {
		first.pushSegment(index, 10<<10)
	}

	// Each node removes its oldest entries while the encoder pauses, but must still serve them.
	for _, node := range append(origins, first.cluster.GetNode("edge-1")) {
		testutil.WaitUntil(t, waitTimeout, func() error {
			directory, listed, err := listSegmentNames(node)
			if err != nil {
				return err
			}
			names := slices.Concat(firstNames[:max(slices.Index(firstNames, listed[0]), 0)], listed)
			expectedIndexes := listExpectedIndexes()
			if len(names) != len(expectedIndexes) {
				return fmt.Errorf("%s: expected %d entries, got %q", node.Name, len(expectedIndexes), names)
			}
			for index, name := range names {
				if body, err := viewerClient.FetchBody(directory + name); !strings.HasPrefix(string(body), fmt.Sprint(expectedIndexes[index], "x")) {
					return fmt.Errorf("%s: expected segment %d, got %.8q: %v", directory+name, expectedIndexes[index], body, err)
				}
			}
			return nil
		})
	}
	testutil.WaitUntil(t, waitTimeout, func() error {
		if status := first.put("probe.ts", strings.Repeat("x", 1<<20)); status != http.StatusInsufficientStorage {
			return fmt.Errorf("expected 507 for another segment of that size, got %d", status)
		}
		return nil
	})
}

// pushSegment uploads a segment of about size bytes and its playlist, and returns the status code of the segment.
func (f *fixture) pushSegment(index, size int) int {
	status := f.put(fmt.Sprintf("%d.ts", index), fmt.Sprint(index, strings.Repeat("x", size)))
	f.put("main.m3u8", fmt.Sprintf("#EXTM3U\n#EXT-X-TARGETDURATION:1\n#EXT-X-MEDIA-SEQUENCE:%d\n#EXTINF:1,\n%d.ts\n", index, index))
	return status
}

// listSegmentNames returns the file names in the media playlist of node, at least one, and the URL that they are relative to.
func listSegmentNames(node *localcluster.Node) (directory string, names []string, err error) {
	uris, err := viewerClient.FetchURIs(node.GetJoinURL(streamName))
	if err == nil {
		uris, err = viewerClient.FetchURIs(uris[0])
	}
	if len(uris) == 0 {
		return "", nil, fmt.Errorf("%s: expected a segment: %v", node.Name, err)
	}
	for _, uri := range uris {
		names = append(names, path.Base(uri))
	}
	directory, _ = path.Split(uris[0])
	return directory, names, nil
}
