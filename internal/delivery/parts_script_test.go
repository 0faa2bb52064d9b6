package delivery

import (
	"bytes"
	"compress/gzip"
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/delivery/hls"
	"github.com/segrelay/segrelay/internal/delivery/inbound"
	"github.com/segrelay/segrelay/internal/delivery/route"
	"github.com/segrelay/segrelay/internal/testutil"
	"github.com/segrelay/segrelay/internal/transport"
)

var scriptRequest = transport.Request{FetchDestination: "empty", AcceptEncoding: "gzip", RoundTripTime: 30 * time.Millisecond}

func decompress(t *testing.T, response *transport.Response) string {
	t.Helper()
	reader, err := gzip.NewReader(bytes.NewReader(response.Body()))
	testutil.Must(t, err)
	text, err := io.ReadAll(reader)
	testutil.Must(t, err)
	return string(text)
}

func requireCompressedText(t *testing.T, response *transport.Response, expected string) {
	t.Helper()
	if text := decompress(t, response); !strings.Contains(text, expected) {
		t.Errorf("expected %q, got:\n%s", expected, text)
	}
}

func TestFirstPlaylistOfAScriptWaitsOnlyIfItWouldListNoPart(t *testing.T) {
	f := newPartFixture(t)
	startFirstRequest := func(request transport.Request) *exchange {
		_, target := f.joinAsScript("?latency=low")
		return f.start(target, request)
	}
	part := f.sealPart("low", 111, 0)
	startFirstRequest(transport.Request{}).finishAfter(0, 200)
	startFirstRequest(scriptRequest).finishAfter(2*part.PartTarget, 200)
	held := startFirstRequest(scriptRequest).requireHeld()
	f.store.InsertPart(part)
	requireCompressedText(t, held.finishAfter(0, 200), part.FileName()+`",INDEPENDENT=YES`)
	startFirstRequest(scriptRequest).finishAfter(0, 200)
}

func TestScriptWithoutHintsGetsALastPartBeforeItsSegment(t *testing.T) {
	for _, requestsHints := range []bool{false, true} {
		f := newPartFixture(t)
		f.store.InsertPart(f.sealPart("low", 111, 0))
		directory, lastPart := f.join("?latency=low")+"low/", f.sealPart("low", 111, 1)
		f.start(strings.TrimSuffix(directory, "low/")+inbound.SteeringName, scriptRequest).finish(200) // As from Shaka Player.
		for range hls.CatchUpReloadCount {
			requireCompressedText(t, f.start(strings.TrimSuffix(directory, "low/")+"high/parts.m3u8?_HLS_msn=110&_HLS_part=1", scriptRequest).finish(200), "\n110-")
		}
		f.store.InsertPart(lastPart)
		f.closeOpenSegment("low")
		if requestsHints { // The request for a hint may arrive after the part.
			f.start(directory+lastPart.FileName(), scriptRequest).finish(200)
		}
		target := directory + "parts.m3u8?_HLS_msn=111&_HLS_part="
		text := decompress(t, f.start(target+"1", scriptRequest).finishAfter(0, 200))
		if !strings.Contains(text, lastPart.FileName()) || strings.Contains(text, "\n111-") != requestsHints {
			t.Errorf("expected the last part, and its segment only after a hint (%t), got\n%s", requestsHints, text)
		}
		requireContains(t, f.get(target+"1", 200), "\n111-")
		next := f.start(target+"2", scriptRequest).requireHeld()
		f.store.InsertPart(f.sealPart("low", 112, 0))
		requireCompressedText(t, next.finishAfter(0, 200), "\n111-")
	}
}

func TestSteeringOfPartsHasAShortTTLOnlyAfterAHold(t *testing.T) {
	home, backup := newPartFixture(t), newColdFixture(t, "edge-2")
	home.configure(func(s *Settings) { s.OtherEdges = s.OtherEdges[:1] })
	multivariant, target := home.joinAsScript("?latency=low")
	if !strings.Contains(multivariant, `steering.json?latency=low"`) {
		t.Fatalf("expected the latency in the steering URI, got\n%s", multivariant)
	}
	directory, _, _ := strings.Cut(target, "/low/")
	path := directory + "/steering.json?_HLS_pathway=home"
	home.reportOtherEdges(loadWithRoom)
	backup.reportOtherEdges(loadWithRoom)
	requireContains(t, home.start(path+"&latency=low", scriptRequest).finishAfter(0, 200), `"TTL":1,`, `steering.json?latency=low"`)
	requireContains(t, backup.start(path+"&latency=low", scriptRequest).finishAfter(route.SteeringHoldTime, 200), `"TTL":0.1,`, `steering.json?latency=low"`)
	requireContains(t, backup.start(path, scriptRequest).finishAfter(route.SteeringHoldTime, 200), `"TTL":1,`)
}

func TestWindowOfAScriptIsShortAndSkipsNoRequestedSegment(t *testing.T) {
	f := newPartFixture(t)
	path := f.join("?latency=low") + "low/parts.m3u8"
	for requestedMSN, expectedMSN := range map[int]int{110: 106, 107: 106, 106: 105, 103: 102, 1: 100} {
		target := fmt.Sprintf("%s?_HLS_msn=%d&_HLS_part=0&_HLS_skip=YES", path, requestedMSN)
		requireCompressedText(t, f.start(target, scriptRequest).finishAfter(0, 200), fmt.Sprintf("#EXT-X-MEDIA-SEQUENCE:%d\n", expectedMSN))
	}
	requireContains(t, f.get(path, 200), "#EXT-X-MEDIA-SEQUENCE:100\n")
}

func TestSegmentsOfAScriptEndBeforeItsBuffer(t *testing.T) {
	f := newPartFixture(t)
	target := f.join("?latency=low") + "low/parts.m3u8?_HLS_msn=110"
	requireCompressedText(t, f.start(target, scriptRequest).finish(200), "#EXTINF:0.499998,")
	requireContains(t, f.get(target, 200), "#EXTINF:0.500,")
}

func TestScriptIsToldItsThroughputOncePerSegment(t *testing.T) {
	f := newPartFixture(t)
	directory := f.join("?latency=low") + "low/"
	requireEstimate := func(partIndex int, expected string) {
		t.Helper()
		requireHeader(t, f.start(fmt.Sprint(directory, "parts.m3u8?_HLS_msn=110&_HLS_part=", partIndex), scriptRequest).finish(200), "CMSD-Dynamic", expected)
	}
	requireEstimate(0, `"segrelay"`)
	download := f.start(directory+f.sealPart("low", 110, 0).FileName(), scriptRequest)
	download.result.DeliveryObserver.ObserveDelivery(transport.Delivery{IsComplete: true, BodyBytes: 100_000, ReadyAt: f.now, StartedAt: f.now, EndedAt: f.now.Add(50 * time.Millisecond)})
	requireEstimate(0, `"segrelay";etp=40000`)
	requireEstimate(1, "")
}
