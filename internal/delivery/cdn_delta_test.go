package delivery

import (
	"bytes"
	"testing"
)

func TestSharedDeltaUpdateSkipsNoEntryThatThePlayerLacks(t *testing.T) {
	f := newCDNFixture(t)
	for msn, isDelta := range map[string]bool{"109": true, "103": false} {
		body := f.start("/cdn/final/low/index.m3u8?_HLS_skip=YES&_HLS_msn="+msn, cacheRequest).finish(200).Body()
		if bytes.Contains(body, []byte("#EXT-X-SKIP")) != isDelta {
			t.Errorf("_HLS_msn=%s: expected a delta update: %t, got %s", msn, isDelta, body)
		}
	}
}
