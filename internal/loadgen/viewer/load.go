// Package viewer simulates viewers that verify every byte and check the relay's promises against any HLS server.
// docs/load.md defines the measurements.
package viewer

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"regexp"
	"sync"
	"sync/atomic"
	"time"

	"github.com/segrelay/segrelay/internal/loadgen/httpclient"
	"github.com/segrelay/segrelay/internal/loadgen/report"
	"github.com/segrelay/segrelay/internal/tick"
)

// joinPath matches each form of the relay's join URLs, and captures the stream name in one of two groups.
var joinPath = regexp.MustCompile(`^(?:/live|(?:/jwt/[^/]+)?/cdn)/([\w.-]+)/master\.m3u8$|^/join/([\w.-]+)\.m3u8$`)

// normalizeJoinPath returns the path that identifies the stream at requestedPath, which redirects led to finalPath. For a
// relay, that is the stream that was requested, in one form, so that all of its viewers compare their bytes.
func normalizeJoinPath(requestedPath, finalPath string) string {
	for _, path := range []string{requestedPath, finalPath} {
		if match := joinPath.FindStringSubmatch(path); match != nil {
			return "/live/" + match[1] + match[2] + "/master.m3u8"
		}
	}
	return finalPath
}

// Load is a running set of viewers. Its methods are safe for concurrent use.
type Load struct {
	options   Options
	joinURLs  []location
	recorder  *report.Recorder
	log       sessionLog
	playlists playlistCache
	headers   httpclient.HeaderCache
	// displacedRecorder stays empty unless Options.SeparateDisplaced is set.
	displacedRecorder *report.Recorder
	// renditions maps a renditionState's name to it.
	renditions sync.Map
	// highestOnly makes every viewer switch to the highest rendition.
	highestOnly atomic.Bool

	// running is cancelled by Stop, after stopTime is set.
	running     context.Context
	stopRunning context.CancelFunc
	stopTime    time.Time
	// stallWait is nil, or lasts while stalled viewers may wait for the cause. It is set with stopTime.
	stallWait   context.Context
	finalReport *report.Report
	stopOnce    sync.Once
	viewers     sync.WaitGroup
}

// Start starts the viewers in the background. The caller must call Stop.
func Start(options Options) (*Load, error) {
	options, err := options.applyDefaults()
	if err != nil {
		return nil, err
	}
	load := &Load{options: options, recorder: report.NewRecorder(options.Viewers, options.ClockOffset)}
	load.displacedRecorder = report.NewRecorder(0, options.ClockOffset)
	for _, text := range options.URLs {
		joinURL, err := parseLocation(text)
		if err != nil {
			return nil, err
		}
		if options.HTTP2 && !joinURL.server.TLS {
			return nil, fmt.Errorf("URL on %s: expected https, which HTTP/2 requires", joinURL.server.Host)
		}
		load.joinURLs = append(load.joinURLs, joinURL)
	}
	load.running, load.stopRunning = context.WithCancel(context.Background())
	load.viewers.Go(func() { load.startViewers(options.StartTime) })
	if options.Handoff != nil {
		load.viewers.Go(load.playArrivals)
	}
	return load, nil
}

// startViewers starts the viewers at the join rate. Smooth weighted round robin
// gives each URL its exact share at every moment.
func (l *Load) startViewers(start time.Time) {
	startedCounts := make([]float64, len(l.joinURLs))
	for index := range l.options.Viewers {
		if !tick.SleepUntil(l.running, start.Add(time.Duration(float64(index)/l.options.JoinRate*float64(time.Second)))) {
			return
		}
		urlIndex := 0
		for candidate, weight := range l.options.Weights {
			if (startedCounts[candidate]+0.5)/weight < (startedCounts[urlIndex]+0.5)/l.options.Weights[urlIndex] {
				urlIndex = candidate
			}
		}
		profile := l.buildProfile(urlIndex, startedCounts[urlIndex])
		profile.index = l.options.FirstIndex + index
		startedCounts[urlIndex]++
		random := rand.New(rand.NewPCG(l.options.Seed, uint64(index)))
		l.viewers.Go(func() {
			for l.running.Err() == nil {
				if isLastSession := newViewer(l, profile, random).runSession(); isLastSession {
					return
				}
			}
		})
	}
}

// viewerProfile is the behaviour that all sessions of one viewer share.
type viewerProfile struct {
	index   int
	joinURL location
	// renditionFraction selects the first rendition from Options.RenditionWeights.
	renditionFraction float64
	polling, slow     bool
	// probesWindow makes the viewer also fetch the oldest listed segment at times.
	probesWindow bool
}

// buildProfile describes viewer number ordinal of a URL. Multiples of different
// irrational numbers give even small groups the configured shares, independently.
func (l *Load) buildProfile(urlIndex int, ordinal float64) viewerProfile {
	computeFraction := func(step float64) float64 {
		return math.Mod((ordinal+float64(l.options.FirstIndex+urlIndex)+0.5)*step, 1)
	}
	joinURL := l.joinURLs[urlIndex]
	if fraction := l.options.LowLatencyFraction; computeFraction(math.SqrtPi) < fraction {
		joinURL = joinURL.addQuery("latency=low")
	} else if fraction > 0 {
		joinURL = joinURL.addQuery("latency=normal")
	}
	return viewerProfile{
		joinURL:           joinURL,
		renditionFraction: computeFraction(math.Phi),
		polling:           computeFraction(math.Sqrt2) < l.options.PollingFraction,
		slow:              computeFraction(math.E) < l.options.SlowFraction,
		probesWindow:      int(ordinal)%500 == 0,
	}
}

// getRendition returns the shared state of a rendition of the stream at path.
func (l *Load) getRendition(path, label string, bandwidth int) *renditionState {
	name := path + "#" + label
	state, isKnown := l.renditions.Load(name)
	if !isKnown {
		var stream string
		if match := joinPath.FindStringSubmatch(path); match != nil {
			stream = match[1]
		}
		state, _ = l.renditions.LoadOrStore(name, newRenditionState(name, stream, bandwidth))
	}
	return state.(*renditionState)
}

// Progress returns the totals so far.
func (l *Load) Progress() report.Progress { return l.recorder.GetProgress() }

// WaitUntilPlaying returns once viewerCount sessions are playing, or with an
// error when ctx ends.
func (l *Load) WaitUntilPlaying(ctx context.Context, viewerCount int) error {
	for l.Progress().Playing < viewerCount {
		if !tick.SleepUntil(ctx, time.Now().Add(20*time.Millisecond)) {
			progress := l.Progress()
			return fmt.Errorf("wait for %d playing viewers: %d are playing, with %d refusals and errors %q: %w", viewerCount,
				progress.Playing, progress.Refusals, progress.Messages, ctx.Err())
		}
	}
	return nil
}

// SwitchToHighest makes every viewer switch to the highest rendition.
func (l *Load) SwitchToHighest() { l.highestOnly.Store(true) }

// Stop ends the run and returns its report; later calls return the same one.
// Viewers first get up to Options.MaxDelay to receive the segments that are
// already listed, so that the slowest deliveries are not omitted.
func (l *Load) Stop() *report.Report { return l.stopViewers(func() {}) }

// StopWithin is Stop, except that after timeout it returns the events so far, with isComplete false.
// The viewers that have not ended by then are missing from Completions.
func (l *Load) StopWithin(timeout time.Duration) (played *report.Report, isComplete bool) {
	stopTime, finalReports := time.Now(), make(chan *report.Report, 1)
	go func() { finalReports <- l.Stop() }()
	select {
	case played = <-finalReports:
		return played, true
	case <-time.After(timeout):
		return l.buildReport((*report.Recorder).CopyReport, stopTime), false
	}
}

// StopAfterStalls is Stop, except that a viewer who is stalled because nothing new is listed waits on until ctx ends.
// Only the next segment or EXT-X-ENDLIST shows whether the encoder or the relay has stopped.
func (l *Load) StopAfterStalls(ctx context.Context) *report.Report {
	return l.stopViewers(func() { l.stallWait = ctx })
}

func (l *Load) stopViewers(prepareStop func()) *report.Report {
	l.stopOnce.Do(func() {
		prepareStop()
		l.stopTime = time.Now()
		l.stopRunning()
		l.viewers.Wait()
		l.finalReport = l.buildReport((*report.Recorder).FinishReport, l.stopTime)
	})
	return l.finalReport
}

func (l *Load) buildReport(readReport func(*report.Recorder, time.Time) *report.Report, endTime time.Time) *report.Report {
	played := readReport(l.recorder, endTime)
	if l.options.SeparateDisplaced {
		played.Displaced = readReport(l.displacedRecorder, endTime)
	}
	return played
}

// awaitsStallCause reports whether a viewer whose buffer lasted until bufferEnd still waits. The Load has been stopped.
func (l *Load) awaitsStallCause(bufferEnd time.Time) bool {
	return l.stallWait != nil && l.stallWait.Err() == nil && !bufferEnd.IsZero() && bufferEnd.Before(l.stopTime)
}
