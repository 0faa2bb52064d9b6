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
	"sync"
	"time"

	"github.com/segrelay/segrelay/internal/tick"
)

const (
	reconnectDelay    = time.Second
	maxErrorBodyBytes = 512
)

// Options configures Push.
type Options struct {
	// IngestURL is the stream's fMP4 address on a publisher, for example http://127.0.0.1:8000/fmp4/demo.
	IngestURL string
	// Transport sends the uploads. The default is http.DefaultTransport.
	Transport http.RoundTripper
	// Logger reports failed uploads. The default is slog.Default().
	Logger *slog.Logger
}

// Push uploads the embedded clip in real time as endless fragmented MP4, with one request for each rendition.
// Like a live encoder, it reconnects after a failure and drops what was captured in between. It returns nil
// when ctx ends, and an error if options.IngestURL is invalid.
func Push(ctx context.Context, options Options) error {
	ingestURL, err := url.Parse(options.IngestURL)
	if err != nil || ingestURL.Host == "" || (ingestURL.Scheme != "http" && ingestURL.Scheme != "https") {
		return fmt.Errorf("invalid IngestURL %q: expected http(s)://HOST:PORT/fmp4/STREAM", options.IngestURL)
	}
	renditions, err := loadClip()
	if err != nil {
		return fmt.Errorf("load the demo clip: %w", err)
	}
	logger, client, startTime := cmp.Or(options.Logger, slog.Default()), &http.Client{Transport: options.Transport}, time.Now()
	var group sync.WaitGroup
	for _, rendition := range renditions {
		group.Go(func() {
			for lastMessage := ""; ctx.Err() == nil; tick.SleepUntil(ctx, time.Now().Add(reconnectDelay)) {
				err := rendition.uploadStream(ctx, client, ingestURL.JoinPath(rendition.name).String(), startTime)
				if ctx.Err() == nil && err.Error() != lastMessage {
					lastMessage = err.Error()
					logger.Warn("demo stream upload failed; reconnecting", "rendition", rendition.name, "error", err)
				}
			}
		})
	}
	group.Wait()
	return nil
}

// uploadStream sends one request, and returns the reason why it ended.
func (r clipRendition) uploadStream(ctx context.Context, client *http.Client, uploadURL string, startTime time.Time) error {
	reader, writer := io.Pipe()
	defer reader.Close()
	go func() { writer.CloseWithError(r.writeStream(ctx, writer, startTime)) }()
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, uploadURL, reader)
	if err != nil {
		return err
	}
	response, err := client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	message, _ := io.ReadAll(io.LimitReader(response.Body, maxErrorBodyBytes))
	return fmt.Errorf("status %d: %s", response.StatusCode, bytes.TrimSpace(message))
}

// writeStream writes each future fragment when its capture is complete. startTime is the capture time of fragment 0.
func (r clipRendition) writeStream(ctx context.Context, writer io.Writer, startTime time.Time) error {
	elapsed := time.Since(startTime)
	_, err := writer.Write(r.initialization)
	for number := int(elapsed.Seconds()) / clipSeconds * len(r.fragments); err == nil; number++ {
		body, start := r.buildFragment(number)
		if start+fragmentDuration < elapsed {
			continue
		}
		if !tick.SleepUntil(ctx, startTime.Add(start+fragmentDuration)) {
			return ctx.Err()
		}
		_, err = writer.Write(body)
	}
	return err
}
