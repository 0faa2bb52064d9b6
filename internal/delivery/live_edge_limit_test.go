package delivery

import (
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/delivery/inbound"
	"github.com/segrelay/segrelay/internal/delivery/reply"
	"github.com/segrelay/segrelay/internal/delivery/wait"
	"github.com/segrelay/segrelay/internal/segment"
	"github.com/segrelay/segrelay/internal/testutil"
	"github.com/segrelay/segrelay/internal/transport"
)

// publishIngestedAt appends the segment msn, with the given IngestedAt, to the rendition low.
func (f *fixture) publishIngestedAt(msn uint64, ingestedAt time.Time) {
	template := f.seal("low", msn, segment.KindMedia)
	record := template.Record
	record.IngestedAt = ingestedAt
	sealed, err := segment.Seal(record, template.Body)
	testutil.Must(f.t, err)
	f.store.Insert(sealed)
}

func TestEdgeWithAnOverduePlaylistAnswers503ForWhatAnotherMayList(t *testing.T) {
	keyPath := "low/" + (&segment.Resource{Extension: "key", Data: []byte("another key")}).FileName()
	for name, test := range map[string]struct {
		path                        string
		timelyStatus, overdueStatus int
	}{
		"reload after a backlog":    {"low/index.m3u8?_HLS_msn=131", 400, 503},
		"reload after a skip":       {"low/index.m3u8?_HLS_msn=167", 400, 503},
		"impossible reload":         {"low/index.m3u8?_HLS_msn=1000", 400, 400},
		"segment after a backlog":   {"low/130-0123456789abcdef.m4s", 404, 503},
		"impossible segment":        {"low/1000-0123456789abcdef.m4s", 404, 404},
		"segment that parents lack": {"low/95-0123456789abcdef.m4s", 404, 503},
		"segment below the window":  {"low/50-0123456789abcdef.m4s", 404, 404},
		"other side of a fork":      {"low/110-0123456789abcdef.m4s", 404, 503},
		"key":                       {keyPath, 404, 503},
	} {
		t.Run(name, func(t *testing.T) {
			// The timely segment is dated ahead, so that it does not become overdue while a request is held.
			for age, expectedStatus := range map[time.Duration]int{-reply.MissTimeout: test.timelyStatus, 20 * time.Second: test.overdueStatus} {
				f := newFixture(t)
				f.source.mayArrive = true
				f.publishIngestedAt(110, f.now.Add(-age))
				f.publishIngestedAt(111, f.now.Add(reply.MissTimeout))
				f.get(f.join("")+test.path, expectedStatus)
			}
		})
	}
}

// newAdoptingFixture returns edge-2, which lists MSNs 100 to 109 of low, and the directory of a session that joined on edge-1.
func newAdoptingFixture(t *testing.T) (*fixture, string) {
	f := newColdFixture(t, "edge-2")
	f.source.mayArrive = true
	for msn := uint64(100); msn < 110; msn++ {
		f.publish("low", msn)
		f.publish("high", msn)
	}
	return f, newFixture(t).join("")
}

func TestViewerFromAnotherEdgeGets503ForAnUnannouncedMSN(t *testing.T) {
	f, session := newAdoptingFixture(t)
	f.get(f.getSegmentPath(session, "low", 500), 503)
	reload := f.start(session+"low/index.m3u8?_HLS_msn=501", transport.Request{FetchDestination: "empty"}).requireHeld()
	f.now = f.now.Add(time.Second)
	f.publish("low", 110)
	reload.finishAfter(inbound.StandardReloadTimeout*time.Second, 503)
}

func TestPollAfterATimedOutReloadGetsNoOlderPlaylist(t *testing.T) {
	f, session := newAdoptingFixture(t)
	f.get(session+"low/index.m3u8?_HLS_msn=121", 503)
	f.get(session+"high/index.m3u8", 200)
	f.get(session+"low/index.m3u8", 503)
	poll := f.start(session+"low/index.m3u8", transport.Request{}).requireHeld()
	for msn := uint64(110); msn <= 120; msn++ {
		f.publish("low", msn)
	}
	requireContains(t, poll.finishAfter(0, 200), "120-")

	f.get(session+"low/index.m3u8?_HLS_msn=5000", 503)
	f.now = f.now.Add(wait.SeenMSNRetention)
	f.get(session+"low/index.m3u8", 200)
}

func TestSegmentThatArrivesDuringItsLookupIsServed(t *testing.T) {
	f := newFixture(t)
	f.source.mayArrive = true
	held := f.start(f.getSegmentPath(f.join(""), "low", 111), transport.Request{}).requireHeld()
	f.now = f.now.Add(reply.SpeculativeTimeout)
	f.publish("low", 110)
	f.source.onFetch = func() { f.publish("low", 111) }
	held.finish(200)
}

func TestCacheGets503ForAReloadFarAheadOfAnOverduePlaylist(t *testing.T) {
	f := newFixture(t)
	f.configure(func(s *Settings) { s.CDN = CDNSettings{AcceptsToken: func(string) bool { return true }, Copies: 4} })
	f.publishIngestedAt(110, f.now.Add(-20*time.Second))
	f.start("/cdn/final/low/index.m3u8?_HLS_msn=131", cacheRequest).finishAfter(inbound.StandardReloadTimeout*time.Second, 503)
}

func TestPollOfEachRenditionAfterItsTimedOutReloadGetsNoOlderPlaylist(t *testing.T) {
	f, session := newAdoptingFixture(t)
	f.get(session+"low/index.m3u8?_HLS_msn=121", 503)
	f.get(session+"high/index.m3u8?_HLS_msn=121", 503)
	f.get(session+"low/index.m3u8", 503)
	f.get(session+"high/index.m3u8", 503)
}
