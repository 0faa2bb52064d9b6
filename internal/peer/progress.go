package peer

import (
	"io"
	"net/http"
	"time"
)

// AnnounceProgress adds byteCount to Announcement.ProgressBytes.
func (s *Server) AnnounceProgress(byteCount int64) {
	s.progressBytes.Add(byteCount)
	s.Refresh()
}

// SetFailoverMargin sets Announcement.FailoverMargin.
func (s *Server) SetFailoverMargin(margin time.Duration) { s.failoverMargin.Store(int64(margin)) }

// AnnounceUploads wraps handler so that the progress of a slow request body is announced, and an origin's children wait for it.
func (s *Server) AnnounceUploads(handler http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		r.Body = &uploadReader{ReadCloser: r.Body, server: s, announcedAt: time.Now()}
		handler(w, r)
	}
}

type uploadReader struct {
	io.ReadCloser
	server      *Server
	announcedAt time.Time
}

func (r *uploadReader) Read(buffer []byte) (int, error) {
	count, err := r.ReadCloser.Read(buffer)
	// The bytes of a short upload count too, because children derive the link's speed from the sum.
	if r.server.progressBytes.Add(int64(count)); time.Since(r.announcedAt) >= ProgressInterval {
		r.server.Refresh()
		r.announcedAt = time.Now()
	}
	return count, err
}

// SetOriginContact sets Announcement.LacksOrigin, and Announcement.ConfirmsOrigin to the negation of isUnconfirmed.
func (s *Server) SetOriginContact(lacksOrigin, isUnconfirmed bool) {
	lackedOrigin, wasUnconfirmed := s.lacksOrigin.Swap(lacksOrigin), s.isOriginUnconfirmed.Swap(isUnconfirmed)
	if lackedOrigin != lacksOrigin || wasUnconfirmed != isUnconfirmed {
		s.Refresh()
	}
}

// SetCoversUpperTier sets Announcement.CoversUpperTier.
func (s *Server) SetCoversUpperTier(covers bool) {
	if s.coversUpperTier.Swap(covers) != covers {
		s.Refresh()
	}
}
