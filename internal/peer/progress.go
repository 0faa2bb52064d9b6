package peer

import (
	"io"
	"time"
)

// AnnounceProgress adds byteCount to Announcement.ProgressBytes.
func (s *Server) AnnounceProgress(byteCount int64) {
	s.progressBytes.Add(byteCount)
	s.Refresh()
}

// uploadReader announces the progress of a slow upload, so that an origin's children wait for it.
type uploadReader struct {
	io.ReadCloser
	server       *Server
	announcedAt  time.Time
	pendingBytes int64
}

func (r *uploadReader) Read(buffer []byte) (int, error) {
	count, err := r.ReadCloser.Read(buffer)
	if r.pendingBytes += int64(count); time.Since(r.announcedAt) >= ProgressInterval {
		r.server.AnnounceProgress(r.pendingBytes)
		r.announcedAt, r.pendingBytes = time.Now(), 0
	}
	return count, err
}
