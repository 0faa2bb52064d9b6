package playlist

import (
	"slices"
	"strings"
	"testing"

	"github.com/segrelay/segrelay/internal/segment"
)

// The client replaces EXT-X-SKIP with the skipped lines of its previous playlist.
func TestMergedDeltaGivesEachSegmentAndMapItsOwnKeys(t *testing.T) {
	const skippedCount = 6
	aes := segment.Key{Attributes: `METHOD=AES-128,URI="https://k/1",IV=0x01`}
	drm := segment.Key{Attributes: `METHOD=SAMPLE-AES,URI="skd://1",KEYFORMAT="a"`}
	keySets := [][]segment.Key{nil, {aes}, {drm}}
	for _, skippedKeys := range keySets {
		for _, listedKeys := range keySets {
			segments := sealRecords(slices.Concat(
				slices.Repeat([]segment.Record{{Init: &segment.Resource{}, Keys: skippedKeys}}, skippedCount),
				slices.Repeat([]segment.Record{{Init: &segment.Resource{}, Keys: listedKeys}}, skipBoundaryMultiple))...)
			skippedLines := strings.SplitAfter(string(RenderMedia(segments, MediaOptions{})), segments[skippedCount-1].FileName())[0]
			_, laterLines, isDelta := strings.Cut(string(RenderMedia(segments, MediaOptions{Delta: true})), "#EXT-X-SKIP:SKIPPED-SEGMENTS=6")
			merged, err := ParseMedia([]byte(skippedLines + laterLines))
			if err != nil || !isDelta || len(merged.Entries) != len(segments) {
				t.Fatalf("expected a delta that merges to %d segments (error: %v):\n%s%s", len(segments), err, skippedLines, laterLines)
			}
			for index, entry := range merged.Entries {
				if !slices.Equal(formatKeys(entry.Keys), formatRecordKeys(segments[index].Keys)) || slices.Contains(formatKeys(entry.MapKeys), aes.Attributes) {
					t.Fatalf("MSN %d: expected the keys %v and a clear map:\n%s%s", entry.MSN, segments[index].Keys, skippedLines, laterLines)
				}
			}
		}
	}
}
