package session

import (
	"runtime"
	"testing"
	"weak"

	"github.com/segrelay/segrelay/internal/admission"
)

// Callers pass a Media that is a field of a cached window or segment, so a retained pointer would retain those bytes.
func TestSessionRetainsNoPointerToMedia(t *testing.T) {
	d := newDriver(admission.Limits{})
	for name, passMedia := range map[string]func(*Media){
		"Join":            func(media *Media) { d.joinStream(media) },
		"RequestPlaylist": func(media *Media) { d.adopt().RequestPlaylist(media, d.now) },
		"RequestSegment":  func(media *Media) { d.fetchSegment(d.adopt(), media, 1e5) },
	} {
		media := d.describeMedia(1e5)
		pointer := weak.Make(media)
		passMedia(media)
		if runtime.GC(); pointer.Value() != nil {
			t.Errorf("%s: expected the Media to be collected", name)
		}
	}
	runtime.KeepAlive(d)
}
