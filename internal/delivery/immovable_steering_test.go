package delivery

import (
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/delivery/inbound"
)

func TestSteeringKeepsASessionThatOtherEdgesRefuse(t *testing.T) {
	for name, changeState := range map[string]func(*fixture){
		"RetiredKey":      func(f *fixture) { f.keys = [][]byte{[]byte("second key")} },
		"ExpiredLifetime": func(f *fixture) { f.now = f.now.Add(2 * time.Hour) },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.reportOtherEdges(loadWithRoom)
			directory := f.join("")
			f.get(directory+"low/index.m3u8", 200)
			path := directory + inbound.SteeringName + "?_HLS_pathway=home"
			f.handler.route.DrainState.HasStarted.Store(true)
			requireContains(t, f.get(path, 200), `"PATHWAY-PRIORITY":["backup"`)
			changeState(f)
			for _, isDraining := range []bool{true, false} {
				f.handler.route.DrainState.HasStarted.Store(isDraining)
				requireContains(t, f.get(path, 200), `"PATHWAY-PRIORITY":["home"`, `"RELOAD-URI":"http://edge-1.invalid/`)
			}
		})
	}
}
