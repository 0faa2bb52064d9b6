package workload

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/segrelay/segrelay/test/promise/history"
)

const (
	// framesPerPart corresponds to the default part_duration of 200 ms.
	framesPerPart = 6
	// minimumFrameInterval limits an encoder that catches up to about five times real time.
	minimumFrameInterval = 2 * time.Millisecond
	// frameQueueLength holds a minute of frames while a publisher does not read.
	frameQueueLength = 60 * (history.FramesPerSegment + history.AudioFramesPerSegment)
)

// Each NAL unit starts with a valid header, and continues with pseudorandom bytes.
var (
	pictureParametersPrefix = []byte{0x68, 0xcb, 0x83, 0xcb, 0x20}
	keyframePrefix          = []byte{0x65, 0x88, 0x84}
	predictedFramePrefix    = []byte{0x41, 0x9a, 0x38}
)

// frameOutput is one rendition's connection in one run. Closing queue ends it.
type frameOutput struct {
	rendition         rendition
	pictureParameters []byte
	queue             chan frame
	// needsKeyframe is true after lost pictures, which the publisher cannot tell from a lower frame rate.
	needsKeyframe bool
	hasFailed     atomic.Bool
}

// sendFrames replaces sendFiles for RTMP, SRT and streamed fMP4. Each variant has a connection with video and audio.
// Like ffmpeg under a supervisor, the encoder starts a new run when one of them fails.
func (e *encoder) sendFrames(ctx context.Context, tickOffset int) {
	var outputs []*frameOutput
	endRun := func() {
		for _, output := range outputs {
			close(output.queue)
		}
		outputs, e.timeline = nil, nil
	}
	defer e.uploads.Wait()
	defer endRun()
	for now := range e.iterateTicks(ctx, tickOffset) {
		state := EncoderState(e.state.Load())
		if slices.ContainsFunc(outputs, func(output *frameOutput) bool { return output.hasFailed.Load() }) {
			endRun()
			continue
		}
		if e.timeline == nil {
			if isPast := e.workload.recorder.Now() > now+history.TickDuration; state != EncoderRunning || isPast {
				continue
			}
			if outputs = e.openOutputs(ctx); len(outputs) < len(e.stream.variants) {
				endRun()
				continue
			}
			e.timeline = newTimeline(now + history.TickDuration)
		}
		if !state.endsRun() {
			e.queueFrames(outputs, now, state, now+history.TickDuration)
			continue
		}
		e.queueFrames(outputs, now, EncoderRunning, now+drawDuration(e.random, 0, history.TickDuration*2/3))
		endRun()
	}
}

// openOutputs starts a run. It returns fewer outputs than variants if a connection fails.
func (e *encoder) openOutputs(ctx context.Context) []*frameOutput {
	e.runNumber++
	var outputs []*frameOutput
	for _, rendition := range e.stream.variants {
		upload, body := e.generateUpload(rendition, e.runNumber, -1, 8)
		output := &frameOutput{rendition: rendition, pictureParameters: buildUnit(pictureParametersPrefix, body), queue: make(chan frame, frameQueueLength)}
		upload.Content, upload.Initialization, upload.Start = describeContent(output.pictureParameters), true, e.workload.recorder.Now()
		e.record(upload)
		connection, err := e.openConnection(ctx, e.stream.name+"/"+rendition.name, output.pictureParameters)
		if err != nil {
			break
		}
		e.uploads.Go(func() { e.writeFrames(ctx, output, connection) })
		outputs = append(outputs, output)
	}
	return outputs
}

// buildUnit returns prefix and body, changed to contain no zero byte and so no start code.
func buildUnit(prefix, body []byte) []byte {
	for index := range body {
		body[index] |= 0x10
	}
	return slices.Concat(prefix, body)
}

// queueFrames advances to the tick now, and queues the frames that are due before end.
func (e *encoder) queueFrames(outputs []*frameOutput, now time.Duration, state EncoderState, end time.Duration) {
	if e.timeline.advanceTo(now, state); state == EncoderPaused {
		return
	}
	audioBatches := e.timeline.cutBatches(audioRendition, history.AudioFramesPerSegment)
	if state == EncoderWithoutAudio {
		audioBatches = nil
	}
	for index, output := range outputs {
		var frames []frame
		for _, batch := range e.timeline.cutBatches(output.rendition, history.FramesPerSegment) {
			frames = append(frames, e.generateFrame(output, batch, false))
		}
		for _, batch := range audioBatches {
			frames = append(frames, e.generateFrame(output, batch, true))
		}
		slices.SortStableFunc(frames, func(a, b frame) int { return cmp.Compare(a.SentAt, b.SentAt) })
		for _, frame := range frames {
			isLost := state == EncoderWithoutVariants && index > 0
			if !frame.IsAudio {
				isLost = isLost || output.needsKeyframe && frame.Number%history.FramesPerSegment != 0
				output.needsKeyframe = isLost
			}
			if frame.SentAt <= end && !isLost {
				output.queue <- frame
			}
		}
	}
}

// generateFrame returns the newest piece of batch as a frame. SentAt is when it is due.
func (e *encoder) generateFrame(output *frameOutput, batch batch, isAudio bool) frame {
	number := len(batch.listed) - 1
	// Even indexes seed the video and odd ones the audio.
	bodyIndex, size, prefix := 2*number, e.drawSize(output.rendition, batch.listed[number], e.random), predictedFramePrefix
	var units [][]byte
	if isAudio {
		bodyIndex, size, prefix = 2*number+1, e.drawSize(audioRendition, batch.listed[number], e.random), nil
	} else if number%history.FramesPerSegment == 0 {
		units, prefix = [][]byte{sequenceParameters, output.pictureParameters}, keyframePrefix
	}
	upload, body := e.generateUpload(output.rendition, e.runNumber, bodyIndex, size)
	unit := buildUnit(prefix, body)
	return frame{units: append(units, unit), Frame: history.Frame{
		Track: upload.Track, Digest: xxhash.Sum64(unit), Publisher: upload.Publisher, Run: upload.Run, Number: number, IsAudio: isAudio,
		Captured: batch.listed[number].captured, SentAt: batch.dueAt,
	}}
}

// writeFrames sends each frame of output when it is due, until the queue is closed.
func (e *encoder) writeFrames(ctx context.Context, output *frameOutput, connection *frameConnection) {
	defer connection.close()
	defer context.AfterFunc(ctx, connection.close)()
	var writtenAt time.Duration
	var pictures []frame
	for f := range output.queue {
		if output.hasFailed.Load() || !e.workload.sleepUntil(ctx, max(f.SentAt, writtenAt+minimumFrameInterval)) {
			continue
		}
		// Counting from the schedule keeps a late timer from slowing the encoder.
		writtenAt = max(writtenAt+minimumFrameInterval, e.workload.recorder.Now()-history.SegmentDuration/10)
		f.SentAt = e.workload.recorder.Now()
		e.workload.recorder.Update(func(h *history.History) { h.Frames = append(h.Frames, f.Frame) })
		if connection.writeFrame(f) != nil {
			output.hasFailed.Store(true)
		} else if !f.IsAudio {
			pictures = append(pictures[max(0, len(pictures)-history.FramesPerSegment):], f)
			e.workload.recorder.Update(func(h *history.History) {
				h.Uploads = appendFrameUpload(h.Uploads, pictures, history.FramesPerSegment)
				h.Parts = appendFrameUpload(h.Parts, pictures, framesPerPart)
			})
		}
	}
}

// appendFrameUpload appends to uploads the segment or part of frameCount frames that the
// last of pictures completes, if any. Its delay counts from that last frame.
func appendFrameUpload(uploads []history.Upload, pictures []frame, frameCount int) []history.Upload {
	pictures = pictures[max(0, len(pictures)-frameCount):]
	first, last := pictures[0], pictures[len(pictures)-1]
	if first.Number%frameCount != 0 || last.Number-first.Number != frameCount-1 {
		return uploads
	}
	upload := history.Upload{
		Track: first.Track, Content: history.Content{Digest: first.Digest}, Publisher: first.Publisher, Run: first.Run,
		Index: first.Number / history.FramesPerSegment, Captured: history.Interval{Start: first.Captured.Start, End: last.Captured.End},
		Start: last.SentAt, End: last.SentAt, Accepted: true, IsUnacknowledged: true,
	}
	for _, picture := range pictures {
		upload.Size += int64(len(picture.units[len(picture.units)-1]))
	}
	return append(uploads, upload)
}
