package delivery

import (
	"testing"

	"github.com/segrelay/segrelay/internal/delivery/inbound"
	"github.com/segrelay/segrelay/internal/transport"
)

func TestStepDownKeepsTheListedEndOnlyForTheSameNumbers(t *testing.T) {
	for highFirstMSN, expectedLocation := range map[uint64]string{100: "../low/index.m3u8?segrelay-listed=109.0", 200: "../low/index.m3u8"} {
		f := newColdFixture(t, "edge-1")
		for index := range uint64(10) {
			f.publish("low", 100+index)
			f.publish("high", highFirstMSN+index)
		}
		directory := f.join("")
		f.playRendition(directory, "low")
		f.configure(func(settings *Settings) { settings.Limits.MaxBitsPerSecond = 2e6 })
		target := directory + "high/index.m3u8?" + inbound.ListedParameter + "=" + inbound.ListedEnd{MSN: highFirstMSN + 9}.String()
		requireHeader(t, f.start(target, transport.Request{UserAgent: "GStreamer"}).finish(302), "Location", expectedLocation)
	}
}
