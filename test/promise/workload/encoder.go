package workload

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing/iotest"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/segrelay/segrelay/test/promise/history"
)

// EncoderState is what an encoder does at its next ticks.
type EncoderState int32

const (
	// EncoderRunning uploads. After a stop it starts a new run, which reuses the
	// file names and numbers of the previous one.
	EncoderRunning EncoderState = iota
	// EncoderPaused uploads nothing and later continues the same run.
	EncoderPaused
	// EncoderTerminated ends the run with EXT-X-ENDLIST, as ffmpeg does on SIGTERM.
	EncoderTerminated
	// EncoderKilled ends the run within a round: each rendition's last segment is
	// complete, truncated or absent.
	EncoderKilled
)

func (s EncoderState) String() string {
	return [...]string{"running", "paused", "terminated", "killed"}[s]
}

// SetEncoderState changes the state of every encoder of the named publisher. A
// state must last one tick to take effect.
func (w *Workload) SetEncoderState(publisher string, state EncoderState) {
	for _, encoder := range w.encoders {
		if encoder.publisher.Name == publisher {
			encoder.state.Store(int32(state))
		}
	}
}

// encoderWindowLength is the number of segments in an encoder's playlist.
const encoderWindowLength = 5

// encoder pushes one stream to one publisher as ffmpeg does: chunked bodies, one
// connection per file, a playlist that races its newest segment, initialization
// sections and the multivariant playlist once per run, and no retries.
type encoder struct {
	workload  *Workload
	publisher Publisher
	stream    stream
	client    *http.Client
	random    *rand.Rand
	state     atomic.Int32
	uploads   sync.WaitGroup

	runNumber int
	// ticks holds the tick of each segment of the current run. It is nil between runs.
	ticks []int
}

func newEncoder(w *Workload, publisher Publisher, stream stream) *encoder {
	transport := w.newTransport()
	transport.DisableKeepAlives = true
	return &encoder{
		workload: w, publisher: publisher, stream: stream, random: w.newRandom(publisher.Name + stream.name),
		client: &http.Client{Transport: transport, Timeout: 15 * time.Second},
	}
}

// run uploads at every tick, beginning tickOffset ticks from now.
func (e *encoder) run(ctx context.Context, tickOffset int) {
	defer e.uploads.Wait()
	for tick := int(e.workload.recorder.Now()/history.SegmentDuration) + tickOffset; e.workload.sleepUntil(ctx, time.Duration(tick)*history.SegmentDuration); tick++ {
		state := EncoderState(e.state.Load())
		if state == EncoderPaused || e.ticks == nil && (state != EncoderRunning || !e.startRun(ctx)) {
			continue
		}
		e.ticks = append(e.ticks, tick)
		for _, rendition := range e.stream.renditions {
			e.uploadSegment(ctx, rendition, state)
		}
		if state != EncoderRunning {
			e.ticks = nil
		}
	}
}

// startRun uploads what an encoder sends once. It returns false if the publisher
// is unreachable, in which case ffmpeg would exit and be started again.
func (e *encoder) startRun(ctx context.Context) bool {
	e.runNumber++
	multivariant := "#EXTM3U\n#EXT-X-VERSION:7\n"
	for _, rendition := range e.stream.renditions {
		multivariant += fmt.Sprintf("#EXT-X-STREAM-INF:BANDWIDTH=%d\n%s/index.m3u8\n", e.getAverageSize(rendition)*8*13/10, rendition.name)
		if !e.stream.fragmented {
			continue
		}
		upload, body := e.generateUpload(rendition, -1, 800)
		upload.Initialization, upload.Start = true, e.workload.recorder.Now()
		upload.Accepted = e.put(ctx, rendition.name+"/init.mp4", bytes.NewReader(body))
		e.record(upload)
		if !upload.Accepted {
			return false
		}
	}
	return e.put(ctx, "master.m3u8", strings.NewReader(multivariant))
}

// uploadSegment starts the upload of the newest segment and its playlist.
func (e *encoder) uploadSegment(ctx context.Context, rendition rendition, state EncoderState) {
	index := len(e.ticks) - 1
	upload, body := e.generateUpload(rendition, index, e.getAverageSize(rendition)*(70+e.random.IntN(61))/100)
	upload.Tick = e.ticks[index]
	segmentPath, playlist := rendition.name+"/"+e.formatSegmentName(index), e.formatPlaylist(state == EncoderTerminated)
	segmentDelay, playlistDelay := drawDuration(e.random, 0, 10*time.Millisecond), drawDuration(e.random, 0, 15*time.Millisecond)
	if state == EncoderKilled {
		switch e.random.IntN(3) {
		case 0:
			return
		case 1:
			truncated := io.MultiReader(bytes.NewReader(body[:len(body)/2]), iotest.ErrReader(errors.New("encoder killed")))
			e.uploads.Go(func() { e.put(ctx, segmentPath, truncated) })
			return
		}
	}
	e.uploads.Go(func() {
		playlistAccepted := make(chan bool, 1)
		time.AfterFunc(playlistDelay, func() { playlistAccepted <- e.put(ctx, rendition.name+"/index.m3u8", strings.NewReader(playlist)) })
		time.Sleep(segmentDelay)
		upload.Start = e.workload.recorder.Now()
		segmentAccepted := e.put(ctx, segmentPath, bytes.NewReader(body))
		upload.Accepted = <-playlistAccepted && segmentAccepted
		e.record(upload)
	})
}

func (e *encoder) getAverageSize(rendition rendition) int {
	return int(float64(rendition.bitsPerSecond) / 8 * e.workload.options.BitrateScale)
}

// generateUpload returns a body of size bytes that no other upload shares.
func (e *encoder) generateUpload(rendition rendition, index, size int) (history.Upload, []byte) {
	upload := history.Upload{
		Track:     history.Track{Stream: e.stream.name, Rendition: rendition.name},
		Publisher: e.publisher.Name, Run: e.runNumber, Index: index,
	}
	body := make([]byte, size)
	rand.NewChaCha8(sha256.Sum256(fmt.Append(nil, e.workload.options.Seed, upload.Track, upload.Publisher, upload.Run, index))).Read(body)
	upload.Content = history.Content{Size: int64(size), Digest: xxhash.Sum64(body)}
	return upload, body
}

func (e *encoder) formatSegmentName(index int) string {
	if e.stream.fragmented {
		return fmt.Sprintf("segment%d.m4s", index)
	}
	return fmt.Sprintf("segment%d.ts", index)
}

func (e *encoder) formatPlaylist(isLast bool) string {
	var text strings.Builder
	firstIndex := max(0, len(e.ticks)-encoderWindowLength)
	fmt.Fprintf(&text, "#EXTM3U\n#EXT-X-VERSION:7\n#EXT-X-TARGETDURATION:1\n#EXT-X-MEDIA-SEQUENCE:%d\n", firstIndex)
	if e.stream.fragmented {
		text.WriteString("#EXT-X-MAP:URI=\"init.mp4\"\n")
	}
	for index := firstIndex; index < len(e.ticks); index++ {
		text.WriteString("#EXTINF:1.000000,\n")
		if e.stream.fragmented {
			capturedAt := e.workload.recorder.ToTime(time.Duration(e.ticks[index]-1) * history.SegmentDuration)
			fmt.Fprintf(&text, "#EXT-X-PROGRAM-DATE-TIME:%s\n", capturedAt.UTC().Format("2006-01-02T15:04:05.000-0700"))
		}
		text.WriteString(e.formatSegmentName(index) + "\n")
	}
	if isLast {
		text.WriteString("#EXT-X-ENDLIST\n")
	}
	return text.String()
}

// put uploads body with chunked framing and reports whether the status was 2xx.
func (e *encoder) put(ctx context.Context, path string, body io.Reader) bool {
	request, err := http.NewRequestWithContext(ctx, http.MethodPut, e.publisher.URL+"/ingest/"+e.stream.name+"/"+path, io.NopCloser(body))
	if err != nil {
		return false
	}
	setBearerToken(request, e.workload.options.IngestToken)
	reply, err := e.client.Do(request)
	if err != nil {
		return false
	}
	defer reply.Body.Close()
	if reply.StatusCode/100 != 2 {
		message, _ := io.ReadAll(io.LimitReader(reply.Body, 200))
		e.workload.recorder.AddIncident(e.publisher.Name, fmt.Sprintf("upload of %s/%s: status %d %s", e.stream.name, path, reply.StatusCode, message))
	}
	return reply.StatusCode/100 == 2
}

func (e *encoder) record(upload history.Upload) {
	e.workload.recorder.Update(func(h *history.History) { h.Uploads = append(h.Uploads, upload) })
}
