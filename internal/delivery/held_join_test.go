package delivery

import (
	"testing"

	"github.com/segrelay/segrelay/internal/admission"
	"github.com/segrelay/segrelay/internal/transport"
)

func TestJoinWaitsForEvidenceOfRoom(t *testing.T) {
	f := newFixture(t)
	var sessions []string
	for range 10 {
		sessions = append(sessions, f.join(""))
	}
	f.configure(func(s *Settings) { s.Limits.IsMeasured = true })
	refusal := f.start(joinPath, transport.Request{}).finishAfter(admission.MaxJoinDelay, 503)
	if requireHeader(t, refusal, "Segrelay-Reason", "finding-room"); refusal.HeaderValue("Retry-After") == "" {
		t.Error("expected Retry-After")
	}
	for _, session := range sessions {
		f.get(f.getSegmentPath(session, "high", 103), 200)
	}
	f.handler.Tick(f.now, admission.Usage{})
	held := f.start(joinPath, transport.Request{}).requireHeld()
	for _, session := range sessions {
		for msn := uint64(104); msn < 110; msn++ {
			f.get(f.getSegmentPath(session, "high", msn), 200)
		}
	}
	f.handler.Tick(f.now.Add(admission.TickInterval), admission.Usage{})
	held.finishAfter(admission.TickInterval, 200)
}
