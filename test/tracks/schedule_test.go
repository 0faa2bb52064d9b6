package tracks

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4"
	mp4codecs "github.com/bluenviron/mediacommon/v2/pkg/formats/mp4/codecs"
)

const (
	scheduleSeconds = 12
	framesPerSecond = 25
)

// clip is one encoded track of scheduleSeconds. Video has a keyframe every second.
type clip struct {
	described *fmp4.InitTrack
	fourCC    string
	// config is the payload of an RTMP sequence header.
	config []byte
	frames []publishedFrame
}

func (c *clip) isVideo() bool { return c.described.Codec.IsVideo() }

// library holds the clips that schedules draw from. The video of one list has the same reordering delay.
type library struct{ video, reorderedVideo, audio []*clip }

func encodeLibrary(t *testing.T) (encoded library) {
	encodeTrack := func(fourCC, source, options string) *clip {
		file := runFFmpeg(t, nil, fmt.Sprintf("-f lavfi -i %s -t %d -threads 1 %s -f mp4 -movflags delay_moov+default_base_moof+skip_trailer -frag_duration 1000000", source, scheduleSeconds, options))
		created := &clip{fourCC: fourCC}
		var frames []storedFrame
		created.described, frames = readTrack(t, file, options[3] == 'v')
		for index, frame := range frames {
			isKeyframe := !created.isVideo() || index%framesPerSecond == 0
			created.frames = append(created.frames, publishedFrame{storedFrame: frame, identity: string(frame.payload), isKeyframe: isKeyframe})
		}
		if codec, isAAC := created.described.Codec.(*mp4codecs.MPEG4Audio); isAAC {
			created.config, _ = codec.Config.Marshal()
		} else if created.isVideo() {
			box := file[bytes.Index(file, []byte(fourCC[:3]+"C"))-4:]
			created.config = box[8:binary.BigEndian.Uint32(box)]
			checksums := decodeFrames(t, file, "v:0")
			for index, frame := range frames {
				created.frames[index].identity = checksums[(frame.pts-frames[0].pts)/frame.duration]
			}
		}
		return created
	}
	const x264 = "-c:v libx264 -preset ultrafast -g 25 "
	formatPicture := func(size string) string {
		return fmt.Sprintf("testsrc2=s=%s:r=%d,noise=alls=9:allf=t", size, framesPerSecond)
	}
	encoded.video = []*clip{
		encodeTrack("avc1", formatPicture("96x64"), x264), encodeTrack("avc1", formatPicture("64x48"), x264+"-coder cabac"),
		encodeTrack("hvc1", formatPicture("96x64"), "-c:v libx265 -preset ultrafast -tag:v hvc1 -x265-params log-level=none:pools=1:info=0:keyint=25:scenecut=0:bframes=0:open-gop=0"),
	}
	encoded.reorderedVideo = []*clip{encodeTrack("avc1", formatPicture("96x64"), x264+"-bf 2"), encodeTrack("avc1", formatPicture("80x48"), x264+"-bf 2")}
	encoded.audio = []*clip{
		encodeTrack("mp4a", "anoisesrc=r=48000:seed=1", "-c:a aac -aac_coder fast -ac 2"), encodeTrack("mp4a", "anoisesrc=r=44100:seed=2", "-c:a aac -aac_coder fast"),
		encodeTrack("ac-3", "anoisesrc=r=48000:seed=3", "-c:a ac3 -ac 2 -b:a 96k"), encodeTrack("ec-3", "anoisesrc=r=48000:seed=4", "-c:a eac3 -ac 6 -b:a 192k"),
	}
	return encoded
}

// sentFrame is a frame of a schedule. The encoder adds timestampOffset to its timestamps.
type sentFrame struct {
	publishedFrame
	clip                    *clip
	trackIndex              int
	sentAt, timestampOffset time.Duration
	isCorrupt               bool
	// isOptional is true if an event of the frame's own track may cost it.
	isOptional bool
	// hasUnknownEnd is true for a picture that fills its last transport packet and has no direct successor on its PID.
	// Nothing shows that it is complete, so it may be late or reported.
	hasUnknownEnd bool
}

// schedule is what one connection sends. Its video tracks come first.
type schedule struct {
	tracks     [][]sentFrame
	videoCount int
	// renumberedAt is when the tracks get other PIDs or IDs.
	renumberedAt time.Duration
	// stoppedCount is the number of tracks that stop for good.
	stoppedCount int
	events       []string
}

// drawSchedule gives each track up to two events. One track continues throughout, so the connection has one timeline.
func drawSchedule(random *rand.Rand, clips library) schedule {
	plan := schedule{videoCount: 1 + random.IntN(2), renumberedAt: time.Hour}
	trackCount, videoClips := plan.videoCount+1+random.IntN(2), [][]*clip{clips.video, clips.reorderedVideo}[random.IntN(2)]
	steadyIndex, audioDelay := random.IntN(trackCount), []time.Duration{0, 300 * time.Millisecond, -100 * time.Millisecond}[random.IntN(3)]
	if trackCount == 2 && random.IntN(2) == 0 {
		plan.renumberedAt = time.Duration(3+random.IntN(6)) * time.Second
	}
	for index := range trackCount {
		editor := trackEditor{random: random, plan: &plan, index: index, choices: clips.audio, delay: audioDelay}
		if index < plan.videoCount {
			editor.choices, editor.delay = videoClips, 0
		}
		editor.appendClip(0)
		if random.IntN(2) == 0 {
			editor.changeFormat()
		}
		if index != steadyIndex {
			events := []func(){editor.pause, editor.pause, editor.stop, editor.corrupt, editor.jump, editor.varyRate}
			events[random.IntN(len(events))]()
		}
		if isMultiplexed := index == plan.videoCount && trackCount == index+1; isMultiplexed {
			editor.allowFormatLoss()
		}
		plan.tracks = append(plan.tracks, editor.frames)
	}
	return plan
}

// trackEditor applies events to the frames of one track.
type trackEditor struct {
	random  *rand.Rand
	plan    *schedule
	index   int
	choices []*clip
	delay   time.Duration
	frames  []sentFrame
}

func (e *trackEditor) isVideo() bool { return e.index < e.plan.videoCount }

func (e *trackEditor) drawTime(earliest, latest time.Duration) time.Duration {
	return earliest + time.Duration(e.random.Int64N(int64(latest-earliest)))
}

func (e *trackEditor) findFrame(dts time.Duration) int {
	index, _ := slices.BinarySearchFunc(e.frames, dts, func(frame sentFrame, dts time.Duration) int { return int(frame.dts - dts) })
	return index
}

func (e *trackEditor) recordEvent(format string, arguments ...any) {
	e.plan.events = append(e.plan.events, fmt.Sprintf("track %d ", e.index)+fmt.Sprintf(format, arguments...))
}

// appendClip continues the track at start with a drawn clip.
func (e *trackEditor) appendClip(start time.Duration) {
	drawn := e.choices[e.random.IntN(len(e.choices))]
	e.recordEvent("is %s at %s", drawn.fourCC, start)
	frames := slices.DeleteFunc(slices.Clone(drawn.frames), func(frame publishedFrame) bool { return frame.dts < start })
	offset := start - frames[0].dts
	for _, frame := range frames {
		frame.dts, frame.pts = frame.dts+offset, frame.pts+offset
		e.frames = append(e.frames, sentFrame{publishedFrame: frame, clip: drawn, trackIndex: e.index, sentAt: frame.dts + e.delay + time.Second, timestampOffset: time.Minute})
	}
}

func (e *trackEditor) changeFormat() {
	start := e.drawTime(2*time.Second, 9*time.Second)
	if e.isVideo() {
		start = start.Truncate(time.Second)
	}
	index := e.findFrame(start)
	start, e.frames = e.frames[index].dts, e.frames[:index]
	e.appendClip(start)
}

// allowFormatLoss marks the multiplexed audio around a change of format, which waits for the next video segment.
func (e *trackEditor) allowFormatLoss() {
	if index := slices.IndexFunc(e.frames, func(frame sentFrame) bool { return frame.clip != e.frames[0].clip }); index >= 0 {
		start := e.frames[index].dts
		for index := e.findFrame(start - 150*time.Millisecond); index < e.findFrame(start+2500*time.Millisecond); index++ {
			e.frames[index].isOptional = true
		}
	}
}

// pause removes frames. Video resumes at a keyframe.
func (e *trackEditor) pause() {
	start := e.drawTime(2*time.Second, 5*time.Second)
	end := start + e.drawTime(100*time.Millisecond, 6*time.Second)
	if e.isVideo() {
		end = end.Truncate(time.Second) + time.Second
	}
	e.recordEvent("pauses from %s to %s", start, end)
	e.frames = slices.Delete(e.frames, e.findFrame(start), e.findFrame(end))
}

func (e *trackEditor) stop() {
	end := e.drawTime(3*time.Second, 8*time.Second)
	e.recordEvent("stops at %s", end)
	e.frames = e.frames[:e.findFrame(end)]
	e.plan.stoppedCount++
}

// corrupt damages one frame. Video loses the frames up to its next keyframe.
func (e *trackEditor) corrupt() {
	index := e.findFrame(e.drawTime(2*time.Second, 10*time.Second))
	e.recordEvent("is corrupt at %s", e.frames[index].dts)
	e.frames[index].isCorrupt, e.frames[index].isOptional = true, true
	for index++; !e.frames[index].isKeyframe; index++ {
		e.frames[index].isOptional = true
	}
}

func (e *trackEditor) jump() {
	start, offset := e.drawTime(2*time.Second, 9*time.Second), []time.Duration{time.Hour, -30 * time.Second}[e.random.IntN(2)]
	e.recordEvent("jumps by %s at %s", offset, start)
	for index := e.findFrame(start); index < len(e.frames); index++ {
		e.frames[index].timestampOffset += offset
	}
}

// varyRate gives the pictures of each keyframe interval random times. It leaves audio and reordered video unchanged.
func (e *trackEditor) varyRate() {
	if !e.isVideo() || e.frames[0].pts != e.frames[0].dts {
		return
	}
	e.recordEvent("has a variable frame rate")
	for interval := range slices.Chunk(e.frames[framesPerSecond:], framesPerSecond) {
		// Steps of 4 ms, and three long ones, fill the second.
		steps := slices.Repeat([]time.Duration{4 * time.Millisecond}, framesPerSecond)
		for range 3 {
			steps[e.random.IntN(framesPerSecond)] += 300 * time.Millisecond
		}
		dts := interval[0].dts
		for index := range interval {
			frame := &interval[index]
			frame.sentAt, frame.dts, frame.pts, frame.duration = frame.sentAt+dts-frame.dts, dts, dts, steps[index]
			dts += steps[index]
		}
	}
}
