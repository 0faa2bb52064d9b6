package audience

import (
	"crypto/rand"
	"slices"
	"time"
)

const (
	// recentSecondCount seconds are repeated in each report, because a second's viewers are known only at their next
	// requests, and a parent may forward only one report in 5 s.
	recentSecondCount = 21
	// counterRetention is how long a node reports a stream's final totals, in case the origins are unreachable.
	counterRetention = 10 * time.Minute
)

// Report is what a node tells the origins. Each replaces the previous one, so any may be lost.
type Report struct {
	Streams map[string]StreamReport `json:"streams"`
}

// AddAge accounts for the time for which other nodes have held r on its way to an origin.
func (r Report) AddAge(age time.Duration) {
	for name, stream := range r.Streams {
		stream.CounterAgeMilliseconds += age.Milliseconds()
		r.Streams[name] = stream
	}
}

// Totals only ever rise.
type Totals struct {
	Sessions        int     `json:"sessions"`
	StalledSessions int     `json:"stalled_sessions"`
	WatchSeconds    float64 `json:"watch_seconds"`
}

func (t Totals) add(other Totals, sign int) Totals {
	return Totals{t.Sessions + sign*other.Sessions, t.StalledSessions + sign*other.StalledSessions, t.WatchSeconds + float64(sign)*other.WatchSeconds}
}

func (t Totals) merge(other Totals) Totals {
	return Totals{max(t.Sessions, other.Sessions), max(t.StalledSessions, other.StalledSessions), max(t.WatchSeconds, other.WatchSeconds)}
}

// StreamReport is one node's count of one stream.
type StreamReport struct {
	// CounterID is new whenever Totals start from zero.
	CounterID string `json:"counter"`
	Totals
	ViewersByRendition map[string]int `json:"renditions,omitempty"`
	// RecentViewers[i] is the number of viewers at the Unix time Second-i.
	Second        int64 `json:"second"`
	RecentViewers []int `json:"recent"`
	// Samples describes some of the sessions that have a subject; see sessionSampler.
	Samples []byte `json:"samples,omitempty"`
	// Periods holds the other fields of each sessionSample as varints, with times in milliseconds.
	Periods []byte `json:"periods,omitempty"`
	// CounterAgeMilliseconds is the time since the creation of the counter, on monotonic clocks.
	CounterAgeMilliseconds int64 `json:"counter_age_ms,omitempty"`
	// CounterCreatedAtMilliseconds is the Unix time of that creation, on the node's wall clock.
	CounterCreatedAtMilliseconds int64 `json:"counter_created_at_ms,omitempty"`
	// Subjects names, by key, sampled subjects that have several sessions at the node.
	Subjects map[uint64]string `json:"subjects,omitempty"`
}

// streamCounter accumulates a StreamReport.
type streamCounter struct {
	id                 string
	totals             Totals
	viewersByRendition map[string]int
	second             int64
	recentViewers      []int
	sampler            sessionSampler
	// usedAt is the last time at which the stream had a record.
	usedAt time.Time
}

func newStreamCounter(now time.Time) *streamCounter {
	return &streamCounter{id: rand.Text()[:12], second: now.Unix(), recentViewers: make([]int, recentSecondCount), usedAt: now, sampler: sessionSampler{startedAt: now}}
}

// startTick replaces the slice and the map, which the previous report shares.
func (c *streamCounter) startTick(now time.Time) {
	elapsedSeconds := min(max(now.Unix()-c.second, 0), recentSecondCount)
	c.recentViewers = slices.Concat(make([]int, elapsedSeconds), c.recentViewers)[:recentSecondCount]
	c.second, c.viewersByRendition = now.Unix(), map[string]int{}
	c.sampler.samples, c.sampler.subjects = c.sampler.samples[:0], c.sampler.subjects[:0]
}

func (c *streamCounter) addWatchTime(start, end time.Time) {
	c.totals.WatchSeconds += end.Sub(start).Seconds()
	for index := max(c.second-end.Unix(), 0); index < min(c.second-start.Unix(), recentSecondCount); index++ {
		c.recentViewers[index]++
	}
}

func (c *streamCounter) buildReport(now time.Time) StreamReport {
	report := StreamReport{
		CounterID: c.id, Totals: c.totals, ViewersByRendition: c.viewersByRendition, Second: c.second, RecentViewers: c.recentViewers,
		CounterAgeMilliseconds: now.Sub(c.sampler.startedAt).Milliseconds(), CounterCreatedAtMilliseconds: c.sampler.startedAt.UnixMilli(),
	}
	c.sampler.encode(&report)
	return report
}
