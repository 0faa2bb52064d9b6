package delivery

import (
	"strings"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/routing"
)

func TestSteeringOfAScriptListsNoFailedBackup(t *testing.T) {
	f := newFixture(t)
	f.reportOtherEdges(loadWithRoom)
	path := f.join("") + steeringName + "?_HLS_pathway="
	for _, edge := range f.settings.OtherEdges {
		f.handler.prober.probes[edge.URL] = &probe{isDown: true}
	}
	f.source.hasTimelyStream, f.now = true, f.now.Add(routing.ExchangeInterval)
	f.reportOtherEdges(routing.Load{})
	for current, expected := range map[string]string{backupPathway: `["home","home-1"]`, homePathway: `["home"]`} {
		requireContains(t, f.start(path+current+"&"+shakaParameter+"=1", uncompressedScriptRequest).finish(200), `"PATHWAY-PRIORITY":`+expected, shakaParameter)
	}
	requireContains(t, f.start(strings.TrimSuffix(path, "?_HLS_pathway="), uncompressedScriptRequest).finish(200), `"PATHWAY-PRIORITY":["home"]`, steeringName+"?"+shakaParameter+"=1")
	// hls.js has no pathway left if the backup returns and the home edge fails before its next request.
	requireContains(t, f.start(path+"home-1", uncompressedScriptRequest).finish(200), `"PATHWAY-PRIORITY":["home-1","backup","backup-2"]`)
	requireContains(t, f.get(path+homePathway, 200), `"PATHWAY-PRIORITY":["home","backup"]`)
}

func TestSteeringOfAScriptOfPartsIsHeldWhileItsOtherEdgeIsDown(t *testing.T) {
	for query, expectedDuration := range map[string]time.Duration{
		partSteeringQuery + "&_HLS_pathway=home":                          extendedHoldTime,
		partSteeringQuery + "&_HLS_pathway=backup":                        0, // It has to move.
		partSteeringQuery + "&_HLS_pathway=home&" + shakaParameter + "=1": 0,
		partSteeringQuery:    0,
		"?_HLS_pathway=home": 0,
	} {
		f := newFixture(t)
		f.reportOtherEdges(loadWithRoom)
		path := f.join("") + steeringName
		for _, edge := range f.settings.OtherEdges {
			f.handler.prober.probes[edge.URL] = &probe{isDown: true}
		}
		f.source.hasTimelyStream, f.now = true, f.now.Add(routing.ExchangeInterval)
		f.reportOtherEdges(routing.Load{})
		requireContains(t, f.start(path+query, uncompressedScriptRequest).finishAfter(expectedDuration, 200), `"TTL":5,`, `"PATHWAY-PRIORITY":["home"`)
	}
}
