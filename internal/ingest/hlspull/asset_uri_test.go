package hlspull

import (
	"net/url"
	"slices"
	"testing"

	"github.com/segrelay/segrelay/internal/playlist"
	"github.com/segrelay/segrelay/internal/testutil"
)

func TestRelativeAssetURIsLeadToTheSourceWithoutItsCredentials(t *testing.T) {
	const tag = `#EXT-X-DATERANGE:ID="a",`
	base, err := url.Parse("https://user:secret@source.example/live/index.m3u8?token=secret")
	testutil.Must(t, err)
	for written, expected := range map[string]string{
		`X-ASSET-URI="ads/a.m3u8?id=1"`:            `X-ASSET-URI="https://source.example/live/ads/a.m3u8?id=1"`,
		`X-ASSET-LIST="/list.json"`:                `X-ASSET-LIST="https://source.example/list.json"`,
		`X-ASSET-URI="https://ads.example/a.m3u8"`: `X-ASSET-URI="https://ads.example/a.m3u8"`,
	} {
		media, err := playlist.ParseMedia([]byte(mediaHeader + tag + written + "\n#EXTINF:1,\n0.ts\n" + tag + written))
		testutil.Must(t, err)
		_, err = newWindow(media, base)
		testutil.Must(t, err)
		if actual := slices.Concat(media.Entries[0].Tags, media.TrailingTags); !slices.Equal(actual, []string{tag + expected, tag + expected}) {
			t.Errorf("expected %s twice, got %q", expected, actual)
		}
	}
}
