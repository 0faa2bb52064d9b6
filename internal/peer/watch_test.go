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
	random := rand.New(rand.NewPCG(1, 1))
	var state LinkState
	var sent *feed
	previous := &feed{}
	for range 500 {
		current := &feed{version: previous.version + 1, announcement: Announcement{Ready: random.IntN(4) > 0, Streams: Catalog{"main": {}}}}
		for range random.IntN(4) {
			current.announcement.Streams[strconv.Itoa(random.IntN(3))] = map[string]Range{
				"720p": {Last: random.Uint64N(2), ByteRate: random.Int64N(2)}, strconv.Itoa(random.IntN(5) / 4): {ExpiryFloor: random.Uint64N(5) / 4},
			}
		}
		current.lines, previous = current.encodeChanges(previous), current
		if random.IntN(3) == 0 {
			continue
		}
		err := readLines(bytes.NewReader(current.getLines(sent)), state.apply)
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
	if update, heartbeat := current.encodeChanges(previous), current.encodeChanges(current); len(update) > 200 || len(heartbeat) != 1 {
		t.Errorf("update %q and heartbeat %q, expected at most 200 bytes and 1", update, heartbeat)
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
