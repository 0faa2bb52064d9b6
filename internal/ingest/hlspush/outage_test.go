package hlspush

import (
	"encoding/binary"
	"slices"
	"strings"
	"testing"
	"time"
)

// buildFragment returns a segment index box and an empty media data box.
func buildFragment(milliseconds uint32, startsWithKeyframe bool) []byte {
	index := make([]byte, 52)
	copy(index, "\x00\x00\x00\x34sidx\x01")
	binary.BigEndian.PutUint32(index[16:], 1000)
	if binary.BigEndian.PutUint32(index[44:], milliseconds); startsWithKeyframe {
		index[48] = 0x80
	}
	return append(index, "\x00\x00\x00\x08mdat"...)
}

// buildFrames returns one transport packet for each video frame, whose timestamps are in units of 2^15 ticks (364 ms).
func buildFrames(timestamps ...byte) (data []byte) {
	for _, timestamp := range timestamps {
		packet := make([]byte, transportPacketSize)
		copy(packet, []byte{transportSyncByte, 0x41, 0, 0x10, 0, 0, 1, 0xe0, 0, 0, 0x80, 0x80, 5, 0x21, 0, timestamp<<1 | 1, 0, 1})
		data = append(data, packet...)
	}
	return data
}

func TestOnlyMediaWithoutItsKeyframeIsRemoved(t *testing.T) {
	for name, test := range map[string]struct {
		find         func([]byte, time.Duration) (intactPrefix, bool)
		data         []byte
		expectedSize int
	}{
		"fragment without a keyframe": {findIntactFragment, slices.Concat(buildFragment(1000, true), buildFragment(1000, false)), 60},
		"two complete fragments":      {findIntactFragment, slices.Concat(buildFragment(1000, true), buildFragment(1000, true)), 0},
		"chunks of one fragment":      {findIntactFragment, slices.Concat(buildFragment(200, true), buildFragment(200, false)), 0},
		"missing frame":               {findIntactPackets, buildFrames(0, 1, 2, 4, 5), 3 * transportPacketSize},
		"consecutive frames":          {findIntactPackets, buildFrames(0, 1, 2, 3, 4, 5), 0},
	} {
		if actual, isKnown := test.find(test.data, time.Second); !isKnown || actual.size != test.expectedSize {
			t.Errorf("%s: expected a prefix of %d bytes (0 is none), got %+v and %t", name, test.expectedSize, actual, isKnown)
		}
	}
}

func TestOutageSegmentKeepsItsIntactMedia(t *testing.T) {
	intact, damaged := string(buildFragment(1000, true)), string(buildFragment(1000, false))
	for _, test := range []struct {
		interrupted                  []string
		expectedVideo, expectedAudio string
	}{
		{[]string{"a", "audio"}, "a0 a1 intact | a3 a4", "audio0 audio1 intact | audio3 audio4"},
		{[]string{"audio"}, "a0 a1 | a2 a3 a4 a5", "audio0 audio1 | intact audio3 audio4"},
		{[]string{"a"}, "a0 a1 | intact gap a3 a4", "audio0 audio1 | audio2 audio3 audio4 audio5"},
	} {
		f := newFixture(t)
		e := f.startEncoder("", 0, "a", "audio")
		e.run(2)
		f.restartPublisher()
		for range 4 {
			e.runRound(func(rendition string, number int) {
				switch {
				case !slices.Contains(test.interrupted, rendition):
					e.putBoth(rendition, number)
					return
				case number == 2: // The upload fails, and segment 2 grows to 2 s.
					return
				case number == 3:
					f.put(e.getSegmentPath(rendition, 2), map[string]string{"a": intact + damaged, "audio": intact}[rendition])
				default:
					e.putBody(rendition, number-1)
				}
				uri := ",\n" + e.getSegmentPath(rendition, 2)
				f.put(rendition+".m3u8", strings.Replace(e.formatPlaylist(rendition, number-1), "1.000000"+uri, "2"+uri, 1))
			})
		}
		f.expect(strings.Replace(test.expectedVideo, "intact", intact, 1), "a")
		f.expect(strings.Replace(test.expectedAudio, "intact", intact, 1), "audio")
		if slices.Contains(test.interrupted, "a") {
			f.expectProblem("the last 1s of segment a_2.ts were not published")
		}
	}
}

func FuzzIntactPrefix(f *testing.F) {
	f.Add(slices.Concat(buildFragment(1000, true), buildFragment(1000, false)))
	f.Add(buildFrames(0, 1, 2, 4, 5))
	f.Add([]byte{})
	f.Fuzz(func(t *testing.T, data []byte) {
		for _, find := range []func([]byte, time.Duration) (intactPrefix, bool){findIntactFragment, findIntactPackets} {
			if actual, _ := find(data, time.Second); actual.size > len(data) || actual.duration < 0 || actual.duration > 0 && actual.size == 0 {
				t.Fatalf("%+v is no prefix of %d bytes", actual, len(data))
			}
		}
	})
}
