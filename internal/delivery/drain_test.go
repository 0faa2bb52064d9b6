package delivery

import (
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/delivery/edgecall"
	"github.com/segrelay/segrelay/internal/delivery/route"
	"github.com/segrelay/segrelay/internal/routing"
	"github.com/segrelay/segrelay/internal/wakeup"
)

func TestPlayerIsSteeredOffADrainingEdgeAtTheStartOfASegment(t *testing.T) {
	for isDraining, expectedDelay := range map[bool]time.Duration{false: 0, true: 125 * time.Millisecond} {
		path, backup := joinWithBackup(t)
		backup.publish("low", 109)
		backup.store.InsertPart(backup.sealPart("low", 110, 0))
		backup.closeOpenSegment("low")
		backup.store.InsertPart(backup.sealPart("low", 111, 0))
		for _, edge := range backup.settings.OtherEdges {
			backup.setProbe(edge.URL, edgecall.Probe{IsDown: true, IsDraining: isDraining})
		}
		backup.source.hasTimelyStream = true
		backup.reportOtherEdges(loadWithRoom)
		backup.now = backup.now.Add(5 * time.Second)
		backup.reportOtherEdges(routing.Load{})
		steering := backup.start(path, scriptRequest)
		if isDraining {
			heldEarlier := scriptRequest
			heldEarlier.WaitCount = 1
			requireContains(t, backup.start(path+route.PartSteeringQuery, heldEarlier).finishAfter(0, 200), `"TTL":0.1,`, `"PATHWAY-PRIORITY":["home"`)
			steering.requireHeld()
			backup.closeOpenSegment("low")
			if !wakeup.IsClosed(steering.result.Wait) {
				t.Fatal("expected the end of the segment to wake the request")
			}
			steering.result = backup.handler.Handle(&steering.request, backup.now)
			steering.requireHeld()
			backup.store.InsertPart(backup.sealPart("low", 112, 0))
		}
		requireContains(t, steering.finishAfter(expectedDelay, 200), `"PATHWAY-PRIORITY":["backup"`)
	}
}

func TestScriptOfPartsProlongsADrainUntilTheRedirectPeriodEnds(t *testing.T) {
	f := newPartFixture(t)
	f.reportOtherEdges(loadWithRoom)
	path := f.join("?latency=low") + "low/parts.m3u8"
	f.handler.route.DrainState.HasStarted.Store(true)
	for _, hasPeriodEnded := range []bool{false, true} {
		f.now = f.now.Add(time.Second)
		f.reportOtherEdges(loadWithRoom)
		f.handler.route.DrainState.HasRedirectPeriodEnded.Store(hasPeriodEnded)
		if f.start(path, scriptRequest).finish(302); f.handler.route.DrainState.IsRequired(f.now) == hasPeriodEnded {
			t.Errorf("expected the redirect to prolong the drain: %t", !hasPeriodEnded)
		}
	}
}
