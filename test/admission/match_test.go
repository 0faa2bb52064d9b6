package admission

import (
	"cmp"
	"crypto/tls"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/loadgen/encoder"
	"github.com/segrelay/segrelay/internal/loadgen/loadtest"
	"github.com/segrelay/segrelay/internal/loadgen/report"
	"github.com/segrelay/segrelay/internal/loadgen/viewer"
	"github.com/segrelay/segrelay/internal/testutil"
	"github.com/segrelay/segrelay/internal/testutil/network"
	"github.com/segrelay/segrelay/internal/testutil/network/networktest"
)

// match is a broadcast on the household path, with its viewers and the faults that it has suffered.
type match struct {
	*environment
	t     *testing.T
	path  *network.Path
	loads []*viewer.Load
	// startLoad starts viewers, by default on household lines.
	startLoad func(viewer.Options) *viewer.Load
	// viewerCount is the number of lines in use.
	viewerCount int
	pauses      []report.Interval
}

// startMatch starts an encoder that runs at its declared peak rates, or at options.bitrateFraction of them.
func startMatch(t *testing.T, path *network.Path, options environmentOptions) *match {
	options.path, options.isConstantBitrate = path, true
	startLoad := func(audience viewer.Options) *viewer.Load {
		return loadtest.StartLoad(t, networktest.ConfigureViewers(audience))
	}
	return &match{environment: startEnvironment(t, options), t: t, path: path, startLoad: startLoad}
}

// addViewers starts a load, by default on the first edge.
func (m *match) addViewers(options viewer.Options) *viewer.Load {
	if options.URLs == nil {
		options.URLs = []string{m.edges[0].GetJoinURL(streamName)}
	}
	options.FirstIndex, m.viewerCount = m.viewerCount, m.viewerCount+options.Viewers
	load := m.startLoad(options)
	m.loads = append(m.loads, load)
	return load
}

// addAudioViewers starts a second stream of 64 kbit/s, and returns when viewerCount viewers play it.
func (m *match) addAudioViewers(viewerCount int) {
	loadtest.StartEncoder(m.t, encoder.Options{
		URL: m.ingestURL, Streams: []string{audioStreamName}, InitialSegments: 4,
		Renditions: []encoder.Rendition{{Name: "audio", BitsPerSecond: 64_000}},
	})
	time.Sleep(time.Second)
	load := m.addViewers(viewer.Options{URLs: []string{m.edges[0].GetJoinURL(audioStreamName)}, Viewers: viewerCount, JoinRate: 100})
	m.waitUntilPlaying(load, viewerCount)
}

func (m *match) waitUntilPlaying(load *viewer.Load, viewerCount int) {
	m.t.Helper()
	testutil.WaitUntil(m.t, playbackTimeout, func() error {
		if progress := load.Progress(); progress.Playing < viewerCount {
			return fmt.Errorf("expected %d viewers to play, got %+v", viewerCount, progress)
		}
		return nil
	})
}

// addViewersElsewhere starts viewers on the origin. displace redirects them to the first edge, as a draining edge does.
func (m *match) addViewersElsewhere(viewerCount int) (displace func()) {
	originURL, err := url.Parse(m.GetNode("origin-1").URL)
	testutil.Must(m.t, err)
	var isDisplaced atomic.Bool
	proxy := httputil.NewSingleHostReverseProxy(originURL)
	proxy.ErrorHandler = func(http.ResponseWriter, *http.Request, error) { panic(http.ErrAbortHandler) }
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if isDisplaced.Load() && strings.HasSuffix(request.URL.Path, ".m3u8") {
			http.Redirect(writer, request, m.edges[0].URL+request.RequestURI, http.StatusFound)
		} else {
			proxy.ServeHTTP(writer, request)
		}
	}))
	server.EnableHTTP2, server.TLS = true, &tls.Config{}
	server.StartTLS()
	m.t.Cleanup(server.Close)
	m.waitUntilPlaying(m.addViewers(viewer.Options{URLs: []string{server.URL + "/live/" + streamName + "/master.m3u8"}, Viewers: viewerCount}), viewerCount)
	return func() { isDisplaced.Store(true) }
}

func (m *match) reloadConfig(edit func(*config.Cluster)) {
	testutil.Must(m.t, m.EditConfig(edit))
	for _, node := range m.ListNodes() {
		testutil.Must(m.t, node.Reload())
	}
}

func (m *match) pauseEdge(duration time.Duration) {
	start := time.Now()
	testutil.Must(m.t, m.edges[0].Pause())
	time.Sleep(duration)
	testutil.Must(m.t, m.edges[0].Resume())
	m.pauses = append(m.pauses, report.Interval{Start: start, End: time.Now()})
}

func (m *match) listSessions() []report.Session {
	var sessions []report.Session
	for _, load := range m.loads {
		sessions = append(sessions, load.ListSessions()...)
	}
	return sessions
}

// outcome counts the viewers of a match.
type outcome struct {
	// bitsPerSecond is the sum of the declared rates of the admitted viewers' renditions.
	bitsPerSecond                      float64
	admitted, refused, unanswered      int
	stalled, steppedDown, failed, held int
	longestStall, longestStartup       time.Duration
	// stallCount and stallTime include the exempt stalls.
	stallCount int
	stallTime  time.Duration
	// joinTimedOut counts the viewers whose join got no answer at least once.
	joinTimedOut int
	example      string
}

func (o outcome) String() string {
	return fmt.Sprintf("%d admitted (%.0f Mbps) within %.1f s, %d refused, %d unanswered, %d timed out, %d stalled, %d stepped down, %d with a failed request, %d with a held switch, %d stalls of %.1f s with the exempt ones %s",
		o.admitted, o.bitsPerSecond/1e6, o.longestStartup.Seconds(), o.refused, o.unanswered, o.joinTimedOut, o.stalled, o.steppedDown, o.failed, o.held, o.stallCount, o.stallTime.Seconds(), o.example)
}

func isJoinTimeout(failure report.Failure) bool {
	return failure.Status == 0 && strings.Contains(failure.Message, "master.m3u8") && timeoutPattern.MatchString(failure.Message)
}

// summarizeSessions exempts stalls in an outage or a pause and 2 s after it, and timeouts in a pause.
func summarizeSessions(sessions []report.Session, outages, pauses []report.Interval, now time.Time) outcome {
	var o outcome
	for _, session := range sessions {
		failures := slices.DeleteFunc(slices.Clone(session.Failures), func(failure report.Failure) bool {
			return failure.Status == 0 && (isJoinTimeout(failure) || report.Interval{Start: failure.Time, End: failure.Time.Add(1)}.ExcludeOutages(pauses...) == nil)
		})
		if slices.ContainsFunc(session.Failures, isJoinTimeout) {
			o.joinTimedOut++
		}
		if len(failures) > 0 {
			o.failed, o.example = o.failed+1, fmt.Sprintf("(at %s, %s)", failures[0].Time.Format("15:04:05.000"), failures[0].Message)
		}
		if !session.HasStarted() {
			if session.Refusals > 0 {
				o.refused++
			} else {
				o.unanswered++
			}
			continue
		}
		o.admitted, o.bitsPerSecond = o.admitted+1, o.bitsPerSecond+float64(session.Bandwidth)
		o.longestStartup = max(o.longestStartup, session.StartTime.Sub(session.JoinTime))
		session.Stalls = append(slices.Clone(session.Stalls), report.Interval{Start: session.BufferEnd, End: now})
		for _, stall := range session.Stalls {
			if stall.Duration() > 0 {
				o.stallCount, o.stallTime = o.stallCount+1, o.stallTime+stall.Duration()
			}
		}
		if stalls := session.ListStallsOutside(slices.Concat(outages, pauses)...); len(stalls) > 0 {
			o.stalled++
			if stall := slices.MaxFunc(stalls, func(a, b report.Interval) int { return cmp.Compare(a.Duration(), b.Duration()) }); stall.Duration() > o.longestStall {
				o.longestStall = stall.Duration()
				o.example = fmt.Sprintf("(longest stall %v, %.1f s into a session at %d bit/s)", stall, stall.Start.Sub(session.StartTime).Seconds(), session.Bandwidth)
			}
		}
		if len(session.StepDowns) > 0 {
			o.steppedDown++
		}
		if slices.ContainsFunc(session.Switches, func(change report.Switch) bool { return change.RefusalStatus != 0 }) {
			o.held++
		}
	}
	return o
}

func (m *match) summarize() outcome {
	now := time.Now()
	return summarizeSessions(m.listSessions(), m.encoder.ListOutages(), m.pauses, now)
}

// isPromiseKept reports whether joins alone were affected, and each of them got an answer.
func (o outcome) isPromiseKept() bool {
	return o.unanswered+o.joinTimedOut+o.stalled+o.steppedDown+o.failed == 0
}

func TestSummaryDetectsPlantedFaults(t *testing.T) {
	at := func(second int64) time.Time { return time.Unix(second, 0) }
	pauses := []report.Interval{{Start: at(10), End: at(15)}}
	for name, plant := range map[string]func(*report.Session){
		"":                    func(*report.Session) {},
		"late stall":          func(s *report.Session) { s.Stalls[0].End = at(18) },
		"empty buffer":        func(s *report.Session) { s.BufferEnd = at(29) },
		"lost reservation":    func(s *report.Session) { s.Failures[0].Status = http.StatusServiceUnavailable },
		"timeout":             func(s *report.Session) { s.Failures[0].Time = at(20) },
		"step down":           func(s *report.Session) { s.StepDowns = []time.Time{at(20)} },
		"join without answer": func(s *report.Session) { s.StartTime = time.Time{} },
	} {
		session := report.Session{StartTime: at(1), BufferEnd: at(32), Stalls: []report.Interval{{Start: at(13), End: at(17)}}, Failures: []report.Failure{{Time: at(14)}}}
		plant(&session)
		if actual := summarizeSessions([]report.Session{session}, nil, pauses, at(30)); actual.isPromiseKept() != (name == "") {
			t.Errorf("planted fault %q: got %v", name, actual)
		}
	}
}
