// Package encoder pushes synthetic HLS streams whose segments carry their identity and a checksum.
package encoder

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// Options configures an Encoder. Only URL and Streams are required.
type Options struct {
	// URL is the prefix of the uploads, such as http://127.0.0.1:8439/ingest.
	// Files go to URL/{stream}/master.m3u8 and URL/{stream}/{rendition}/.
	URL     string
	Streams []string
	// Renditions defaults to ReferenceRenditions.
	Renditions []Rendition
	// BitrateScale multiplies every bitrate. The default is 1.
	BitrateScale float64
	// BitrateFraction is the initial value of SetBitrateFraction. The default is 1.
	BitrateFraction float64
	// SegmentDuration defaults to 1 s.
	SegmentDuration time.Duration
	// PartDuration, unless zero, replaces each segment's upload by those of equal parts of about this duration.
	PartDuration time.Duration
	// Drift makes the segments of each rendition longer than those of the one before it.
	Drift time.Duration
	// SeparateAudio adds an audio rendition of 128 kbit/s whose segments hold whole AAC frames.
	SeparateAudio bool
	// SizeVariation, from 0 to 1, varies each segment's size uniformly by up to
	// that fraction of the mean.
	SizeVariation float64
	// Jitter delays each round of uploads by a random time up to this value.
	Jitter time.Duration
	// InitialSegments is the number of segments uploaded at once at the start,
	// so that viewers, who need three, can join without waiting. The default is 1.
	InitialSegments int
	// Token is sent as a Bearer credential.
	Token string
	TLS   *tls.Config
	// Seed determines the sizes and the jitter.
	Seed uint64
	// OnUpload is called, possibly concurrently, before each upload of a segment or part.
	OnUpload func(info SegmentInfo, body []byte)
	// Logger receives failed uploads. Nil discards them.
	Logger *slog.Logger
	// DialContext, if not nil, replaces TCP.
	DialContext func(ctx context.Context, network, address string) (net.Conn, error)
}

// Stats counts uploaded files.
type Stats struct {
	// Segments counts the segments that the server accepted.
	Segments int64
	// Failures counts the uploads of any file that failed or were refused.
	Failures int64
}

// Encoder pushes synthetic streams with HLS push. Like a real encoder, it never
// retries a segment. Its methods are safe for concurrent use.
type Encoder struct {
	options Options
	client  *http.Client
	outageLog
	bitrateFraction atomic.Pointer[float64]
	segmentCount    atomic.Int64
	failureCount    atomic.Int64
	// isAccepted maps "STREAM/RENDITION" to whether any of its uploads was accepted together with its playlist.
	isAccepted sync.Map

	mu      sync.Mutex
	cancel  context.CancelFunc
	running sync.WaitGroup
	streams []*streamEncoder
}

// Start validates options and starts uploading in the background.
func Start(options Options) (*Encoder, error) {
	options.BitrateScale = cmp.Or(options.BitrateScale, 1)
	options.SegmentDuration = cmp.Or(options.SegmentDuration, time.Second)
	options.InitialSegments = cmp.Or(options.InitialSegments, 1)
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	if err := options.validate(); err != nil {
		return nil, err
	}
	options.Renditions = options.resolveRenditions()
	transport := &http.Transport{
		TLSClientConfig:     options.TLS,
		DialContext:         options.DialContext,
		MaxIdleConnsPerHost: len(options.Streams) * len(options.Renditions),
	}
	timeout := max(5*time.Second, 2*options.SegmentDuration)
	encoder := &Encoder{options: options, client: &http.Client{Transport: transport, Timeout: timeout}}
	encoder.SetBitrateFraction(cmp.Or(options.BitrateFraction, 1))
	encoder.startInstance(options.InitialSegments)
	return encoder, nil
}

func (o Options) validate() error {
	if parsed, err := url.Parse(o.URL); err != nil {
		return err
	} else if parsed.Scheme != "http" && parsed.Scheme != "https" || parsed.Host == "" {
		return fmt.Errorf("URL %q: expected http://HOST/PATH or https://HOST/PATH", parsed.Redacted())
	}
	switch {
	case len(o.Streams) == 0:
		return errors.New("no stream name: expected at least one")
	case !(o.BitrateScale > 0 && o.BitrateScale <= 100):
		return fmt.Errorf("bitrate scale %v: expected above 0 and at most 100", o.BitrateScale)
	case !(o.SizeVariation >= 0 && o.SizeVariation <= 1):
		return fmt.Errorf("size variation %v: expected 0 to 1", o.SizeVariation)
	case o.SegmentDuration < 10*time.Millisecond || o.SegmentDuration > time.Minute:
		return fmt.Errorf("segment duration %v: expected 10ms to 1m", o.SegmentDuration)
	case o.PartDuration != 0 && (o.PartDuration < max(10*time.Millisecond, o.SegmentDuration/100) || o.PartDuration > o.SegmentDuration):
		return fmt.Errorf("part duration %v: expected at least 10ms, and 1 to 100 parts in a segment of %v", o.PartDuration, o.SegmentDuration)
	case !(o.BitrateFraction >= 0 && o.BitrateFraction <= 1):
		return fmt.Errorf("bitrate fraction %v: expected 0 to 1", o.BitrateFraction)
	case o.Drift < 0 || o.Drift > o.SegmentDuration:
		return fmt.Errorf("drift %v: expected 0 to the segment duration of %v", o.Drift, o.SegmentDuration)
	case o.Jitter < 0:
		return fmt.Errorf("jitter %v: expected 0 or more", o.Jitter)
	case o.InitialSegments < 0:
		return fmt.Errorf("initial segments %d: expected 0 or more", o.InitialSegments)
	}
	return nil
}

// SetBitrateFraction makes later segments run at fraction of their declared bitrate.
func (e *Encoder) SetBitrateFraction(fraction float64) { e.bitrateFraction.Store(&fraction) }

// Restart acts as a new encoder process, also after Stop or End: it reuses the
// file names, numbers from 0 and uploads different bytes.
func (e *Encoder) Restart() {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.stopInstance()
	e.startInstance(1)
}

// Stop aborts the uploads without EXT-X-ENDLIST, as a crash does.
func (e *Encoder) Stop() {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.stopInstance()
}

// End stops the uploads and then sends every media playlist with EXT-X-ENDLIST.
func (e *Encoder) End() {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.stopInstance()
	for _, stream := range e.streams {
		stream.uploadEndList()
	}
	e.client.CloseIdleConnections()
}

// Stats returns the counters of all instances.
func (e *Encoder) Stats() Stats {
	return Stats{Segments: e.segmentCount.Load(), Failures: e.failureCount.Load()}
}

// ListRefusedRenditions returns "STREAM/RENDITION" for each rendition whose uploads have all failed, in sorted order.
func (e *Encoder) ListRefusedRenditions() (names []string) {
	for name, isAccepted := range e.isAccepted.Range {
		if !isAccepted.(bool) {
			names = append(names, name.(string))
		}
	}
	slices.Sort(names)
	return names
}

// startInstance starts every stream. Their segment boundaries are spread evenly
// over one segment duration, as those of independent encoders are.
func (e *Encoder) startInstance(initialSegments int) {
	ctx, cancel := context.WithCancel(context.Background())
	e.cancel, e.streams = cancel, nil
	instance, now := rand.Uint64(), time.Now()
	for index, name := range e.options.Streams {
		stream := newStreamEncoder(e, name, instance, rand.New(rand.NewPCG(e.options.Seed, uint64(index))))
		e.streams = append(e.streams, stream)
		phase := e.options.SegmentDuration * time.Duration(index) / time.Duration(len(e.options.Streams))
		e.running.Go(func() { stream.run(ctx, now.Add(phase), initialSegments) })
	}
}

func (e *Encoder) stopInstance() {
	e.cancel()
	e.running.Wait()
	e.client.CloseIdleConnections()
}
