package playlist

import (
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/segment"
)

func TestPartHoldBackCoversASwitchFromTheLastKeyframe(t *testing.T) {
	const partDuration = 200 * time.Millisecond
	for _, testCase := range []struct {
		// parts has a K for each independent part, and a dash for each other one.
		parts        string
		isSwitchable bool
		expected     time.Duration
	}{
		{"K----", false, 3 * partDuration},
		{"K----", true, 4*partDuration + switchDuration},
		{"-----", true, 4*partDuration + switchDuration},
		{"K--K--", true, 2*partDuration + switchDuration},
		{"K-K---K", true, 3*partDuration + switchDuration},
		{"KKKKK", true, 3 * partDuration},
	} {
		listed := &segment.Segment{Record: segment.Record{PartTarget: partDuration}}
		for index, symbol := range testCase.parts {
			listed.Parts = append(listed.Parts, segment.PartEntry{Duration: partDuration - time.Duration(index%2)*time.Millisecond, IsIndependent: symbol == 'K'})
		}
		if actual := ComputePartHoldBack([]*segment.Segment{listed}, nil, testCase.isSwitchable); actual != testCase.expected {
			t.Errorf("%+v: got %s", testCase, actual)
		}
	}
}

func TestDeclaredHoldBackDoesNotDependOnTheListedParts(t *testing.T) {
	const expected = 1250 * time.Millisecond
	listed := &segment.Segment{Record: segment.Record{PartTarget: 210 * time.Millisecond, SwitchHoldBack: expected}}
	for range 7 {
		listed.Parts = append(listed.Parts, segment.PartEntry{Duration: 208 * time.Millisecond})
		for _, isSwitchable := range []bool{false, true} {
			if actual := ComputePartHoldBack([]*segment.Segment{listed}, nil, isSwitchable); actual != expected {
				t.Errorf("%d parts: expected %s, got %s", len(listed.Parts), expected, actual)
			}
		}
	}
}
