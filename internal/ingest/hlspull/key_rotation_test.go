package hlspull

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/playlist"
	"github.com/segrelay/segrelay/internal/segment"
	"github.com/segrelay/segrelay/internal/testutil"
)

func TestKeyThatRotatesUnderOneNameIsFetchedAgain(t *testing.T) {
	origin := overwritingOrigin{hasKey: true, entryCount: 10, overwrittenMSNs: []int{103, 106}}
	output := recordPull(t, "/a.m3u8", nil, 10*time.Second, origin.getBody)
	origin.verifyPull(t, output, "98 99 100 101 102 103 104 105 106 107 108", false)
	if keyUploads := slices.DeleteFunc(output.uploads, func(upload timedUpload) bool { return !strings.Contains(upload.path, "key-") }); len(keyUploads) != 3 {
		t.Errorf("expected 3 uploads of the key, got %v", keyUploads)
	}
}

func TestResumedPullUploadsKeyThatRotatedDuringTheOutage(t *testing.T) {
	for _, rotationMSN := range []int{101, 104} {
		origin := overwritingOrigin{hasKey: true, entryCount: 6, overwrittenMSNs: []int{rotationMSN}}
		records := origin.verifyPull(t, recordPull(t, "/a.m3u8", nil, 900*time.Millisecond, overwritingOrigin{hasKey: true, entryCount: 6}.getBody), "98 99 100", false)
		uploads := resumeFromRecords(t, "/a.m3u8", map[string]*segment.Record{"a.m3u8": records[2]}, 3*time.Second, func(request *http.Request, elapsed time.Duration) string {
			return origin.getBody(request, 5*time.Second+elapsed)
		})
		// hlspush selects among the uploads under the URI that a segment has in its first playlist.
		bodies, isListed := map[string][]string{}, map[uint64]bool{}
		for _, upload := range uploads {
			if bodies[upload.path] = append(bodies[upload.path], upload.body); upload.path != "a.m3u8" {
				continue
			}
			media, err := playlist.ParseMedia([]byte(upload.body))
			testutil.Must(t, err)
			for _, entry := range media.Entries {
				keys, expected := bodies[entry.Keys[0].Get("URI")], origin.formatResource(int(entry.MSN))
				if !isListed[entry.MSN] && !slices.Contains(keys, expected) {
					t.Errorf("rotationMSN %d: expected the key %q for segment %d, got %q", rotationMSN, expected, entry.MSN, keys)
				}
				isListed[entry.MSN] = true
			}
		}
		if !isListed[101] || !isListed[106] {
			t.Errorf("rotationMSN %d: expected the segments 101 to 106, got %v", rotationMSN, isListed)
		}
	}
}

func TestKeyIsNotFetchedAgainForMediaWithOneByteOfPadding(t *testing.T) {
	origin := overwritingOrigin{hasKey: true, entryCount: 10}
	output := recordPull(t, "/a.m3u8", nil, 5500*time.Millisecond, func(request *http.Request, elapsed time.Duration) string {
		var msn uint64
		if _, err := fmt.Sscanf(request.URL.Path, "/%d.ts", &msn); err == nil {
			block, _ := aes.NewCipher([]byte(origin.formatResource(0)))
			body := fmt.Appendf(nil, "\x00\x00\x00\x1fstyp%23d\x01", msn)
			cipher.NewCBCEncrypter(block, binary.BigEndian.AppendUint64(make([]byte, 8), msn)).CryptBlocks(body, body)
			return string(body)
		}
		if request.URL.Path == "/resource.bin" && elapsed > 2*time.Second {
			t.Errorf("expected no request for the key after 2s, got one at %s", elapsed)
		}
		return origin.getBody(request, elapsed)
	})
	origin.verifyPull(t, output, "98 99 100 101 102 103 104 105", false)
}

func TestOpaqueKeyThatDiffersInEachResponseIsUploadedOnce(t *testing.T) {
	origin, uploadCount := overwritingOrigin{hasKey: true, hasOpaqueKey: true, entryCount: 10}, 0
	for _, upload := range pullOnVirtualTime(t, "/a.m3u8", 8*time.Second, func(request *http.Request, elapsed time.Duration) string {
		if request.URL.Path == "/resource.bin" {
			return fmt.Sprintf("%16d", elapsed.Milliseconds())
		}
		return origin.getBody(request, elapsed)
	}) {
		if strings.Contains(upload.path, "key-") {
			uploadCount++
		}
	}
	if uploadCount != 1 {
		t.Errorf("expected 1 upload of the key, got %d", uploadCount)
	}
}

func TestKeyThatIsOverwrittenBeforeItsOnlySegmentIsListedIsFetched(t *testing.T) {
	origin := overwritingOrigin{hasKey: true, entryCount: 10, overwrittenMSNs: []int{103, 104}}
	uploads := pullOnVirtualTime(t, "/a.m3u8", 8*time.Second, origin.getBody)
	hasKey := func(msn int) bool {
		return slices.ContainsFunc(uploads, func(upload timedUpload) bool { return upload.body == origin.formatResource(msn) })
	}
	if !hasKey(104) {
		t.Fatal("expected an upload of the key of segment 104, got none")
	}
	var violation error
	if !hasKey(103) {
		violation = fmt.Errorf("expected an upload of %q, the key of segment 103, got none", origin.formatResource(103))
	}
	testutil.ExpectFailure(t, "N328", violation)
}

// hlspush would take a first playlist that is more than one entry shorter than the last for a new encoder process,
// and then publish a segment that no key decrypts.
func TestResumedPullWithALostKeyKeepsThePlaylistLength(t *testing.T) {
	origin := overwritingOrigin{hasKey: true, entryCount: 6, overwrittenMSNs: []int{101, 104}}
	records := origin.verifyPull(t, recordPull(t, "/a.m3u8", nil, 900*time.Millisecond, overwritingOrigin{hasKey: true, entryCount: 6}.getBody), "98 99 100", false)
	playlists := selectUploads(resumeFromRecords(t, "/a.m3u8", map[string]*segment.Record{"a.m3u8": records[2]}, 3*time.Second, func(request *http.Request, elapsed time.Duration) string {
		return origin.getBody(request, 5*time.Second+elapsed)
	}), "#EXTINF")
	if len(playlists) == 0 {
		t.Fatal("expected an uploaded playlist, got none")
	}
	if entryCount := strings.Count(playlists[0].body, "#EXTINF"); entryCount+1 < origin.entryCount {
		t.Errorf("expected at least %d entries in the first playlist, got %d", origin.entryCount-1, entryCount)
	}
}
