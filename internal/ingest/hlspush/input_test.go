package hlspush

import (
	"encoding/binary"
	"fmt"
	"strings"
	"testing"
	"time"
)

// pushNames lists one more of uris every second in a playlist of windowLength entries. Before that, or after it if
// isPlaylistFirst, it uploads the body that uploads has for the entry's number.
func (f *fixture) pushNames(uris []string, uploads map[int]string, windowLength int, isPlaylistFirst bool) {
	for last, uri := range uris {
		f.advance(time.Second)
		first := max(0, last+1-windowLength)
		text := fmt.Sprintf("#EXTM3U\n#EXT-X-TARGETDURATION:1\n#EXT-X-MEDIA-SEQUENCE:%d\n#EXTINF:1,\n%s\n", first, strings.Join(uris[first:last+1], "\n#EXTINF:1,\n"))
		if isPlaylistFirst {
			f.put("a.m3u8", text)
			f.advance(20 * time.Millisecond)
		}
		if uploads[last] != "" {
			f.put(uri, uploads[last])
		}
		if !isPlaylistFirst {
			f.put("a.m3u8", text)
		}
	}
	f.advance(time.Second)
}

func TestRepeatedNames(t *testing.T) {
	for name, test := range map[string]struct {
		uris     string
		uploads  map[int]string
		expected string
	}{
		"slate listed six times":         {"0.ts s.ts s.ts s.ts s.ts s.ts s.ts 7.ts", map[int]string{0: "0", 1: "s", 7: "7"}, "0 s s s s s s 7"},
		"slate returns after the window": {"s.ts 1.ts 2.ts 3.ts s.ts 5.ts", map[int]string{0: "s", 1: "1", 2: "2", 3: "3", 5: "5"}, "s 1 2 3 s 5"},
		"one name for every segment":     {"s.ts s.ts s.ts s.ts s.ts", map[int]string{0: "0", 1: "1", 2: "2", 3: "3", 4: "4"}, "0 1 2 3 4"},
		"lost upload of a reused name":   {"0.ts 1.ts 2.ts 0.ts 1.ts 2.ts", map[int]string{0: "0", 1: "1", 2: "2", 4: "4", 5: "5"}, "0 1 2 | 4 5"},
	} {
		for _, isPlaylistFirst := range []bool{false, true} {
			t.Run(fmt.Sprint(name, "/isPlaylistFirst=", isPlaylistFirst), func(t *testing.T) {
				f := newFixture(t)
				f.pushNames(strings.Fields(test.uris), test.uploads, 3, isPlaylistFirst)
				f.expect(test.expected, "a")
			})
		}
	}
}

func TestSlateThatIsUploadedInAdvance(t *testing.T) {
	f := newFixture(t)
	f.put("s.ts", "s")
	f.pushNames(strings.Fields("0.ts 1.ts s.ts s.ts s.ts 5.ts"), map[int]string{0: "0", 1: "1", 5: "5"}, 5, false)
	f.expect("0 1 s s s 5", "a")
}

func TestURIsFindTheirUploads(t *testing.T) {
	for _, test := range []struct{ uri, requestPath, query string }{
		{"cam#N.ts", "v/cam#N.ts", ""},
		{"cam%23N.ts", "v/cam#N.ts", ""},
		{"cam-2027-01-09T04:50:0N.ts", "v/cam-2027-01-09T04:50:0N.ts", ""},
		{"cam-T04:50:0N", "v/cam-T04:50:0N", ""},
		{"N.ts#t=0", "v/N.ts", ""},
		{"upload?file=mainN.ts", "v/upload", "file=mainN.ts"},
		{"mainN.ts", "v/upload.php", "file=mainN.ts"},
		{"upload?id=N", "v/upload", "id=N"},
		{"segmentN", "v/segmentN", "signature=N"},
		{"segmentN?signature=N", "v/segmentN", ""},
		{"https://cdn.example/live/N.ts", "v/N.ts", ""},
		{"https://cdn.example/live/media/N.ts", "media/N.ts", ""},
		{"/live/N.ts", "v/N.ts", ""},
	} {
		t.Run(test.uri, func(t *testing.T) {
			f, text := newFixture(t), "#EXTM3U\n#EXT-X-TARGETDURATION:1\n"
			for _, number := range []string{"0", "1", "2"} {
				f.advance(time.Second)
				insertNumber := strings.NewReplacer("N", number).Replace
				path, _ := GetUploadPath(insertNumber(test.requestPath), insertNumber(test.query))
				text += "#EXTINF:1,\n" + insertNumber(test.uri) + "\n"
				f.put(path, number)
				f.put("v/a.m3u8", text)
			}
			f.expect("0 1 2", "a")
		})
	}
}

func TestUploadThatNoPlaylistListsIsReported(t *testing.T) {
	f := newFixture(t)
	e := f.startEncoder("", 0, "a")
	e.run(2)
	e.putBody("a", 1) // A retry is no loss.
	e.putBody("a", 2)
	f.advance(unlistedTimeout + time.Second)
	if f.expectProblem("upload a_2.ts was not published"); len(f.problems) != 1 {
		t.Fatalf("expected one problem, got %q", f.problems)
	}
}

// formatFragment returns the start of an fMP4 segment whose movie fragment has the given sequence number.
func formatFragment(sequence int) string {
	return string(binary.BigEndian.AppendUint32([]byte("\x00\x00\x00\x18moof\x00\x00\x00\x10mfhd\x00\x00\x00\x00"), uint32(sequence)))
}

// The two cases upload the same playlists. Only the segments tell that the encoder restarted.
func TestSectionOfAnEncoderWithClockNumbersNeedsEvidenceAfterAnOutage(t *testing.T) {
	const first = 1_900_000_000
	for _, restarts := range []bool{false, true} {
		f := newFixture(t)
		e := f.startProtectedEncoder("x", first)
		putFragment := func(rendition string, number int) {
			f.put(e.getSegmentPath(rendition, number), formatFragment(number-e.first+1))
			e.putPlaylist(rendition, number)
		}
		e.run(10)
		snapshot := f.adapter.TakeSnapshot()
		f.runWithoutPublisher(func() {
			if restarts {
				e = f.startProtectedEncoder("y", first+10)
			}
			e.run(7)
		})
		f.restoreSnapshot(snapshot)
		for range 5 {
			e.runRound(putFragment)
		}
		if expected := map[bool]int{false: 15, true: 10}[restarts]; len(f.published["a"]) != expected {
			t.Errorf("restarts=%t: expected %d records, got %d", restarts, expected, len(f.published["a"]))
		}
		if restarts {
			f.expectProblem("initialization section init.mp4 was not uploaded, or only by an earlier encoder process")
		}
	}
}

func FuzzReadSegmentIndex(f *testing.F) {
	f.Add([]byte(formatFragment(7) + formatFragment(8)))
	f.Fuzz(func(t *testing.T, data []byte) {
		if index := readSegmentIndex(data); index >= maxCountedNumber {
			t.Fatalf("expected an index below %d, got %d", maxCountedNumber, index)
		}
	})
}

func FuzzResolvedPathsAreValid(f *testing.F) {
	for _, uri := range []string{"cam#1.ts", "upload?file=../a.ts", "https://cdn.example/a/../b.ts?c", "100%.ts"} {
		f.Add(uri)
	}
	f.Fuzz(func(t *testing.T, uri string) {
		paths, err := uriResolver{stream: "final", playlistPath: "v/a.m3u8"}.resolveMedia(uri)
		for _, path := range paths {
			if err == nil && len(path) <= maxPathLength && validatePath(path) != nil {
				t.Fatalf("%q resolves to the invalid path %q", uri, path)
			}
		}
	})
}
