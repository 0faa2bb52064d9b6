package delivery

import (
	"strings"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/delivery/edgecall"
	"github.com/segrelay/segrelay/internal/delivery/inbound"
	"github.com/segrelay/segrelay/internal/delivery/route"
	"github.com/segrelay/segrelay/internal/routing"
)

func TestSteeringOfAScriptListsNoFailedBackup(t *testing.T) {
	f := newFixture(t)
	f.reportOtherEdges(loadWithRoom)
	path := f.join("") + inbound.SteeringName + "?_HLS_pathway="
	for _, edge := range f.settings.OtherEdges {
		f.setProbe(edge.URL, edgecall.Probe{IsDown: true})
	}
	f.source.hasTimelyStream, f.now = true, f.now.Add(routing.ExchangeInterval)
	f.reportOtherEdges(routing.Load{})
	for current, expected := range map[string]string{route.BackupPathway: `["home","home-1"]`, route.HomePathway: `["home"]`} {
		requireContains(t, f.start(path+current+"&"+route.ShakaParameter+"=1", uncompressedScriptRequest).finish(200), `"PATHWAY-PRIORITY":`+expected, route.ShakaParameter)
	}
	requireContains(t, f.start(strings.TrimSuffix(path, "?_HLS_pathway="), uncompressedScriptRequest).finish(200), `"PATHWAY-PRIORITY":["home"]`, inbound.SteeringName+"?"+route.ShakaParameter+"=1")
	// hls.js has no pathway left if the backup returns and the home edge fails before its next request.
	requireContains(t, f.start(path+"home-1", uncompressedScriptRequest).finish(200), `"PATHWAY-PRIORITY":["home-1","backup","backup-2"]`)
	requireContains(t, f.get(path+route.HomePathway, 200), `"PATHWAY-PRIORITY":["home","backup"]`)
}

func TestSteeringOfAScriptOfPartsIsHeldWhileItsOtherEdgeIsDown(t *testing.T) {
	for query, expectedDuration := range map[string]time.Duration{
		route.PartSteeringQuery + "&_HLS_pathway=home":                                route.ExtendedHoldTime,
		route.PartSteeringQuery + "&_HLS_pathway=backup":                              0, // It has to move.
		route.PartSteeringQuery + "&_HLS_pathway=home&" + route.ShakaParameter + "=1": 0,
		route.PartSteeringQuery:                                                       0,
		"?_HLS_pathway=home":                                                          0,
	} {
		f := newFixture(t)
		f.reportOtherEdges(loadWithRoom)
		path := f.join("") + inbound.SteeringName
		for _, edge := range f.settings.OtherEdges {
			f.setProbe(edge.URL, edgecall.Probe{IsDown: true})
		}
		f.source.hasTimelyStream, f.now = true, f.now.Add(routing.ExchangeInterval)
		f.reportOtherEdges(routing.Load{})
		requireContains(t, f.start(path+query, uncompressedScriptRequest).finishAfter(expectedDuration, 200), `"TTL":5,`, `"PATHWAY-PRIORITY":["home"`)
	}
}
