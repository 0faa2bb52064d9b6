package hlspush

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

// pushNumberedParts uploads a section and partCount parts from segment firstNumber, as a process whose bytes start with label.
// Each playlist has the media sequence number sequence and begins with lines. The result is lines up to the last complete segment.
func (f *fixture) pushNumberedParts(label string, firstNumber, partCount, sequence int, lines string) (completeLines string) {
	f.put("init.mp4", label+"init")
	header := fmt.Sprintf("#EXTM3U\n#EXT-X-TARGETDURATION:1\n#EXT-X-PART-INF:PART-TARGET=0.25\n#EXT-X-MEDIA-SEQUENCE:%d\n#EXT-X-MAP:URI=\"init.mp4\"\n", sequence)
	body := ""
	for position := range partCount {
		f.advance(time.Second / partsPerSegment)
		number, index, part := firstNumber+position/partsPerSegment, position%partsPerSegment, fmt.Sprintf("%s%02d", label, position)
		f.put(fmt.Sprintf("p%d.%d.m4s", number, index), part)
		lines += fmt.Sprintf("#EXT-X-PART:DURATION=0.25,URI=\"p%d.%d.m4s\"%s\n", number, index, map[int]string{0: ",INDEPENDENT=YES"}[index])
		if body += part; index == partsPerSegment-1 {
			f.put(fmt.Sprintf("s%d.m4s", number), body)
			lines += fmt.Sprintf("#EXTINF:1,\ns%d.m4s\n", number)
			completeLines, body = lines, ""
		}
		f.put("a.m3u8", header+lines)
	}
	return completeLines
}

func TestRestartAtTheOpenSegmentsNumberMixesNoParts(t *testing.T) {
	for _, keepsPlaylist := range []bool{false, true} {
		for _, segmentCount := range []int{1, 5} {
			for openCount := 1; openCount < partsPerSegment; openCount++ {
				t.Run(fmt.Sprintf("keepsPlaylist=%t,segmentCount=%d,openCount=%d", keepsPlaylist, segmentCount, openCount), func(t *testing.T) {
					f := newFixture(t)
					f.put("master.m3u8", "#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=1000\na.m3u8\n")
					lines := f.pushNumberedParts("x", 0, segmentCount*partsPerSegment+openCount, 0, "")
					f.advance(time.Second)
					if keepsPlaylist {
						f.pushNumberedParts("y", segmentCount, 4*partsPerSegment, 0, lines+"#EXT-X-DISCONTINUITY\n")
					} else {
						f.pushNumberedParts("y", segmentCount, 4*partsPerSegment, segmentCount, "")
					}
					f.advance(time.Second)
					first, second := &partEncoder{label: "x"}, &partEncoder{label: "y"}
					openParts := first.formatParts(segmentCount*partsPerSegment, segmentCount*partsPerSegment+openCount)
					f.expect(strings.Join([]string{first.formatSegments(segmentCount), openParts, "|", second.formatSegments(4)}, " "), "a")
					f.expectMatchingResources()
				})
			}
		}
	}
}

func TestProcessesWithOneSegmentEachKeepTheirSections(t *testing.T) {
	for _, step := range []int{1, 3} {
		f := newFixture(t)
		for index, label := range []string{"x", "y"} {
			f.startSectionEncoder(label, 100+index*step, "a").run(1)
			f.advance(time.Duration(step)*time.Second - 500*time.Millisecond)
		}
		f.startSectionEncoder("z", 100+2*step, "a").run(6)
		f.expectMatchingResources()
		f.expect(fmt.Sprintf("xa100 | ya%d | %s", 100+step, formatBodies("z", 100+2*step, 106+2*step)), "a")
	}
}

func TestSecondProcessWhoseListingOvertakesItsSectionStartsARun(t *testing.T) {
	for _, number := range []int{101, 103} {
		f := newFixture(t)
		first, second := f.startSectionEncoder("x", 100, "a"), f.startEncoder("y", number, "a")
		second.header = first.header
		first.run(1)
		f.advance(2 * time.Second)
		upload := f.adapter.BeginUpload("init.mp4", f.now)
		second.run(1)
		if err := f.complete(upload, "yinit"); err != nil {
			t.Fatal(err)
		}
		f.advance(500 * time.Millisecond)
		f.startSectionEncoder("z", 105, "a").run(6)
		f.expectMatchingResources()
		f.expect(fmt.Sprintf("xa100 | ya%d | %s", number, formatBodies("z", 105, 111)), "a")
	}
}
