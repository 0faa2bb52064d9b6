// Package demo supplies live streams for trying segrelay: an embedded clip that
// is pushed in an endless loop, and an ffmpeg command for a real encoder.
package demo

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/url"
	"time"
)

const (
	// backlogSegmentCount segments are pushed at once on start, because players
	// need three listed segments before they play.
	backlogSegmentCount = 3
	listedSegmentCount  = 5
	uploadTimeout       = 2 * time.Second
	maxErrorBodyBytes   = 512
)

// Options configures Push.
type Options struct {
	// IngestURL is the stream's directory on a publisher, for example
	// http://127.0.0.1:8000/ingest/demo.
	IngestURL string
	// Transport sends the uploads. The default is http.DefaultTransport.
	Transport http.RoundTripper
	// Logger reports when uploads start failing and when they succeed again.
	// The default is slog.Default().
	Logger *slog.Logger
}

// Push uploads the embedded clip in real time as an endless HLS stream with
// continuous timestamps and program date-times. Like a live encoder, it drops
// the segments that the publisher does not accept and continues. It returns nil
// when ctx ends, and an error if options.IngestURL is invalid.
func Push(ctx context.Context, options Options) error {
	ingestURL, err := url.Parse(options.IngestURL)
	if err != nil || ingestURL.Host == "" || (ingestURL.Scheme != "http" && ingestURL.Scheme != "https") {
		return fmt.Errorf("invalid IngestURL %q: expected http(s)://HOST:PORT/ingest/STREAM", options.IngestURL)
	}
	source, err := loadClip()
	if err != nil {
		return fmt.Errorf("load the demo clip: %w", err)
	}
	logger := cmp.Or(options.Logger, slog.Default())
	stream := &liveStream{
		clip:      source,
		ingestURL: ingestURL,
		client:    &http.Client{Transport: options.Transport, Timeout: uploadTimeout},
	}

	start := time.Now().Add(-backlogSegmentCount * segmentDuration)
	wasFailing := false
	for number := uint64(0); ; number++ {
		// After an upload timeout, skip to the newest complete segment so that
		// the stream's delay does not accumulate.
		if completeCount := uint64(time.Since(start) / segmentDuration); completeCount > number+backlogSegmentCount+1 {
			number = completeCount - 1
			stream.listed = nil
		}
		captureStart := start.Add(time.Duration(number) * segmentDuration)
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(time.Until(captureStart.Add(segmentDuration))):
		}
		// The schedule is monotonic. The date-time is derived from the current
		// wall clock, so it stays correct after a system suspend.
		now := time.Now()
		err := stream.uploadSegment(ctx, listedSegment{number, now.Add(-now.Sub(captureStart))})
		switch {
		case ctx.Err() != nil:
			return nil
		case err != nil && !wasFailing:
			logger.Warn("demo stream upload failed; continuing with the next segment", "error", err)
		case err == nil && wasFailing:
			logger.Info("demo stream upload recovered", "segment", number)
		}
		wasFailing = err != nil
	}
}

// listedSegment is one entry of the media playlists.
type listedSegment struct {
	number          uint64
	programDateTime time.Time
}

// liveStream is the upload state of one Push call.
type liveStream struct {
	clip      *clip
	ingestURL *url.URL
	client    *http.Client
	// listed is the sliding window, with consecutive numbers. It is empty at the
	// start and after a failure, when the publisher may lack earlier uploads.
	listed []listedSegment
}

// uploadSegment uploads next and the media playlist in every rendition, preceded
// by the multivariant playlist and initialization sections if s.listed is empty.
func (s *liveStream) uploadSegment(ctx context.Context, next listedSegment) error {
	previous := s.listed
	s.listed = nil
	if len(previous) == 0 {
		if err := s.uploadHeaders(ctx); err != nil {
			return err
		}
	}
	listed := append(previous[max(0, len(previous)-listedSegmentCount+1):], next)
	playlist := renderMediaPlaylist(listed)
	for _, rendition := range s.clip.renditions {
		body, err := rendition.buildSegment(next.number)
		if err != nil {
			return err
		}
		if err := s.uploadFile(ctx, body, rendition.name, formatSegmentName(next.number)); err != nil {
			return err
		}
		if err := s.uploadFile(ctx, playlist, rendition.name, mediaPlaylistName); err != nil {
			return err
		}
	}
	s.listed = listed
	return nil
}

func (s *liveStream) uploadHeaders(ctx context.Context) error {
	if err := s.uploadFile(ctx, s.clip.multivariant, multivariantName); err != nil {
		return err
	}
	for _, rendition := range s.clip.renditions {
		if err := s.uploadFile(ctx, rendition.initialization, rendition.name, initializationName); err != nil {
			return err
		}
	}
	return nil
}

func (s *liveStream) uploadFile(ctx context.Context, body []byte, pathElements ...string) error {
	fileURL := s.ingestURL.JoinPath(pathElements...)
	request, err := http.NewRequestWithContext(ctx, http.MethodPut, fileURL.String(), bytes.NewReader(body))
	if err != nil {
		return err
	}
	response, err := s.client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	message, _ := io.ReadAll(io.LimitReader(response.Body, maxErrorBodyBytes))
	if response.StatusCode >= http.StatusMultipleChoices {
		return fmt.Errorf("upload %s: status %d: %s", fileURL.Path, response.StatusCode, bytes.TrimSpace(message))
	}
	return nil
}

func formatSegmentName(number uint64) string { return fmt.Sprintf("%d.m4s", number) }

func renderMediaPlaylist(listed []listedSegment) []byte {
	playlist := fmt.Appendf(nil, "#EXTM3U\n#EXT-X-VERSION:6\n#EXT-X-TARGETDURATION:%.0f\n#EXT-X-MEDIA-SEQUENCE:%d\n"+
		"#EXT-X-INDEPENDENT-SEGMENTS\n#EXT-X-MAP:URI=%q\n", segmentDuration.Seconds(), listed[0].number, initializationName)
	for _, entry := range listed {
		playlist = fmt.Appendf(playlist, "#EXT-X-PROGRAM-DATE-TIME:%s\n#EXTINF:%.3f,\n%s\n",
			entry.programDateTime.UTC().Format("2006-01-02T15:04:05.000Z"), segmentDuration.Seconds(), formatSegmentName(entry.number))
	}
	return playlist
}
