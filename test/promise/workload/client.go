package workload

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptrace"
	"net/url"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/segrelay/segrelay/test/promise/history"
	"github.com/segrelay/segrelay/test/promise/hls"
)

// joinTimeout exceeds the 3 s for which an edge may hold a join.
const joinTimeout = 5 * time.Second

// slowReaderBytesPerSecond keeps the sender's socket full at the highest rendition.
const slowReaderBytesPerSecond = 300_000

var bodyBuffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// timeouts limits the wait for a response's header, for the next bytes of its
// body, and for the whole response.
type timeouts struct{ playlistHeader, segmentHeader, stall, total time.Duration }

// client makes sequential requests on its own connections and records each one.
type client struct {
	workload  *Workload
	name      string
	role      history.Role
	timeouts  timeouts
	transport *http.Transport
	buffer    []byte
	// isRenditionRefused is true if the last response asked for a lower rendition.
	isRenditionRefused bool
}

// newClient returns a client with a unique name. Over TLS, every second client
// uses HTTP/2, and all resume their TLS sessions. The caller must call close.
func (w *Workload) newClient(role history.Role) *client {
	limits := timeouts{playlistHeader: 8 * time.Second, segmentHeader: 6 * time.Second, stall: 6 * time.Second, total: 10 * time.Second}
	if role == history.RoleViewer {
		// Close to the settings for edge failover in docs/players.md.
		limits = timeouts{playlistHeader: 2 * time.Second, segmentHeader: 1500 * time.Millisecond, stall: 2 * time.Second, total: 4 * time.Second}
		if w.options.UsesDefaultTimeouts {
			limits = timeouts{playlistHeader: 10 * time.Second, segmentHeader: 10 * time.Second, stall: 10 * time.Second, total: 20 * time.Second}
		}
	}
	number, transport := w.clientCount.Add(1), w.newTransport()
	transport.ForceAttemptHTTP2 = number%2 == 0
	if config := transport.TLSClientConfig; config != nil {
		config.ClientSessionCache, config.CurvePreferences = tls.NewLRUClientSessionCache(2), []tls.CurveID{tls.X25519}
	}
	return &client{
		workload: w, name: fmt.Sprint(role, "-", number), role: role, timeouts: limits,
		transport: transport, buffer: make([]byte, 64<<10),
	}
}

func (w *Workload) newTransport() *http.Transport {
	return &http.Transport{TLSClientConfig: w.options.TLS.Clone()}
}

func (c *client) close() { c.transport.CloseIdleConnections() }

// response is a recorded exchange with the parts that a client acts on.
type response struct {
	history.Exchange
	location string
	// body is nil for segments and initialization sections.
	body []byte
	// media is nil unless the response is a well-formed media playlist.
	media *hls.Media
	// playlistURLs holds the media playlists that a successful join listed.
	playlistURLs []*url.URL
}

// findRedirectURL returns the target of a 302 that answered requestURL, or nil.
func (r *response) findRedirectURL(requestURL *url.URL) *url.URL {
	if target, err := requestURL.Parse(r.location); err == nil && r.Status == http.StatusFound {
		return target
	}
	return nil
}

// get requests target and records the outcome in a copy of exchange. It records
// nothing if ctx ends first, since the client then abandoned the request.
func (c *client) get(ctx context.Context, target *url.URL, exchange history.Exchange) response {
	recorder := c.workload.recorder
	exchange.Client, exchange.Role, exchange.Node = c.name, c.role, c.workload.findNodeName(target)
	exchange.Start, c.isRenditionRefused = recorder.Now(), false
	result := response{Exchange: exchange}
	if err := c.transfer(ctx, target, &result); err != nil {
		result.Error = err.Error()
	}
	result.End = recorder.Now()
	if result.Resource == history.ResourcePlaylist && result.Succeeded() {
		parsed := c.workload.catalog.addPlaylist(playlistKey{result.Track, result.Content}, result.body)
		result.PlaylistIndex, result.media = parsed.index, parsed.media
	}
	if location, err := url.Parse(result.location); err == nil && location.IsAbs() {
		result.RedirectNode = c.workload.findNodeName(location)
	}
	if result.IsAdmission() {
		c.parseJoin(target, &result)
	}
	if ctx.Err() == nil {
		recorder.AddExchange(result.Exchange)
	}
	return result
}

// parseJoin sets playlistURLs and BackupNode of result, the answer to joinURL.
func (c *client) parseJoin(joinURL *url.URL, result *response) {
	uris, _ := hls.ParseVariantURIs(string(result.body)) // An error leaves every rendition without a URL.
	for _, uri := range uris {
		if playlistURL, err := joinURL.Parse(uri); err == nil {
			result.playlistURLs = append(result.playlistURLs, playlistURL)
			result.ListsSubtitles = result.ListsSubtitles || namesRendition(playlistURL, subtitleRendition)
			if node := c.workload.findNodeName(playlistURL); node != result.Node {
				result.BackupNode = node
			}
		}
	}
}

func (c *client) transfer(ctx context.Context, target *url.URL, result *response) (err error) {
	isMedia := result.Resource.IsPlayable() || result.Resource == history.ResourceInitialization
	headerTimeout := c.timeouts.playlistHeader
	switch {
	case isMedia:
		headerTimeout = c.timeouts.segmentHeader
	case result.Resource != history.ResourcePlaylist:
		headerTimeout = joinTimeout
	}
	ctx, cancelTotal := context.WithTimeoutCause(ctx, max(headerTimeout, c.timeouts.total), errors.New("response timeout"))
	defer cancelTotal()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	var isConnected atomic.Bool
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { isConnected.Store(true) }})
	headerTimer := time.AfterFunc(headerTimeout, func() {
		if !isConnected.Load() {
			cancel(errors.New("connect timeout"))
		}
		cancel(errors.New("header timeout"))
	})
	defer headerTimer.Stop()

	request, err := http.NewRequestWithContext(ctx, http.MethodGet, target.String(), nil)
	if err != nil {
		return err
	}
	if c.role == history.RoleCache {
		setBearerToken(request, c.workload.options.CDN.Token)
	}
	defer func() {
		if err != nil && ctx.Err() != nil {
			err = context.Cause(ctx) // The HTTP/2 transport returns only ctx.Err().
		}
	}()
	reply, err := c.transport.RoundTrip(request)
	if err != nil {
		return err
	}
	defer reply.Body.Close()
	headerTimer.Stop()
	result.Status, result.RetryAfter, result.location = reply.StatusCode, reply.Header.Get("Retry-After"), reply.Header.Get("Location")
	result.Reason = reply.Header.Get("Segrelay-Reason")
	c.isRenditionRefused = result.IsRenditionRefused()
	if c.role == history.RoleCache {
		result.SharedLifetime = parseSharedLifetime(reply.Header)
	}
	result.CloseDelimited = reply.ProtoMajor == 1 && reply.ContentLength < 0 && len(reply.TransferEncoding) == 0 && !reply.Uncompressed

	digest := xxhash.New()
	var destination io.Writer = digest
	body := bodyBuffers.Get().(*bytes.Buffer)
	defer bodyBuffers.Put(body)
	body.Reset()
	isText := !isMedia || reply.StatusCode != http.StatusOK
	isPackaged := !isText && result.Stream == c.workload.options.Stream && c.workload.options.Ingest.sendsFrames()
	if isText || isPackaged {
		destination = io.MultiWriter(digest, body)
	}
	stallTimer := time.AfterFunc(c.timeouts.stall, func() { cancel(errors.New("stall timeout")) })
	defer stallTimer.Stop()
	result.Size, err = io.CopyBuffer(observedWriter{destination, func(length int) {
		if isMedia && c.role == history.RoleSlowReader {
			time.Sleep(time.Duration(length) * time.Second / slowReaderBytesPerSecond)
		}
		stallTimer.Reset(c.timeouts.stall)
	}}, reply.Body, c.buffer)
	result.Digest = digest.Sum64()
	if isText {
		result.body = bytes.Clone(body.Bytes())
	} else if isPackaged && err == nil {
		c.workload.catalog.addPackagedFile(result.Content, result.Resource, body.Bytes())
	}
	if reply.StatusCode != http.StatusOK {
		result.Message = strings.TrimSpace(string(result.body[:min(len(result.body), 120)]))
	}
	return err
}

// observedWriter calls observe with the length of each write.
type observedWriter struct {
	io.Writer
	observe func(length int)
}

func (w observedWriter) Write(data []byte) (int, error) {
	w.observe(len(data))
	return w.Writer.Write(data)
}

// variants maps a rendition name to its media playlist URLs, home node first.
type variants map[string][]*url.URL

// join requests joinURL and records it as request. The variants are nil unless
// the node admitted the client.
func (c *client) join(ctx context.Context, joinURL *url.URL, stream stream, request history.Exchange) (variants, response) {
	request.Stream = stream.name
	result := c.get(ctx, joinURL, request)
	if !result.Succeeded() {
		return nil, result
	}
	found, isComplete := variants{}, true
	for _, rendition := range stream.listRenditions() {
		for _, playlistURL := range result.playlistURLs {
			if namesRendition(playlistURL, rendition) {
				found[rendition.name] = append(found[rendition.name], playlistURL)
			}
		}
		if found[rendition.name] == nil && rendition != subtitleRendition { // Package validate decides whether subtitles are due.
			c.workload.recorder.AddIncident(result.Node, fmt.Sprintf("multivariant playlist of %s lacks rendition %s: %q", stream.name, rendition.name, result.body))
			isComplete = false
		}
	}
	if !isComplete {
		return nil, result
	}
	return found, result
}

func namesRendition(playlistURL *url.URL, r rendition) bool {
	return slices.Contains(strings.Split(strings.TrimSuffix(playlistURL.Path, ".m3u8"), "/"), r.name)
}

// loadPlaylist requests playlistURL with the delivery directives in query in place of its own.
func (c *client) loadPlaylist(ctx context.Context, playlistURL *url.URL, track history.Track, query string) response {
	target := *playlistURL
	parameters := slices.DeleteFunc(strings.Split(target.RawQuery, "&"), func(parameter string) bool { return strings.HasPrefix(parameter, "_HLS_") })
	target.RawQuery = strings.Trim(strings.Join(append(parameters, query), "&"), "&")
	return c.get(ctx, &target, history.Exchange{Resource: history.ResourcePlaylist, Track: track})
}

// fetchEntry requests the segment or the initialization section of entry, with
// query appended, and reports whether it arrived.
func (c *client) fetchEntry(ctx context.Context, playlistURL *url.URL, track history.Track, entry hls.Entry, resource history.Resource, query string) bool {
	uri := entry.URI
	if resource == history.ResourceInitialization {
		uri = entry.InitializationURI
	}
	target := playlistURL.ResolveReference(&url.URL{Path: uri, RawQuery: query})
	result := c.get(ctx, target, history.Exchange{Resource: resource, Track: track, MSN: entry.MSN, URI: uri})
	return result.Succeeded()
}

// findNodeName returns the name of the node that serves target, or its host.
func (w *Workload) findNodeName(target *url.URL) string {
	for _, node := range w.options.Nodes {
		if strings.HasSuffix(node.URL, "//"+target.Host) {
			return node.Name
		}
	}
	if w.options.CDN != nil && target.Host == w.options.CDN.Address {
		return history.CDNNode
	}
	return target.Host
}

// buildURL returns the URL of path on node. Options.Nodes holds valid URLs.
func buildURL(node history.Node, path string) *url.URL {
	scheme, host, _ := strings.Cut(node.URL, "://")
	return &url.URL{Scheme: scheme, Host: host, Path: path}
}

func buildJoinURL(node history.Node, stream string) *url.URL {
	return buildURL(node, "/live/"+stream+"/master.m3u8")
}

// fetchInitializationSection fetches the initialization section of entry unless
// *loadedURI already names it, and reports whether the client now has it.
func (c *client) fetchInitializationSection(ctx context.Context, playlistURL *url.URL, track history.Track, entry hls.Entry, loadedURI *string) bool {
	if entry.InitializationURI == "" || entry.InitializationURI == *loadedURI {
		return true
	}
	if !c.fetchEntry(ctx, playlistURL, track, entry, history.ResourceInitialization, "") {
		return false
	}
	*loadedURI = entry.InitializationURI
	return true
}
