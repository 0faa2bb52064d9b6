package session

import (
	"fmt"
	"testing"
	"time"
)

func TestEdgeWithRoomRefusesNobodyAfterAPartition(t *testing.T) {
	for _, hasProxy := range []bool{false, true} {
		runSeeds(t, fmt.Sprint("HasProxy=", hasProxy), 2, func(t *testing.T, e *simulatedEdge) {
			e.linkRate, e.hasProxy = 10e9/8, hasProxy
			e.addViewers(viewerGroup{count: 100, joinRate: 10, canMove: true})
			e.runFor(20 * time.Second)
			e.linkRate = 1e5
			e.runFor(8 * time.Second)
			e.linkRate = 10e9 / 8
			e.runFor(3 * time.Second)
			joins := e.addViewers(viewerGroup{count: 200, joinRate: 10})
			e.runFor(25 * time.Second)
			if count := countViewers(joins, func(v *simulatedViewer) bool { return v.wasRefused || v.wasReduced }); count > 0 {
				t.Errorf("expected no refusal, got %d with %+v", count, e.controller.GetStatus())
			}
		})
	}
}
