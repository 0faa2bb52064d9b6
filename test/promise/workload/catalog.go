package workload

import (
	"net/url"
	"sync"

	"github.com/segrelay/segrelay/test/promise/history"
	"github.com/segrelay/segrelay/test/promise/hls"
)

// catalog is what the clients have learned so far. Audits use it to request
// segments that the audited node does not list.
type catalog struct {
	recorder *history.Recorder
	// packagedContents holds, as keys, the history.Content of each recorded history.PackagedFile.
	packagedContents sync.Map

	mu        sync.Mutex
	playlists map[playlistKey]parsedPlaylist
	entries   map[history.Track]map[uint64]hls.Entry
	newestMSN map[history.Track]uint64
	savedMSN  map[history.Track]uint64
	// probeURLs holds each probe's media playlist URL, with its session token.
	probeURLs map[probeKey]*url.URL
}

type playlistKey struct {
	history.Track
	history.Content
}

type parsedPlaylist struct {
	index int
	// media is nil if the playlist is malformed.
	media *hls.Media
}

type probeKey struct {
	node  string
	track history.Track
}

func newCatalog(recorder *history.Recorder) *catalog {
	return &catalog{
		recorder:  recorder,
		playlists: map[playlistKey]parsedPlaylist{},
		entries:   map[history.Track]map[uint64]hls.Entry{},
		newestMSN: map[history.Track]uint64{},
		savedMSN:  map[history.Track]uint64{},
		probeURLs: map[probeKey]*url.URL{},
	}
}

// addPlaylist records and parses body once per key.
func (c *catalog) addPlaylist(key playlistKey, body []byte) parsedPlaylist {
	c.mu.Lock()
	defer c.mu.Unlock()
	parsed, found := c.playlists[key]
	if found {
		return parsed
	}
	text := string(body)
	c.recorder.Update(func(h *history.History) {
		parsed.index = len(h.Playlists)
		h.Playlists = append(h.Playlists, text)
	})
	parsed.media, _ = hls.ParseMedia(text) // Package validate reports the error.
	c.playlists[key] = parsed
	if parsed.media != nil {
		if c.entries[key.Track] == nil {
			c.entries[key.Track] = map[uint64]hls.Entry{}
		}
		for _, entry := range parsed.media.Entries {
			// Audits request the first entry of an MSN. Package validate decides whether it may be superseded.
			if _, found := c.entries[key.Track][entry.MSN]; !found {
				c.entries[key.Track][entry.MSN] = entry
			}
		}
		c.newestMSN[key.Track] = max(c.newestMSN[key.Track], parsed.media.LastMSN())
	}
	return parsed
}

func (c *catalog) markSaved(track history.Track, msn uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.savedMSN[track] = max(c.savedMSN[track], msn)
}

// listSavedEntries returns the saved media segments in the window, oldest first.
func (c *catalog) listSavedEntries(track history.Track) []hls.Entry {
	c.mu.Lock()
	defer c.mu.Unlock()
	var saved []hls.Entry
	newest := c.newestMSN[track]
	for msn := newest - min(newest, history.WindowLength-1); msn <= min(newest, c.savedMSN[track]); msn++ {
		if entry, found := c.entries[track][msn]; found && !entry.Gap {
			saved = append(saved, entry)
		}
	}
	return saved
}

func (c *catalog) setProbeURL(key probeKey, playlistURL *url.URL) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.probeURLs[key] = playlistURL
}

func (c *catalog) getProbeURL(key probeKey) *url.URL {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.probeURLs[key]
}
