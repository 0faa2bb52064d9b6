package workload

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"slices"

	"github.com/segrelay/segrelay/test/promise/history"
	"github.com/segrelay/segrelay/test/promise/hls"
)

const lowLatencyQuery = "latency=low"

func formatPartQuery(position hls.Position) string {
	return fmt.Sprintf("_HLS_msn=%d&_HLS_part=%d", position.MSN, position.Index)
}

func (c *client) fetchPart(ctx context.Context, playlistURL *url.URL, track history.Track, part hls.Part) bool {
	return c.fetchEntry(ctx, playlistURL, track, hls.Entry{MSN: part.MSN, URI: part.URI}, history.ResourcePart, "")
}

// probeParts follows the parts of track on node, and fetches each new one at once.
func (w *Workload) probeParts(ctx context.Context, node history.Node, track history.Track) {
	c := w.newClient(history.RoleProbe)
	defer c.close()
	var end hls.Position
	for query := ""; ctx.Err() == nil; {
		playlistURL := w.catalog.getProbeURL(probeKey{node.Name, track})
		if playlistURL == nil {
			sleep(ctx, retryDelay)
			continue
		}
		playlistURL = playlistURL.JoinPath("..", "parts.m3u8")
		media := c.loadPlaylist(ctx, playlistURL, track, query).media
		if media == nil || media.GetEnd() == end {
			query = ""
			sleep(ctx, retryDelay)
			continue
		}
		for _, part := range slices.Backward(media.Parts) {
			if part.Compare(end) >= 0 {
				c.fetchPart(ctx, playlistURL, track, part)
			}
		}
		end = media.GetEnd()
		query = formatPartQuery(end)
	}
}

// playNextParts is playNextSegments for a viewer of parts. It takes a whole segment
// only if the playlist lists none of its parts.
func (v *viewer) playNextParts(ctx context.Context) bool {
	track, query, start := v.getTrack(), "", v.nextPart
	if start.MSN != 0 {
		query = formatPartQuery(start)
	}
	media := v.reloadPlaylist(ctx, track, query)
	if media == nil {
		return false
	}
	if start.MSN < media.FirstMSN {
		v.nextPart = hls.Position{MSN: media.FirstMSN}
	}
	if start.MSN == 0 {
		v.nextPart.MSN = media.LastMSN()
	}
	for v.nextPart.Compare(media.GetEnd()) < 0 {
		parts := media.ListParts(v.nextPart.MSN)
		if v.nextPart.Index < len(parts) {
			part := parts[v.nextPart.Index]
			if !v.fetchInitializationSection(ctx, v.playlistURL, track, hls.Entry{MSN: part.MSN, InitializationURI: part.InitializationURI}, &v.initializationURI) ||
				part.URI != v.preloadedURI && !v.fetchPart(ctx, v.playlistURL, track, part) {
				return false
			}
			v.nextPart.Index, v.playedRenditionIndex = v.nextPart.Index+1, v.renditionIndex
			continue
		}
		if entry := media.Entries[v.nextPart.MSN-media.FirstMSN]; len(parts) == 0 && !entry.Gap &&
			!v.fetchEntry(ctx, v.playlistURL, track, entry, history.ResourceSegment, "") {
			return false
		}
		v.nextPart = hls.Position{MSN: v.nextPart.MSN + 1}
		if v.random.Float64() < v.changeProbability {
			v.renditionIndex, v.preloadedURI = v.random.IntN(len(v.renditions)), ""
			return true
		}
	}
	if v.nextPart == start {
		sleep(ctx, retryDelay)
	}
	return !v.usesHints || media.HintURI == "" || v.preloadPart(ctx, track, media.HintURI)
}

// preloadPart requests hintURI, and reports whether the edge sent the part or withdrew the hint.
func (v *viewer) preloadPart(ctx context.Context, track history.Track, hintURI string) bool {
	result := v.get(ctx, v.playlistURL.ResolveReference(&url.URL{Path: hintURI}), history.Exchange{Resource: history.ResourceHint, Track: track, URI: hintURI})
	if result.Succeeded() {
		v.preloadedURI = hintURI
	}
	return result.Succeeded() || result.Status == http.StatusNotFound
}
