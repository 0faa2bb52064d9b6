package tracks

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/testutil"
)

// compareTrack checks that actual has the frames of sent once, in order and at their times plus offset. It may lack
// optional frames, and have generated ones in their place and in pauses.
func compareTrack(sent []sentFrame, actual []publishedFrame, offset, tolerance time.Duration) error {
	sent = slices.SortedStableFunc(slices.Values(sent), func(a, b sentFrame) int { return cmp.Compare(a.pts, b.pts) })
	for index, frame := range actual {
		if frame.isGenerated {
			// A picture is repeated only in a pause that outlasts the packager's timeout.
			if len(sent) > 0 && sent[0].clip.isVideo() && !sent[0].isOptional && sent[0].pts+offset-frame.pts < time.Second/2 {
				return fmt.Errorf("frame %d, at %s, is a repetition", index, frame.pts-offset)
			}
			continue
		}
		for len(sent) > 0 && sent[0].isOptional && sent[0].identity != frame.identity {
			sent = sent[1:]
		}
		switch {
		case len(sent) == 0:
			return fmt.Errorf("frame %d, at %s, was not sent", index, frame.pts-offset)
		case sent[0].identity != frame.identity:
			return fmt.Errorf("frame %d, at %s, is not the one that was sent for %s", index, frame.pts-offset, sent[0].pts)
		case (frame.pts-offset-sent[0].pts).Abs() > tolerance && !sent[0].hasUnknownEnd:
			return fmt.Errorf("frame %d is at %s, expected %s", index, frame.pts-offset, sent[0].pts)
		}
		sent = sent[1:]
	}
	if index := slices.IndexFunc(sent, func(frame sentFrame) bool { return !frame.isOptional }); index >= 0 {
		return fmt.Errorf("%d frames from %s are missing", len(sent)-index, sent[index].pts)
	}
	return nil
}

// checkOutcome compares each track of plan with each rendition that carries it.
func checkOutcome(t *testing.T, plan schedule, result outcome) error {
	if actual := strings.Count(result.standingProblems, "has stopped"); result.RunCount != 1 || actual > plan.stoppedCount || actual == 0 && plan.stoppedCount > 0 && !strings.Contains(result.standingProblems, "not carried") {
		return fmt.Errorf("expected one run and %d stopped tracks, got %d and %q", plan.stoppedCount, result.RunCount, result.standingProblems)
	}
	variants := []string{"video", "video-2"}[:plan.videoCount]
	var offset time.Duration
	for index, sent := range plan.tracks {
		isVideo, renditions := index < plan.videoCount, variants
		tolerance := 2 * time.Millisecond
		switch {
		case isVideo:
			renditions = variants[index : index+1]
		case len(plan.tracks) > plan.videoCount+1:
			renditions = []string{[]string{"audio", "audio-2"}[index-plan.videoCount]}
		default: // The audio of the last picture's duration may be reported instead.
			sent = slices.Clone(sent)
			for index := range sent {
				sent[index].isOptional = sent[index].isOptional || sent[index].dts > scheduleSeconds*time.Second-10*time.Millisecond
			}
		}
		if !isVideo { // Silence consists of whole frames, and the audio after it follows directly.
			tolerance = 40 * time.Millisecond
		} else if sent[0].timestampOffset != sent[len(sent)-1].timestampOffset { // The duration of the frame before a jump is a guess.
			tolerance = time.Second / framesPerSecond
		}
		for _, name := range renditions {
			actual := readRendition(t, result.Media[name], isVideo)
			if index == 0 && len(actual) > 0 {
				offset = actual[0].pts - sent[0].pts
			}
			err := compareTrack(sent, actual, offset, tolerance)
			if !isVideo && err == nil {
				if err = checkContinuity(actual); actual[len(actual)-1].pts-offset < (scheduleSeconds-1)*time.Second {
					err = errors.New("the audio ends before the other tracks")
				}
			}
			if err != nil {
				return fmt.Errorf("track %d in rendition %s: %w", index, name, err)
			}
		}
	}
	return nil
}

func TestTrackEventsCostOtherTracksNoFrame(t *testing.T) {
	t.Parallel()
	clips := encodeLibrary(t)
	for seed := range testutil.SelectByMode[uint64](24, 1500) {
		kind := protocols[seed%3]
		t.Run(fmt.Sprint("seed", seed, kind), func(t *testing.T) {
			t.Parallel()
			plan := drawSchedule(rand.New(rand.NewPCG(seed, 0)), clips)
			result := receiveChunks(t, kind, muxers[kind](t, plan))
			if err := checkOutcome(t, plan, result); err != nil {
				t.Errorf("%v\nevents: %q\nproblems: %q", err, plan.events, result.Problems)
			}
		})
	}
}

func TestOutcomeCheckFindsPlantedFaults(t *testing.T) {
	t.Parallel()
	clips := encodeLibrary(t)
	plan := schedule{videoCount: 1, renumberedAt: time.Hour}
	for index, choices := range [][]*clip{clips.video[:1], clips.audio[:1]} {
		editor := trackEditor{random: rand.New(rand.NewPCG(0, 0)), plan: &plan, index: index, choices: choices}
		editor.appendClip(0)
		plan.tracks = append(plan.tracks, editor.frames)
	}
	for expected, plantFault := range map[string]func(video, audio []sentFrame) [][]sentFrame{
		"<nil>": func(video, audio []sentFrame) [][]sentFrame { return [][]sentFrame{video, audio} },
		"track 1 in rendition video: frame 100": func(video, audio []sentFrame) [][]sentFrame {
			return [][]sentFrame{video, slices.Delete(audio, 100, 101)}
		},
		"track 0 in rendition video: 1 frames": func(video, audio []sentFrame) [][]sentFrame { return [][]sentFrame{video[:len(video)-1], audio} },
		"frame 50, at 2s, is not the one": func(video, audio []sentFrame) [][]sentFrame {
			video[50].payload = video[75].payload // The next pictures decode without an error, from the wrong keyframe.
			return [][]sentFrame{video, audio}
		},
		"frame 50, at 2s, is a repetition": func(video, audio []sentFrame) [][]sentFrame {
			video[50].payload = video[25].payload
			return [][]sentFrame{video, audio}
		},
		"frame 60 is at 2.41s": func(video, audio []sentFrame) [][]sentFrame {
			video[60].pts += 10 * time.Millisecond
			return [][]sentFrame{video, audio}
		},
	} {
		planted := plan
		planted.tracks = plantFault(slices.Clone(plan.tracks[0]), slices.Clone(plan.tracks[1]))
		if actual := fmt.Sprint(checkOutcome(t, plan, receiveChunks(t, protocolFMP4, muxFragments(t, planted)))); !strings.Contains(actual, expected) {
			t.Errorf("expected %q, got %q", expected, actual)
		}
	}
}
