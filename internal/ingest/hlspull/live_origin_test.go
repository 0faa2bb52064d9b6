package hlspull

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/segrelay/segrelay/internal/ingest/hlspush"
	"github.com/segrelay/segrelay/internal/playlist"
	"github.com/segrelay/segrelay/internal/segment"
	"github.com/segrelay/segrelay/internal/testutil"
	"github.com/segrelay/segrelay/internal/testutil/memorynetwork"
)

// timedUpload is one segment, part or multivariant playlist that the pull has output, with the time since the start of the pull.
type timedUpload struct {
	path, body string
	elapsed    time.Duration
	// whole is nil unless it is a complete segment.
	whole *hlspush.Segment
}

type timedRecorder struct {
	startedAt time.Time
	mu        sync.Mutex
	uploads   []timedUpload
	problems  []string
	calls     []appendCall
}

// appendCall holds the arguments of Output.AppendSegments.
type appendCall struct {
	at          time.Time
	path, runID string
	described   hlspush.Playlist
	segments    []hlspush.Segment
}

// rejectedBody is the body for which timedRecorder.AppendSegments fails.
const rejectedBody = "rejected"

// listUploads returns the segments and the parts of one call of Output.AppendSegments. Their paths end with PLAYLIST-RUN/NUMBER.ts.
func listUploads(path, runID string, segments []hlspush.Segment) (uploads []timedUpload) {
	for _, next := range segments {
		name := fmt.Sprintf("%d.ts/%s-%s/%[1]d", next.Number, path, strings.TrimPrefix(runID, "pull-"))
		for index, body := range next.PartBodies {
			uploads = append(uploads, timedUpload{path: fmt.Sprintf("%s-%d", name, index), body: string(body)})
		}
		if next.Body != nil && next.PartBodies == nil {
			uploads = append(uploads, timedUpload{path: name + ".ts", body: string(next.Body), whole: &next})
		}
	}
	return uploads
}

func (r *timedRecorder) AppendSegments(path, runID string, described hlspush.Playlist, segments []hlspush.Segment) (err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.calls = append(r.calls, appendCall{time.Now(), path, runID, described, segments})
	for _, upload := range listUploads(path, runID, segments) {
		isRepeatedPart := upload.whole == nil && slices.ContainsFunc(r.uploads, func(earlier timedUpload) bool { return earlier.path == upload.path })
		if upload.elapsed = time.Since(r.startedAt); upload.body == rejectedBody {
			err = errors.New("the body is rejectedBody")
		} else if !isRepeatedPart {
			r.uploads = append(r.uploads, upload)
		}
	}
	return err
}

func (r *timedRecorder) DescribeLadder(multivariant *playlist.Multivariant) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.uploads = append(r.uploads, timedUpload{path: "multivariant.m3u8", body: multivariant.String(), elapsed: time.Since(r.startedAt)})
	described, err := hlspush.DescribeMultivariant("final", multivariant)
	r.calls = append(r.calls, appendCall{at: time.Now(), described: described})
	return err
}

func (r *timedRecorder) ReportProblem(message string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.problems = append(r.problems, message)
}

func (r *timedRecorder) GetMaxFileSize() int64 { return 100 }

// pullOnVirtualTime pulls sourcePath for duration. getBody returns the origin's response, or "" for 404.
func pullOnVirtualTime(t *testing.T, sourcePath string, duration time.Duration, getBody func(request *http.Request, elapsed time.Duration) string) (uploads []timedUpload) {
	return resumeOnVirtualTime(t, sourcePath, nil, duration, getBody)
}

// resumeOnVirtualTime is pullOnVirtualTime after an earlier process, whose last records had the sources in published.
func resumeOnVirtualTime(t *testing.T, sourcePath string, published map[string]segment.Source, duration time.Duration, getBody func(*http.Request, time.Duration) string) []timedUpload {
	records := map[string]*segment.Record{}
	for path, source := range published {
		records[path] = &segment.Record{Source: source}
	}
	return resumeFromRecords(t, sourcePath, records, duration, getBody)
}

// resumeFromRecords is pullOnVirtualTime with Options.PublishedRecords.
func resumeFromRecords(t *testing.T, sourcePath string, records map[string]*segment.Record, duration time.Duration, getBody func(*http.Request, time.Duration) string) []timedUpload {
	return recordPull(t, sourcePath, records, duration, getBody).uploads
}

// recordPull is resumeFromRecords, but also returns the reported problems.
func recordPull(t *testing.T, sourcePath string, records map[string]*segment.Record, duration time.Duration, getBody func(*http.Request, time.Duration) string) *timedRecorder {
	return recordPullWithOptions(t, sourcePath, Options{PublishedRecords: records}, duration, getBody)
}

// recordPullWithOptions is recordPull with options, whose Source it sets.
func recordPullWithOptions(t *testing.T, sourcePath string, options Options, duration time.Duration, getBody func(*http.Request, time.Duration) string) (recorder *timedRecorder) {
	synctest.Test(t, func(t *testing.T) {
		var network memorynetwork.Network
		listener, output := network.Listen(), &timedRecorder{startedAt: time.Now()}
		server := &http.Server{Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if body := getBody(request, time.Since(output.startedAt)); body == "" {
				http.NotFound(writer, request)
			} else if request.Header.Get("Range") != "" {
				http.ServeContent(writer, request, "", time.Time{}, strings.NewReader(body))
			} else {
				fmt.Fprint(writer, body)
			}
		})}
		go server.Serve(listener)
		defer server.Close()
		source, err := ParseSource("http://" + listener.Addr().String() + sourcePath)
		testutil.Must(t, err)
		client := newGuard(source, nil)
		client.transport.DialContext, client.transport.Proxy = network.DialContext, nil
		ctx, cancel := context.WithTimeout(t.Context(), duration)
		defer cancel()
		options.Source = source
		runWithClient(ctx, options, output, client)
		recorder = output
		time.Sleep(time.Second) // Responses that the end of the pull has cut off leave the network.
	})
	return recorder
}

// formatLivePlaylist lists three segments of 1 s, of which the newest has the number 100 at elapsed 0.
func formatLivePlaylist(namePrefix string, elapsed time.Duration) string {
	firstMSN := 98 + int(elapsed.Seconds())
	text := fmt.Sprintf("%s#EXT-X-MEDIA-SEQUENCE:%d\n", mediaHeader, firstMSN)
	for msn := firstMSN; msn < firstMSN+3; msn++ {
		text += fmt.Sprintf("#EXTINF:1,\n%s%d.ts\n", namePrefix, msn)
	}
	return text
}

func selectUploads(uploads []timedUpload, bodyPart string) (selected []timedUpload) {
	for _, upload := range uploads {
		if strings.Contains(upload.body, bodyPart) {
			selected = append(selected, upload)
		}
	}
	return selected
}
