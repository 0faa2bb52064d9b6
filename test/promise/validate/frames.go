package validate

import (
	"maps"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/segrelay/segrelay/test/promise/history"
)

// timestampTolerance covers RTMP's rounding of two timestamps to milliseconds.
const timestampTolerance = 2 * time.Millisecond

// silenceDigest is that of the only frame that a publisher may generate: an AAC channel pair without spectral data.
var silenceDigest = xxhash.Sum64String("\x20\x00\x00\x00\x00\x00\x0e")

const audioFrameDuration = history.AudioSegmentDuration / history.AudioFramesPerSegment

// packagedFrame is a frame that an encoder sent, as a publisher packaged it.
type packagedFrame struct {
	*history.Frame
	// played is its range on the timeline of the fMP4 file.
	played history.Interval
	isSync bool
}

// packagedFrames holds the frames of a segment or part, in the file's order.
type packagedFrames struct {
	video, audio []packagedFrame
	// silence holds the range of each silent frame that the publisher generated.
	silence []history.Interval
}

// indexPackagedFiles gives each file that consists only of one run's frames an upload,
// so that the rules for pushed files apply to it. The rule uploaded-bytes reports any other file.
func (x *index) indexPackagedFiles() {
	x.framesByUpload, x.isEmpty = map[*history.Upload]*packagedFrames{}, map[history.Content]bool{}
	framesByDigest, timescales := map[uint64]*history.Frame{}, map[int]uint32{}
	for i, frame := range x.Frames {
		framesByDigest[frame.Digest] = &x.Frames[i]
	}
	for _, file := range x.PackagedFiles {
		if section := x.uploadsByContent[file.PictureParameters]; section != nil {
			x.uploadsByContent[file.Content] = section
			maps.Copy(timescales, file.Timescales)
		}
	}
	for _, file := range x.PackagedFiles {
		x.isEmpty[file.Content] = file.IsEmpty || hasOnlySilence(file)
		if frames := resolveFrames(file, framesByDigest, timescales); frames != nil {
			upload := frames.buildUpload(file.Content)
			x.uploadsByContent[file.Content], x.partsByContent[file.Content], x.framesByUpload[upload] = upload, upload, frames
		}
	}
}

// hasOnlySilence reports whether file has samples, and the publisher generated all of them.
func hasOnlySilence(file history.PackagedFile) bool {
	samples := slices.Concat(slices.Collect(maps.Values(file.Tracks))...)
	return len(samples) > 0 && !slices.ContainsFunc(samples, func(sample history.Sample) bool { return sample.Digest != silenceDigest })
}

// resolveFrames returns nil unless file has an encoder's samples, and all but silence are frames of one rendition and run.
func resolveFrames(file history.PackagedFile, framesByDigest map[uint64]*history.Frame, timescales map[int]uint32) *packagedFrames {
	var frames *packagedFrames
	var first *history.Frame
	var silence []history.Interval
	for trackID, samples := range file.Tracks {
		toDuration := func(ticks uint64) time.Duration {
			return time.Duration(float64(ticks) / float64(timescales[trackID]) * float64(time.Second))
		}
		for _, sample := range samples {
			frame, played := framesByDigest[sample.Digest], history.Interval{Start: toDuration(sample.DecodeTime), End: toDuration(sample.DecodeTime + sample.Duration)}
			if sample.Digest == silenceDigest {
				silence = append(silence, played)
				continue
			}
			if frames == nil {
				frames, first = &packagedFrames{}, frame
			}
			if frame == nil || frame.Track != first.Track || frame.Publisher != first.Publisher || frame.Run != first.Run {
				return nil
			}
			packaged := packagedFrame{frame, played, sample.IsSync}
			if frame.IsAudio {
				frames.audio = append(frames.audio, packaged)
			} else {
				frames.video = append(frames.video, packaged)
			}
		}
	}
	if frames != nil {
		frames.silence = silence
	}
	return frames
}

func (f *packagedFrames) buildUpload(content history.Content) *history.Upload {
	frames := f.video
	if len(frames) == 0 {
		frames = f.audio
	}
	first, last := frames[0], frames[len(frames)-1]
	_, skipped := f.findPreroll()
	return &history.Upload{
		Track: first.Track, Content: content, Publisher: first.Publisher, Run: first.Run, Index: int(first.GetTimestamp() / history.TickDuration),
		PartCount: 1, IsPrefix: (last.Number+1)%history.FramesPerSegment != 0, Start: last.SentAt, End: last.SentAt,
		Captured:  history.Interval{Start: first.Captured.Start + skipped, End: last.Captured.End},
		MediaTime: history.Interval{Start: first.GetTimestamp() + skipped, End: first.GetTimestamp() + skipped + last.played.End - first.played.Start},
	}
}

// hasDuration reports whether seconds is the duration of upload. A last picture that is frozen because its
// successors are missing may outlast its file. A run's last file may continue with audio alone.
func (x *index) hasDuration(upload *history.Upload, seconds float64) bool {
	shortest := upload.MediaTime.End - upload.MediaTime.Start
	longest := shortest
	switch frames := x.framesByUpload[upload]; {
	case frames == nil:
	case len(frames.video) == 0:
		if shortest, longest = shortest-audioFrameDuration, longest+audioFrameDuration; x.isFiller(upload) {
			longest = history.SegmentDuration * 3 / 2 // The rule true-timeline checks the exact duration.
		}
	default:
		last := frames.video[len(frames.video)-1].played
		shortest -= max(0, last.End-last.Start-history.TickDuration/history.FramesPerSegment)
		if len(frames.audio) > 0 && x.hasIngestFault(upload.Stream, upload.End-history.TickDuration, upload.End+history.TickDuration) {
			longest += max(0, frames.audio[len(frames.audio)-1].played.End-last.End)
		}
	}
	return (shortest-durationTolerance).Seconds() < seconds && seconds < (longest+durationTolerance).Seconds()
}

// markReceivedFrames sets isReceived for each keyframe interval that an encoder sent and whose pictures all reached a client.
func (x *index) markReceivedFrames() {
	type intervalKey struct {
		history.Track
		publisher  string
		run, index int
	}
	frameCounts := map[intervalKey]int{}
	for upload, frames := range x.framesByUpload {
		for _, frame := range frames.video {
			if x.isReceived[upload] {
				frameCounts[intervalKey{frame.Track, frame.Publisher, frame.Run, frame.Number / history.FramesPerSegment}]++
			}
		}
	}
	for i, upload := range x.Uploads {
		if frameCounts[intervalKey{upload.Track, upload.Publisher, upload.Run, upload.Index}] >= history.FramesPerSegment {
			x.isReceived[&x.Uploads[i]] = true
		}
	}
}

// validateFrames checks the frames within and across the segments that a publisher cut.
func validateFrames(x *index, result *Result) {
	type sequenceKey struct {
		stream   string
		sequence uint64
	}
	references := map[sequenceKey]packagedFrame{}
	for _, track := range x.listTracks() {
		validateTimeline(x, result, track)
		var previous *publication
		for _, found := range x.listSurvivingPublications(track) {
			frames := x.framesByUpload[found.upload]
			if frames == nil {
				continue
			}
			prerollCount := 0
			if previous == nil || previous.entry.DiscontinuitySequence != found.entry.DiscontinuitySequence {
				prerollCount, _ = frames.findPreroll()
			}
			for _, frame := range slices.Concat(frames.video[prerollCount:], frames.audio) {
				key := sequenceKey{track.Stream, found.entry.DiscontinuitySequence}
				if _, isKnown := references[key]; !isKnown {
					references[key] = frame
				}
				skew := frame.played.Start - references[key].played.Start - (frame.GetTimestamp() - references[key].GetTimestamp())
				result.require("frame-times", skew.Abs() <= timestampTolerance, found.listing.End,
					"%s MSN %d moves frame %+v by %v against frame %+v of the same discontinuity sequence", track, found.entry.MSN, frame.Frame, skew, references[key].Frame)
			}
			validateSilence(x, result, found)
			var predecessor *history.Upload
			if previous != nil && previous.entry.MSN+1 == found.entry.MSN && previous.entry.DiscontinuitySequence == found.entry.DiscontinuitySequence {
				predecessor = previous.upload
			}
			validateFrameOrder(x, result, predecessor, found.upload, found.listing)
			if previous != nil && previous.entry.MSN+1 == found.entry.MSN && predecessor == nil && len(frames.video) > 0 {
				result.require("decodable", frames.video[0].isSync, found.listing.End, "%s MSN %d follows a discontinuity without a keyframe", track, found.entry.MSN)
			}
			previous = found
		}
	}
}

// validateSilence checks that each silent frame of found takes the exact place of an audio frame that the encoder did not
// send. Only a fault of the publisher, during which SRT drops packets, lets it replace one that was sent.
func validateSilence(x *index, result *Result, found *publication) {
	frames, stream, at := x.framesByUpload[found.upload], found.upload.Stream, found.listing.End
	if len(frames.silence) == 0 {
		return
	}
	references := slices.Concat(frames.audio, frames.video)
	reference, start := references[len(references)-1], found.upload.Start-ingestMargin // The first pictures may be compressed.
	mayLoseFrames := x.hasFault(start, at, func(fault history.Fault) bool {
		return x.isIngestFault(fault, stream) && fault.Kind != history.FaultEncoder
	})
	for _, played := range frames.silence {
		timestamp := played.Start - reference.played.Start + reference.GetTimestamp()
		replaced := history.Frame{IsAudio: true, Number: int((timestamp + audioFrameDuration/2) / audioFrameDuration)}
		wasSent := slices.ContainsFunc(x.Frames, func(frame history.Frame) bool {
			return frame.IsAudio && frame.Number == replaced.Number && frame.Track == reference.Track && frame.Publisher == reference.Publisher && frame.Run == reference.Run
		})
		isOnTime := (timestamp-replaced.GetTimestamp()).Abs() <= timestampTolerance && (played.End-played.Start-audioFrameDuration).Abs() <= timestampTolerance
		result.require("true-silence", isOnTime && x.hasIngestFault(stream, start, at) && (!wasSent || mayLoseFrames), at,
			"%v has silence at %v, in the place of audio frame %d (sent: %v)", uploadName{found.upload}, timestamp, replaced.Number, wasSent)
	}
}

// validateFrameOrder checks the frames of upload, a segment or part that listing listed. predecessor,
// unless nil, is played immediately before it. It does nothing for a file that the encoder cut.
func validateFrameOrder(x *index, result *Result, predecessor, upload *history.Upload, listing *history.Exchange) {
	frames, earlier := x.framesByUpload[upload], x.framesByUpload[predecessor]
	if frames == nil {
		return
	}
	if earlier == nil {
		earlier = &packagedFrames{}
	}
	at := listing.End
	mayLoseFrames := x.hasIngestFault(upload.Stream, upload.Start-ingestMargin, at)
	for _, pair := range [][2][]packagedFrame{{earlier.video, frames.video}, {earlier.audio, frames.audio}} {
		var previous *packagedFrame
		if len(pair[0]) > 0 {
			previous = &pair[0][len(pair[0])-1]
		}
		for _, frame := range pair[1] {
			isKeyframe := frame.IsAudio || frame.Number%history.FramesPerSegment == 0
			isConsecutive := previous == nil || frame.Number == previous.Number+1
			const message = "%v has frame %+v (sync sample: %v) after frame %+v"
			arguments := []any{uploadName{upload}, frame.Frame, frame.isSync, nil}
			if previous != nil {
				arguments[3] = previous.Frame
				result.require("frame-order", isConsecutive || mayLoseFrames && frame.Number > previous.Number, at, message, arguments...)
			}
			result.require("decodable", frame.isSync == isKeyframe && (isConsecutive || isKeyframe), at, message, arguments...)
			previous = &frame
		}
	}
}
