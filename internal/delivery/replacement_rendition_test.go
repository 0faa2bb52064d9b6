package delivery

import (
	"errors"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/segment"
	"github.com/segrelay/segrelay/internal/testutil"
	"github.com/segrelay/segrelay/internal/transport"
)

func TestReplacementVariantDoesNotLowerMSN(t *testing.T) {
	f := newColdFixture(t, "edge-1")
	run := f.startRun(0, 100, "high", "low")
	run.appendRecords(segment.KindMedia, 5, "high", "low")
	run.appendRecords(segment.KindMedia, 15, "high")
	run.appendRecords(segment.KindGap, 2, "high")
	high := f.store.Rendition("final", "high")
	name := f.handler.inspectRenditions(f.store.Stream("final"), recentGap, time.Now()).findReplacementVariant(high.GetDeclaration(), high.Head())
	var violation error
	if name != "" && f.store.Rendition("final", name).Head().MSN < 119 {
		violation = errors.New("the replacement ends before MSN 119, the last media of the stopped variant")
	}
	testutil.ExpectFailure(t, "N117", violation)
}

func TestReconnectingAudioKeepsItsPlaylist(t *testing.T) {
	f := newColdFixture(t, "edge-1")
	f.startRun(0, 100, "low", "english").appendRecords(segment.KindMedia, 5, "low", "english")
	restarted := f.startRun(1, 105, "low")
	restarted.appendRecords(segment.KindMedia, 12, "low")
	restarted.appendRecords(segment.KindGap, 12, "english")
	audio := f.store.Rendition("final", "english")
	var violation error
	if _, isDiverted := f.handler.divertFromGaps(&transport.Request{}, &target{stream: "final", rendition: "english"}, audio, audio.Window(), time.Now()); isDiverted {
		violation = errors.New("the only audio playlist is not served after 12 gaps")
	}
	testutil.ExpectFailure(t, "N118", violation)
}

func TestColdEdgeFindsReplacementOfRenamedVariant(t *testing.T) {
	f := newColdFixture(t, "edge-1")
	renamed := f.startRun(0, 100, "hd", "sd")
	renamed.appendRecords(segment.KindMedia, 40, "hd", "sd")
	renamed.appendRecords(segment.KindGap, 40, "high")
	high := f.store.Rendition("final", "high")
	var violation error
	if f.handler.inspectRenditions(f.store.Stream("final"), recentGap, time.Now()).findReplacementVariant(high.GetDeclaration(), high.Head()) == "" {
		violation = errors.New("an edge that holds only gaps of high finds no replacement")
	}
	testutil.ExpectFailure(t, "N116", violation)
}
