package ingest

import (
	"errors"
	"fmt"
	"net/url"
	"path"
	"reflect"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/playlist"
	"github.com/segrelay/segrelay/internal/testutil"
	"github.com/segrelay/segrelay/internal/testutil/hlsclient"
)

const waitTimeout = 40 * time.Second

var viewerClient = hlsclient.Client{Timeout: 10 * time.Second}

// received is a listed segment with the files that it refers to.
type received struct {
	playlist.Entry
	body, init, key []byte
	listedAt        time.Time
}

// history is what a viewer saw of one rendition.
type history struct {
	url      *url.URL
	segments []received // contiguous
	// versions holds each distinct playlist.
	versions []*playlist.Media
}

// viewer polls every rendition of a stream and fetches each listed file at once.
type viewer struct {
	t            *testing.T
	multivariant string
	stop         func()

	mu        sync.Mutex
	histories map[string]*history // by rendition name
	err       error
}

// startViewer joins at joinURL as soon as it lists renditionCount renditions.
func startViewer(t *testing.T, joinURL string, renditionCount int) *viewer {
	t.Helper()
	v := &viewer{t: t}
	testutil.WaitUntil(t, waitTimeout, func() error { return v.join(joinURL, renditionCount) })
	stop := make(chan struct{})
	var pollers sync.WaitGroup
	for _, watched := range v.histories {
		pollers.Go(func() {
			for {
				if err := v.poll(watched); err != nil {
					v.mu.Lock()
					v.err = errors.Join(v.err, err)
					v.mu.Unlock()
					return
				}
				select {
				case <-stop:
					return
				case <-time.After(100 * time.Millisecond):
				}
			}
		})
	}
	v.stop = sync.OnceFunc(func() {
		close(stop)
		if pollers.Wait(); v.err != nil {
			t.Error(v.err)
		}
	})
	t.Cleanup(v.stop)
	return v
}

func (v *viewer) join(joinURL string, renditionCount int) error {
	text, err := viewerClient.FetchBody(joinURL)
	if err != nil {
		return err
	}
	multivariant, err := playlist.ParseMultivariant(text)
	if err != nil {
		return err
	}
	v.multivariant, v.histories = string(text), map[string]*history{}
	base, _ := url.Parse(joinURL)
	for _, item := range multivariant.Items {
		if uri := item.PlaylistURI(); uri != "" {
			v.histories[path.Base(path.Dir(uri))] = &history{url: base.ResolveReference(&url.URL{Path: uri})}
		}
	}
	if len(v.histories) != renditionCount {
		return fmt.Errorf("expected %d renditions:\n%s", renditionCount, text)
	}
	return nil
}

// poll loads one playlist. Only the poller of watched modifies it.
func (v *viewer) poll(watched *history) error {
	text, err := viewerClient.FetchBody(watched.url.String())
	if err != nil {
		return err
	}
	media, err := playlist.ParseMedia(text)
	if err != nil {
		return err
	}
	if count := len(watched.versions); count > 0 && reflect.DeepEqual(watched.versions[count-1], media) {
		return nil
	}
	if err := checkPlaylist(watched.segments, media); err != nil {
		return fmt.Errorf("%w:\n%s", err, text)
	}
	var added []received
	listedAt := time.Now()
	for _, entry := range media.Entries {
		if count := len(watched.segments); count == 0 || entry.MSN > watched.segments[count-1].MSN {
			next := received{Entry: entry, listedAt: listedAt}
			if err := next.fetchFiles(watched.url); err != nil {
				return err
			}
			added = append(added, next)
		}
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	watched.segments, watched.versions = append(watched.segments, added...), append(watched.versions, media)
	return nil
}

func (r *received) fetchFiles(base *url.URL) (err error) {
	uris := map[*[]byte]string{&r.body: r.URI, &r.init: r.Map.Get("URI")}
	if len(r.Keys) == 1 && r.Keys[0].Get("METHOD") == "AES-128" {
		uris[&r.key] = r.Keys[0].Get("URI")
	}
	for destination, uri := range uris {
		if uri != "" && !r.Gap && err == nil {
			*destination, err = viewerClient.FetchBody(base.ResolveReference(&url.URL{Path: uri}).String())
		}
	}
	return err
}

// checkPlaylist applies the server rules of HLS sections 4.4.3.1 and 6.2 to the next version of a playlist.
func checkPlaylist(known []received, media *playlist.Media) error {
	withoutDateRanges := func(entry playlist.Entry) playlist.Entry {
		// Open date ranges move to the first entry, and the keys before EXT-X-MAP follow that entry.
		entry.Tags, entry.MapKeys = append([]string{}, slices.DeleteFunc(slices.Clone(entry.Tags), playlist.IsDateRange)...), nil
		return entry
	}
	for _, entry := range media.Entries {
		if entry.Duration.Round(time.Second) > media.TargetDuration {
			return fmt.Errorf("MSN %d lasts %s, more than the target duration", entry.MSN, entry.Duration)
		}
		index := slices.IndexFunc(known, func(earlier received) bool { return earlier.MSN == entry.MSN })
		if index >= 0 && !reflect.DeepEqual(withoutDateRanges(known[index].Entry), withoutDateRanges(entry)) {
			return fmt.Errorf("MSN %d changed from %+v to %+v", entry.MSN, known[index].Entry, entry)
		}
	}
	if count := len(known); count > 0 {
		if last := known[count-1].MSN; media.MediaSequence > last+1 || media.Entries[len(media.Entries)-1].MSN < last {
			return fmt.Errorf("the playlist does not continue MSN %d", last)
		}
	}
	return nil
}

// waitUntil returns the histories once each satisfies isSatisfied.
func (v *viewer) waitUntil(description string, isSatisfied func(history) bool) map[string]history {
	v.t.Helper()
	histories := map[string]history{}
	testutil.WaitUntil(v.t, waitTimeout, func() error {
		v.mu.Lock()
		defer v.mu.Unlock()
		if v.err != nil {
			v.t.Fatal(v.err)
		}
		for name, watched := range v.histories {
			if histories[name] = *watched; len(watched.segments) == 0 || !isSatisfied(*watched) {
				return fmt.Errorf("rendition %s: expected %s, got %s", name, description, watched)
			}
		}
		return nil
	})
	return histories
}

// waitForSegments waits until each rendition has segmentCount segments after discontinuityCount discontinuities.
func (v *viewer) waitForSegments(discontinuityCount, segmentCount int) map[string]history {
	v.t.Helper()
	return v.waitUntil(fmt.Sprintf("%d segments after %d discontinuities", segmentCount, discontinuityCount), func(watched history) bool {
		parts := watched.split()
		return len(parts) > discontinuityCount && len(parts[discontinuityCount]) >= segmentCount
	})
}

// split divides the segments at each discontinuity.
func (h history) split() [][]received {
	var parts [][]received
	for index, current := range h.segments {
		if index == 0 || current.Discontinuity {
			parts = append(parts, nil)
		}
		parts[len(parts)-1] = append(parts[len(parts)-1], current)
	}
	return parts
}

func (h history) String() string {
	var words []string
	for _, current := range h.segments {
		words = append(words, fmt.Sprintf("%d/%d(gap=%t)", current.MSN, current.DiscontinuitySequence, current.Gap))
	}
	return strings.Join(words, " ")
}

// checkDiscontinuities verifies that all renditions have the same expectedCount discontinuities.
func checkDiscontinuities(histories map[string]history, expectedCount int) error {
	var reference [][2]uint64
	for name, watched := range histories {
		var positions [][2]uint64
		for _, part := range watched.split()[1:] {
			positions = append(positions, [2]uint64{part[0].MSN, part[0].DiscontinuitySequence})
		}
		if len(positions) != expectedCount || reference != nil && !slices.Equal(positions, reference) {
			return fmt.Errorf("rendition %s: expected %d discontinuities at %v, got %s", name, expectedCount, reference, watched)
		}
		reference = positions
	}
	return nil
}

func TestViewerChecksFindPlantedFaults(t *testing.T) {
	first, second := playlist.Entry{MSN: 1, URI: "1.ts"}, playlist.Entry{MSN: 2, URI: "2.ts", Discontinuity: true}
	known := []received{{Entry: first}, {Entry: second}}
	for name, entry := range map[string]playlist.Entry{
		"changed entry": {MSN: 2, URI: "2.ts"},
		"skipped MSN":   {MSN: 4},
		"regression":    first,
		"long segment":  {MSN: 3, Duration: 1500 * time.Millisecond},
	} {
		if checkPlaylist(known, &playlist.Media{TargetDuration: time.Second, MediaSequence: entry.MSN, Entries: []playlist.Entry{entry}}) == nil {
			t.Errorf("checkPlaylist accepts a %s", name)
		}
	}
	shifted := []received{{Entry: first}, {Entry: playlist.Entry{MSN: 2}}, {Entry: playlist.Entry{MSN: 3, Discontinuity: true}}}
	if checkDiscontinuities(map[string]history{"a": {segments: known}, "b": {segments: shifted}}, 1) == nil {
		t.Error("checkDiscontinuities accepts discontinuities at different MSNs")
	}
}
