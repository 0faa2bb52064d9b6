package workload

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptrace"
	"net/url"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/segrelay/segrelay/test/promise/history"
	"github.com/segrelay/segrelay/test/promise/hls"
)

// recoveryTimeout is how long a ready node may take to serve a playlist again.
const recoveryTimeout = 6 * time.Second

// probeTrack follows track on node with blocking reloads. It fetches each new
// entry at once, newest first, and on every fifth reload also the oldest one. role is RoleProbe or RoleCache.
func (w *Workload) probeTrack(ctx context.Context, role history.Role, node history.Node, track history.Track) {
	c := w.newClient(role)
	defer c.close()
	joinURL := buildJoinURL(node, track.Stream)
	if role == history.RoleCache {
		joinURL = buildURL(node, "/cdn/"+track.Stream+"/master.m3u8")
	}
	stream := w.streams[slices.IndexFunc(w.streams, func(s stream) bool { return s.name == track.Stream })]
	var playlistURL *url.URL
	var lastMSN uint64
	var query, initializationURI string
	for reloadCount := 0; ctx.Err() == nil; reloadCount++ {
		if playlistURL == nil {
			if playlistURL = c.joinAsProbe(ctx, joinURL, stream, track); playlistURL == nil {
				return
			}
			if role == history.RoleProbe {
				w.catalog.setProbeURL(probeKey{node.Name, track}, playlistURL)
			}
		}
		result := c.loadPlaylist(ctx, playlistURL, track, query)
		if result.Status == http.StatusFound {
			playlistURL = nil // The edge has moved the session, so only a new one can observe that edge.
			sleep(ctx, history.SegmentDuration)
		}
		media := result.media
		if media == nil {
			// A plain reload shows the first playlist that a restarted node serves.
			query = ""
			sleep(ctx, retryDelay/2)
			continue
		}
		for index, entry := range slices.Backward(media.Entries) {
			if !entry.Gap && (entry.MSN > lastMSN || index == 0 && reloadCount%5 == 0) {
				c.fetchEntry(ctx, playlistURL, track, entry, history.ResourceSegment, "")
				c.fetchInitializationSection(ctx, playlistURL, track, entry, &initializationURI)
			}
		}
		if media.LastMSN() <= lastMSN {
			sleep(ctx, retryDelay)
		}
		lastMSN = media.LastMSN()
		query = fmt.Sprint("_HLS_msn=", lastMSN+1)
	}
}

// joinAsProbe repeats a join at joinURL until it lists track, and returns its playlist's URL, or nil if ctx ends.
func (c *client) joinAsProbe(ctx context.Context, joinURL *url.URL, stream stream, track history.Track) *url.URL {
	for delay := 2 * retryDelay; sleep(ctx, delay); {
		found, _ := c.join(ctx, joinURL, stream, history.Exchange{Resource: history.ResourceJoin})
		if found[track.Rendition] != nil {
			return found[track.Rendition][0]
		}
		if found != nil {
			delay = history.SegmentDuration // Each join that precedes the first subtitles leaves an idle session.
		}
	}
	return nil
}

// readSlowly keeps one slow download of track open on edge, beside the fast ones.
func (w *Workload) readSlowly(ctx context.Context, edge history.Node, track history.Track) {
	c := w.newClient(history.RoleSlowReader)
	defer c.close()
	for sleep(ctx, history.SegmentDuration/2) {
		if playlistURL := w.catalog.getProbeURL(probeKey{edge.Name, track}); playlistURL != nil {
			if media := c.loadPlaylist(ctx, playlistURL, track, "").media; media != nil {
				c.fetchEntry(ctx, playlistURL, track, media.Entries[len(media.Entries)-1], history.ResourceSegment, "")
			}
		}
	}
}

// readLate fetches one of the oldest segments of track that node must retain, every two seconds.
func (w *Workload) readLate(ctx context.Context, node history.Node, track history.Track) {
	// Two more segments may arrive between the two requests.
	const segmentAge = history.RetainedLength - 3
	c, listed := w.newClient(history.RoleLateReader), map[uint64]hls.Entry{}
	defer c.close()
	// A new connection may reach a new process, which would fetch a segment that its predecessor listed from upstream.
	var hasReconnected atomic.Bool
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{ConnectStart: func(string, string) { hasReconnected.Store(true) }})
	for sleep(ctx, 2*history.SegmentDuration) {
		playlistURL := w.catalog.getProbeURL(probeKey{node.Name, track})
		if playlistURL == nil {
			continue
		}
		if media := c.loadPlaylist(ctx, playlistURL, track, "").media; media != nil {
			if hasReconnected.Swap(false) {
				clear(listed)
			}
			for _, entry := range media.Entries {
				listed[entry.MSN] = entry
			}
			if entry, wasListed := listed[media.LastMSN()-segmentAge]; wasListed && !entry.Gap {
				c.fetchEntry(ctx, playlistURL, track, entry, history.ResourceSegment, "")
			}
		}
	}
}

// auditContinuously fetches a random saved segment of the window from a random
// node whose playlist has reached it or gets 503, ten times a second.
func (w *Workload) auditContinuously(ctx context.Context) {
	random, tracks := w.newRandom("audit"), w.listTracks()
	var audits sync.WaitGroup
	defer audits.Wait()
	for sleep(ctx, 100*time.Millisecond) {
		node, track := w.options.Nodes[random.IntN(len(w.options.Nodes))], tracks[random.IntN(len(tracks))]
		playlistURL, saved := w.catalog.getProbeURL(probeKey{node.Name, track}), w.catalog.listSavedEntries(track)
		if playlistURL == nil || len(saved) == 0 {
			continue
		}
		entry := saved[random.IntN(len(saved))]
		audits.Go(func() {
			c := w.newClient(history.RoleAudit)
			defer c.close()
			result := c.loadPlaylist(ctx, playlistURL, track, "")
			if result.Status == http.StatusServiceUnavailable {
				c.role = history.RoleUnreadyAudit
			} else if result.media == nil || result.media.LastMSN() < entry.MSN {
				return
			}
			c.fetchEntry(ctx, playlistURL, track, entry, history.ResourceSegment, "")
		})
	}
}

// AuditWindow fetches every saved segment of the window once from each of the
// named nodes. The caller ensures that each is ready and has a path to an origin
// that has kept its disk or has recovered.
func (w *Workload) AuditWindow(nodeNames ...string) {
	ctx := w.clientContext
	var audits sync.WaitGroup
	for _, name := range nodeNames {
		for _, track := range w.listTracks() {
			playlistURL := w.catalog.getProbeURL(probeKey{name, track})
			if playlistURL == nil {
				continue
			}
			audits.Go(func() {
				c := w.newClient(history.RoleRecoveryAudit)
				defer c.close()
				deadline := time.Now().Add(recoveryTimeout)
				for c.loadPlaylist(ctx, playlistURL, track, "").media == nil && time.Now().Before(deadline) && sleep(ctx, retryDelay) {
				}
				for _, entry := range w.catalog.listSavedEntries(track) {
					c.fetchEntry(ctx, playlistURL, track, entry, history.ResourceSegment, "")
				}
			})
		}
	}
	audits.Wait()
}
