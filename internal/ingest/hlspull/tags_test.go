package hlspull

import (
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"
)

func TestPulledTagsAndTitlesStayWithTheirSegment(t *testing.T) {
	output := recordPull(t, "/a.m3u8", nil, 4*time.Second, func(request *http.Request, elapsed time.Duration) string {
		if request.URL.Path != "/a.m3u8" {
			return "media " + request.URL.Path
		}
		text := mediaHeader + "#EXTINF:1,\n0.ts\n#EXT-X-CUE-OUT:30\n#EXTINF:1,a%s\n1.ts\n"
		for index := range int(elapsed / time.Second) {
			text += fmt.Sprintf("#EXTINF:1,\n%d.ts\n", 2+index)
		}
		return text
	})
	records := sealPull(t, output)["a"]
	if len(records) < 2 || records[1].Title != "a%s" || !slices.Equal(records[1].Tags, []string{"#EXT-X-CUE-OUT:30"}) {
		t.Errorf("expected the title and EXT-X-CUE-OUT on the second record, got %+v", records)
	}
}
