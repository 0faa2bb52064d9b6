package hlspush

import (
	"testing"
	"time"
)

// TestRareBroadcastsLoseNothing repeats cases that TestGeneratedEncodersLoseNothing draws once in thousands.
func TestRareBroadcastsLoseNothing(t *testing.T) {
	t.Parallel()
	// With a segmentTime of 1, unevenInterval gives segments of 0.79 and 1.58 s.
	const unevenInterval, frame44kHz, frame48kHz = 19 * 1001.0 / 24000, 1024.0 / 44100, 1024.0 / 48000
	for name, testCase := range map[string]struct {
		renditions   []renditionSettings
		segmentTime  float64
		windowLength int
		hasDates     bool
		hasSections  bool
		faults       []string
		age          time.Duration
		lossRate     float64
		seed         uint64
	}{
		"unlisted subtitle entry is shorter than the mean": {
			renditions:  []renditionSettings{{"a", 0.8, 0, 1}, {"b", 0.8, 0, 1}, {"c", 0.8, 0, 1}, {"audio", frame48kHz, 0, 1}, {"subtitles", 0.8, 0, 3}},
			segmentTime: 1, windowLength: 5, hasSections: true, age: 5 * time.Hour, lossRate: 0.03, seed: 140,
		},
		"unlisted variant entry is longer than the mean": {
			renditions:  []renditionSettings{{"a", 0.8008, 0, 1}, {"b", 0.8008, 0, 4}},
			segmentTime: 1, windowLength: 7, hasSections: true, faults: []string{"publisher restart"}, lossRate: 0.03, seed: 398898786862,
		},
		"variant stops between two batches of its sibling": {
			renditions: []renditionSettings{
				{"a", unevenInterval, 0, 1}, {"b", unevenInterval, 0, 5},
				{"audio", frame44kHz, 104 * time.Millisecond, 1}, {"subtitles", unevenInterval, 101 * time.Millisecond, 1},
			},
			segmentTime: 1, windowLength: 7, hasDates: true, faults: []string{"takeover"}, lossRate: 0.03, seed: 12,
		},
		"gaps of a takeover follow a long segment": {
			renditions: []renditionSettings{
				{"a", unevenInterval, 0, 1}, {"b", unevenInterval, 0, 1}, {"c", unevenInterval, 0, 3}, {"audio", frame44kHz, 0, 1}, {"subtitles", unevenInterval, 0, 3},
			},
			segmentTime: 1, windowLength: 7, faults: []string{"takeover"}, age: 55 * time.Minute, lossRate: 0.03, seed: 0xfc151,
		},
		"batch of uneven segments overlaps a publisher restart": {
			renditions:  []renditionSettings{{"a", 0.8, 0, 1}, {"b", 0.8, 0, 4}, {"c", 0.8, 0, 1}},
			segmentTime: 1, windowLength: 6, faults: []string{"publisher restart", "publisher restart"}, seed: 8773,
		},
		"first batch after an encoder restart lacks its only repeated number": {
			renditions: []renditionSettings{
				{"a", 0.8008, 0, 1}, {"b", 0.8008, 0, 1}, {"c", 0.8008, 0, 1}, {"audio", frame44kHz, 0, 5}, {"subtitles", 0.8008, 0, 1},
			},
			segmentTime: 2, windowLength: 6, faults: []string{"encoder restart"}, lossRate: 0.03, seed: 6,
		},
		"late variant with uneven segments starts a period": {
			renditions: []renditionSettings{
				{"a", 0.8, 0, 1}, {"b", 0.8, 2417 * time.Millisecond, 1}, {"c", 0.8, 0, 1}, {"subtitles", 6, 267 * time.Millisecond, 1},
			},
			segmentTime: 1, windowLength: 5, hasDates: true, hasSections: true, faults: []string{"publisher restart"}, seed: 3,
		},
		"new encoder process reuses the name of a lost upload": {
			renditions:  []renditionSettings{{"a", 1, 0, 1}, {"b", 1, 0, 1}, {"audio", frame48kHz, 0, 1}, {"subtitles", 6, 0, 1}},
			faults:      []string{"encoder restart", "publisher restart", "takeover"},
			segmentTime: 1, windowLength: 9, hasDates: true, hasSections: true, lossRate: 0.03, seed: 28,
		},
		"subtitles repeat one upload after an encoder restart": {
			renditions:  []renditionSettings{{"a", 0.5005, 0, 1}, {"audio", frame44kHz, 0, 1}, {"subtitles", 6, 0, 1}},
			faults:      []string{"encoder restart", "publisher restart", "encoder restart", "publisher restart"},
			segmentTime: 0.5, windowLength: 7, age: 5 * time.Hour, lossRate: 0.03, seed: 8248174908,
		},
		"long segment lies between the first segments of two variants": {
			renditions:  []renditionSettings{{"a", 0.8008, 0, 1}, {"b", 0.8008, 2302 * time.Millisecond, 1}, {"audio", frame48kHz, 0, 1}},
			segmentTime: 1, windowLength: 9, hasDates: true, hasSections: true, faults: []string{"publisher restart", "publisher restart"}, lossRate: 0.03, seed: 200129,
		},
		"only known duration of a late variant is a long one": {
			renditions:  []renditionSettings{{"a", 0.8, 0, 1}, {"b", 0.8, 2152 * time.Millisecond, 1}},
			segmentTime: 1, windowLength: 6, hasSections: true, faults: []string{"publisher restart", "publisher restart"}, lossRate: 0.03, seed: 100842,
		},
		"batch overlaps a discontinuity from before a publisher restart": {
			renditions:  []renditionSettings{{"a", unevenInterval, 0, 1}, {"b", unevenInterval, 0, 5}, {"audio", frame48kHz, 0, 1}, {"subtitles", 6, 0, 2}},
			segmentTime: 1, windowLength: 6, hasDates: true, faults: []string{"publisher restart"}, lossRate: 0.03, seed: 101741,
		},
		"late subtitles are the first media after a publisher restart": {
			renditions:  []renditionSettings{{"a", 1.001, 0, 1}, {"b", 1.001, 0, 5}, {"audio", frame48kHz, 0, 1}, {"subtitles", 1.001, 830 * time.Millisecond, 1}},
			segmentTime: 1, windowLength: 5, faults: []string{"takeover", "publisher restart"}, lossRate: 0.03, seed: 203059,
		},
		"batch trails the head of a variant that has not resumed": {
			renditions:  []renditionSettings{{"a", 1.001, 0, 1}, {"b", 1.001, 0, 5}, {"c", 1.001, 0, 3}, {"subtitles", 6, 1288 * time.Millisecond, 1}},
			segmentTime: 2, windowLength: 5, faults: []string{"publisher restart"}, lossRate: 0.03, seed: 203646,
		},
		"first batch of a variant starts a period": {
			renditions:  []renditionSettings{{"a", 1.001, 0, 1}, {"b", 1.001, 0, 3}, {"c", 1.001, 0, 5}, {"subtitles", 1.001, 0, 5}},
			segmentTime: 2, windowLength: 5, faults: []string{"publisher restart"}, lossRate: 0.03, seed: 201919,
		},
		"first playlist of a variant names an upload of the previous encoder process": {
			renditions:  []renditionSettings{{"a", unevenInterval, 0, 1}, {"b", unevenInterval, 0, 4}, {"c", unevenInterval, 0, 5}},
			segmentTime: 2, windowLength: 6, faults: []string{"encoder restart", "publisher restart"}, lossRate: 0.03, seed: 103728,
		},
		"variant trails by a whole playlist after a publisher restart": {
			renditions:  []renditionSettings{{"a", 0.5005, 0, 1}, {"b", 0.5005, 2389 * time.Millisecond, 1}, {"c", 0.5005, 0, 4}, {"audio", frame48kHz, 233 * time.Millisecond, 1}},
			segmentTime: 0.5, windowLength: 5, hasSections: true, faults: []string{"publisher restart", "takeover"}, lossRate: 0.03, seed: 1300025,
		},
		"first segment of a variant precedes a discontinuity of its sibling": {
			renditions:  []renditionSettings{{"a", unevenInterval, 0, 1}, {"b", unevenInterval, 0, 5}, {"audio", frame44kHz, 0, 1}},
			segmentTime: 0.5, windowLength: 7, hasDates: true, faults: []string{"publisher restart", "encoder restart"}, lossRate: 0.03, seed: 1300211,
		},
		"variant starts after a publisher restart with audio far ahead": {
			renditions:  []renditionSettings{{"a", 2, 0, 1}, {"b", 2, 0, 5}, {"audio", frame44kHz, 620 * time.Millisecond, 1}},
			segmentTime: 1, windowLength: 7, hasSections: true, faults: []string{"publisher restart"}, lossRate: 0.03, seed: 2200152,
		},
		"dates are ahead of the clock at a publisher restart": {
			renditions:  []renditionSettings{{"a", 2.002, 0, 1}, {"b", 2.002, 0, 1}, {"c", 2.002, 0, 3}},
			segmentTime: 0.5, windowLength: 5, faults: []string{"takeover", "publisher restart"}, lossRate: 0.03, seed: 3002353,
		},
		"overlap starts with a long segment": {
			renditions:  []renditionSettings{{"a", 0.8008, 0, 1}, {"b", 0.8008, 2487 * time.Millisecond, 1}, {"subtitles", 0.8008, 0, 4}},
			segmentTime: 1, windowLength: 9, hasSections: true, faults: []string{"publisher restart"}, lossRate: 0.03, seed: 3002891,
		},
		"first batch of a variant precedes the heads of its siblings": {
			renditions:  []renditionSettings{{"a", 2, 0, 1}, {"b", 2, 0, 4}, {"c", 2, 0, 5}, {"audio", frame48kHz, 0, 1}, {"subtitles", 2, 954 * time.Millisecond, 1}},
			segmentTime: 1, windowLength: 5, faults: []string{"publisher restart"}, lossRate: 0.03, seed: 3206077,
		},
		"playlist of a new encoder process continues the numbers of the previous one": {
			renditions:  []renditionSettings{{"a", 2.002, 0, 1}, {"b", 2.002, 0, 5}, {"subtitles", 6, 0, 2}},
			segmentTime: 2, windowLength: 5, hasSections: true, faults: []string{"takeover"}, lossRate: 0.03, seed: 5100654,
		},
		"head of a variant that has not resumed is a short segment": {
			renditions:  []renditionSettings{{"a", 0.52, 0, 1}, {"b", 0.52, 0, 5}, {"audio", frame48kHz, 0, 1}, {"subtitles", 6, 0, 4}},
			segmentTime: 1, windowLength: 5, faults: []string{"publisher restart"}, lossRate: 0.03, seed: 5200917,
		},
		"short segment lies between late subtitles and the video": {
			renditions:  []renditionSettings{{"a", 0.52, 0, 1}, {"b", 0.52, 0, 1}, {"audio", frame44kHz, 0, 4}, {"subtitles", 0.52, 2450 * time.Millisecond, 1}},
			segmentTime: 1, windowLength: 5, faults: []string{"publisher restart"}, lossRate: 0.03, seed: 5103970,
		},
		"variant stops before the first batch of its sibling": {
			renditions:  []renditionSettings{{"a", 2.002, 0, 1}, {"b", 2.002, 0, 5}, {"audio", frame48kHz, 0, 1}, {"subtitles", 2.002, 0, 4}},
			segmentTime: 1, windowLength: 6, faults: []string{"publisher restart", "publisher restart"}, lossRate: 0.03, seed: 7000537,
		},
		"subtitles of a standby overlap the head": {
			renditions:  []renditionSettings{{"a", 0.52, 0, 1}, {"b", 0.52, 0, 4}, {"c", 0.52, 0, 5}, {"audio", frame44kHz, 0, 2}, {"subtitles", 0.52, 1514 * time.Millisecond, 1}},
			segmentTime: 2, windowLength: 6, faults: []string{"takeover"}, age: 55 * time.Minute, lossRate: 0.03, seed: 7203102,
		},
	} {
		t.Run(name, func(t *testing.T) {
			settings := encoderSettings{
				renditions: testCase.renditions, segmentTime: testCase.segmentTime, windowLength: testCase.windowLength, hasDates: testCase.hasDates,
				hasSections: testCase.hasSections, uriFormat: "%s", uploadFormat: "%s", dateRangePosition: "entry",
			}
			if err := runBroadcast(t, settings, testCase.faults, testCase.age, testCase.lossRate, testCase.seed).checkAll(); err != nil {
				t.Fatal(err)
			}
		})
	}
}
