// Package hls is the render stage for HLS. It renders each form of a playlist once, for all viewers, and selects the form for a request.
package hls

import (
	"bytes"
	"compress/gzip"
	"fmt"
	"net/http"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/segrelay/segrelay/internal/cache"
	"github.com/segrelay/segrelay/internal/delivery/catalog"
	"github.com/segrelay/segrelay/internal/delivery/ladder"
	"github.com/segrelay/segrelay/internal/delivery/player"
	"github.com/segrelay/segrelay/internal/delivery/reply"
	"github.com/segrelay/segrelay/internal/playlist"
	"github.com/segrelay/segrelay/internal/segment"
	"github.com/segrelay/segrelay/internal/session"
	"github.com/segrelay/segrelay/internal/transport"
)

// Renderer renders the playlists of a node.
type Renderer struct {
	Catalog *catalog.Catalog
	// GetPauseBacklog returns how far the viewers may be behind after a pause of the node.
	GetPauseBacklog func(now time.Time) time.Duration

	compressor compressor
}

// unskippedEntryCount is the length of a delta update whose segments last one target duration.
const unskippedEntryCount = 6

// PreparedWindow is the memo of a cache.Window.
type PreparedWindow struct {
	Segments       []*segment.Segment
	Media          session.Media
	TargetDuration time.Duration
	GapLevel       ladder.GapLevel
	// ListedAt is the time of the first request that saw the window's last segment.
	ListedAt time.Time
	forms    *playlistForms
	// startMSN, mayHaveCaptions and findSuffix serve the start of a script.
	startMSN        uint64
	mayHaveCaptions func() bool
	findSuffix      func(fromMSN uint64) *playlistForms
	// Parts is nil unless the window is that of a playlist with parts.
	Parts *ScriptWindow
	// isSingleVariant is true if such a playlist's stream has one variant. withoutSwitchMargin returns it with the hold-back for that case.
	isSingleVariant     bool
	withoutSwitchMargin func() *PreparedWindow
}

const (
	formDelta = 1 << iota
	formGzip
	// formUndated is for Chromium's player, which aligns reloads by date with a tolerance of 1 s, and so
	// repeats a newest segment that is shorter than that.
	formUndated
	// formGStreamer is for a player that freezes after a segment far longer than its EXTINF, and ignores an MSN of 2^31 or more.
	formGStreamer
	formCount
)

// playlistForms holds the responses of a window by the bits of their form.
type playlistForms [formCount]func() playlistForm

// playlistForm is one representation of a window.
type playlistForm struct {
	etag               string
	whole, notModified *transport.Response
}

// PrepareWindow returns the memo of window, a playlist of rendition.
func (r *Renderer) PrepareWindow(rendition *cache.Rendition, window *cache.Window, now time.Time) *PreparedWindow {
	return window.Memo.Load(func() any {
		return &PreparedWindow{
			Segments:       window.Segments,
			Media:          r.Catalog.DescribeMedia(&window.Last().Record),
			TargetDuration: time.Duration(playlist.GetTargetDuration(window.Segments)) * time.Second,
			GapLevel:       ladder.ComputeGapLevel(window),
			ListedAt:       window.LiveEdgeMemo.Load(func() any { return now }).(time.Time),
			forms:          r.prepareForms(window, playlist.PartOptions{}),

			startMSN:        findStartMSN(window.Segments),
			mayHaveCaptions: sync.OnceValue(func() bool { return mayHaveCaptions(window.Last()) }),
			findSuffix:      r.prepareSuffixes(window),
		}
	}).(*PreparedWindow)
}

// OmitLastSegment returns p with playlists that end one segment earlier.
func (r *Renderer) OmitLastSegment(p *PreparedWindow) *PreparedWindow {
	shortened := *p
	shortened.forms = r.prepareForms(&cache.Window{Segments: p.Segments[:len(p.Segments)-1]}, playlist.PartOptions{})
	return &shortened
}

func (r *Renderer) prepareForms(window *cache.Window, parts playlist.PartOptions) *playlistForms {
	var forms playlistForms
	for form := range formCount {
		forms[form] = sync.OnceValue(func() playlistForm { return r.renderForm(window, parts, form) })
	}
	return &forms
}

func (r *Renderer) renderForm(window *cache.Window, parts playlist.PartOptions, form int) playlistForm {
	segments := window.Segments
	if form&formGStreamer != 0 {
		if segments = player.AvoidTimestampJumps(segments, window.Ended); segments[len(segments)-1] != window.Segments[len(window.Segments)-1] {
			parts = playlist.PartOptions{} // They follow the omitted segments.
		}
	}
	body := playlist.RenderMedia(segments, playlist.MediaOptions{
		Parts: parts, Ended: window.Ended, Delta: form&formDelta != 0, OmitsDates: form&formUndated != 0,
		HasExactDurations: form&formGStreamer != 0, WrapsMSNs: form&formGStreamer != 0,
	})
	etag := fmt.Sprintf(`W/"%016x"`, xxhash.Sum64(body))
	// The token in the path makes shared caching useless, and players that repeat a blocking URL would
	// spin on the browser's copy. So the lifetimes of HLS appendix B.1 do not apply.
	const cacheControl = "no-cache"
	etagField := transport.HeaderField{Name: "ETag", Value: etag}
	return playlistForm{
		etag:        etag,
		whole:       r.newPlaylistResponse(body, cacheControl, form&formGzip != 0, etagField),
		notModified: reply.NewResponse(http.StatusNotModified, "", cacheControl, nil, etagField, transport.HeaderField{Name: "Vary", Value: "Accept-Encoding"}),
	}
}

// RenderForGStreamer returns the playlist of window, which is not a rendition's own.
func (r *Renderer) RenderForGStreamer(window *cache.Window) *transport.Response {
	return r.renderForm(window, playlist.PartOptions{}, formGStreamer).whole
}

func (r *Renderer) newPlaylistResponse(body []byte, cacheControl string, isGzip bool, extra ...transport.HeaderField) *transport.Response {
	extra = append(extra, transport.HeaderField{Name: "Vary", Value: "Accept-Encoding"})
	if isGzip {
		body, extra = r.compressor.compress(body), append(extra, transport.HeaderField{Name: "Content-Encoding", Value: "gzip"})
	}
	return reply.NewResponse(http.StatusOK, reply.ContentTypePlaylist, cacheControl, body, extra...)
}

// compressor gzips playlists, on several event loops at once. A gzip.Writer holds about 1 MB, so they are reused.
type compressor struct{ writers sync.Pool }

func (c *compressor) compress(body []byte) []byte {
	writer, isReused := c.writers.Get().(*gzip.Writer)
	if !isReused {
		writer, _ = gzip.NewWriterLevel(nil, gzip.BestSpeed) // The level is valid.
	}
	defer c.writers.Put(writer)
	var compressed bytes.Buffer
	writer.Reset(&compressed)
	_, _ = writer.Write(body) // A bytes.Buffer accepts every write.
	_ = writer.Close()
	return compressed.Bytes()
}
