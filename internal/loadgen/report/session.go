package report

import (
	"slices"
	"time"
)

// RecoveryDuration is the time after the end of an outage in which a stall is still exempt.
const RecoveryDuration = 2 * time.Second

// Interval is the time from Start to End.
type Interval struct{ Start, End time.Time }

// Duration returns the length of i.
func (i Interval) Duration() time.Duration { return i.End.Sub(i.Start) }

func (i Interval) String() string {
	return FormatDelay(i.Duration()) + " from " + i.Start.Format("15:04:05.000")
}

// ExcludeOutages returns the parts of i that are neither in one of outages nor within RecoveryDuration after one.
func (i Interval) ExcludeOutages(outages ...Interval) []Interval {
	var parts []Interval
	for _, outage := range slices.SortedFunc(slices.Values(outages), func(a, b Interval) int { return a.Start.Compare(b.Start) }) {
		exemptionEnd := outage.End.Add(RecoveryDuration)
		if !outage.Start.Before(i.End) || !exemptionEnd.After(i.Start) {
			continue
		}
		if outage.Start.After(i.Start) {
			parts = append(parts, Interval{i.Start, outage.Start})
		}
		i.Start = exemptionEnd
	}
	if i.End.After(i.Start) {
		parts = append(parts, i)
	}
	return parts
}

// Session is the history of one viewer from its first join request until it leaves.
type Session struct {
	// Index is the viewer's number, which selects its source address.
	Index int
	// Edge is the host and port at which it joined. Server and Bandwidth belong to its latest segment.
	Edge, Server string
	Bandwidth    int
	UsesParts    bool
	// HasSlowLink is true while the viewer's own link is slower than Bandwidth.
	HasSlowLink bool
	// JoinTime is the first join request after the last of its Refusals. It is zero while the viewer is refused.
	JoinTime time.Time
	Refusals int
	// StartTime is the arrival of the first segment, and EndTime the end of the session. Both are zero until then.
	StartTime, EndTime time.Time
	// BufferEnd is the time at which the playback buffer runs empty unless more media arrives.
	BufferEnd time.Time
	// MaxDelay is the highest delivery delay.
	MaxDelay time.Duration

	Moves    []Move
	Switches []Switch
	// StepDowns are the times at which the server answered 410 for the rendition in use.
	StepDowns []time.Time
	// Stalls are the periods with an empty buffer, except those with HasSlowLink.
	Stalls   []Interval
	Failures []Failure
}

// Move is the arrival of the first segment from another server.
type Move struct {
	Time     time.Time
	From, To string
	// Redirected is true if no request failed since the previous segment.
	Redirected bool
}

// Switch is the arrival of the first segment of another rendition, or the refusal of that rendition.
type Switch struct {
	Time                       time.Time
	FromBandwidth, ToBandwidth int
	// RefusalStatus is the HTTP status of a refused switch, and otherwise 0.
	RefusalStatus int
}

// Failure is a failed request other than a refused join or switch.
type Failure struct {
	Time time.Time
	// Status is 0 unless the server answered with an error status.
	Status  int
	Message string
}

// HasStarted reports whether the viewer was admitted and received a segment.
func (s Session) HasStarted() bool { return !s.StartTime.IsZero() }

// IsDisplaced reports whether the viewer has played from a server other than its Edge.
func (s Session) IsDisplaced() bool { return len(s.Moves) > 0 }

// ListStallsOutside returns the parts of s.Stalls that outages do not exempt.
func (s Session) ListStallsOutside(outages ...Interval) []Interval {
	var parts []Interval
	for _, stall := range s.Stalls {
		parts = append(parts, stall.ExcludeOutages(outages...)...)
	}
	return parts
}
