package viewer

import (
	"testing"
	"time"
)

func verifyResponse(rendition *renditionState, body string) error {
	v := verifier{rendition: rendition, key: referenceKey{0, "0.ts"}}
	v.Begin(-1)
	for index := range len(body) {
		v.Consume([]byte(body[index : index+1]))
	}
	_, _, err := v.finishBody()
	return err
}

func TestOpaqueSegmentHasOneBodyAlsoAfterItsEviction(t *testing.T) {
	for _, newestMSN := range []int64{0, 2 * retainedBodyCount} {
		for _, other := range []string{"vidEo", "vide", "video2"} {
			rendition := newRenditionState("test", "", 0)
			if err := verifyResponse(rendition, "video"); err != nil {
				t.Fatal(err)
			}
			rendition.observePlaylist("edge", &playlist{mediaSequence: newestMSN, entries: make([]entry, 1)}, time.Now())
			if verifyResponse(rendition, other) == nil {
				t.Errorf("newest MSN %d: %q was accepted", newestMSN, other)
			}
			if err := verifyResponse(rendition, "video"); err != nil {
				t.Errorf("newest MSN %d: the right body after %q: %v", newestMSN, other, err)
			}
		}
	}
}
