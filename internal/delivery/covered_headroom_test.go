package delivery

import (
	"math"
	"testing"

	"github.com/segrelay/segrelay/internal/admission"
	"github.com/segrelay/segrelay/internal/routing"
)

func TestEdgeWithoutALimitAdmitsAndReportsWhatLimitedEdgesCanTakeOver(t *testing.T) {
	f := newFixture(t)
	f.configure(func(s *Settings) { s.OtherEdges[0].HasMeasuredSize, s.OtherEdges[1].HasMeasuredSize = true, true })
	table := f.reportOtherEdges(routing.Load{JoinRoom: 2, SessionRoom: 4, IsHealthy: true})
	for _, edge := range f.settings.OtherEdges {
		table.SetOwnReserve(edge.Name, admission.Resources{ViewerCount: 2, ByteRate: math.Inf(1), WorkRate: math.Inf(1)}, f.now)
	}
	f.handler.ExchangeLoads(table, f.now)
	for expected := 4; expected > 0; expected-- {
		if actual := f.handler.GetStatus(f.now).Headroom; actual != expected {
			t.Fatalf("expected a headroom of %d, got %d", expected, actual)
		}
		f.join("")
	}
	f.get(joinPath, 503)
}
