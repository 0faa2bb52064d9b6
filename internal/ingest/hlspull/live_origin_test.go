package hlspull

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/segrelay/segrelay/internal/segment"
	"github.com/segrelay/segrelay/internal/testutil"
	"github.com/segrelay/segrelay/internal/testutil/memorynetwork"
)

// timedUpload is one call of Output.Upload, with the time since the start of the pull.
type timedUpload struct {
	path, body string
	elapsed    time.Duration
}

type timedRecorder struct {
	startedAt time.Time
	mu        sync.Mutex
	uploads   []timedUpload
	problems  []string
}

// rejectedBody is the body for which timedRecorder.Upload fails.
const rejectedBody = "rejected"

func (r *timedRecorder) Upload(path string, data []byte) error {
	if string(data) == rejectedBody {
		return errors.New("the body is rejectedBody")
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.uploads = append(r.uploads, timedUpload{path, string(data), time.Since(r.startedAt)})
	return nil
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
