package encoder

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/segrelay/segrelay/internal/tick"
)

// streamEncoder uploads one stream for one encoder instance.
type streamEncoder struct {
	encoder  *Encoder
	options  *Options
	name     string
	instance uint64
	random   *rand.Rand
	// uploadCounts counts the segments or parts of each of options.Renditions.
	uploadCounts []uint64
	// partsPerSegment is 0 without parts.
	partsPerSegment uint64
	// multivariantSent is cleared by any failure, since the server may have restarted.
	multivariantSent atomic.Bool
}

func newStreamEncoder(encoder *Encoder, name string, instance uint64, random *rand.Rand) *streamEncoder {
	return &streamEncoder{
		encoder: encoder, options: &encoder.options, name: name, instance: instance, random: random,
		uploadCounts: make([]uint64, len(encoder.options.Renditions)), partsPerSegment: uint64(encoder.options.CountPartsPerSegment()),
	}
}

// run uploads initialSegments segment durations of media at startTime, and then each segment when
// its media is complete, until ctx is cancelled. A round is the segments that end together.
func (s *streamEncoder) run(ctx context.Context, startTime time.Time, initialSegments int) {
	mediaOrigin, isPaused := startTime.Add(-time.Duration(initialSegments)*s.options.SegmentDuration), false
	tick.SleepUntil(ctx, startTime)
	for {
		roundEnd := s.getNextEnd(0)
		for index := range s.uploadCounts {
			roundEnd = min(roundEnd, s.getNextEnd(index))
		}
		// The payloads are generated between two bursts, so that this CPU
		// time does not compete with the delivery that is being measured.
		tick.SleepUntil(ctx, mediaOrigin.Add(roundEnd-s.options.SegmentDuration/time.Duration(10*s.countUploadsPerSegment())))
		payloads := s.generatePayloads(roundEnd)
		jitter := time.Duration(s.random.Float64() * float64(s.options.Jitter))
		if !tick.SleepUntil(ctx, mediaOrigin.Add(roundEnd+jitter)) {
			return
		}
		if isPaused = s.encoder.checkPause(isPaused); isPaused {
			mediaOrigin = mediaOrigin.Add(s.options.SegmentDuration)
		} else {
			s.uploadRound(ctx, payloads)
		}
	}
}

func (s *streamEncoder) countUploadsPerSegment() uint64 { return max(s.partsPerSegment, 1) }

// getNextEnd returns the media time at which the next segment or part of rendition number index ends.
func (s *streamEncoder) getNextEnd(index int) time.Duration {
	return time.Duration(s.uploadCounts[index]+1) * s.options.Renditions[index].SegmentDuration / time.Duration(s.countUploadsPerSegment())
}

// generatePayloads returns the segments that end at roundEnd, by rendition index.
func (s *streamEncoder) generatePayloads(roundEnd time.Duration) map[int]unsealedSegment {
	// One factor applies to all renditions, as the complexity of a scene does.
	factor := *s.encoder.bitrateFraction.Load() * (1 + s.options.SizeVariation*(2*s.random.Float64()-1))
	payloads := map[int]unsealedSegment{}
	for index, rendition := range s.options.Renditions {
		if s.getNextEnd(index) == roundEnd {
			size := float64(rendition.BitsPerSecond) / 8 * rendition.SegmentDuration.Seconds() * factor / float64(s.countUploadsPerSegment())
			payloads[index] = generatePayload(int(size), rand.Uint64())
		}
	}
	return payloads
}

// uploadRound uploads payloads in parallel.
func (s *streamEncoder) uploadRound(ctx context.Context, payloads map[int]unsealedSegment) {
	if !s.multivariantSent.Load() {
		s.multivariantSent.Store(s.uploadFile(ctx, "master.m3u8", renderMultivariantPlaylist(s.options.Renditions)))
	}
	var uploads sync.WaitGroup
	for index, payload := range payloads {
		position := s.uploadCounts[index]
		s.uploadCounts[index]++
		uploads.Go(func() { s.uploadSegment(ctx, s.options.Renditions[index], position, payload) })
	}
	uploads.Wait()
}

// uploadSegment uploads a segment or part and then the media playlist that lists it.
func (s *streamEncoder) uploadSegment(ctx context.Context, rendition Rendition, position uint64, payload unsealedSegment) {
	number, partIndex := position/s.countUploadsPerSegment(), position%s.countUploadsPerSegment()
	info := SegmentInfo{
		Stream: s.name, Rendition: rendition.Name, Bandwidth: computeBandwidth(rendition, s.options.Renditions),
		Instance: s.instance, Number: number, UploadStart: time.Now().UTC(),
	}
	fileName := fmt.Sprintf("segment%d.ts", number)
	if s.partsPerSegment > 0 {
		fileName, info.Part, info.PartSize = formatPartName(number, partIndex), int(partIndex), len(payload.body)
	}
	body, err := payload.seal(info)
	if err != nil {
		s.recordFailure(rendition.Name, err)
		return
	}
	if s.options.OnUpload != nil {
		s.options.OnUpload(info, body)
	}
	isAccepted := s.uploadFile(ctx, rendition.Name+"/"+fileName, body)
	if isAccepted && partIndex+1 == s.countUploadsPerSegment() {
		s.encoder.segmentCount.Add(1)
	}
	if s.uploadFile(ctx, rendition.Name+"/index.m3u8", rendition.renderMediaPlaylist(position+1, s.partsPerSegment)) && isAccepted {
		s.encoder.isAccepted.Store(s.name+"/"+rendition.Name, true)
	} else if ctx.Err() == nil {
		s.encoder.isAccepted.LoadOrStore(s.name+"/"+rendition.Name, false)
	}
}

func (s *streamEncoder) uploadEndList() {
	for index, rendition := range s.options.Renditions {
		s.uploadFile(context.Background(), rendition.Name+"/index.m3u8", append(rendition.renderMediaPlaylist(s.uploadCounts[index], s.partsPerSegment), "#EXT-X-ENDLIST\n"...))
	}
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
