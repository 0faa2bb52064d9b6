// Package hlspull relays an existing HLS origin. It acts as an encoder towards package hlspush: it fetches each new
// file once, uploads it under a local path, and then uploads the playlist with those paths.
package hlspull

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/url"
	"regexp"
	"strings"
	"sync"
	"time"

	"github.com/segrelay/segrelay/internal/ingest/hlspush"
	"github.com/segrelay/segrelay/internal/playlist"
)

const (
	// joinInterval is the least time between two fetches of the source URL, and joinTimeout bounds each.
	joinInterval = time.Second
	joinTimeout  = 15 * time.Second
	// reportInterval is the least time between two equal reports.
	reportInterval = time.Minute
)

// Output is the HLS push ingest of one stream. It is safe for concurrent use.
type Output interface {
	// Upload stores data under path, which is relative to the stream.
	Upload(path string, data []byte) error
	ReportProblem(message string)
	// GetMaxFileSize returns the limit in bytes on a file other than a playlist.
	GetMaxFileSize() int64
}

// Options describe one pulled stream.
type Options struct {
	// Source is a result of ParseSource.
	Source *url.URL
	// AllowedHosts pass ValidateHost. URIs and redirects may lead only to them and to the host of Source.
	AllowedHosts []string
	// PublishedMSNs holds the origin's MSN of the last segment that an earlier process published, by local playlist path.
	PublishedMSNs map[string]uint64
}

// ParseSource parses the URL of a multivariant or media playlist. Its error omits text, which may hold credentials.
func ParseSource(text string) (*url.URL, error) {
	source, err := url.Parse(text)
	if err != nil || source.Hostname() == "" || source.Scheme != "http" && source.Scheme != "https" {
		return nil, errors.New("expected an http:// or https:// URL")
	}
	return source, nil
}

// ValidateHost checks an element of Options.AllowedHosts.
func ValidateHost(host string) error {
	if parsed, err := url.Parse("//" + host); err != nil || parsed.Host != host || parsed.Hostname() == "" || strings.Contains(host, "*") {
		return fmt.Errorf("expected HOST or HOST:PORT, got %.200q", host)
	}
	return nil
}

type puller struct {
	options Options
	output  Output
	client  *guard
	// needsJoin has capacity 1. A follower sends to it when its URL or the multivariant playlist may be outdated.
	needsJoin chan struct{}

	// Only Run uses these fields. followers is keyed by local path.
	followers map[string]*follower
	workers   sync.WaitGroup

	mu         sync.Mutex
	reportedAt map[string]time.Time // by message
}

// Run relays options.Source until ctx is done. It reports every failure to output and retries.
func Run(ctx context.Context, options Options, output Output) {
	runWithClient(ctx, options, output, newGuard(options.Source, options.AllowedHosts))
}

func runWithClient(ctx context.Context, options Options, output Output, client *guard) {
	p := &puller{
		options: options, output: output, client: client,
		needsJoin: make(chan struct{}, 1), followers: map[string]*follower{}, reportedAt: map[string]time.Time{},
	}
	defer p.client.transport.CloseIdleConnections()
	defer p.workers.Wait()
	for ctx.Err() == nil {
		err := p.joinSource(ctx)
		p.reportError(ctx, err)
		if sleep(ctx, joinInterval); err == nil {
			select {
			case <-p.needsJoin:
			case <-ctx.Done():
			}
		}
	}
}

func sleep(ctx context.Context, duration time.Duration) {
	select {
	case <-time.After(duration):
	case <-ctx.Done():
	}
}

// queryPattern matches the query of a URI that a parser's error quotes. It may hold a token.
var queryPattern = regexp.MustCompile(`\?[^\s"]*`)

// reportError reports err, unless it is nil or results from ctx.
func (p *puller) reportError(ctx context.Context, err error) {
	if err == nil || ctx.Err() != nil {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	maps.DeleteFunc(p.reportedAt, func(_ string, reportedAt time.Time) bool { return time.Since(reportedAt) >= reportInterval })
	if message := "pull: " + queryPattern.ReplaceAllString(err.Error(), ""); p.reportedAt[message].IsZero() {
		p.reportedAt[message] = time.Now()
		p.output.ReportProblem(message)
	}
}

// joinSource fetches the source URL, and makes the followers those of its media playlists.
func (p *puller) joinSource(ctx context.Context) error {
	fetched, err := p.client.fetch(ctx, location{url: p.options.Source.String()}, joinTimeout, hlspush.MaxPlaylistSize)
	if err != nil {
		return err
	}
	_, multivariant, err := playlist.Parse(fetched.body)
	urls := map[string]*url.URL{derivePlaylistPath(p.options.Source): p.options.Source}
	if multivariant != nil {
		urls = p.localizeMultivariant(ctx, multivariant, fetched.url)
		err = p.output.Upload("multivariant.m3u8", []byte(multivariant.String()))
	}
	if err != nil {
		return fmt.Errorf("%s: %w", redactURL(fetched.url), err)
	}
	for localPath, current := range p.followers {
		if urls[localPath] == nil {
			current.stop()
			delete(p.followers, localPath)
		}
	}
	for localPath, target := range urls {
		if current := p.followers[localPath]; current != nil {
			current.newestURL.Store(target)
			continue
		}
		followerContext, stop := context.WithCancel(ctx)
		started := &follower{puller: p, path: localPath, stop: stop}
		if msn, isResumed := p.options.PublishedMSNs[localPath]; isResumed {
			started.cursor = cursor{isResumed: true, nextMSN: msn}
		}
		started.newestURL.Store(target)
		p.followers[localPath] = started
		p.workers.Go(func() { started.run(followerContext) })
	}
	p.options.PublishedMSNs = nil
	return nil
}
