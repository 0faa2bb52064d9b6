package workload

import (
	"io"
	"net/http"
	"net/http/httptest"
	"path"
	"slices"
	"sync"
	"testing"

	"github.com/segrelay/segrelay/test/promise/history"
	"github.com/segrelay/segrelay/test/promise/validate"
)

// A publisher may cut a part whose upload was lost from the whole segment. Only the exact cut is right.
func TestPartCutFromWholeSegmentIsChecked(t *testing.T) {
	var bodies sync.Map
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		bodies.Store(path.Base(request.URL.Path), body)
	}))
	defer server.Close()
	getBody := func(name string) []byte {
		body, _ := bodies.Load(name)
		return body.([]byte)
	}

	w := &Workload{options: Options{BitrateScale: 1}, recorder: history.NewRecorder(history.History{})}
	e := newEncoder(w, Publisher{Name: "publisher-1", URL: server.URL}, stream{name: "final", fragmented: true, hasParts: true})
	run := newTimeline(history.TickDuration)
	run.advanceTo(history.TickDuration, EncoderRunning)
	for _, batch := range run.cutBatches(audioRendition, partsPerSegment)[1:partsPerSegment] {
		e.uploadPart(t.Context(), audioRendition, 1, batch, EncoderRunning, nil)
	}
	whole := getBody("segment0.m4s")
	length := len(whole) - len(getBody("segment0.1.m4s")) - len(getBody("segment0.2.m4s"))
	damaged := slices.Clone(whole[:length])
	damaged[length/2] ^= 1

	for name, test := range map[string]struct {
		body       []byte
		isViolated bool
	}{
		"exact cut":      {whole[:length], false},
		"one byte short": {whole[:length-1], true},
		"one byte late":  {whole[1 : length+1], true},
		"flipped bit":    {damaged, true},
	} {
		recorded := w.recorder.Snapshot()
		recorded.Exchanges = []history.Exchange{{
			Track: history.Track{Stream: "final", Rendition: audioRendition.name}, Content: describeContent(test.body),
			Resource: history.ResourcePart, URI: "part.m4s", Status: http.StatusOK,
		}}
		results := validate.Check(recorded).Results
		violations := results[slices.IndexFunc(results, func(result validate.Result) bool { return result.Name == "P1" })].Violations
		if (len(violations) > 0) != test.isViolated {
			t.Errorf("%s: got violations %v, expected isViolated %v", name, violations, test.isViolated)
		}
	}
}
