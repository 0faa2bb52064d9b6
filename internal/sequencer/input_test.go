package sequencer

import (
	"fmt"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/testutil"
)

const otherProtocolProblem = "an encoder with another protocol"

// startInput returns an input with a run, and a function that appends its next segment of 1 s after half of that time.
func (f *fixture) startInput(label string) (input *Input, appendSegment func()) {
	input, number := f.NewInput(), 0
	run := input.StartRun(false, f.now)
	input.Describe(f.multivariant)
	return input, func() {
		f.now = f.now.Add(time.Second / 2)
		testutil.Must(f.t, input.Append(Media{
			Run: run, Rendition: "a", Start: time.Duration(number) * time.Second, Duration: time.Second, Body: fmt.Append(nil, label, number), IngestedAt: f.now,
		}, f.now))
		number++
	}
}

func TestSecondInputNeitherInterruptsNorEndsTheFirst(t *testing.T) {
	f := newFixture(t)
	_, appendFirst := f.startInput("x")
	appendFirst()
	second, appendSecond := f.startInput("y")
	appendSecond()
	second.SetEncoderEnded(true, f.now)
	appendFirst()
	f.expectSealed("10.0=x0 11.0=x1", otherProtocolProblem)
	f.now = f.now.Add(time.Minute)
	f.expectSealed("", "")
}

func TestReplacedInputReturnsWhenTheOtherEnds(t *testing.T) {
	f := newFixture(t)
	_, appendFirst := f.startInput("x")
	appendFirst()
	f.now = f.now.Add(time.Second)
	second, appendSecond := f.startInput("y")
	appendSecond()
	appendFirst()
	second.SetEncoderEnded(true, f.now)
	f.expectSealed("10.0=x0 | 11.0=y0", otherProtocolProblem)
	appendFirst()
	appendFirst()
	f.expectSealed("| 12.0=x2 13.0=x3", "")
}
