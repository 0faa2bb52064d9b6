package viewer

import (
	"bytes"
	"compress/gzip"
	"fmt"
	"io"
	"sync"
)

const (
	maxPlaylistSize = 8 << 20
	// playlistCacheSize bounds the text of the cached playlists, in bytes.
	playlistCacheSize = 2 << 20
)

// playlistCache parses each distinct media playlist once for all viewers.
type playlistCache struct {
	mu        sync.RWMutex
	playlists map[string]*playlist
	byteCount int
}

// parseBody returns the playlist in body, which it does not retain.
func (c *playlistCache) parseBody(body []byte, compressed bool) (*playlist, error) {
	c.mu.RLock()
	parsed := c.playlists[string(body)]
	c.mu.RUnlock()
	if parsed != nil {
		return parsed, nil
	}
	text := body
	if compressed {
		reader, err := gzip.NewReader(bytes.NewReader(body))
		if err == nil {
			text, err = io.ReadAll(io.LimitReader(reader, maxPlaylistSize))
		}
		if err != nil {
			return nil, fmt.Errorf("decompress playlist: %w", err)
		}
	}
	parsed, err := parsePlaylist(string(text))
	// A multivariant playlist usually holds a session token, so it never recurs.
	if err != nil || len(parsed.variants) > 0 {
		return parsed, err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.playlists == nil || c.byteCount > playlistCacheSize {
		c.playlists, c.byteCount = map[string]*playlist{}, 0
	}
	c.playlists[string(body)] = parsed
	c.byteCount += len(text)
	return parsed, nil
}

// playlistSink collects a response body in a reusable buffer.
type playlistSink struct{ body []byte }

func (s *playlistSink) Begin(int64) { s.body = s.body[:0] }

func (s *playlistSink) Consume(chunk []byte) error {
	if len(s.body)+len(chunk) > maxPlaylistSize {
		return fmt.Errorf("playlist exceeds %d bytes", maxPlaylistSize)
	}
	s.body = append(s.body, chunk...)
	return nil
}
