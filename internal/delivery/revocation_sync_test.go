package delivery

import (
	"testing"

	"github.com/segrelay/segrelay/internal/audience"
	"github.com/segrelay/segrelay/internal/delivery/inbound"
	"github.com/segrelay/segrelay/internal/transport"
)

func TestRequestsWithASubjectWaitForTheRevocations(t *testing.T) {
	f := newFixture(t)
	anonymous, query := f.join(""), f.requireJWT("pirate")
	pirate, fan, tracker := f.join(query), f.join(f.requireJWT("fan")), f.handler.audience
	tracker.BeginRevocationSync()
	f.get(anonymous+"low/index.m3u8", 200)
	expectedStatuses := map[*exchange]int{f.start(fan+"low/index.m3u8", transport.Request{}).requireHeld(): 200}
	for _, path := range []string{"/join/final.m3u8" + query, joinPath + query, pirate + inbound.SteeringName, f.getSegmentPath(pirate, "low", 109)} {
		expectedStatuses[f.start(path, transport.Request{}).requireHeld()] = 403
	}
	tracker.Revocations.Merge(audience.NewRevocation("pirate", true, 1))
	tracker.FinishRevocationSync()
	for held, expected := range expectedStatuses {
		held.finish(expected)
	}
}
