// Package hlspull relays an existing HLS origin. It fetches each new segment once, binds the section and the keys that are known
// to be its own, and passes it to package hlspush as a Segment.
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
	"github.com/segrelay/segrelay/internal/segment"
)

const (
	// joinInterval is the least time between two fetches of the source URL, and joinTimeout bounds each.
	joinInterval = time.Second
	joinTimeout  = 15 * time.Second
	// A multivariant playlist is fetched again after ladderPollInterval, or after omissionPollInterval while it omits a playlist that it had.
	ladderPollInterval, omissionPollInterval = 30 * time.Second, time.Second
	// reportInterval is the least time between two equal reports.
	reportInterval = time.Minute
)

// Output is the HLS ingest of one stream. It is safe for concurrent use.
type Output interface {
	// DescribeLadder applies multivariant, whose URIs are the paths for AppendSegments.
	DescribeLadder(multivariant *playlist.Multivariant) error
	// AppendSegments is hlspush.Adapter.AppendSegments.
	AppendSegments(path, runID string, described hlspush.Playlist, segments []hlspush.Segment) error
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
	// PublishedRecords holds the last record that an earlier process published, by local playlist path.
	PublishedRecords map[string]*segment.Record
	// IsKnownStream is true if the stream had media before this process started. Without PublishedRecords, a source
	// that exists at the start is then relayed only once it lists another segment.
	IsKnownStream bool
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
	liveness  sourceLiveness

	// Only Run uses these fields. followers is keyed by local path.
	followers map[string]*follower
	ladder    ladder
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
		isMultivariant, err := p.joinSource(ctx)
		p.reportError(ctx, err)
		if sleep(ctx, joinInterval); err == nil {
			var pollTimer <-chan time.Time
			if len(p.ladder.omitted) > 0 {
				pollTimer = time.After(omissionPollInterval)
			} else if isMultivariant {
				pollTimer = time.After(ladderPollInterval)
			}
			select {
			case <-pollTimer:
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

// fetchSource returns the media playlists of the source URL, and what is carried of its multivariant playlist if it is one.
func (p *puller) fetchSource(ctx context.Context) (multivariant *playlist.Multivariant, playlists []*listedPlaylist, err error) {
	fetched, err := p.client.fetch(ctx, location{url: p.options.Source.String()}, joinTimeout, hlspush.MaxPlaylistSize)
	if err != nil {
		return nil, nil, err
	}
	if _, multivariant, err = playlist.Parse(fetched.body); err != nil {
		return nil, nil, fmt.Errorf("%s: %w", redactURL(fetched.url), err)
	} else if multivariant == nil {
		return nil, []*listedPlaylist{{url: p.options.Source}}, nil
	}
	multivariant.Items, playlists = p.selectItems(ctx, multivariant, fetched.url)
	return multivariant, playlists, nil
}

// joinSource fetches the source URL, and makes the followers those of its media playlists.
func (p *puller) joinSource(ctx context.Context) (isMultivariant bool, err error) {
	multivariant, playlists, err := p.fetchSource(ctx)
	var otherSession []*listedPlaylist
	if multivariant != nil && p.ladder.listed == nil {
		// A URL that is valid only once fails here, and the first response then stands.
		if second, secondPlaylists, err := p.fetchSource(ctx); err == nil {
			multivariant, playlists, otherSession = second, secondPlaylists, playlists
		}
	}
	if err != nil {
		return false, err
	}
	if p.ladder.assignPaths(playlists, otherSession); multivariant != nil {
		if err := p.output.DescribeLadder(localizeMultivariant(*multivariant, playlists)); err != nil {
			return false, fmt.Errorf("%s: %w", redactURL(p.options.Source), err)
		}
	}
	p.updateFollowers(ctx)
	return multivariant != nil, nil
}

// updateFollowers starts or resumes a follower for each listed playlist. That of an omitted one pauses, and keeps its position.
func (p *puller) updateFollowers(ctx context.Context) {
	urls := map[string]*url.URL{}
	for _, listed := range p.ladder.listed {
		urls[listed.localPath] = listed.url
	}
	for localPath, current := range p.followers {
		if current.isOmitted.Store(urls[localPath] == nil); urls[localPath] == nil && !p.ladder.hasOmitted(localPath) {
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
		if published, isResumed := p.options.PublishedRecords[localPath]; isResumed {
			started.cursor, started.published = cursor{isResumed: true, nextMSN: published.Source.Number}, published.Source
			started.resources.restoreRecord(published)
		} else {
			started.mustProveLiveness = p.options.IsKnownStream && len(p.options.PublishedRecords) == 0
		}
		started.newestURL.Store(target)
		p.followers[localPath] = started
		p.workers.Go(func() { started.run(followerContext) })
	}
	p.options.PublishedRecords, p.options.IsKnownStream = nil, false
}
