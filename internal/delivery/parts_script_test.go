package delivery

import (
	"bytes"
	"compress/gzip"
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/segment"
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

func TestFirstPlaylistOfAScriptEndsWithANewPart(t *testing.T) {
	f := newPartFixture(t)
	path, part := f.join("?latency=low")+"low/parts.m3u8", f.sealPart("low", 111, 0)
	first := f.start(path, scriptRequest).requireHeld()
	f.store.InsertPart(part)
	requireCompressedText(t, first.finishAfter(0, 200), part.FileName()+`",INDEPENDENT=YES`)
	f.start(strings.Replace(path, "/low/", "/high/", 1), scriptRequest).finishAfter(0, 200)
	f.start(f.join("?latency=low")+"low/parts.m3u8", scriptRequest).finishAfter(part.PartTarget, 200)
	f.start(f.join("?latency=low")+"low/parts.m3u8", transport.Request{}).finishAfter(0, 200)
	f.closeOpenSegment("low")
	f.start(f.join("?latency=low")+"low/parts.m3u8", scriptRequest).finishAfter(maxStartWaitCount*part.PartTarget, 200)
}

func TestFirstPlaylistOfAScriptDoesNotEndJustBeforeItsSegment(t *testing.T) {
	const partDuration = 200 * time.Millisecond
	f := newPartFixture(t)
	insertParts := func(msn uint64, indexes ...int) {
		for _, index := range indexes {
			record := f.sealPart("low", msn, index).PartRecord
			record.Duration = partDuration
			part, err := segment.SealPart(record, []byte("body"))
			testutil.Must(t, err)
			f.store.InsertPart(part)
		}
	}
	insertParts(111, 0, 1, 2)
	f.closeOpenSegment("low")
	insertParts(112, 0)
	first := f.start(f.join("?latency=low")+"low/parts.m3u8", scriptRequest).requireHeld()
	insertParts(112, 1)
	first.finishAfter((maxStartWaitCount-1)*f.sealPart("low", 112, 0).PartTarget, 200)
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

func TestScriptSkipsAWithdrawnHintOnlyIfItLosesNoMedia(t *testing.T) {
	for duration, expectedStatus := range map[time.Duration]int{time.Millisecond: 204, 250 * time.Millisecond: 404} {
		f := newPartFixture(t)
		directory, hinted := f.join("?latency=low")+"low/", f.sealPart("low", 111, 0)
		hint, record := f.start(directory+hinted.FileName(), scriptRequest).requireHeld(), hinted.PartRecord
		record.Epoch.Counter, record.DiscontinuitySequence, record.Duration = 1, 1, duration
		successor, err := segment.SealPart(record, []byte("successor"))
		testutil.Must(t, err)
		f.store.InsertPart(successor)
		hint.finishAfter(0, expectedStatus)
		reload := f.start(directory+"parts.m3u8?_HLS_msn=111&_HLS_part=0", scriptRequest)
		if isHeld := reload.result.Response == nil; isHeld != (expectedStatus == 204) {
			t.Errorf("first part of %v: the reload is held: %t, expected that only after a single frame", duration, isHeld)
		}
		requireCompressedText(t, f.start(directory+"parts.m3u8?_HLS_msn=110", scriptRequest).finish(200), "PART-TARGET=0.253\n")
	}
}
