package workload

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"time"

	"github.com/segrelay/segrelay/test/promise/history"
	"github.com/segrelay/segrelay/test/promise/hls"
)

const (
	retryDelay   = 100 * time.Millisecond
	pollInterval = 500 * time.Millisecond
	// slowDownloadDuration is the download time above which a player switches down.
	slowDownloadDuration = 800 * time.Millisecond
	// holdBackCount is how many segments from the live edge a player starts.
	holdBackCount = 3
)

// viewerProfile is the behaviour of one session.
type viewerProfile struct {
	stream         stream
	renditionIndex int
	lifetime       time.Duration
	pollInterval   time.Duration
	usesDelta      bool
	// changeProbability is the chance, after each segment, of a rendition switch,
	// and separately of a reconnect and of a cache-busting query.
	changeProbability float64
	ignoresRetryAfter bool
}

func (w *Workload) drawViewerProfile(random *rand.Rand) viewerProfile {
	profile := viewerProfile{
		stream:            w.streams[0],
		renditionIndex:    []int{0, 1, 1, 2, 2, 2, 3, 3, 3, 3}[random.IntN(10)],
		lifetime:          drawDuration(random, 20*time.Second, 3*time.Minute),
		usesDelta:         random.IntN(4) == 0,
		changeProbability: 0.05,
	}
	if len(w.streams) > 1 && random.IntN(6) == 0 {
		profile.stream, profile.renditionIndex = w.streams[1], random.IntN(2)
	}
	if random.IntN(5) == 0 {
		profile.pollInterval = pollInterval
	}
	return profile
}

// viewer is a player. It knows only what its own responses say, and it moves to
// the next listed host after any error, timeout or status other than 200.
type viewer struct {
	*client
	viewerProfile
	random   *rand.Rand
	variants variants
	// hostIndex selects one of a rendition's URLs, modulo their count.
	hostIndex int
	// playedRenditionIndex is the rendition of the last segment received.
	playedRenditionIndex int
	// nextMSN is 0 until the first playlist has arrived.
	nextMSN           uint64
	initializationURI string
}

// playSession joins, retrying until an edge admits it, and plays until ctx or
// the profile's lifetime ends.
func (w *Workload) playSession(ctx context.Context, random *rand.Rand, profile viewerProfile) {
	v := &viewer{client: w.newClient(history.RoleViewer), viewerProfile: profile, random: random}
	defer v.close()
	home := v.joinAnyEdge(ctx)
	if v.variants == nil {
		return
	}
	session := history.Session{Client: v.name, Stream: profile.stream.name, Home: home, PollInterval: profile.pollInterval}
	session.Start = w.recorder.Now()
	ctx, cancel := context.WithTimeout(ctx, profile.lifetime)
	defer cancel()
	for failureCount := 0; ctx.Err() == nil; {
		if v.playNextSegments(ctx) {
			failureCount = 0
			continue
		}
		if v.isSwitchHeld && v.renditionIndex != v.playedRenditionIndex {
			v.renditionIndex = v.playedRenditionIndex
			continue
		}
		v.hostIndex++
		if failureCount++; failureCount > 1 {
			sleep(ctx, retryDelay)
		}
	}
	session.End = w.recorder.Now()
	w.recorder.Update(func(h *history.History) { h.Sessions = append(h.Sessions, session) })
}

// joinAnyEdge sets v.variants and returns the admitting edge, unless ctx ends.
func (v *viewer) joinAnyEdge(ctx context.Context) string {
	edges := v.workload.edges
	for ctx.Err() == nil {
		// The minimum of two draws makes the first edges busier than the last.
		edge := edges[min(v.random.IntN(len(edges)), v.random.IntN(len(edges)))]
		joinURL := buildJoinURL(edge, v.stream.name)
		var result response
		if v.random.IntN(2) == 0 {
			entryURL := buildURL(edge, "/join/"+v.stream.name+".m3u8")
			result = v.get(ctx, entryURL, history.Exchange{Resource: history.ResourceRedirect, Track: history.Track{Stream: v.stream.name}})
			joinURL = nil
			if result.Status == http.StatusFound {
				joinURL, _ = entryURL.Parse(result.location)
			}
		}
		if joinURL != nil {
			if v.variants, result = v.join(ctx, joinURL, v.stream); v.variants != nil {
				return result.Node
			}
		}
		delay := 2 * retryDelay
		if seconds, err := strconv.Atoi(result.RetryAfter); err == nil && !v.ignoresRetryAfter {
			delay = time.Duration(seconds) * time.Second
		}
		sleep(ctx, delay)
	}
	return ""
}

// playNextSegments reloads the playlist once and fetches its new segments. It
// reports whether the current host answered everything.
func (v *viewer) playNextSegments(ctx context.Context) bool {
	track := history.Track{Stream: v.stream.name, Rendition: v.stream.renditions[v.renditionIndex].name}
	hosts := v.variants[track.Rendition]
	playlistURL := hosts[v.hostIndex%len(hosts)]
	query := ""
	if v.nextMSN != 0 && v.pollInterval == 0 {
		query = fmt.Sprint("_HLS_msn=", v.nextMSN)
		if v.usesDelta {
			query += "&_HLS_skip=YES"
		}
	}
	result := v.loadPlaylist(ctx, playlistURL, track, query)
	if target, err := playlistURL.Parse(result.location); result.Status == http.StatusFound && err == nil {
		v.selectNextHost(target)
		return false
	}
	media := result.media
	if media != nil && media.Delta && media.Entries[0].MSN > v.nextMSN {
		media = v.loadPlaylist(ctx, playlistURL, track, "").media
	}
	if media == nil {
		return false
	}
	if v.nextMSN == 0 {
		v.nextMSN = media.Entries[max(0, len(media.Entries)-holdBackCount)].MSN
	}
	hasAdvanced := media.LastMSN() >= v.nextMSN
	for _, entry := range media.Entries {
		if entry.MSN < v.nextMSN {
			continue
		}
		if !entry.Gap && !v.fetchInitializationSection(ctx, playlistURL, track, entry, &v.initializationURI) {
			return false
		}
		start := time.Now()
		if !entry.Gap && !v.fetchEntry(ctx, playlistURL, track, entry, history.ResourceSegment, v.drawQuery(entry)) {
			return false
		}
		v.nextMSN, v.playedRenditionIndex = entry.MSN+1, v.renditionIndex
		// Each rendition has about half the bitrate of the next.
		for elapsed := time.Since(start); elapsed > slowDownloadDuration && v.renditionIndex > 0; elapsed /= 2 {
			v.renditionIndex--
		}
		if v.renditionIndex != v.playedRenditionIndex {
			return true
		}
	}
	if hasAdvanced && v.random.Float64() < v.changeProbability {
		v.renditionIndex = v.random.IntN(len(v.stream.renditions))
	}
	if hasAdvanced && v.random.Float64() < v.changeProbability {
		v.close()
	}
	if v.pollInterval > 0 || !hasAdvanced {
		sleep(ctx, max(v.pollInterval, retryDelay))
	}
	return true
}

// selectNextHost makes the host of target, to which a draining edge redirected,
// the one that the next failover moves to.
func (v *viewer) selectNextHost(target *url.URL) {
	for name, hosts := range v.variants {
		index := slices.IndexFunc(hosts, func(host *url.URL) bool { return host.Host == target.Host })
		if index < 0 {
			index = len(hosts)
			v.variants[name] = append(hosts, &url.URL{Scheme: target.Scheme, Host: target.Host, Path: hosts[0].Path})
		}
		v.hostIndex = index - 1
	}
}

// drawQuery sometimes returns a unique query, which must not cause an upstream fetch.
func (v *viewer) drawQuery(entry hls.Entry) string {
	if v.random.Float64() < v.changeProbability {
		return fmt.Sprint("nonce=", v.name, entry.MSN)
	}
	return ""
}
