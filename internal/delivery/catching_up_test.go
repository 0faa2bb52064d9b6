package delivery

import (
	"testing"

	"github.com/segrelay/segrelay/internal/segment"
	"github.com/segrelay/segrelay/internal/transport"
)

func TestNodeThatIsBehindAnswers503ForWhatAnotherLists(t *testing.T) {
	keyPath := "low/" + (&segment.Resource{Extension: "key", Data: []byte("another key")}).FileName()
	for name, test := range map[string]struct {
		path          string
		behind        fakeSource
		currentStatus int
	}{
		"older key":       {keyPath, fakeSource{mayArrive: true}, 404},
		"newer key":       {keyPath, fakeSource{announcedMSN: 130}, 404},
		"segment":         {"low/130-0123456789abcdef.m4s", fakeSource{mayArrive: true, announcedMSN: 130}, 404},
		"blocking reload": {"low/index.m3u8?_HLS_msn=131", fakeSource{announcedMSN: 130}, 400},
		"new rendition":   {"added/index.m3u8", fakeSource{mayArrive: true}, 404},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			target := f.join("") + test.path
			f.get(target, test.currentStatus)
			f.source.mayArrive, f.source.oldestMSN, f.source.announcedMSN = test.behind.mayArrive, 50, test.behind.announcedMSN
			f.get(target, 503)
		})
	}
}

func TestViewerOfTheNextBroadcastGetsNoEndFromANodeThatIsBehind(t *testing.T) {
	f := newEndedFixture(t)
	session := f.join("")
	f.source.announcedMSN = 106
	reload := f.start(session+"low/index.m3u8?_HLS_msn=106", transport.Request{}).requireHeld()
	f.startRun(1, 106, "low").appendRecords(segment.KindMedia, 1, "low")
	requireContains(t, reload.finish(200), "#EXT-X-MEDIA-SEQUENCE:106\n")
}
