package hlspush

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/segment"
	"github.com/segrelay/segrelay/internal/testutil"
)

func encryptSegment(t *testing.T, key, content string) string {
	block, err := aes.NewCipher([]byte(key))
	testutil.Must(t, err)
	paddingSize := aes.BlockSize - len(content)%aes.BlockSize
	data := append([]byte(content), bytes.Repeat([]byte{byte(paddingSize)}, paddingSize)...)
	cipher.NewCBCEncrypter(block, make([]byte, aes.BlockSize)).CryptBlocks(data, data)
	return string(data)
}

func TestRestoredKeyIsUsedOnlyIfItDecryptsTheSegment(t *testing.T) {
	const storedKey = "the-first-key-16"
	for _, currentKey := range []string{storedKey, "a-rotated-key-16"} {
		f, keysByBody := newFixture(t), map[string]string{}
		e := f.startEncoder("x", 0, "a")
		e.header = "#EXT-X-KEY:METHOD=AES-128,URI=\"key\"\n"
		pushSegments := func(key string, segmentCount int) {
			for range segmentCount {
				e.runRound(func(rendition string, number int) {
					body := encryptSegment(t, key, strings.Repeat("x", aes.BlockSize+number)) // Every size of padding occurs.
					keysByBody[body] = key
					f.put(e.getSegmentPath(rendition, number), body)
					e.putPlaylist(rendition, number)
				})
			}
		}
		f.put("key", storedKey)
		pushSegments(storedKey, 6)
		f.restartPublisher()
		pushSegments(currentKey, 20)
		if currentKey != storedKey {
			f.expectProblem("does not decrypt it")
			f.put("key", currentKey)
		}
		pushSegments(currentKey, 3)
		publishedCount := 0
		for _, sealed := range f.published["a"] {
			if sealed.Kind != segment.KindMedia {
				continue
			}
			if publishedCount++; string(sealed.Keys[0].Resource.Data) != keysByBody[string(sealed.Body)] {
				t.Fatalf("MSN %d has the key %q, expected %q", sealed.MSN, sealed.Keys[0].Resource.Data, keysByBody[string(sealed.Body)])
			}
		}
		if publishedCount < 9 || currentKey == storedKey && publishedCount != 29 {
			t.Errorf("key %q: expected every segment whose key the publisher held, got %d", currentKey, publishedCount)
		}
	}
}

func TestSectionThatIsReplacedDuringAnOutageIsNotServedStale(t *testing.T) {
	f := newFixture(t)
	e := f.startProtectedEncoder("x", 0)
	e.run(6)
	snapshot := f.adapter.TakeSnapshot()
	f.runWithoutPublisher(func() {
		f.put("init.mp4", "replacement")
		e.run(2)
	})
	f.restoreSnapshot(snapshot)
	earlierCount := len(f.published["a"])
	e.run(6)
	var violation error
	for _, sealed := range f.published["a"][earlierCount:] {
		if sealed.Kind == segment.KindMedia && string(sealed.Init.Data) != "replacement" {
			violation = fmt.Errorf("segment %s has the initialization section %q", sealed.Body, sealed.Init.Data)
		}
	}
	testutil.ExpectFailure(t, "K11", violation)
}

func TestOneByteOfPaddingDoesNotConfirmARestoredKey(t *testing.T) {
	const storedKey, rotatedKey = "the-first-key-16", "a-rotated-key-16"
	block, err := aes.NewCipher([]byte(storedKey))
	testutil.Must(t, err)
	var misleading string
	for index := 0; misleading == "" || measurePadding(block, []byte(misleading)) != 1; index++ {
		misleading = encryptSegment(t, rotatedKey, fmt.Sprintf("%40d", index))
	}
	for _, bodies := range [][]string{
		{misleading, encryptSegment(t, rotatedKey, strings.Repeat("x", 40))},
		{encryptSegment(t, storedKey, strings.Repeat("x", 47)), encryptSegment(t, storedKey, strings.Repeat("x", 40))},
	} {
		f := newFixture(t)
		e := f.startEncoder("x", 0, "a")
		e.header = "#EXT-X-KEY:METHOD=AES-128,URI=\"key\"\n"
		f.put("key", storedKey)
		e.run(6)
		f.restartPublisher()
		for _, body := range bodies {
			e.runRound(func(rendition string, number int) {
				f.put(e.getSegmentPath(rendition, number), body)
				e.putPlaylist(rendition, number)
			})
		}
		f.advance(time.Second)
		if actual, expected := len(f.published["a"])-6, map[bool]int{false: 2}[bodies[0] == misleading]; actual != expected {
			t.Errorf("expected %d segments after the restart, got %d", expected, actual)
		}
	}
}
