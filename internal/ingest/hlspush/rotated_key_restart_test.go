package hlspush

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/segment"
	"github.com/segrelay/segrelay/internal/testutil"
)

// keyRotation has 14 segments. The key changes at the numbers 5 and 8, and each is uploaded one segment earlier, as ffmpeg does.
type keyRotation struct {
	// The publisher restarts restartCount times before the segment restartNumber.
	restartNumber, restartCount int
	isSecondKeyMissed           bool
}

// listPublishedNumbers runs r, and fails t if a published segment has a wrong key.
func (r keyRotation) listPublishedNumbers(t *testing.T) (numbers []int) {
	formatKey := func(number int) string {
		index, _ := slices.BinarySearch([]int{5, 8}, number+1)
		return fmt.Sprintf("key %12d", index)
	}
	f, numbersByBody := newFixture(t), map[string]int{}
	e := f.startEncoder("x", 0, "a")
	e.header = "#EXT-X-KEY:METHOD=AES-128,URI=\"key\"\n"
	f.put("key", formatKey(0))
	for range 14 {
		e.runRound(func(rendition string, number int) {
			if number == 4 && !r.isSecondKeyMissed || number == 7 {
				f.put("key", formatKey(number+1))
			}
			for count := 0; number == r.restartNumber && count < r.restartCount; count++ {
				f.restartPublisher()
			}
			body := encryptSegment(t, formatKey(number), fmt.Sprintf("%40d", number))
			numbersByBody[body] = number
			f.put(e.getSegmentPath(rendition, number), body)
			e.putPlaylist(rendition, number)
		})
	}
	f.advance(time.Second)
	for _, sealed := range f.published["a"] {
		if sealed.Kind != segment.KindMedia {
			continue
		}
		number := numbersByBody[string(sealed.Body)]
		if numbers = append(numbers, number); string(sealed.Keys[0].Resource.Data) != formatKey(number) {
			t.Errorf("%+v: segment %d has the key %q, expected %q", r, number, sealed.Keys[0].Resource.Data, formatKey(number))
		}
	}
	if r.isSecondKeyMissed {
		f.expectProblem("does not decrypt it")
	}
	return numbers
}

func TestRotatedKeySurvivesARestartOfThePublisher(t *testing.T) {
	for restartNumber := 3; restartNumber < 11; restartNumber++ {
		for _, restartCount := range []int{1, 2} {
			rotation := keyRotation{restartNumber, restartCount, false}
			if numbers := rotation.listPublishedNumbers(t); len(numbers) != 14 {
				t.Errorf("%+v: expected 14 segments, got %v", rotation, numbers)
			}
		}
	}
}

func TestSegmentsOfAMissedKeyDoNotGetTheNextKey(t *testing.T) {
	for restartNumber := 3; restartNumber < 8; restartNumber++ {
		for _, restartCount := range []int{1, 2} {
			rotation, expected := keyRotation{restartNumber, restartCount, true}, []int{0, 1, 2, 3, 4, 8, 9, 10, 11, 12, 13}
			if numbers := rotation.listPublishedNumbers(t); !slices.Equal(numbers, expected) {
				t.Errorf("%+v: expected the segments %v, got %v", rotation, expected, numbers)
			}
		}
	}
}

func TestSegmentOfAKeyThatAnEarlierReleaseMissedDoesNotGetTheNextKey(t *testing.T) {
	checkMissedKeyWithoutEvidence(t, 5)
}

func TestSegmentOfAKeyThatIsMissedAfterOneSegmentDoesNotGetTheNextKey(t *testing.T) {
	checkMissedKeyWithoutEvidence(t, 1)
}

// checkMissedKeyWithoutEvidence restores a snapshot without DecryptedPaths before the segment missedNumber, whose key is missed.
func checkMissedKeyWithoutEvidence(t *testing.T, missedNumber int) {
	const firstKey, missedKey, nextKey = "key            0", "key            1", "key            2"
	f := newFixture(t)
	e := f.startEncoder("x", 0, "a")
	e.header = "#EXT-X-KEY:METHOD=AES-128,URI=\"key\"\n"
	putSegment := func(key string) {
		e.runRound(func(rendition string, number int) {
			f.put(e.getSegmentPath(rendition, number), encryptSegment(t, key, fmt.Sprintf("%40d", number)))
			e.putPlaylist(rendition, number)
		})
	}
	f.put("key", firstKey)
	for range missedNumber {
		putSegment(firstKey)
	}
	snapshot := f.adapter.TakeSnapshot()
	snapshot.OtherKeys, snapshot.DecryptedPaths = nil, nil
	f.restoreSnapshot(snapshot)
	f.put("key", nextKey)
	putSegment(missedKey)
	for range 4 {
		putSegment(nextKey)
	}
	f.advance(time.Second)
	var violation error
	expectedCount := missedNumber + 4
	for _, sealed := range f.published["a"] {
		if string(sealed.Body) == encryptSegment(t, missedKey, fmt.Sprintf("%40d", missedNumber)) {
			violation = fmt.Errorf("segment %d was published with the key %q, expected it to be withheld", missedNumber, sealed.Keys[0].Resource.Data)
			expectedCount++
		}
	}
	if len(f.published["a"]) != expectedCount {
		t.Errorf("expected %d segments, got %d", expectedCount, len(f.published["a"]))
	}
	if violation == nil {
		f.expectProblem(fmt.Sprintf("a_%d.ts cannot be published", missedNumber))
	}
	testutil.Must(t, violation)
}

// An encoder may upload keys that only its player can unwrap, so that none decrypts a segment.
func TestWrappedKeyThatRotatesAtARestartIsPublished(t *testing.T) {
	f := newFixture(t)
	e := f.startEncoder("x", 0, "a")
	e.header = "#EXT-X-KEY:METHOD=AES-128,URI=\"key\"\n"
	f.put("key", "wrapped key    0")
	for range 12 {
		e.runRound(func(rendition string, number int) {
			if number == 5 {
				f.restartPublisher()
				f.put("key", "wrapped key    1")
			}
			f.put(e.getSegmentPath(rendition, number), encryptSegment(t, "key            0", fmt.Sprintf("%40d", number)))
			e.putPlaylist(rendition, number)
		})
	}
	if len(f.published["a"]) != 12 || len(f.problems) > 0 {
		t.Errorf("expected 12 segments and no problem, got %d and %q", len(f.published["a"]), f.problems)
	}
}
