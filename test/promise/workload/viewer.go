package workload

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"net/url"
	"path"
	"strconv"
	"strings"
	"sync"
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
	// redirectLimit is the number of consecutive redirects that a browser follows.
	redirectLimit = 20
	// nonceParameter starts a cache-busting query.
	nonceParameter = "nonce="
)

// viewerProfile is the behaviour of one session.
type viewerProfile struct {
	stream         stream
	renditionIndex int
	lifetime       time.Duration
	pollInterval   time.Duration
	usesDelta      bool
	// requestsParts joins with low latency, and usesHints requests each part before it is listed.
	requestsParts, usesHints bool
	// changeProbability is the chance, after each segment, of a rendition switch,
	// and separately of a reconnect and of a cache-busting query.
	changeProbability float64
	ignoresRetryAfter bool
	// alternatives holds the audio and subtitle renditions that the viewer plays.
	alternatives []rendition
	// zone is history.Session.Zone. The join sets it.
	zone string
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
	profile.renditionIndex = min(profile.renditionIndex, len(profile.stream.variants)-1)
	if profile.stream.hasParts && profile.pollInterval == 0 {
		profile.requestsParts, profile.usesHints = random.IntN(2) == 0, random.IntN(2) == 0
	}
	profile.alternatives = profile.stream.alternatives[:random.IntN(len(profile.stream.alternatives)+1)]
	return profile
}

// viewer plays one kind of media of a session. It knows only what its session's
// responses say, and fails over after any error, timeout or status other than 200.
type viewer struct {
	*client
	viewerProfile
	random   *rand.Rand
	pathways *pathways
	// renditions holds the renditions that renditionIndex selects from.
	renditions []rendition
	// playedRenditionIndex is the rendition of the last segment received.
	playedRenditionIndex int
	// nextMSN is 0 until the first playlist has arrived.
	nextMSN           uint64
	initializationURI string
	// nextPart replaces nextMSN for a viewer of parts, and preloadedURI is its last hinted part.
	nextPart     hls.Position
	preloadedURI string
	// playlistURL is the media playlist that was requested last.
	playlistURL *url.URL
}

// playSession joins, retrying until an edge admits it, and plays until ctx or
// the profile's lifetime ends.
func (w *Workload) playSession(ctx context.Context, random *rand.Rand, profile viewerProfile) {
	video := &viewer{client: w.newClient(history.RoleViewer), viewerProfile: profile, random: random, renditions: profile.stream.variants}
	defer video.close()
	listed, home := video.joinAnyEdge(ctx)
	if listed == nil {
		return
	}
	video.pathways = newPathways(listed)
	ctx, cancel := context.WithTimeout(ctx, profile.lifetime)
	defer cancel()
	var alternatives sync.WaitGroup
	for _, alternative := range profile.alternatives {
		if listed[alternative.name] == nil {
			continue
		}
		v := &viewer{
			client: w.newClient(history.RoleViewer), viewerProfile: video.viewerProfile, random: rand.New(rand.NewPCG(random.Uint64(), 0)),
			pathways: video.pathways, renditions: []rendition{alternative},
		}
		v.transport, v.renditionIndex = video.transport, 0
		if alternative.batchLength > 1 {
			v.pollInterval = pollInterval // A blocking reload would time out between two batches.
		}
		alternatives.Go(func() { v.playMedia(ctx, home) })
	}
	video.playMedia(ctx, home)
	alternatives.Wait()
}

// playMedia plays until ctx ends, and records a session that the edge home admitted.
func (v *viewer) playMedia(ctx context.Context, home string) {
	recorder := v.workload.recorder
	session := history.Session{Client: v.name, Stream: v.stream.name, Kind: v.getTrack().GetKind(), Home: home, Zone: v.zone, PollInterval: v.pollInterval}
	session.Start = recorder.Now()
	playNext := v.playNextSegments
	// An edge that is short of CPU may answer a request for parts with whole segments.
	session.UsesParts = session.Kind != history.KindSubtitles && path.Base(v.pathways.getURL(v.getTrack().Rendition).Path) == "parts.m3u8"
	if session.UsesParts {
		playNext = v.playNextParts
	}
	for failureCount := 0; ctx.Err() == nil; {
		if playNext(ctx) {
			failureCount = 0
			continue
		}
		if v.isRenditionRefused && v.renditionIndex > v.playedRenditionIndex {
			v.renditionIndex = v.playedRenditionIndex
			continue
		}
		if v.isRenditionRefused && v.renditionIndex > 0 {
			v.renditionIndex--
			v.playedRenditionIndex = v.renditionIndex
			continue
		}
		v.pathways.failOver(v.getTrack().Rendition, v.playlistURL)
		if failureCount++; failureCount > 1 {
			sleep(ctx, retryDelay)
		}
	}
	session.End = recorder.Now()
	recorder.Update(func(h *history.History) { h.Sessions = append(h.Sessions, session) })
}

func (v *viewer) getTrack() history.Track {
	return history.Track{Stream: v.stream.name, Rendition: v.renditions[v.renditionIndex].name}
}

// joinAnyEdge returns the variants and the name of the admitting edge, or nil if ctx ends.
func (v *viewer) joinAnyEdge(ctx context.Context) (variants, string) {
	edges := v.workload.edges
	// The minimum of two draws makes the first edges and zones busier than the last.
	drawEdge := func() history.Node { return edges[min(v.random.IntN(len(edges)), v.random.IntN(len(edges)))] }
	for ctx.Err() == nil {
		edge := drawEdge()
		target, request := buildJoinURL(edge, v.stream.name), history.Exchange{Resource: history.ResourceJoin}
		if v.random.IntN(2) == 0 {
			target.Path, request.Resource = "/join/"+v.stream.name+".m3u8", history.ResourceRedirect
			if zone := drawEdge().Zone; zone != "" && v.random.IntN(2) == 0 {
				request.Zone, target.RawQuery = zone, "zone="+url.QueryEscape(zone)
			}
		}
		v.zone = cmp.Or(request.Zone, edge.Zone)
		if v.requestsParts {
			target.RawQuery = strings.TrimPrefix(target.RawQuery+"&"+lowLatencyQuery, "&")
		}
		listed, result := v.join(ctx, target, v.stream, request)
		for count := 1; count <= redirectLimit && result.findRedirectURL(target) != nil; count++ {
			target = result.findRedirectURL(target)
			request = history.Exchange{Resource: history.ResourceJoin, RedirectCount: result.RedirectCount + 1}
			listed, result = v.join(ctx, target, v.stream, request)
		}
		if listed != nil {
			return listed, result.Node
		}
		delay := 2 * retryDelay
		if seconds, err := strconv.Atoi(result.RetryAfter); err == nil && !v.ignoresRetryAfter {
			delay = time.Duration(seconds) * time.Second
		}
		sleep(ctx, delay)
	}
	return nil, ""
}

// reloadPlaylist requests the playlist of track with query and follows redirects.
// It sets v.playlistURL, and returns nil after a failure.
func (v *viewer) reloadPlaylist(ctx context.Context, track history.Track, query string) *hls.Media {
	v.playlistURL = v.pathways.getURL(track.Rendition)
	for range redirectLimit {
		result := v.loadPlaylist(ctx, v.playlistURL, track, query)
		target := result.findRedirectURL(v.playlistURL)
		if target == nil {
			return result.media
		}
		v.playlistURL = target
		v.pathways.setRedirect(track.Rendition, target)
	}
	return nil
}

// playNextSegments reloads the playlist once and fetches its new segments. It
// reports whether the current host answered everything.
func (v *viewer) playNextSegments(ctx context.Context) bool {
	track := v.getTrack()
	query := ""
	if v.nextMSN != 0 && v.pollInterval == 0 {
		query = fmt.Sprint("_HLS_msn=", v.nextMSN)
		if v.usesDelta {
			query += "&_HLS_skip=YES"
		}
	}
	media := v.reloadPlaylist(ctx, track, query)
	if media != nil && media.Delta && media.Entries[0].MSN > v.nextMSN {
		media = v.reloadPlaylist(ctx, track, "")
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
		if !entry.Gap && !v.fetchInitializationSection(ctx, v.playlistURL, track, entry, &v.initializationURI) {
			return false
		}
		start := time.Now()
		if !entry.Gap && !v.fetchEntry(ctx, v.playlistURL, track, entry, history.ResourceSegment, v.drawQuery(entry)) {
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
		v.renditionIndex = v.random.IntN(len(v.renditions))
	}
	if hasAdvanced && v.random.Float64() < v.changeProbability {
		v.close()
	}
	if v.pollInterval > 0 || !hasAdvanced {
		sleep(ctx, max(v.pollInterval, retryDelay))
	}
	return true
}

// drawQuery sometimes returns a unique query, which must not cause an upstream fetch.
func (v *viewer) drawQuery(entry hls.Entry) string {
	if v.random.Float64() < v.changeProbability {
		return fmt.Sprint(nonceParameter, v.name, entry.MSN)
	}
	return ""
}
