package encoder

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/segrelay/segrelay/internal/tick"
)

// encoderWindowSize is the number of segments in an uploaded media playlist,
// which is ffmpeg's default.
const encoderWindowSize = 5

// streamEncoder uploads one stream for one encoder instance.
type streamEncoder struct {
	encoder  *Encoder
	options  *Options
	name     string
	instance uint64
	random   *rand.Rand
	// segmentCount is the number of completed rounds, and so the next number.
	segmentCount uint64
	// multivariantSent is cleared by any failure, since the server may have restarted.
	multivariantSent atomic.Bool
}

func newStreamEncoder(encoder *Encoder, name string, instance uint64, random *rand.Rand) *streamEncoder {
	return &streamEncoder{encoder: encoder, options: &encoder.options, name: name, instance: instance, random: random}
}

// run uploads initialSegments rounds at boundary and then one per segment
// duration, until ctx is cancelled.
func (s *streamEncoder) run(ctx context.Context, boundary time.Time, initialSegments int) {
	for {
		payloads := s.generatePayloads()
		jitter := time.Duration(s.random.Float64() * float64(s.options.Jitter))
		if !tick.SleepUntil(ctx, boundary.Add(jitter)) {
			return
		}
		if !s.encoder.paused.Load() {
			s.uploadRound(ctx, payloads)
			if s.segmentCount < uint64(initialSegments) {
				continue
			}
		}
		// The next payloads are generated between two bursts, so that this CPU
		// time does not compete with the delivery that is being measured.
		boundary = boundary.Add(s.options.SegmentDuration)
		tick.SleepUntil(ctx, boundary.Add(-s.options.SegmentDuration/10))
	}
}

func (s *streamEncoder) computeBandwidth(rendition Rendition) int {
	return max(1, int(math.Round(float64(rendition.BitsPerSecond)*s.options.BitrateScale)))
}

func (s *streamEncoder) generatePayloads() []unsealedSegment {
	// One factor applies to all renditions, as the complexity of a scene does.
	factor := 1 + s.options.SizeVariation*(2*s.random.Float64()-1)
	var payloads []unsealedSegment
	for _, rendition := range s.options.Renditions {
		size := float64(s.computeBandwidth(rendition)) / 8 * s.options.SegmentDuration.Seconds() * factor
		payloads = append(payloads, generatePayload(int(size), rand.Uint64()))
	}
	return payloads
}

// uploadRound uploads the next segment of every rendition in parallel.
func (s *streamEncoder) uploadRound(ctx context.Context, payloads []unsealedSegment) {
	if !s.multivariantSent.Load() {
		s.multivariantSent.Store(s.uploadFile(ctx, "master.m3u8", s.renderMultivariantPlaylist()))
	}
	number := s.segmentCount
	s.segmentCount++
	var uploads sync.WaitGroup
	for index, rendition := range s.options.Renditions {
		uploads.Go(func() {
			info := SegmentInfo{
				Stream: s.name, Rendition: rendition.Name, Bandwidth: s.computeBandwidth(rendition),
				Instance: s.instance, Number: number, UploadStart: time.Now().UTC(),
			}
			body, err := payloads[index].seal(info)
			if err != nil {
				s.recordFailure(rendition.Name, err)
				return
			}
			if s.options.OnUpload != nil {
				s.options.OnUpload(info, body)
			}
			if s.uploadFile(ctx, fmt.Sprintf("%s/segment%d.ts", rendition.Name, number), body) {
				s.encoder.segmentCount.Add(1)
			}
			s.uploadFile(ctx, rendition.Name+"/index.m3u8", s.renderMediaPlaylist())
		})
	}
	uploads.Wait()
}

func (s *streamEncoder) uploadEndList() {
	for _, rendition := range s.options.Renditions {
		s.uploadFile(context.Background(), rendition.Name+"/index.m3u8", append(s.renderMediaPlaylist(), "#EXT-X-ENDLIST\n"...))
	}
}

func (s *streamEncoder) renderMultivariantPlaylist() []byte {
	text := []byte("#EXTM3U\n#EXT-X-VERSION:3\n")
	for _, rendition := range s.options.Renditions {
		text = fmt.Appendf(text, "#EXT-X-STREAM-INF:BANDWIDTH=%d\n%s/index.m3u8\n", s.computeBandwidth(rendition), rendition.Name)
	}
	return text
}

func (s *streamEncoder) renderMediaPlaylist() []byte {
	first := s.segmentCount - min(s.segmentCount, encoderWindowSize)
	seconds := s.options.SegmentDuration.Seconds()
	text := fmt.Appendf(nil, "#EXTM3U\n#EXT-X-VERSION:3\n#EXT-X-TARGETDURATION:%.0f\n#EXT-X-MEDIA-SEQUENCE:%d\n",
		max(1, math.Round(seconds)), first)
	for number := first; number < s.segmentCount; number++ {
		text = fmt.Appendf(text, "#EXTINF:%.6f,\nsegment%d.ts\n", seconds, number)
	}
	return text
}

// uploadFile reports whether the server accepted body at path.
func (s *streamEncoder) uploadFile(ctx context.Context, path string, body []byte) bool {
	err := s.sendPut(ctx, path, body)
	if err != nil && ctx.Err() == nil {
		s.recordFailure(path, err)
	}
	return err == nil
}

func (s *streamEncoder) sendPut(ctx context.Context, path string, body []byte) error {
	address := strings.TrimSuffix(s.options.URL, "/") + "/" + url.PathEscape(s.name) + "/" + path
	request, err := http.NewRequestWithContext(ctx, http.MethodPut, address, bytes.NewReader(body))
	if err != nil {
		return err
	}
	if s.options.Token != "" {
		request.Header.Set("Authorization", "Bearer "+s.options.Token)
	}
	response, err := s.encoder.client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	message, err := io.ReadAll(io.LimitReader(response.Body, 1024))
	if response.StatusCode/100 != 2 {
		return fmt.Errorf("status %d: %s", response.StatusCode, bytes.TrimSpace(message))
	}
	return err
}

func (s *streamEncoder) recordFailure(path string, err error) {
	s.encoder.failureCount.Add(1)
	s.multivariantSent.Store(false)
	s.options.Logger.Warn("upload failed", "stream", s.name, "path", path, "error", err)
}
