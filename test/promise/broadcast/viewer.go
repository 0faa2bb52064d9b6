package broadcast

import (
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/url"
	"path"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/segrelay/segrelay/test/promise/history"
	"github.com/segrelay/segrelay/test/promise/hls"
)

const (
	pollInterval = 200 * time.Millisecond
	// standbyLiveSegmentCount segment durations after its last segment, the standby's encoder no longer postpones the end.
	standbyLiveSegmentCount = 4
)

var viewerClient = &http.Client{Timeout: 10 * time.Second}

// fetchURL returns the body of a 200 response.
func fetchURL(target string) (string, error) {
	response, err := viewerClient.Get(target)
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err == nil && response.StatusCode != http.StatusOK {
		err = fmt.Errorf("GET %s: status %d: %s", target, response.StatusCode, body)
	}
	return string(body), err
}

// joinStream returns the URL of each rendition that edge offers.
func joinStream(edge history.Node) (map[string]*url.URL, error) {
	joinURL, err := url.Parse(edge.URL + "/live/" + streamName + "/master.m3u8")
	if err != nil {
		return nil, err
	}
	body, err := fetchURL(joinURL.String())
	if err != nil {
		return nil, err
	}
	uris, err := hls.ParseVariantURIs(body)
	offered := map[string]*url.URL{}
	for _, uri := range uris {
		if playlistURL, err := joinURL.Parse(uri); err == nil && playlistURL.Host == joinURL.Host {
			offered[path.Base(path.Dir(playlistURL.Path))] = playlistURL
		}
	}
	return offered, err
}

// startViewers plays each rendition of current in a session of its own, which pauses for pauseDuration after its first segment.
func (s *Schedule) startViewers(group *sync.WaitGroup, current *run, edge history.Node, pauseDuration time.Duration) {
	for _, rendition := range current.Ladder {
		group.Go(func() {
			v := &viewer{run: current, schedule: s, rendition: rendition, pauseDuration: pauseDuration, playedIndex: -1}
			if err := v.playBroadcast(edge); err != nil {
				s.addViolation(fmt.Errorf("viewer of %s on %s with a pause of %v, at %.1f s: %w", rendition, edge.Name, pauseDuration, time.Since(current.startedAt).Seconds(), err))
			}
		})
	}
}

// viewer follows one rendition from its live edge to the end of the broadcast.
type viewer struct {
	*run
	schedule      *Schedule
	rendition     string
	pauseDuration time.Duration
	playlistURL   *url.URL
	// playedMSN and playedIndex are those of the last segment, which is -1 before the first.
	playedMSN   uint64
	playedIndex int
	// resumedAt is the end of the pause.
	resumedAt time.Time
}

func (v *viewer) playBroadcast(edge history.Node) error {
	offered, err := joinStream(edge)
	if err != nil {
		return err
	}
	if actual := slices.Sorted(maps.Keys(offered)); !slices.Equal(actual, slices.Sorted(slices.Values(v.Ladder))) {
		return fmt.Errorf("expected a join with the renditions %v, got %v", v.Ladder, actual)
	}
	v.playlistURL, v.resumedAt = offered[v.rendition], time.Now()
	for ; ; time.Sleep(pollInterval) {
		// An edge without a parent may answer 503. The limit on delay bounds that time.
		body, reloadErr := fetchURL(v.playlistURL.String())
		if reloadErr == nil {
			if hasEnded, err := v.playPlaylist(body); hasEnded || err != nil {
				return err
			}
		}
		dueAt := v.getUploadTime(v.playedIndex + 1)
		if lastIndex := int(v.lastIndex.Load()); lastIndex > 0 && v.playedIndex >= lastIndex {
			dueAt = v.getUploadTime(lastIndex).Add(v.SegmentDuration / 2)
			if !v.EndsByCommand {
				dueAt = dueAt.Add(max(EndGracePeriod, standbyLiveSegmentCount*v.SegmentDuration-v.SegmentDuration/2))
			}
		}
		if delay := min(time.Since(dueAt), time.Since(v.resumedAt)); delay > v.getDelayLimit() {
			return fmt.Errorf("nothing followed segment %d for %v after it was due; last reload: %v\n%s", v.playedIndex, delay, reloadErr, trimPlaylist(body))
		}
	}
}

// playPlaylist fetches the new entries of body, and reports whether it ends the broadcast.
func (v *viewer) playPlaylist(body string) (hasEnded bool, err error) {
	media, err := hls.ParseMedia(body)
	if err != nil {
		return false, err
	}
	if media.LastMSN() < v.playedMSN {
		return false, fmt.Errorf("the playlist moved back from MSN %d to %d", v.playedMSN, media.LastMSN())
	}
	isFirst := v.playedIndex < 0
	if isFirst {
		media.Entries = media.Entries[len(media.Entries)-1:]
	}
	for _, entry := range media.Entries {
		if !entry.Gap && (isFirst || entry.MSN > v.playedMSN) {
			if err := v.playSegment(entry); err != nil {
				return false, fmt.Errorf("MSN %d: %w\n%s", entry.MSN, err, trimPlaylist(body))
			}
		}
	}
	if lastIndex := int(v.lastIndex.Load()); media.Ended && (lastIndex == 0 || v.playedIndex != lastIndex) {
		return true, fmt.Errorf("EXT-X-ENDLIST after segment %d, but the last one is %d (0 while live)\n%s", v.playedIndex, lastIndex, trimPlaylist(body))
	}
	if isFirst {
		time.Sleep(v.pauseDuration)
		v.resumedAt = time.Now()
	}
	return media.Ended, nil
}

// trimPlaylist returns the end of body on one line.
func trimPlaylist(body string) string {
	lines := strings.Fields(body)
	return strings.Join(lines[max(0, len(lines)-12):], " ")
}

func (v *viewer) fetchFile(uri string) (string, error) {
	return fetchURL(v.playlistURL.ResolveReference(&url.URL{Path: uri}).String())
}

func (v *viewer) playSegment(entry hls.Entry) error {
	body, err := v.fetchFile(entry.URI)
	if err != nil {
		return err
	}
	var number, index int
	var encoderName, rendition string
	if _, err := fmt.Sscanf(body, bodyFormat, &number, &encoderName, &rendition, &index); err != nil || number != v.number || rendition != v.rendition {
		return fmt.Errorf("expected a segment of broadcast %d, got %q", v.number, body)
	}
	if section, err := v.fetchFile(entry.InitializationURI); err != nil || section != fmt.Sprintf(bodyFormat, number, encoderName, rendition, -1) {
		return fmt.Errorf("%q has the initialization section %q (error %v)", body, section, err)
	}
	if previous, found := v.previousMSNs[rendition]; found && entry.MSN <= previous {
		return fmt.Errorf("an earlier broadcast reached MSN %d", previous)
	}
	// A takeover may repeat one segment.
	if v.playedIndex >= 0 && index != v.playedIndex && index != v.playedIndex+1 {
		return fmt.Errorf("%q follows segment %d", body, v.playedIndex)
	}
	v.playedMSN, v.playedIndex = entry.MSN, index
	return v.schedule.recordSegment(rendition, entry, body)
}

// recordSegment returns an error if another viewer received another body under the entry's name or MSN.
func (s *Schedule) recordSegment(rendition string, entry hls.Entry, body string) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.lastMSNs[rendition] = max(s.lastMSNs[rendition], entry.MSN)
	for _, key := range []string{rendition + "/" + entry.URI, fmt.Sprint(rendition, " MSN ", entry.MSN)} {
		if earlier, found := s.bodies[key]; found && earlier != body {
			return fmt.Errorf("%s names both %q and %q", key, earlier, body)
		}
		s.bodies[key] = body
	}
	return nil
}
