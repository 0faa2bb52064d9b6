package workload

import (
	"net/url"
	"sync"
)

// pathways holds the edge that a session's video, audio and subtitles play from. Like
// a player, it knows the listed edges and each playlist's last redirect, and builds no URL.
type pathways struct {
	listed variants

	mu sync.Mutex
	// hostIndex selects one of a rendition's listed URLs, modulo their count.
	hostIndex int
	redirects map[string]*url.URL
}

func newPathways(listed variants) *pathways {
	return &pathways{listed: listed, redirects: map[string]*url.URL{}}
}

// getURL returns the media playlist URL in use for rendition.
func (p *pathways) getURL(rendition string) *url.URL {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.getURLLocked(rendition)
}

func (p *pathways) getURLLocked(rendition string) *url.URL {
	if target := p.redirects[rendition]; target != nil {
		return target
	}
	return p.listed[rendition][p.hostIndex%len(p.listed[rendition])]
}

func (p *pathways) setRedirect(rendition string, target *url.URL) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.redirects[rendition] = target
}

// failOver moves the session to the next listed edge other than the host of failedURL,
// unless rendition has already left that host.
func (p *pathways) failOver(rendition string, failedURL *url.URL) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for range p.listed[rendition] {
		if p.getURLLocked(rendition).Host == failedURL.Host {
			clear(p.redirects)
			p.hostIndex++
		}
	}
}
