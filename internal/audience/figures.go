package audience

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"
)

const (
	// The curve has a point every fineSeconds for fineRetention, and every coarseSeconds for the rest of retention.
	fineSeconds, coarseSeconds = 10, 600
	fineRetention, retention   = 24 * time.Hour, 30 * 24 * time.Hour
)

// Figures hold the audience of every stream, by name. Merging takes maxima, so copies can be merged in
// any order and any number of times. Figures are not safe for concurrent use.
type Figures map[string]*StreamFigures

// StreamFigures is the audience of one stream.
type StreamFigures struct {
	// Counters holds the last totals of each StreamReport.CounterID.
	Counters map[string]Counter `json:"counters"`
	// Retired is the sum of the counters that last changed at or before the Unix time RetiredThrough, which Counters omits.
	Retired        Totals `json:"retired,omitzero"`
	RetiredThrough int64  `json:"retired_through,omitzero"`
	// Expired holds the totals at the start of the retention time, which a summary subtracts.
	Expired Totals `json:"expired,omitzero"`
	// Curve holds the intervals in which something was counted, by their start in Unix seconds.
	Curve map[int64]Point `json:"curve"`
	// CoarseBefore is the Unix time before which the intervals last coarseSeconds.
	CoarseBefore int64 `json:"coarse_before,omitzero"`

	// viewersBySecond sums the counters' RecentViewers, and lastReports holds what each has contributed.
	viewersBySecond map[int64]int
	lastReports     map[string]StreamReport
	// unsavedPoints and unsavedCounters hold the keys for Figures.CopyUnsaved.
	unsavedPoints   map[int64]bool
	unsavedCounters map[string]bool
}

// Counter is the state of one StreamReport.CounterID.
type Counter struct {
	Totals
	// ChangedAt is in Unix seconds. A file may lack it.
	ChangedAt int64 `json:"changed_at"`
}

// Point holds the peak of an interval, and the totals at its end.
type Point struct {
	Viewers int `json:"viewers"`
	Totals
}

func (f Figures) ensureStream(name string) *StreamFigures {
	if f[name] == nil {
		f[name] = &StreamFigures{
			Counters: map[string]Counter{}, Curve: map[int64]Point{}, viewersBySecond: map[int64]int{}, lastReports: map[string]StreamReport{},
			unsavedPoints: map[int64]bool{}, unsavedCounters: map[string]bool{},
		}
	}
	return f[name]
}

// AddReports merges the nodes' newest reports, and reports whether that changed any total.
func (f Figures) AddReports(reports []Report, now time.Time) bool {
	changed := map[*StreamFigures]bool{}
	for _, report := range reports {
		for name, streamReport := range report.Streams {
			if stream := f.ensureStream(name); stream.addReport(streamReport, now) {
				changed[stream] = true
			}
		}
	}
	for stream := range changed {
		stream.mergePoint(now.Unix(), fineSeconds, Point{Totals: stream.sumTotals()})
	}
	return len(changed) > 0
}

func (s *StreamFigures) addReport(report StreamReport, now time.Time) (hasChanged bool) {
	knownTotals, previous := s.Counters[report.CounterID].Totals, s.lastReports[report.CounterID]
	if knownTotals.merge(report.Totals) == knownTotals {
		return false
	}
	s.Counters[report.CounterID], s.lastReports[report.CounterID] = Counter{knownTotals.merge(report.Totals), now.Unix()}, report
	s.unsavedCounters[report.CounterID] = true
	for index, viewerCount := range report.RecentViewers {
		second := report.Second - int64(index)
		if previousIndex := previous.Second - second; previousIndex >= 0 && previousIndex < int64(len(previous.RecentViewers)) {
			viewerCount -= previous.RecentViewers[previousIndex]
		}
		if viewerCount > 0 {
			s.viewersBySecond[second] += viewerCount
			s.mergePoint(second, fineSeconds, Point{Viewers: s.viewersBySecond[second]})
		}
	}
	return true
}

func (s *StreamFigures) mergePoint(second, intervalSeconds int64, point Point) {
	start := second - second%intervalSeconds
	known, exists := s.Curve[start]
	s.Curve[start] = Point{max(known.Viewers, point.Viewers), known.merge(point.Totals)}
	if isSavedAsFinePoint := intervalSeconds == coarseSeconds && !s.unsavedPoints[second]; (!exists || s.Curve[start] != known) && !isSavedAsFinePoint {
		s.unsavedPoints[start] = true
	}
}

func (s *StreamFigures) sumTotals() Totals {
	sum := s.Retired
	for _, counter := range s.Counters {
		sum = sum.add(counter.Totals, 1)
	}
	return sum
}

// Merge adds what other knows.
func (f Figures) Merge(other Figures) {
	for name, source := range other {
		if source == nil {
			continue
		}
		stream := f.ensureStream(name)
		var newestStart int64
		for start, point := range source.Curve {
			stream.mergePoint(start, fineSeconds, point)
			newestStart = max(newestStart, start)
		}
		for id, counter := range source.Counters {
			known := stream.Counters[id]
			stream.Counters[id] = Counter{known.merge(counter.Totals), max(known.ChangedAt, cmp.Or(counter.ChangedAt, newestStart))}
			if stream.Counters[id] != known {
				stream.unsavedCounters[id] = true
			}
		}
		stream.Retired, stream.Expired = stream.Retired.merge(source.Retired), stream.Expired.merge(source.Expired)
		stream.RetiredThrough, stream.CoarseBefore = max(stream.RetiredThrough, source.RetiredThrough), max(stream.CoarseBefore, source.CoarseBefore)
		maps.DeleteFunc(stream.Counters, func(_ string, counter Counter) bool { return counter.ChangedAt <= stream.RetiredThrough })
	}
}

// Expire applies the retention times. A stream is forgotten with its last point.
func (f Figures) Expire(now time.Time) {
	for name, stream := range f {
		getAge := func(second int64) time.Duration { return now.Sub(time.Unix(second, 0)) }
		stream.CoarseBefore = max(stream.CoarseBefore, now.Add(-fineRetention).Unix())
		for start, point := range stream.Curve {
			if getAge(start) > retention {
				delete(stream.Curve, start)
				stream.Expired = stream.Expired.merge(point.Totals)
			} else if getAge(start) > fineRetention && start%coarseSeconds != 0 {
				delete(stream.Curve, start)
				stream.mergePoint(start, coarseSeconds, point)
			}
		}
		for id, counter := range stream.Counters {
			if getAge(counter.ChangedAt) > retention {
				delete(stream.Counters, id)
				stream.Retired, stream.RetiredThrough = stream.Retired.add(counter.Totals, 1), max(stream.RetiredThrough, counter.ChangedAt)
			}
		}
		maps.DeleteFunc(stream.viewersBySecond, func(second int64, _ int) bool { return getAge(second) > time.Hour })
		maps.DeleteFunc(stream.lastReports, func(_ string, report StreamReport) bool { return getAge(report.Second) > time.Hour })
		if len(stream.Curve) == 0 {
			delete(f, name)
		}
	}
}

// Summary is the output of segrelay audience.
type Summary struct {
	Stream string `json:"stream"`
	Totals
	PeakViewers int       `json:"peak_viewers"`
	PeakTime    time.Time `json:"peak_time,omitzero"`
	// NeverStalledShare is from 0 to 1.
	NeverStalledShare float64      `json:"never_stalled_share"`
	Curve             []TimedPoint `json:"curve"`
}

// TimedPoint is a Point with the start of its interval.
type TimedPoint struct {
	Time time.Time `json:"time"`
	Point
}

// Summarize returns the figures of the stream called name from the interval that contains since.
func (f Figures) Summarize(name string, since time.Time) Summary {
	stream, summary := f.ensureStream(name), Summary{Stream: name, Curve: []TimedPoint{}}
	earlier, latest := stream.Expired, stream.Expired
	for _, start := range slices.Sorted(maps.Keys(stream.Curve)) {
		point, end := stream.Curve[start], start+fineSeconds
		if start < stream.CoarseBefore && start%coarseSeconds == 0 {
			end = start + coarseSeconds
		}
		if latest = latest.merge(point.Totals); end <= since.Unix() {
			earlier = latest
			continue
		}
		point.Totals = latest.add(earlier, -1)
		point.WatchSeconds = math.Round(point.WatchSeconds)
		summary.Curve = append(summary.Curve, TimedPoint{time.Unix(start, 0).UTC(), point})
		if point.Viewers > summary.PeakViewers {
			summary.PeakViewers, summary.PeakTime = point.Viewers, time.Unix(start, 0).UTC()
		}
	}
	summary.Totals = stream.sumTotals().add(earlier, -1)
	summary.WatchSeconds = math.Round(summary.WatchSeconds)
	summary.NeverStalledShare = max(1-float64(summary.StalledSessions)/float64(max(summary.Sessions, 1)), 0)
	return summary
}
