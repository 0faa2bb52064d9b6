package delivery

import (
	"fmt"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/admission"
	"github.com/segrelay/segrelay/internal/segment"
	"github.com/segrelay/segrelay/internal/testutil"
	"github.com/segrelay/segrelay/internal/transport"
)

// newFixtureWithDurations lists MSNs 100 to 129 with the given durations. It returns the paths of the rendition high.
func newFixtureWithDurations(t *testing.T, duration time.Duration, targetSeconds int) (f *fixture, paths []string) {
	f = newColdFixture(t, "edge-1")
	for msn := uint64(100); msn < 130; msn++ {
		for _, rendition := range []string{"low", "high"} {
			template := f.seal(rendition, msn, segment.KindMedia)
			template.Duration, template.TargetDuration = duration, targetSeconds
			sealed, err := segment.Seal(template.Record, template.Body)
			testutil.Must(t, err)
			f.store.Insert(sealed)
			if f.store.Rendition("final", rendition).StartListing(); rendition == "high" {
				paths = append(paths, "high/"+sealed.FileName())
			}
		}
	}
	return f, paths
}

// requireViewerFor runs the ticks of duration, and fails the test unless one session stays active throughout.
func (f *fixture) requireViewerFor(duration time.Duration) {
	f.t.Helper()
	for elapsed := time.Duration(0); elapsed < duration; elapsed += admission.TickInterval {
		f.now = f.now.Add(admission.TickInterval)
		if f.handler.Tick(f.now, admission.Usage{}); f.handler.admit.Controller.GetStatus().Viewers != 1 {
			f.t.Fatalf("expected the reservation to last %v, got %v", duration, elapsed)
		}
	}
}

func TestReservationLastsWhileAReloadIsHeld(t *testing.T) {
	for duration, targetSeconds := range map[time.Duration]int{500 * time.Millisecond: 1, 2002 * time.Millisecond: 3, time.Second: 6, 12 * time.Second: 12} {
		f, paths := newFixtureWithDurations(t, duration, targetSeconds)
		session := f.join("")
		f.get(session+paths[29], 200)
		for range 3 {
			reload := f.start(session+"high/index.m3u8?_HLS_msn=130", transport.Request{}).requireHeld()
			f.requireViewerFor(reload.result.Deadline.Sub(f.now))
			reload.finish(503)
		}
	}
}

func TestReservationLastsWhileTheRenditionHasGaps(t *testing.T) {
	f := newFixture(t)
	session := f.join("")
	f.get(f.getSegmentPath(session, "low", 109), 200)
	for msn := uint64(110); msn < 200; msn++ {
		f.store.Insert(f.seal("low", msn, segment.KindGap))
		f.store.Insert(f.seal("high", msn, segment.KindGap))
		f.get(fmt.Sprint(session, "low/index.m3u8?_HLS_msn=", msn), 200)
		f.requireViewerFor(time.Second)
	}
}
