package ingest

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/testutil"
	"github.com/segrelay/segrelay/internal/testutil/cluster"
)

// replay pushes recordings as fast as a viewer on the edge can follow them.
type replay struct {
	*fixture
	hasDates bool
	watcher  viewer
	// accepted holds the bodies that got 200 together with their playlist, and watched what the viewer received, by rendition.
	accepted map[string][][]byte
	watched  map[string][]received
}

// TestHoursOfDriftingMediaLoseNothing pushes three ffmpeg processes of an hour each in long mode. The second is a
// restart, and the third the standby's. Each has lost uploads and restarts of its publisher.
func TestHoursOfDriftingMediaLoseNothing(t *testing.T) {
	processDuration := testutil.SelectByMode(20*time.Second, time.Hour)
	faultInterval := testutil.SelectByMode(12*time.Second, 3*time.Minute)
	for framesPerKeyframe, hasDates := range map[int]bool{30: false, 60: true} {
		t.Run(fmt.Sprintf("%.2f fps, dates %t", float64(framesPerKeyframe)/1.001, hasDates), func(t *testing.T) {
			f := startFixture(t, func(settings *config.Cluster) { settings.Window.ListedSegments = 30 })
			r := &replay{fixture: f, hasDates: hasDates, accepted: map[string][][]byte{}, watched: map[string][]received{}}
			random, faultCount := rand.New(rand.NewPCG(1, uint64(framesPerKeyframe))), 0
			for process := range 3 {
				recorded := encodeRecording(t, framesPerKeyframe, processDuration, time.Unix(2e9, 0).Add(time.Duration(process)*(processDuration+time.Second)))
				if process == 2 {
					r.publisher.Kill()
					r.publisher = cluster.StartPublisher(t, r.cluster)
					r.ingestURL = r.publisher.GetIngestURL(streamName)
				}
				for name, content := range recorded.files {
					r.put(name, string(content))
				}
				faultTime, outageEnd := faultInterval/2, time.Duration(0)
				for index, next := range recorded.segments {
					if process == 2 && index == len(r.accepted) { // The standby has one segment of each rendition.
						r.takeOver()
					}
					losesBody := false
					if next.end > faultTime && next.end < processDuration-5*time.Second {
						faultTime += faultInterval/2 + time.Duration(random.Int64N(int64(faultInterval)))
						outageEnd, losesBody = r.injectFault(faultCount, next.end)
						faultCount++
					}
					if next.end >= outageEnd {
						r.pushSegment(next, losesBody)
					}
					if index%30 == 29 {
						r.waitForViewer()
					}
				}
				r.waitForViewer()
			}
			r.checkResult(faultCount)
		})
	}
}

// injectFault applies the fault with the given index at mediaTime. It returns the media time before which every
// upload is lost, and whether the next segment's body is.
func (r *replay) injectFault(index int, mediaTime time.Duration) (outageEnd time.Duration, losesBody bool) {
	r.waitForViewer()
	switch index % 4 {
	case 0: // The publisher crashes.
		cluster.Restart(r.t, r.publisher.Process)
		return mediaTime + 2500*time.Millisecond, false
	case 1:
		return 0, true
	case 2: // The publisher restarts between two uploads.
		testutil.Must(r.t, r.publisher.Terminate(r.t.Context()))
		cluster.Restart(r.t, r.publisher.Process)
		return 0, false
	}
	return mediaTime + 7*time.Second, false // The encoder's network fails for longer than its playlist.
}

func (r *replay) takeOver() {
	testutil.WaitUntil(r.t, waitTimeout, func() error {
		response, err := http.Post(r.publisher.URL+"/v1/streams/"+streamName+"/takeover", "", nil)
		testutil.Must(r.t, err)
		if response.Body.Close(); response.StatusCode != http.StatusOK {
			return fmt.Errorf("takeover: %s", response.Status)
		}
		return nil
	})
}

func (r *replay) pushSegment(next recordedSegment, losesBody bool) {
	if !losesBody {
		if status := r.put(next.window[len(next.window)-1].URI, string(next.body)); status != http.StatusOK {
			r.t.Fatalf("expected 200 for a segment, got %d", status)
		}
		r.accepted[next.rendition] = append(r.accepted[next.rendition], next.body)
	}
	if status := r.put(next.rendition+".m3u8", next.formatPlaylist(r.hasDates)); status != http.StatusOK {
		r.t.Fatalf("expected 200 for a playlist, got %d", status)
	}
}

// waitForViewer polls the edge until the viewer has the newest accepted segment of each rendition.
func (r *replay) waitForViewer() {
	if r.watcher.histories == nil {
		testutil.WaitUntil(r.t, waitTimeout, func() error { return r.watcher.join(r.joinURL, len(r.accepted)) })
	}
	for name, watched := range r.watcher.histories {
		testutil.WaitUntil(r.t, waitTimeout, func() error {
			knownCount := len(watched.segments)
			testutil.Must(r.t, r.watcher.poll(watched))
			r.watched[name] = append(r.watched[name], watched.segments[knownCount:]...)
			watched.segments, watched.versions = watched.segments[max(0, len(watched.segments)-30):], nil
			accepted := r.accepted[name]
			if !slices.ContainsFunc(r.watched[name][min(len(accepted)-1, len(r.watched[name])):], func(current received) bool {
				return bytes.Equal(current.body, accepted[len(accepted)-1])
			}) {
				return fmt.Errorf("rendition %s lacks accepted segment %d: %+v", name, len(accepted)-1, readStatus(r.t, r.publisher))
			}
			return nil
		})
	}
}

func (r *replay) checkResult(faultCount int) {
	// After a crash, a rendition without dates is located by its time of arrival, which a replay has only to a segment.
	tolerance := time.Second
	if r.hasDates {
		tolerance = 50 * time.Millisecond
	}
	offset, err := measureAudioOffset(r.watched["video"], r.watched["audio"])
	if err != nil || offset > tolerance {
		r.t.Errorf("expected audio within %s of video, got %s (error: %v)", tolerance, offset, err)
	}
	for name, segments := range r.watched {
		media := slices.DeleteFunc(slices.Clone(segments), func(current received) bool { return current.Gap })
		if !slices.EqualFunc(media, r.accepted[name], func(actual received, expected []byte) bool { return bytes.Equal(actual.body, expected) }) {
			r.t.Errorf("rendition %s: the %d published segments differ from the %d accepted ones", name, len(media), len(r.accepted[name]))
		}
		last := segments[len(segments)-1]
		r.t.Logf("%s: %d segments, %d gaps, %d discontinuities, last MSN %d", name, len(media), len(segments)-len(media), last.DiscontinuitySequence, last.MSN)
		if gapCount := len(segments) - len(media); gapCount > faultCount/2 {
			r.t.Errorf("rendition %s: expected at most one gap per lost upload or network failure, got %d in %d faults", name, gapCount, faultCount)
		}
	}
	r.t.Logf("%d faults; audio is at most %s from video", faultCount, offset)

	shifted := slices.Clone(r.watched["audio"])
	shifted[0].ProgramDateTime = shifted[0].ProgramDateTime.Add(3 * time.Second)
	if planted, _ := measureAudioOffset(r.watched["video"], shifted); planted <= tolerance {
		r.t.Errorf("a planted offset of 3s measures %s", planted)
	}
}

// measureAudioOffset returns the most by which the playlists' dates put audio and video with equal timestamps apart.
// It fails unless each discontinuity is within a segment's duration in both.
func measureAudioOffset(video, audio []received) (offset time.Duration, err error) {
	videoParts, audioParts := history{segments: video}.split(), history{segments: audio}.split()
	if len(videoParts) != len(audioParts) {
		return 0, fmt.Errorf("video has %d discontinuities and audio %d", len(videoParts)-1, len(audioParts)-1)
	}
	getDateOrigin := func(current received) time.Time { return current.ProgramDateTime.Add(-readDecodeTime(current)) }
	for index, part := range videoParts {
		first, other := part[0], audioParts[index][0]
		if distance := (readDecodeTime(first) - readDecodeTime(other)).Abs(); first.DiscontinuitySequence != other.DiscontinuitySequence || distance > 1100*time.Millisecond {
			return 0, fmt.Errorf("discontinuity %d of video is %s from discontinuity %d of audio", first.DiscontinuitySequence, distance, other.DiscontinuitySequence)
		}
		for _, current := range slices.Concat(part, audioParts[index]) {
			if !current.Gap {
				offset = max(offset, getDateOrigin(current).Sub(getDateOrigin(first)).Abs())
			}
		}
	}
	return offset, nil
}
