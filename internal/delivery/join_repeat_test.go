package delivery

import (
	"testing"

	"github.com/segrelay/segrelay/internal/admission"
	"github.com/segrelay/segrelay/internal/transport"
)

func TestUndecidedJoinIsRedirectedToItself(t *testing.T) {
	f := newFixture(t)
	f.configure(func(settings *Settings) { settings.Limits = admission.Limits{IsMeasured: true} })
	for range 10 {
		f.join("") // Without a tick, the node measures nothing and starts no further session.
	}
	query := "a=b"
	for range maxRepeatCount {
		response := f.start(joinPath+"?"+query, transport.Request{}).finishAfter(admission.MaxJoinDelay, 302)
		query += "&segrelay-repeat"
		requireHeader(t, response, "Location", "master.m3u8?"+query)
	}
	f.start(joinPath+"?"+query, transport.Request{}).finishAfter(admission.MaxJoinDelay, 503)
}
