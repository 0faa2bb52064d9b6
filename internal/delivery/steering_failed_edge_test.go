package delivery

import (
	"strings"
	"testing"

	"github.com/segrelay/segrelay/internal/routing"
)

func TestSteeringOfAScriptListsNoFailedEdge(t *testing.T) {
	home := newFixture(t)
	home.reportLoads(func(name string) routing.Load { return map[string]routing.Load{"edge-2": loadWithRoom}[name] })
	path := home.join("") + steeringName + "?_HLS_pathway="
	for _, test := range []struct {
		f                  *fixture
		own, failed, clone string
	}{
		{home, homePathway, backupPathway, ""},
		{newColdFixture(t, "edge-2"), backupPathway, homePathway, `"ID":"backup-absolute","URI-REPLACEMENT":{"HOST":"edge-2.invalid."`},
	} {
		for _, edge := range test.f.settings.OtherEdges {
			test.f.handler.prober.probes[edge.URL] = &probe{isDown: true}
		}
		test.f.source.hasTimelyStream = true
		test.f.now = test.f.now.Add(routing.ExchangeInterval)
		test.f.reportOtherEdges(routing.Load{})
		for _, current := range []string{test.failed, test.own} {
			response := test.f.start(path+current, uncompressedScriptRequest).finish(200)
			if requireContains(t, response, `"PATHWAY-PRIORITY":["`+test.own+`"`, test.clone); strings.Contains(string(response.Body()), `"`+test.failed) {
				t.Errorf("expected no pathway %s in %s", test.failed, response.Body())
			}
		}
	}
}
