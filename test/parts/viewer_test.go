package parts

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/playlist"
	"github.com/segrelay/segrelay/internal/testutil"
	"github.com/segrelay/segrelay/internal/testutil/hlsclient"
)

// viewer follows the parts of the first variant, and fails the test if a playlist or a body breaks a promise.
type viewer struct {
	t           *testing.T
	playlistURL string
	// segmentNames maps each MSN to its file name. All viewers of a test share it.
	segmentNames *sync.Map

	// The viewer has received parts, whose bodies are body, of the segment msn.
	msn   uint64
	parts []playlist.Part
	body  []byte
	// These three describe the last part.
	encoderName           string
	position              int
	discontinuitySequence uint64

	// hintCount counts the parts that arrived as a preload hint, and shortCount the segments that lack parts.
	segmentCount, hintCount, shortCount, discontinuityCount atomic.Int64
	// openPartCount is len(parts) at the live edge.
	openPartCount atomic.Int64
}

// newClient returns a client that may also fetch /cdn/.
func newClient(t *testing.T) hlsclient.Client {
	return hlsclient.Client{Context: t.Context(), Header: http.Header{"Authorization": {"Bearer " + cdnToken}}}
}

// joinStream returns the URLs of all variants, backups included.
func joinStream(t *testing.T, joinURL string) (playlistURLs []string) {
	t.Helper()
	testutil.WaitUntil(t, timeout, func() (err error) {
		playlistURLs, err = newClient(t).FetchURIs(joinURL)
		return err
	})
	return playlistURLs
}

func startViewer(t *testing.T, playlistURL string, segmentNames *sync.Map) *viewer {
	v := &viewer{t: t, playlistURL: playlistURL, segmentNames: segmentNames}
	var group sync.WaitGroup
	t.Cleanup(group.Wait)
	group.Go(func() {
		if err := v.play(); t.Context().Err() == nil {
			t.Errorf("viewer of %s at MSN %d, part %d: %v", playlistURL, v.msn, len(v.parts), err)
		}
	})
	return v
}

func (v *viewer) fetch(reference string) ([]byte, error) {
	return newClient(v.t).FetchBody(hlsclient.ResolveURL(v.playlistURL, reference))
}

func (v *viewer) play() error {
	query, hintURI := "", ""
	var getHint func() ([]byte, error)
	for {
		text, err := v.fetch(query)
		if refusal, isRefusal := errors.AsType[hlsclient.StatusError](err); isRefusal && refusal.GetReason() == "reload-timeout" {
			continue
		} else if err != nil {
			return err
		}
		media, _, err := playlist.Parse(text)
		if err != nil {
			return err
		}
		entries := media.Entries
		if media.Open != nil {
			entries = append(entries, *media.Open)
		}
		if query == "" {
			v.msn = entries[len(entries)-1].MSN
		}
		for _, entry := range slices.DeleteFunc(entries, func(entry playlist.Entry) bool { return entry.MSN < v.msn }) {
			if err := v.receiveEntry(entry, func(uri string) ([]byte, error) {
				if uri == hintURI {
					if body, err := getHint(); err == nil {
						v.hintCount.Add(1)
						return body, nil
					}
				}
				return v.fetch(uri)
			}); err != nil {
				return fmt.Errorf("%w\n%s", err, text)
			}
		}
		nextQuery := fmt.Sprintf("?_HLS_msn=%d&_HLS_part=%d", v.msn, len(v.parts))
		if nextQuery == query {
			return fmt.Errorf("the reload %s returned without that part:\n%s", query, text)
		}
		v.openPartCount.Store(int64(len(v.parts)))
		uri := media.PreloadHint.Get("URI")
		query, hintURI, getHint = nextQuery, uri, sync.OnceValues(func() ([]byte, error) { return v.fetch(uri) })
		go getHint()
	}
}

// receiveEntry fetches the new parts of entry, and compares a complete segment with them.
func (v *viewer) receiveEntry(entry playlist.Entry, fetchPart func(uri string) ([]byte, error)) error {
	// The parts of an old segment are no longer listed. Its body shows whether it has kept them.
	if isDelisted := len(entry.Parts) == 0 && !entry.Gap; entry.MSN != v.msn || !isDelisted && !slices.Equal(entry.Parts[:min(len(v.parts), len(entry.Parts))], v.parts) {
		return fmt.Errorf("segment %d does not continue the parts %v", entry.MSN, v.parts)
	}
	for _, part := range entry.Parts[min(len(v.parts), len(entry.Parts)):] {
		body, err := fetchPart(part.URI)
		if err == nil {
			err = v.checkPart(body, entry.DiscontinuitySequence)
		}
		if err != nil {
			return err
		}
		v.parts, v.body = append(v.parts, part), append(v.body, body...)
	}
	if entry.URI == "" {
		return nil
	}
	if other, _ := v.segmentNames.LoadOrStore(entry.MSN, entry.URI); other != entry.URI {
		return fmt.Errorf("another viewer has %s in place of %s", other, entry.URI)
	}
	if entry.Gap {
		v.encoderName = ""
	} else if err := v.checkSegment(entry); err != nil {
		return err
	}
	v.msn, v.parts, v.body = v.msn+1, nil, nil
	return nil
}

func (v *viewer) checkSegment(entry playlist.Entry) error {
	body, err := v.fetch(entry.URI)
	if err != nil {
		return err
	}
	remainder, hasParts := bytes.CutPrefix(body, v.body)
	if !hasParts || len(entry.Parts) > 0 && len(remainder) > 0 || entry.Duration != time.Duration(len(body)/partSize)*partDuration {
		return fmt.Errorf("segment %s of %d bytes and %s differs from its %d parts", entry.URI, len(body), entry.Duration, len(v.parts))
	}
	for part := range slices.Chunk(remainder, partSize) {
		if err := v.checkPart(part, entry.DiscontinuitySequence); err != nil {
			return err
		}
	}
	if len(body) < partsPerSegment*partSize {
		v.shortCount.Add(1)
	}
	v.segmentCount.Add(1)
	return nil
}

// checkPart requires that only a discontinuity interrupts the encoder's sequence of parts.
func (v *viewer) checkPart(body []byte, discontinuitySequence uint64) error {
	encoderName, rendition, position, err := parsePart(body)
	switch {
	case err != nil:
		return err
	case rendition != renditions[0]:
		return fmt.Errorf("expected rendition %s, got %s", renditions[0], rendition)
	case v.segmentCount.Load() > 0 && discontinuitySequence > v.discontinuitySequence:
		v.discontinuityCount.Add(1)
	case v.encoderName != "" && (encoderName != v.encoderName || position != v.position+1):
		return fmt.Errorf("part %d of %s follows part %d of %s", position, encoderName, v.position, v.encoderName)
	}
	v.encoderName, v.position, v.discontinuitySequence = encoderName, position, discontinuitySequence
	return nil
}
