package delivery

import (
	"strings"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/admission"
	"github.com/segrelay/segrelay/internal/cache"
	"github.com/segrelay/segrelay/internal/transport"
)

func TestPartsStayListedForViewersWhomAPauseLeftBehind(t *testing.T) {
	for tickInterval, expected := range map[time.Duration]bool{admission.TickInterval: false, 5 * time.Second: true} {
		f := newPartFixture(t)
		directory := f.join("?latency=low") + "low/"
		for range 2 {
			f.now = f.now.Add(tickInterval)
			f.handler.admit.Sessions.Tick(f.now, admission.Usage{}, func(time.Duration) {})
		}
		for msn := uint64(111); msn < 119; msn++ {
			f.store.InsertPart(f.sealPart("low", msn, 0))
			f.store.InsertPart(f.sealPart("low", msn, 1))
			f.closeOpenSegment("low")
		}
		body := f.start(directory+"parts.m3u8", transport.Request{}).finishAfter(0, 200).Body()
		if actual := strings.Contains(string(body), f.sealPart("low", 110, 1).FileName()); actual != expected {
			t.Errorf("%v between ticks: expected a part from 4 s ago to be listed %t, got %t", tickInterval, expected, actual)
		}
	}
}

func TestPauseDoesNotUseUpAReloadsWaitForTheCatchUp(t *testing.T) {
	f := newFixture(t)
	path := f.join("") + "low/index.m3u8"
	f.handler.admit.Sessions.Tick(f.now, admission.Usage{}, func(time.Duration) {})
	f.source.state = cache.StateCatchingUp
	request := transport.Request{Method: "GET", Path: path, ReceivedAt: f.now}
	if result := f.handler.Handle(&request, f.now.Add(5*time.Second)); result.Response != nil {
		t.Errorf("expected the reload to wait, got status %d", result.Response.Status())
	}
}
