package workload

import (
	"bytes"
	"io"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/segrelay/segrelay/test/promise/history"
)

// pullOriginRetention is how long a pullOrigin keeps a segment or part.
const pullOriginRetention = history.WindowLength * history.SegmentDuration

// FormatPullURL returns the URL for the publisher's --pull flag.
func (p Publisher) FormatPullURL(stream string) string {
	return "http://" + p.PullAddress + "/ingest/" + stream + "/master.m3u8"
}

// pullOrigin is a web server to which an encoder uploads, and from which a publisher pulls.
// A file appears when its upload is complete, and a new run removes the files of the previous one.
type pullOrigin struct {
	recorder *history.Recorder
	// files maps a path to a *[]byte.
	files sync.Map
}

func (o *pullOrigin) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	path := request.URL.Path
	if request.Method == http.MethodPut {
		body, err := io.ReadAll(request.Body)
		if err != nil {
			return
		}
		if directory, isNewRun := strings.CutSuffix(path, "init.mp4"); isNewRun {
			o.removeFiles(directory)
		} else if directory, isNewRun := strings.CutSuffix(path, "master.m3u8"); isNewRun {
			o.removeFiles(directory + subtitleRendition.name)
		}
		o.files.Store(path, &body)
		if strings.Contains(path, "/segment") {
			time.AfterFunc(pullOriginRetention, func() { o.files.CompareAndDelete(path, &body) })
		}
	} else if body, found := o.files.Load(path); found {
		http.ServeContent(writer, request, path, time.Time{}, bytes.NewReader(*body.(*[]byte)))
		if strings.Contains(path, "/segment") {
			pull := history.Pull{Content: describeContent(*body.(*[]byte)), End: o.recorder.Now()}
			o.recorder.Update(func(h *history.History) { h.Pulls = append(h.Pulls, pull) })
		}
	} else {
		http.NotFound(writer, request)
	}
}

func (o *pullOrigin) removeFiles(prefix string) {
	for path := range o.files.Range {
		if strings.HasPrefix(path.(string), prefix) {
			o.files.Delete(path)
		}
	}
}
