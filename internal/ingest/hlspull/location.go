package hlspull

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"path"
	"strings"
	"time"

	"github.com/segrelay/segrelay/internal/ingest/hlspush"
	"github.com/segrelay/segrelay/internal/playlist"
	"github.com/segrelay/segrelay/internal/segment"
)

// window is one version of a media playlist, with the locations of its files. It does no I/O.
type window struct {
	*playlist.Media
	base *url.URL
	// ranges holds the URI and the EXT-X-BYTERANGE of each entry, in the fields of a part.
	ranges []playlist.Part
}

// newWindow takes over media, which has an entry and came from base.
func newWindow(media *playlist.Media, base *url.URL) (*window, error) {
	for _, entry := range media.Entries {
		if entry.Map.Has("BYTERANGE") {
			if err := new(playlist.Part).ParseByteRange(entry.Map.Get("BYTERANGE"), nil); err != nil {
				return nil, fmt.Errorf("EXT-X-MAP: %w", err)
			}
		}
	}
	for _, entry := range media.Entries {
		resolveAssetURIs(entry.Tags, base)
	}
	resolveAssetURIs(media.TrailingTags, base) // media.Open shares them.
	ranges, err := hlspush.TakeByteRanges(media)
	return &window{media, base, ranges}, err
}

// resolveAssetURIs makes the URIs of the date ranges among tags absolute, without the credentials of base. Players
// request an interstitial themselves, and would look for a relative one at the edge.
func resolveAssetURIs(tags []string, base *url.URL) {
	publicBase := url.URL{Scheme: base.Scheme, Host: base.Host, Path: base.Path, RawPath: base.RawPath}
	for index, tag := range tags {
		if !playlist.IsDateRange(tag) {
			continue
		}
		_, list := playlist.SplitTag(tag)
		attributes, _ := playlist.ParseAttributes(list) // hlspush.DescribeMedia reports the error.
		for _, name := range playlist.DateRangeURIAttributes {
			if uri := attributes.Get(name); uri != "" && !isAbsoluteURI(uri) {
				attributes = attributes.WithQuoted(name, resolveURI(&publicBase, uri).String())
				tags[index] = playlist.FormatDateRange(attributes)
			}
		}
	}
}

func (w *window) locatePart(listed playlist.Part) location {
	return location{url: resolveURI(w.base, listed.URI).String(), offset: listed.Offset, length: listed.Length, referrerScheme: w.base.Scheme}
}

// locateSegment returns the location of entry, one of w.Entries.
func (w *window) locateSegment(entry playlist.Entry) location {
	return w.locatePart(w.ranges[entry.MSN-w.Entries[0].MSN])
}

// locateResource returns the location of the file that an EXT-X-MAP or EXT-X-KEY tag with attributes names.
func (w *window) locateResource(attributes playlist.Attributes) location {
	listed := playlist.Part{URI: attributes.Get("URI")}
	_ = listed.ParseByteRange(attributes.Get("BYTERANGE"), nil) // It fails only without a range; see newWindow.
	return w.locatePart(listed)
}

// getExtension returns the extension for the public name of the file uri, or "".
func getExtension(uri string) string {
	name, _, _ := strings.Cut(uri, "?")
	if extension := strings.TrimPrefix(path.Ext(name), "."); segment.IsValidExtension(extension) && !hlspush.HasPlaylistExtension(name) {
		return extension
	}
	return ""
}

// request is a fetch in the background. body and err are valid once done is closed.
type request struct {
	location
	done chan struct{}
	body []byte
	err  error
}

func (p *puller) startRequest(target location, fetchBody func() ([]byte, error)) *request {
	started := &request{location: target, done: make(chan struct{})}
	p.workers.Go(func() {
		defer close(started.done)
		started.body, started.err = fetchBody()
	})
	return started
}

// waitUntilClosed reports whether done is closed by deadline.
func waitUntilClosed(done <-chan struct{}, deadline time.Time) bool {
	select {
	case <-done:
		return true
	case <-time.After(max(time.Until(deadline), time.Millisecond)): // An expired timer could win against a closed channel.
		return false
	}
}

func (r *request) isDone() bool {
	select {
	case <-r.done:
		return true
	default:
		return false
	}
}

func (p *puller) fetchFile(ctx context.Context, target location, timeout time.Duration) ([]byte, error) {
	fetched, err := p.client.fetch(ctx, target, timeout, p.output.GetMaxFileSize())
	return fetched.body, err
}

// fetchSegment returns within timeout, and retries for retryTimeout after its first failure. After half of timeout, a second
// request runs beside the first, whose connection may have hung.
func (p *puller) fetchSegment(ctx context.Context, target location, timeout, retryTimeout time.Duration) ([]byte, error) {
	ctx, cancel := context.WithTimeoutCause(ctx, timeout, fmt.Errorf("timeout after %s", timeout))
	defer cancel()
	type result struct {
		body []byte
		err  error
	}
	results := make(chan result, 2)
	fetchBody := func() {
		body, err := p.fetchFile(ctx, target, timeout)
		for deadline := time.Now().Add(retryTimeout); err != nil && !errors.Is(err, errNotAllowed) && ctx.Err() == nil && time.Now().Before(deadline); {
			sleep(ctx, retryInterval)
			body, err = p.fetchFile(ctx, target, timeout)
		}
		results <- result{body, err}
	}
	p.workers.Go(fetchBody)
	var received result
	select {
	case received = <-results:
	case <-time.After(timeout / 2):
		p.workers.Go(fetchBody)
		if received = <-results; received.err != nil {
			received = <-results
		}
	}
	return received.body, received.err
}
