package hlspull

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/segment"
	"github.com/segrelay/segrelay/internal/testutil"
)

func TestResumedSingleFilePullIgnoresAnOlderCachedPlaylist(t *testing.T) {
	const publishedBody = "1  19"
	findRepetition := func(cacheAge time.Duration) error {
		origin := restartingOrigin{startedAt: -20 * time.Second, faultEnd: time.Second, copiedAt: -cacheAge, isSingleFile: true}
		published := map[string]segment.Source{"a.m3u8": segment.NewSource(100, []byte(publishedBody))}
		for _, upload := range resumeOnVirtualTime(t, "/a.m3u8", published, 4*time.Second, origin.getBody) {
			if !localSegmentPattern.MatchString(upload.path) {
				continue
			}
			if upload.body != publishedBody || !strings.HasSuffix(upload.path, "/100.ts") {
				return fmt.Errorf("cacheAge %s: expected %q as segment 100 first, got %q as %s", cacheAge, publishedBody, upload.body, upload.path)
			}
			return nil
		}
		t.Fatal("expected an uploaded segment, got none")
		return nil
	}
	for cacheAge := time.Second; cacheAge < 20*time.Second; cacheAge += time.Second {
		testutil.Must(t, findRepetition(cacheAge))
	}
}

func TestSourceIsFoundAtEveryOffset(t *testing.T) {
	data := make([]byte, 2000)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	for _, size := range []int{8, 188, len(data)} {
		for offset := range len(data) - size + 1 {
			source := segment.NewSource(0, data[offset:offset+size])
			if !containsSource(data, source) || containsSource(data[offset+1:], source) || containsSource(data[:offset+size-1], source) {
				t.Fatalf("expected %d bytes at offset %d to be found only in data that has all of them", size, offset)
			}
		}
	}
}
