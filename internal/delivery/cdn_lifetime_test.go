package delivery

import (
	"net/http"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/delivery/reply"
	"github.com/segrelay/segrelay/internal/segment"
	"github.com/segrelay/segrelay/internal/testutil"
	"github.com/segrelay/segrelay/internal/transport"
)

func (f *fixture) enableCDN() {
	f.configure(func(s *Settings) {
		s.CDN = CDNSettings{AcceptsToken: func(token string) bool { return token == "secret" }}
	})
}

func TestCacheSharesTheResponseToAWithdrawnHint(t *testing.T) {
	f := newPartFixture(t)
	f.enableCDN()
	hinted, script := f.sealPart("low", 111, 0), cacheRequest
	script.FetchDestination = "empty"
	path := "/cdn/final/low/" + hinted.FileName()
	hints := []*exchange{f.start(path, cacheRequest).requireHeld(), f.start(path, script).requireHeld()}
	record := hinted.PartRecord
	record.Epoch.Counter, record.DiscontinuitySequence = 1, 1
	successor, err := segment.SealPart(record, []byte("successor"))
	testutil.Must(t, err)
	f.store.InsertPart(successor)
	for _, hint := range hints {
		requireHeader(t, hint.finishAfter(0, http.StatusNoContent), "Cache-Control", "public, s-maxage=1, max-age=0")
	}
}

func TestCacheSharesErrorsThatDependOnlyOnTheURL(t *testing.T) {
	for _, isDelayed := range []bool{false, true} {
		f := newCDNFixture(t)
		if isDelayed {
			f.handler.refuser.ErrorLimiter.SetBurst(0)
		}
		for path, status := range map[string]int{
			"/cdn/unknown/master.m3u8": http.StatusNotFound, "/cdn/final/low/unknown": http.StatusNotFound,
			"/cdn/final/low/index.m3u8?_HLS_msn=x": http.StatusBadRequest,
		} {
			requireHeader(t, f.start(path, cacheRequest).finish(status), "Cache-Control", reply.FormatSharedLifetime(time.Second))
		}
		ranged := cacheRequest
		ranged.Range = "bytes=99999999-"
		requireHeader(t, f.start(f.getSegmentPath("/cdn/final/", "low", 109), ranged).finish(http.StatusRequestedRangeNotSatisfiable), "Cache-Control", "no-store")
		requireHeader(t, f.start(cdnJoinPath, transport.Request{}).finish(http.StatusUnauthorized), "Cache-Control", "no-store")
		f.source.isolatedStream = "final"
		requireHeader(t, f.start(cdnJoinPath, cacheRequest).finish(http.StatusServiceUnavailable), "Cache-Control", "no-store")
	}
}

func TestSharedReloadOfAPartExpiresAfterOneSecond(t *testing.T) {
	f := newPartFixture(t)
	f.enableCDN()
	for query, lifetime := range map[string]time.Duration{"_HLS_msn=110&_HLS_part=0": time.Second, "_HLS_msn=110": 6 * time.Second} {
		requireHeader(t, f.start("/cdn/final/low/parts.m3u8?"+query, cacheRequest).finish(http.StatusOK), "Cache-Control", reply.FormatSharedLifetime(lifetime))
	}
}

func TestSharedRedirectToAReplacementOmitsCMCD(t *testing.T) {
	f := newColdFixture(t, "edge-1")
	f.enableCDN()
	f.startRun(0, 100, "high").appendRecords(segment.KindMedia, 5, "high")
	f.startRun(1, 105, "hd").appendRecords(segment.KindMedia, 1, "hd")
	response := f.start("/cdn/final/high/index.m3u8?CMCD=sid%3D1&_HLS_msn=105", cacheRequest).finish(http.StatusFound)
	requireHeader(t, response, "Location", "../hd/index.m3u8?_HLS_msn=105")
	requireHeader(t, response, "Cache-Control", reply.FormatSharedLifetime(time.Second))
}
