package workload

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"iter"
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
	// EncoderSlow needs slowEncoderFactor times real time, and catches up afterwards.
	EncoderSlow
	// EncoderWithoutVariants loses the uploads of every video rendition but the lowest.
	EncoderWithoutVariants
	// EncoderWithoutAudio loses the uploads of the audio rendition.
	EncoderWithoutAudio
	// EncoderOversized doubles the size of its whole segments. It does not affect parts or frames.
	EncoderOversized
)

const slowEncoderFactor = 1.7

func (s EncoderState) endsRun() bool { return s == EncoderTerminated || s == EncoderKilled }

func (s EncoderState) String() string {
	return [...]string{"running", "paused", "terminated", "killed", "slow", history.DetailWithoutVariants, history.DetailWithoutAudio, "oversized"}[s]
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

// encoder pushes one stream to one publisher as ffmpeg does: chunked bodies, one
// connection per file, a playlist that races its newest segment, initialization
// sections and the multivariant playlist once per run, and no retries.
type encoder struct {
	workload  *Workload
	publisher Publisher
	stream    stream
	// baseURL is that of the publisher, or of the server from which it pulls.
	baseURL string
	client  *http.Client
	random  *rand.Rand
	state   atomic.Int32
	uploads sync.WaitGroup
	// acceptedParts maps a part's history.Content to whether its upload got a 2xx status.
	acceptedParts sync.Map

	runNumber int
	// timeline is nil between runs.
	timeline *timeline
}

func newEncoder(w *Workload, publisher Publisher, stream stream) *encoder {
	transport := w.newTransport()
	transport.DisableKeepAlives = true
	baseURL := publisher.URL
	if stream.ingest == IngestPull {
		baseURL = "http://" + publisher.PullAddress
	}
	return &encoder{
		workload: w, publisher: publisher, stream: stream, baseURL: baseURL, random: w.newRandom(publisher.Name + stream.name),
		client: &http.Client{Transport: transport, Timeout: 15 * time.Second},
	}
}

// iterateTicks waits for each tick and yields it, from tickOffset ticks from now until ctx ends.
func (e *encoder) iterateTicks(ctx context.Context, tickOffset int) iter.Seq[time.Duration] {
	return func(yield func(time.Duration) bool) {
		now := e.workload.recorder.Now().Truncate(history.TickDuration) + time.Duration(tickOffset)*history.TickDuration
		for e.workload.sleepUntil(ctx, now) && yield(now) {
			now += history.TickDuration
		}
	}
}

// sendFiles schedules, at every tick, the uploads that are due before the next one.
func (e *encoder) sendFiles(ctx context.Context, tickOffset int) {
	defer e.uploads.Wait()
	// A rendition's parts are uploaded in order. Each channel closes when its rendition's last tick is done.
	partUploads := map[int]chan struct{}{}
	for now := range e.iterateTicks(ctx, tickOffset) {
		state := EncoderState(e.state.Load())
		if e.timeline == nil {
			if state != EncoderRunning || !e.startRun(ctx) {
				continue
			}
			e.timeline = newTimeline(now)
		}
		if e.timeline.advanceTo(now, state); state == EncoderPaused {
			continue
		}
		for index, rendition := range e.stream.listRenditions() {
			batches := e.timeline.cutBatches(rendition, e.stream.countParts(rendition))
			isLost := state == EncoderWithoutAudio && rendition == audioRendition ||
				state == EncoderWithoutVariants && index > 0 && index < len(e.stream.variants)
			if isLost {
				continue
			}
			runNumber, random := e.runNumber, rand.New(rand.NewPCG(e.random.Uint64(), 0))
			upload, previous, finished := e.uploadBatch, partUploads[index], make(chan struct{})
			if e.stream.countParts(rendition) > 1 {
				upload, partUploads[index] = e.uploadPart, finished
			}
			e.uploads.Go(func() {
				defer close(finished)
				if previous != nil {
					<-previous
				}
				for _, batch := range batches {
					if e.workload.sleepUntil(ctx, batch.dueAt) {
						upload(ctx, rendition, runNumber, batch, state, random)
					}
				}
			})
		}
		if state.endsRun() {
			e.timeline = nil
		}
	}
}

// startRun uploads what an encoder sends once. It returns false if the publisher
// is unreachable, in which case ffmpeg would exit and be started again.
func (e *encoder) startRun(ctx context.Context) bool {
	e.runNumber++
	for _, rendition := range e.stream.listRenditions() {
		if !e.stream.hasInitializationSection(rendition) {
			continue
		}
		upload, body := e.generateUpload(rendition, e.runNumber, -1, 800)
		upload.Initialization, upload.Start = true, e.workload.recorder.Now()
		upload.Accepted = e.put(ctx, rendition.name+"/init.mp4", bytes.NewReader(body))
		e.record(upload)
		if !upload.Accepted {
			return false
		}
	}
	return e.put(ctx, "master.m3u8", strings.NewReader(e.stream.formatMultivariantPlaylist(e.workload.options.BitrateScale)))
}

// uploadBatch uploads the new segments of batch in order. The playlist races the last one,
// unless the stream is pulled: a server must not list a file that it lacks.
func (e *encoder) uploadBatch(ctx context.Context, rendition rendition, runNumber int, batch batch, state EncoderState, random *rand.Rand) {
	playlist := e.stream.formatMediaPlaylist(rendition, batch.listed, batch.isLast && state == EncoderTerminated, e.workload.recorder.ToTime(0))
	uploadPlaylist := sync.OnceValue(func() bool { return e.put(ctx, rendition.name+"/index.m3u8", strings.NewReader(playlist)) })
	var uploads []history.Upload
	for index := batch.firstNewIndex; index < len(batch.listed); index++ {
		segment := batch.listed[index]
		size := e.drawSize(rendition, segment, random)
		if state == EncoderOversized {
			size *= 2
		}
		upload, body := e.generateUpload(rendition, runNumber, index, size)
		upload.Path, upload.Captured, upload.MediaTime = rendition.name+"/"+e.stream.formatSegmentName(rendition, index), segment.captured, segment.summed
		if upload.HasDate = e.stream.fragmented; upload.HasDate {
			upload.MediaTime = segment.captured
		}
		if batch.isLast && state == EncoderKilled && index == batch.firstNewIndex && e.abortUpload(ctx, upload.Path, body, random) {
			return
		}
		if index == len(batch.listed)-1 && e.stream.ingest != IngestPull {
			time.AfterFunc(drawDuration(random, 0, 15*time.Millisecond), func() { uploadPlaylist() })
			time.Sleep(drawDuration(random, 0, 10*time.Millisecond))
		}
		upload.Start = e.workload.recorder.Now()
		upload.Accepted = e.put(ctx, upload.Path, bytes.NewReader(body))
		uploads = append(uploads, upload)
	}
	isListed := uploadPlaylist()
	for _, upload := range uploads {
		upload.Accepted = upload.Accepted && isListed
		e.record(upload)
	}
}

// abortUpload omits the upload of body, or sends half of it to path, each in one case
// of three. It reports whether it did either.
func (e *encoder) abortUpload(ctx context.Context, path string, body []byte, random *rand.Rand) bool {
	outcome := random.IntN(3)
	if outcome == 1 {
		e.put(ctx, path, io.MultiReader(bytes.NewReader(body[:len(body)/2]), iotest.ErrReader(errors.New("encoder killed"))))
	}
	return outcome < 2
}

// drawSize returns 70 to 130% of the average size of segment in rendition.
func (e *encoder) drawSize(rendition rendition, segment segment, random *rand.Rand) int {
	const minimumSize = 16 // keeps pseudorandom bodies distinct
	averageSize := float64(rendition.bitsPerSecond) / 8 * e.workload.options.BitrateScale * segment.getDuration().Seconds()
	return max(minimumSize, int(averageSize)*(70+random.IntN(61))/100)
}

func describeContent(body []byte) history.Content {
	return history.Content{Size: int64(len(body)), Digest: xxhash.Sum64(body)}
}

// generateUpload returns a body of size bytes that no other upload shares.
func (e *encoder) generateUpload(rendition rendition, runNumber, index, size int) (history.Upload, []byte) {
	upload := history.Upload{
		Track:     history.Track{Stream: e.stream.name, Rendition: rendition.name},
		Publisher: e.publisher.Name, Run: runNumber, Index: index,
	}
	body := make([]byte, size)
	rand.NewChaCha8(sha256.Sum256(fmt.Append(nil, e.workload.options.Seed, upload.Track, upload.Publisher, upload.Run, index))).Read(body)
	upload.Content = describeContent(body)
	return upload, body
}

// put uploads body with chunked framing and reports whether the status was 2xx.
func (e *encoder) put(ctx context.Context, path string, body io.Reader) bool {
	request, err := http.NewRequestWithContext(ctx, http.MethodPut, e.baseURL+"/ingest/"+e.stream.name+"/"+path, io.NopCloser(body))
	if err != nil {
		return false
	}
	setBearerToken(request, e.workload.options.IngestToken)
	reply, err := e.client.Do(request)
	if err != nil {
		return false
	}
	defer reply.Body.Close()
	if reply.StatusCode/100 != 2 && (reply.StatusCode != http.StatusInsufficientStorage || !e.workload.isBudgetExhausted.Load()) {
		message, _ := io.ReadAll(io.LimitReader(reply.Body, 200))
		e.workload.recorder.AddIncident(e.publisher.Name, fmt.Sprintf("upload of %s/%s: status %d %s", e.stream.name, path, reply.StatusCode, message))
	}
	return reply.StatusCode/100 == 2
}

func (e *encoder) record(upload history.Upload) {
	upload.End, upload.IsUnacknowledged = e.workload.recorder.Now(), e.stream.ingest == IngestPull
	e.workload.recorder.Update(func(h *history.History) { h.Uploads = append(h.Uploads, upload) })
}
