package peer

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"math/rand/v2"
	"reflect"
	"strconv"
	"strings"
	"testing"
	"time"
)

func TestWatcherThatSkipsVersionsRebuildsTheAnnouncement(t *testing.T) {
	for _, isCompact := range []bool{false, true} {
		checkRebuiltAnnouncements(t, isCompact)
	}
}

func checkRebuiltAnnouncements(t *testing.T, isCompact bool) {
	random := rand.New(rand.NewPCG(1, 1))
	var state LinkState
	var sent *feed
	previous := &feed{}
	for range 500 {
		current := &feed{version: previous.version + 1, announcement: Announcement{Ready: random.IntN(4) > 0, ProgressBytes: random.Int64N(2), Streams: Catalog{"main": {}}}}
		for range random.IntN(4) {
			current.announcement.Streams[strconv.Itoa(random.IntN(3))] = map[string]Range{
				"720p": {Last: random.Uint64N(2), ByteRate: random.Int64N(2), PartCount: random.IntN(3)}, strconv.Itoa(random.IntN(5) / 4): {ExpiryFloor: random.Uint64N(5) / 4},
			}
		}
		current.lines, previous = current.encodeChanges(previous, true), current
		if random.IntN(3) == 0 {
			continue
		}
		err := readLines(bytes.NewReader(current.getLines(sent, isCompact)), state.apply)
		if sent = current; !errors.Is(err, io.EOF) || !reflect.DeepEqual(state.Announcement, current.announcement) {
			t.Fatalf("announcement %+v, expected %+v; error %v", state.Announcement, current.announcement, err)
		}
	}
}

func TestUpdateHoldsOnlyTheChangedStream(t *testing.T) {
	previous := &feed{announcement: Announcement{Streams: Catalog{}}}
	for index := range 800 {
		previous.announcement.Streams[strconv.Itoa(index)] = map[string]Range{"720p": {}}
	}
	current := &feed{announcement: Announcement{Streams: previous.announcement.Streams.apply(Catalog{"7": {"720p": {Last: 1}}})}}
	if update, heartbeat := current.encodeChanges(previous, true), current.encodeChanges(current, true); len(update) > 200 || len(heartbeat) != 1 {
		t.Errorf("update %q and heartbeat %q, expected at most 200 bytes and 1", update, heartbeat)
	}
}

func TestNewPartOfFourRenditionsIsAnnouncedInFewBytes(t *testing.T) {
	buildFeed := func(partCount int) *feed {
		held := Range{First: 1_800_000_000, Last: 1_800_000_030, Newest: 1_800_000_030, PartCount: partCount, NewestPartCount: partCount, ByteRate: 750_000}
		return &feed{announcement: Announcement{Ready: true, ConfirmsOrigin: true, Streams: Catalog{"final": {"360p": held, "540p": held, "720p": held, "1080p": held}}}}
	}
	if line := buildFeed(2).encodeChanges(buildFeed(1), true); len(line) > 64 {
		t.Errorf("expected at most 64 bytes, got %q", line)
	}
}

func TestAdvancesOfThePreviousReleaseApply(t *testing.T) {
	state := LinkState{Announcement: Announcement{Streams: Catalog{"final": {"720p": {First: 10, Last: 20, Newest: 20}}}}}
	_ = readLines(strings.NewReader(`{"update":{"ready":true},"advances":{"final":{"720p":[1,2,3,4,5]}}}`), state.apply)
	if expected, actual := (Range{First: 11, Last: 22, Newest: 23, ByteRate: 4, RecordDuration: 5}), state.Announcement.Streams["final"]["720p"]; actual != expected {
		t.Errorf("expected %+v, got %+v", expected, actual)
	}
}

func TestEachReportArrivesBeforeTheNextIsWritten(t *testing.T) {
	reader, pipeWriter := io.Pipe()
	defer reader.Close()
	var sent bytes.Buffer
	writer, received := &reportWriter{destination: io.MultiWriter(&sent, pipeWriter)}, make(chan Report, 1)
	go readReports(reader, func(report Report) { received <- report })
	for index := range 1000 {
		sent.Reset()
		writer.mayCompress.Store(index >= 2)
		expected := Report{Follow: []string{strings.Repeat("name", 1+index%2*3000), strconv.Itoa(index)}}
		if err := json.NewEncoder(writer).Encode(expected); err != nil || !reflect.DeepEqual(<-received, expected) || index >= 4 && sent.Len() > 200 {
			t.Fatalf("report %d: expected it unchanged in at most 200 bytes, got %d bytes and the error %v", index, sent.Len(), err)
		}
	}
}

func TestSchedulingDelayIsRoundedDownAndExpires(t *testing.T) {
	var meter schedulingMeter
	now := time.Unix(0, 0)
	for index, step := range []struct{ interval, delay, expected time.Duration }{
		{time.Second, schedulingStep - 1, 0},
		{time.Second, 203 * time.Millisecond, 200 * time.Millisecond},
		{time.Second, -time.Millisecond, 200 * time.Millisecond},
		{schedulingWindow, 0, 0},
	} {
		now = now.Add(step.interval)
		if actual := meter.observe(now.Add(-step.delay), now); actual != step.expected {
			t.Errorf("step %d: delay %v, expected %v", index, actual, step.expected)
		}
	}
}
