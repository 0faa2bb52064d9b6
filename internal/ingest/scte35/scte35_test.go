package scte35_test

import (
	"reflect"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/ingest/packager/packagertest"
	"github.com/segrelay/segrelay/internal/ingest/scte35"
)

// header precedes the command length. Its pts_adjustment is 2.
const header = "\xfc\x30\x00\x00\x00\x00\x00\x00\x02\x00\xff"

// sections holds the expected message of each section, without the checksum that Parse ignores.
var sections = map[string]scte35.Message{
	string(packagertest.BuildSpliceInsert(7, 3*time.Second, time.Minute)): {
		Events: []scte35.Event{{Action: scte35.ActionOut, ID: 7, Duration: time.Minute}}, Ticks: 270000, HasTime: true,
	},
	string(packagertest.BuildTimeSignal(9, 0x35, 3*time.Second, 0)): {
		Events: []scte35.Event{{Action: scte35.ActionIn, ID: 9, SegmentationType: 0x34}}, Ticks: 270000, HasTime: true,
	},
	// A heartbeat, a cancellation, an immediate return, and an encrypted section.
	header + "\xf0\x00\x00":                                    {Ticks: 2},
	header + "\xf0\x05\x05\x00\x00\x00\x07\xff":                {Events: []scte35.Event{{Action: scte35.ActionCommand, ID: 7}}, Ticks: 2},
	header + "\xff\xff\x05\x00\x00\x00\x07\x7f\x5f":            {Events: []scte35.Event{{Action: scte35.ActionIn, ID: 7}}, Ticks: 2},
	"\xfc\x30\x00\x00\x82\x00\x00\x00\x00\x00\xff\xf0\x09\x05": {Events: []scte35.Event{{Action: scte35.ActionCommand}}},
	// A splice of one component, and a time_signal of unknown length. The adjustment wraps their time around.
	header + "\xff\xff\x05\x00\x00\x00\x07\x7f\x8f\x01\x01\xff\xff\xff\xff\xff": {Events: []scte35.Event{{Action: scte35.ActionOut, ID: 7}}, Ticks: 1, HasTime: true},
	header + "\xff\xff\x06\xff\xff\xff\xff\xff\x00\x00":                         {Events: []scte35.Event{{Action: scte35.ActionCommand}}, Ticks: 1, HasTime: true},
}

func TestParse(t *testing.T) {
	for section, expected := range sections {
		expected.Section = []byte(section)
		if actual, err := scte35.Parse(expected.Section); err != nil || !reflect.DeepEqual(actual, expected) {
			t.Errorf("expected %+v, got %+v and %v", expected, actual, err)
		}
		if _, err := scte35.Parse(expected.Section[:min(len(section)-1, 20)]); err == nil {
			t.Errorf("a truncated %x is accepted", section)
		}
	}
}

func FuzzParse(f *testing.F) {
	for section := range sections {
		f.Add([]byte(section))
	}
	f.Fuzz(func(t *testing.T, section []byte) {
		message, err := scte35.Parse(section)
		if err != nil {
			return
		}
		for _, event := range message.Events {
			if event.Duration < 0 || event.Action == "" || message.Ticks < 0 || message.Ticks >= 1<<33 {
				t.Fatalf("invalid message %+v", message)
			}
		}
	})
}
