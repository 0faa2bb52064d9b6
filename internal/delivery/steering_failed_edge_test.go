package delivery

import (
	"testing"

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
		requireContains(t, f.start(path+current, uncompressedScriptRequest).finish(200), `"PATHWAY-PRIORITY":`+expected)
	}
	requireContains(t, f.get(path+homePathway, 200), `"PATHWAY-PRIORITY":["home","backup"]`)
}
