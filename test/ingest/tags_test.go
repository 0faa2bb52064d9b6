package ingest

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/playlist"
	"github.com/segrelay/segrelay/internal/testutil"
)

// packager writes the tags that ffmpeg cannot: DRM keys that rotate, an
// initialization section that changes, ad markers, date ranges and vendor tags.
type packager struct {
	label     string
	startTime time.Time
}

const (
	packagedCount     = 20
	dateRangeDuration = 14
)

func (p packager) listKeys(number int) []string {
	return []string{
		fmt.Sprintf(`METHOD=SAMPLE-AES,URI="skd://%s-%d",KEYFORMAT="com.apple.streamingkeydelivery",KEYFORMATVERSIONS="1"`, p.label, number/6),
		fmt.Sprintf(`METHOD=SAMPLE-AES,URI="data:text/plain;base64,AA==",KEYID=0x%02d,KEYFORMAT="urn:uuid:edef8ba9-79d6-4ace-a3c8-27dcd51d21ed"`, number/6),
	}
}

func (p packager) getTime(number int) time.Time {
	return p.startTime.Add(time.Duration(number) * time.Second)
}

func (p packager) formatDateRange() string {
	return fmt.Sprintf(`#EXT-X-DATERANGE:ID="%s",START-DATE="%s",PLANNED-DURATION=%d,SCTE35-OUT=0xFC30`, p.label, p.getTime(1).Format(time.RFC3339), dateRangeDuration)
}

func (p packager) listTags(number int) []string {
	tags := []string{fmt.Sprintf(`#EXT-X-VENDOR:TEXT="<b>%s é %d</b>"`, p.label, number)}
	switch {
	case number == 1:
		tags = append(tags, p.formatDateRange(), "#EXT-X-CUE-OUT:14")
	case number > 1 && number <= dateRangeDuration:
		tags = append(tags, fmt.Sprintf("#EXT-X-CUE-OUT-CONT:%d.0/14", number-1))
	case number == dateRangeDuration+1:
		tags = append(tags, "#EXT-X-CUE-IN")
	}
	return tags
}

func (p packager) formatPlaylist(last int) string {
	first := max(0, last-4)
	lines := []string{"\uFEFF#EXTM3U", "#EXT-X-VERSION:7", "#EXT-X-TARGETDURATION:1", "#EXT-X-INDEPENDENT-SEGMENTS", fmt.Sprint("#EXT-X-MEDIA-SEQUENCE:", first), ""}
	for number := first; number <= last; number++ {
		if number == first || number%6 == 0 {
			lines = append(lines, "#EXT-X-KEY:"+p.listKeys(number)[0], "#EXT-X-KEY:"+p.listKeys(number)[1])
		}
		if number == first || number%7 == 0 {
			lines = append(lines, fmt.Sprintf(`#EXT-X-MAP:URI="init%d.mp4"`, number/7))
		}
		lines = append(append(lines, p.listTags(number)...), "#EXT-X-PROGRAM-DATE-TIME:"+p.getTime(number).Format(time.RFC3339), "#EXTINF:1,", fmt.Sprintf("%d.m4s", number))
	}
	return strings.Join(lines, "\r\n")
}

// checkEntry compares a listed entry with the packager's segment number.
func (p packager) checkEntry(entry playlist.Entry, number int) error {
	var keys []string
	for _, key := range entry.Keys {
		keys = append(keys, key.String())
	}
	if !slices.Equal(keys, p.listKeys(number)) || !entry.ProgramDateTime.Equal(p.getTime(number)) {
		return fmt.Errorf("segment %s-%d has the keys %q and the time %s", p.label, number, keys, entry.ProgramDateTime)
	}
	return nil
}

func TestTagsSurviveTheSlidingWindowAndARestart(t *testing.T) {
	f := startFixture(t, func(settings *config.Cluster) { settings.Ingest.EndGracePeriod = time.Second })
	const sessionTag = `#EXT-X-SESSION-KEY:METHOD=SAMPLE-AES,URI="skd://asset",KEYFORMAT="com.apple.streamingkeydelivery"`
	const captionsTag = `#EXT-X-MEDIA:TYPE=CLOSED-CAPTIONS,GROUP-ID="cc",NAME="English",INSTREAM-ID="CC1"`
	const variantTag = `#EXT-X-STREAM-INF:BANDWIDTH=1000,VIDEO-RANGE=PQ,CLOSED-CAPTIONS="cc"`
	startTime := time.Date(2030, 5, 18, 15, 0, 0, 0, time.UTC)
	packagers := []packager{{"before", startTime}, {"after", startTime.Add(time.Minute)}}
	var watcher *viewer
	for index, source := range packagers {
		f.put("master.m3u8", strings.Join([]string{"#EXTM3U", sessionTag, captionsTag, variantTag, "video/index.m3u8"}, "\n"))
		for number := range packagedCount {
			f.put("video/index.m3u8", source.formatPlaylist(number))
			f.put(fmt.Sprintf("video/%d.m4s", number), fmt.Sprint(source.label, number))
			if number%7 == 0 {
				f.put(fmt.Sprintf("video/init%d.mp4", number/7), fmt.Sprint(source.label, "-init", number/7))
			}
			if status := f.put("video/index.m3u8", "#EXTM3U\n#EXTINF:"); status != http.StatusBadRequest {
				t.Fatalf("a malformed playlist: expected 400, got %d", status)
			}
			if watcher == nil {
				watcher = startViewer(t, f.joinURL, 1)
			}
			watched := watcher.waitForSegments(index, number+1)["video"]
			checkDelta(t, watched, packagers)
		}
	}
	f.put("video/index.m3u8", packagers[1].formatPlaylist(packagedCount-1)+"\n#EXT-X-ENDLIST")
	histories := watcher.waitUntil("EXT-X-ENDLIST", func(watched history) bool { return watched.versions[len(watched.versions)-1].EndList })

	testutil.Must(t, checkDiscontinuities(histories, 1))
	for _, tag := range []string{sessionTag, captionsTag, variantTag} {
		if !strings.Contains(watcher.multivariant, tag+"\n") {
			t.Errorf("the multivariant playlist lacks %s:\n%s", tag, watcher.multivariant)
		}
	}
	watched := histories["video"]
	for index, current := range watched.segments {
		source, number := packagers[index/packagedCount], index%packagedCount
		testutil.Must(t, source.checkEntry(current.Entry, number))
		if string(current.body) != fmt.Sprint(source.label, number) || string(current.init) != fmt.Sprint(source.label, "-init", number/7) || !slices.Equal(current.Tags, source.listTags(number)) {
			t.Errorf("segment %s-%d has the body %s, the initialization section %s and the tags %q", source.label, number, current.body, current.init, current.Tags)
		}
	}
	for _, version := range watched.versions {
		first, last := int(version.MediaSequence-watched.segments[0].MSN), int(version.Entries[len(version.Entries)-1].MSN-watched.segments[0].MSN)
		for index, source := range packagers {
			applies := last >= index*packagedCount+1 && first <= index*packagedCount+dateRangeDuration
			if count := strings.Count(fmt.Sprint(version.Entries), source.formatDateRange()); applies != (count == 1) || count > 1 {
				t.Errorf("the playlist of segments %d to %d has the date range %s %d times", first, last, source.label, count)
			}
		}
		if !slices.Contains(version.PlaylistTags, "#EXT-X-INDEPENDENT-SEGMENTS") {
			t.Errorf("the playlist from segment %d lacks EXT-X-INDEPENDENT-SEGMENTS", first)
		}
	}
}

// checkDelta verifies that a delta update gives each of its segments the right keys and initialization section.
func checkDelta(t *testing.T, watched history, packagers []packager) {
	t.Helper()
	text, err := viewerClient.FetchBody(watched.url.String() + "?_HLS_skip=YES")
	testutil.Must(t, err)
	delta, err := playlist.ParseMedia(text)
	testutil.Must(t, err)
	// A delta skips only segments before the discontinuity, and at least four.
	expectedCount, firstIndex := 6, int(delta.Entries[0].MSN-watched.segments[0].MSN)-int(delta.SkippedCount)
	if precedingCount := packagedCount - firstIndex; precedingCount >= 4 {
		expectedCount = min(precedingCount, 6)
	} else if precedingCount >= 0 {
		expectedCount = 0
	}
	if len(watched.segments) >= 12 && int(delta.SkippedCount) != expectedCount {
		t.Fatalf("expected %d skipped segments:\n%s", expectedCount, text)
	}
	for _, entry := range delta.Entries {
		index := int(entry.MSN - watched.segments[0].MSN)
		testutil.Must(t, packagers[index/packagedCount].checkEntry(entry, index%packagedCount))
		if expected := watched.segments[index].Map.Get("URI"); entry.Map.Get("URI") != expected {
			t.Fatalf("MSN %d: expected the initialization section %s:\n%s", entry.MSN, expected, text)
		}
	}
}
