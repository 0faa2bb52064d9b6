package audience

import (
	"bytes"
	"encoding/json"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"net/url"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/wakeup"
)

var startTime = time.Unix(1_800_000_000, 0)

func newTestTracker() *Tracker { return NewTracker("edge", slog.New(slog.DiscardHandler)) }

// requestSegment is one request of the viewer with identity.
func requestSegment(tracker *Tracker, identity Identity, now time.Time) *Record {
	record := tracker.Find(identity.Token)
	if record == nil {
		record = tracker.Start(identity, Arrival{IsJoin: now.Equal(identity.IssuedAt)}, now)
	}
	record.ObserveRequest(now, 0)
	record.ObserveVariant("720p", time.Second, MediaPosition{MSN: uint64(now.Unix())})
	return record
}

func TestFiguresMatchGeneratedAudiencesThroughMovesRestartsAndLostReports(t *testing.T) {
	const step = 100 * time.Millisecond
	for seed := range uint64(8) {
		random := rand.New(rand.NewPCG(seed, 0))
		type viewer struct{ firstStep, lastStep, edgeIndex int }
		viewers, edges := make([]viewer, 300), []*Tracker{newTestTracker(), newTestTracker(), newTestTracker()}
		var expectedWatchTime time.Duration
		for index := range viewers {
			firstStep, stepCount := random.IntN(900), 100+random.IntN(900)
			viewers[index] = viewer{firstStep, firstStep + stepCount, random.IntN(len(edges))}
			expectedWatchTime += time.Duration(stepCount) * step
		}
		origins, expectedPeak := []Figures{{}, {}}, 0
		for stepIndex := range 2100 {
			now, viewerCount := startTime.Add(time.Duration(stepIndex)*step), 0
			for index := range viewers {
				v := &viewers[index]
				if stepIndex < v.firstStep || stepIndex > v.lastStep {
					continue
				}
				if viewerCount++; random.IntN(2000) == 0 {
					v.edgeIndex = random.IntN(len(edges))
				}
				if (stepIndex-v.firstStep)%10 == 0 {
					requestSegment(edges[v.edgeIndex], Identity{Token: fmt.Sprint(index), Stream: "final", IssuedAt: startTime.Add(time.Duration(v.firstStep) * step)}, now)
				}
			}
			if expectedPeak = max(expectedPeak, viewerCount); stepIndex%5 != 0 {
				continue
			}
			for index, edge := range edges {
				edge.Tick(now)
				// Each origin misses half of the broadcast, and a third of the other reports.
				isRestarting := stepIndex == 600+300*index
				if random.IntN(3) > 0 || isRestarting {
					origins[stepIndex/1300].AddReports([]Report{edge.GetReport()}, now)
				}
				if isRestarting {
					edges[index] = newTestTracker()
				}
			}
		}
		merged := Figures{}
		for _, figures := range append(origins, origins[0]) {
			var decoded Figures
			if encoded, _ := json.Marshal(figures); json.Unmarshal(encoded, &decoded) != nil {
				t.Fatal("the figures do not decode")
			}
			merged.Merge(decoded)
		}
		merged.Expire(startTime.Add(48 * time.Hour))
		actual := merged.Summarize("final", time.Time{})
		if actual.Sessions != len(viewers) || actual.PeakViewers > expectedPeak || actual.PeakViewers < expectedPeak*97/100 ||
			math.Abs(actual.WatchSeconds/expectedWatchTime.Seconds()-1) > 0.01 {
			t.Errorf("seed %d: expected %d sessions, a peak of %d and %v, got %+v and %d", seed, len(viewers), expectedPeak, expectedWatchTime.Seconds(), actual.Totals, actual.PeakViewers)
		}
		if later := merged.Summarize("final", startTime.Add(time.Hour)); later.Sessions != 0 || later.PeakViewers != 0 {
			t.Errorf("seed %d: expected nothing an hour later, got %+v", seed, later)
		}
	}
}

func TestFiguresCoverThirtyDaysOfADailyStream(t *testing.T) {
	const edgeCount, dayCount, retainedDayCount = 90, 120, 30
	for _, hasDailyCounters := range []bool{true, false} {
		origins := []Figures{{}, {}}
		for day := range dayCount {
			now := startTime.Add(time.Duration(day) * 24 * time.Hour)
			var reports []Report
			for edge := range edgeCount {
				report := StreamReport{CounterID: fmt.Sprint(edge), Totals: Totals{Sessions: day + 1}}
				if hasDailyCounters {
					report = StreamReport{CounterID: fmt.Sprint(edge, "-", day), Totals: Totals{Sessions: 1}}
				}
				reports = append(reports, Report{map[string]StreamReport{"daily": report}})
			}
			if day == 70 {
				origins[1] = Figures{} // The disk is lost.
			}
			// The second origin is down for 35 days, and returns with its old disk.
			isDown := day >= 25 && day < 60
			for index, figures := range origins {
				if !isDown {
					figures.Merge(origins[1-index])
				}
				if index == 0 || !isDown {
					figures.AddReports(reports, now)
					figures.Expire(now.Add(time.Hour))
				}
			}
		}
		for index, figures := range origins {
			summary := figures.Summarize("daily", time.Time{})
			if expected := edgeCount * retainedDayCount; summary.Sessions != expected || summary.Curve[0].Sessions != edgeCount || len(figures["daily"].Counters) > expected {
				t.Errorf("daily counters %t, origin %d: expected %d sessions and no more counters, got %d and %d, and %d sessions on the first day",
					hasDailyCounters, index, expected, summary.Sessions, len(figures["daily"].Counters), summary.Curve[0].Sessions)
			}
		}
	}
}

func TestReleasedFiguresOpenWhole(t *testing.T) {
	const file = `{"final":{"counters":{"a":{"sessions":3,"stalled_sessions":1,"watch_seconds":40}},` +
		`"curve":{"1800000000":{"viewers":2,"sessions":3,"stalled_sessions":1,"watch_seconds":40}}}}`
	var saved Figures
	if err := json.Unmarshal([]byte(file), &saved); err != nil {
		t.Fatal(err)
	}
	figures := Figures{}
	figures.Merge(saved)
	figures.Expire(startTime.Add(29 * 24 * time.Hour))
	if actual := figures.Summarize("final", time.Time{}); actual.Totals != (Totals{3, 1, 40}) || actual.PeakViewers != 2 {
		t.Errorf("expected the saved figures, got %+v", actual)
	}
}

// blockedWriter signals its first write, and returns once release is closed.
type blockedWriter struct{ entered, release chan struct{} }

func (w blockedWriter) Write(data []byte) (int, error) {
	wakeup.Send(w.entered)
	<-w.release
	return len(data), nil
}

func TestJoinsDoNotWaitForATick(t *testing.T) {
	log := blockedWriter{make(chan struct{}, 1), make(chan struct{})}
	tracker := NewTracker("edge", slog.New(slog.NewTextHandler(log, nil)))
	requestSegment(tracker, Identity{Token: "first", Stream: "final", IssuedAt: startTime}, startTime)
	var tick, joins sync.WaitGroup
	tick.Go(func() { tracker.Tick(startTime) })
	<-log.entered
	for index := range 1000 {
		joins.Go(func() {
			requestSegment(tracker, Identity{Token: fmt.Sprint(index), Stream: "final", IssuedAt: startTime}, startTime)
		})
	}
	joins.Wait()
	close(log.release)
	tick.Wait()
	if tracker.Tick(startTime); tracker.GetReport().Streams["final"].Sessions != 1001 {
		t.Errorf("expected 1001 sessions, got %+v", tracker.GetReport().Streams["final"].Totals)
	}
}

func TestLimitEndsOnlyTheOldestConcurrentSessions(t *testing.T) {
	for name, test := range map[string]struct {
		// intervals holds each session's first and last second.
		intervals [][2]int
		expected  string
	}{
		"a phone reloads beside a TV": {[][2]int{{0, 60}, {5, 20}, {20, 30}, {29, 60}}, "...."},
		"a third screen":              {[][2]int{{0, 60}, {5, 60}, {20, 60}}, "x.."},
		"a shared token":              {[][2]int{{0, 60}, {1, 60}, {2, 60}, {3, 60}, {4, 60}}, "xxx.."},
	} {
		table, edges, records := NewSubjectTable(), []*Tracker{newTestTracker(), newTestTracker()}, make([]*Record, len(test.intervals))
		for second := range 60 {
			now := startTime.Add(time.Duration(second) * time.Second)
			for index, interval := range test.intervals {
				if second >= interval[0] && second <= interval[1] {
					records[index] = requestSegment(edges[index%2], Identity{fmt.Sprint(index), "final", "fan", startTime.Add(time.Duration(interval[0]) * time.Second)}, now)
				}
			}
			for _, edge := range edges {
				edge.Tick(now)
			}
			rules := table.AddReports([]Report{edges[0].GetReport(), edges[1].GetReport()}, func(string) int { return 2 }, now)
			for _, edge := range edges {
				edge.Limits.Merge(rules)
			}
		}
		actual := ""
		for _, record := range records {
			actual += map[EndReason]string{"": ".", EndSessionLimit: "x"}[edges[0].FindEndReason(record.Keys)]
		}
		if actual != test.expected {
			t.Errorf("%s: expected the ended sessions %s, got %s", name, test.expected, actual)
		}
	}
}

func TestJoinsWithoutRequestsAreNotSampled(t *testing.T) {
	tracker := newTestTracker()
	for index := range 5000 {
		tracker.Start(Identity{fmt.Sprint(index), "final", "pirate", startTime}, Arrival{IsJoin: true}, startTime)
	}
	requestSegment(tracker, Identity{"0", "final", "pirate", startTime}, startTime.Add(time.Second))
	if tracker.Tick(startTime.Add(time.Second)); len(tracker.GetReport().Streams["final"].Samples) != sampleSize {
		t.Errorf("expected one sample, got %d bytes", len(tracker.GetReport().Streams["final"].Samples))
	}
}

func TestLogHasOneLinePerEventAndNoToken(t *testing.T) {
	var log bytes.Buffer
	tracker, now := NewTracker("edge-1", slog.New(slog.NewTextHandler(&log, nil))), startTime
	identity := Identity{"secret-token", "final", "fan\nlevel=ERROR", now}
	record := requestSegment(tracker, identity, now)
	record.ObserveRequest(now, 0, url.QueryEscape(`bl=2100,bs,ot=v`), "bs")
	record.ObserveDelivery(1000, now, now.Add(1500*time.Millisecond))
	for second := range 20 {
		if now = now.Add(time.Second); second < 5 {
			record.ObserveRequest(now, 0)
			record.ObserveMove("edge-2")
		}
		tracker.Tick(now)
	}
	lines := strings.Split(strings.TrimSpace(log.String()), "\n")
	if len(lines) != 2 || strings.Contains(log.String(), identity.Token) || !strings.Contains(lines[0], "session started") ||
		!strings.HasSuffix(lines[1], "renditions=720p seconds=1 bytes=1000 late_responses=1 stalls=1 buffer_ms=2100 to=edge-2") {
		t.Errorf("expected a start and a move, got\n%s", &log)
	}
}

func TestNewestRevocationAppliesInAnyOrder(t *testing.T) {
	subject := strings.Repeat("long", 100)
	for _, versions := range [][]uint64{{1, 2}, {2, 1}, {3, 2, 1}, {2, 3}} {
		tracker, highest := newTestTracker(), uint64(0)
		for _, version := range versions {
			tracker.Revocations.Merge(NewRevocation(subject, version%2 == 1, version))
			highest = max(highest, version)
		}
		if tracker.IsRevoked(DeriveSubject(subject, "")) != (highest%2 == 1) || tracker.IsRevoked("other") {
			t.Errorf("versions %v: expected only the rule of version %d to apply", versions, highest)
		}
	}
}

func FuzzParseCMCD(f *testing.F) {
	f.Add(`br=3200,sid="a"`, uint16(2100))
	f.Fuzz(func(t *testing.T, prefix string, expected uint16) {
		for _, format := range []string{"%s,bl=%d,bs", "%s,bl=(%d;v 1;a),bs"} {
			list := fmt.Sprintf(format, prefix, expected)
			for _, form := range []string{list, url.QueryEscape(list)} {
				if actual, hasStarved := parseCMCD(form); actual != int(expected) || !hasStarved {
					t.Errorf("%q: expected %d and a starvation, got %d and %v", form, expected, actual, hasStarved)
				}
			}
		}
	})
}

// BenchmarkViewerSecond is an edge's whole cost for one second of 1,300 viewers who have subjects and send CMCD.
func BenchmarkViewerSecond(b *testing.B) {
	tracker, now, tokens := newTestTracker(), startTime, make([]string, 1300)
	for index := range tokens {
		tokens[index] = fmt.Sprintf("%060d", index)
		requestSegment(tracker, Identity{tokens[index], "final", tokens[index], now}, now)
	}
	list := url.QueryEscape(`bl=2100,br=3200,cid="final",d=1000,mtp=48100,ot=v,sf=h,sid="6e2fb550-c457-11e9-bb97-0800200c9a66",st=l,tb=6000`)
	for b.Loop() {
		for range 2 {
			now = now.Add(TickInterval)
			for _, token := range tokens {
				record := tracker.Find(token)
				record.ObserveRequest(now, 0, list)
				tracker.FindEndReason(record.Keys)
				record.ObserveVariant("720p", time.Second, MediaPosition{})
				record.ObserveDelivery(1, now, now)
			}
			tracker.Tick(now)
		}
		_, _ = json.Marshal(tracker.GetReport())
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*len(tokens)), "ns/viewer-second")
}
