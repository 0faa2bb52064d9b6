package durability

import (
	"errors"
	"fmt"
	"net/http"
	"os/exec"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/loadgen/encoder"
	"github.com/segrelay/segrelay/internal/localcluster"
	"github.com/segrelay/segrelay/internal/testutil"
	"github.com/segrelay/segrelay/internal/testutil/cluster"
)

// encoderBehavior is what a scriptedEncoder does in one round.
type encoderBehavior struct {
	// interval is the time since the previous round, and duration the media time of the round's segments.
	interval, duration time.Duration
	// stoppedCount is the number of renditions that upload nothing.
	stoppedCount int
}

var healthyBehavior = encoderBehavior{interval: time.Second, duration: time.Second}

// scriptedEncoder pushes the reference renditions with a behavior that the test can change.
type scriptedEncoder struct{ changes chan encoderBehavior }

// setBehavior returns directly after the last round with the previous behavior.
func (e scriptedEncoder) setBehavior(behavior encoderBehavior) { e.changes <- behavior }

func (b *broadcast) startScriptedEncoder(publisher *localcluster.Publisher) scriptedEncoder {
	created, ctx := scriptedEncoder{make(chan encoderBehavior)}, b.t.Context()
	// Like a real encoder, uploadFile ignores the result.
	uploadFile := func(path, body string) {
		request, _ := http.NewRequestWithContext(ctx, http.MethodPut, publisher.GetIngestURL(streamName)+"/"+path, strings.NewReader(body))
		if response, err := http.DefaultClient.Do(request); err == nil {
			response.Body.Close()
		}
	}
	multivariant, playlists := "#EXTM3U\n", map[string]string{}
	for _, rendition := range encoder.ReferenceRenditions() {
		multivariant += fmt.Sprintf("#EXT-X-STREAM-INF:BANDWIDTH=%d\n%s.m3u8\n", rendition.BitsPerSecond, rendition.Name)
	}
	uploadFile("master.m3u8", multivariant)
	go func() {
		behavior, dueAt, targetDuration := healthyBehavior, time.Now(), time.Second
		for number := 0; ctx.Err() == nil; number++ {
			targetDuration = max(targetDuration, behavior.duration)
			for _, rendition := range encoder.ReferenceRenditions()[behavior.stoppedCount:] {
				name := fmt.Sprintf("%s-%d.ts", rendition.Name, number)
				playlists[rendition.Name] += fmt.Sprintf("#EXTINF:%.3f,\n%s\n", behavior.duration.Seconds(), name)
				uploadFile(name, publisher.Name+name)
				uploadFile(rendition.Name+".m3u8", fmt.Sprintf("#EXTM3U\n#EXT-X-TARGETDURATION:%.0f\n%s", targetDuration.Seconds(), playlists[rendition.Name]))
			}
			select {
			case behavior = <-created.changes:
			default:
			}
			dueAt = dueAt.Add(behavior.interval)
			time.Sleep(time.Until(dueAt))
		}
	}()
	return created
}

func startScriptedBroadcast(t *testing.T) (*broadcast, scriptedEncoder) {
	b := createBroadcast(t, 0)
	testutil.Must(t, b.cluster.StartNodes(t.Context()))
	b.publisher = cluster.StartPublisher(t, b.cluster)
	active := b.startScriptedEncoder(b.publisher)
	b.waitForPublished(1)
	return b, active
}

// waitForCheck waits until the output of "segrelay status --check" matches pattern, and it exits with expectedCode.
func (b *broadcast) waitForCheck(expectedCode int, pattern string) {
	b.t.Helper()
	testutil.WaitUntil(b.t, waitTimeout, func() error {
		command := exec.CommandContext(b.t.Context(), cluster.BuildBinary(b.t), "status", "--check", "--config", b.cluster.ConfigPath)
		if output, _ := command.CombinedOutput(); command.ProcessState.ExitCode() != expectedCode || !regexp.MustCompile(pattern).Match(output) {
			return fmt.Errorf("expected exit code %d and %q, got %d:\n%s", expectedCode, pattern, command.ProcessState.ExitCode(), output)
		}
		return nil
	})
}

// requireTakeover requires the stream's first discontinuity within timeout.
func (b *broadcast) requireTakeover(timeout time.Duration) {
	b.t.Helper()
	failedAt, before := time.Now(), b.fetchPlaylists()
	b.waitForDiscontinuities(before, 1)
	elapsed := time.Since(failedAt)
	b.t.Logf("the standby's first segment was listed %v after the fault", elapsed.Round(time.Millisecond))
	if elapsed > timeout {
		b.t.Errorf("takeover took %v, expected at most %v", elapsed, timeout)
	}
}

var encoderDefects = map[string]struct {
	behavior        encoderBehavior
	takeoverTimeout time.Duration
	problemPattern  string
}{
	// After 5.1 s, three segments have arrived and 2.1 s of media are missing.
	"one segment every 1.7 s":       {encoderBehavior{1700 * time.Millisecond, time.Second, 0}, 5600 * time.Millisecond, "is slower than real time"},
	"three of four renditions stop": {encoderBehavior{time.Second, time.Second, 3}, takeoverTimeout, "has stopped in 360p, 540p, 720p"},
}

func TestStandbyReplacesAFailingEncoder(t *testing.T) {
	t.Parallel()
	for name, defect := range encoderDefects {
		t.Run(name, func(t *testing.T) {
			b, active := startScriptedBroadcast(t)
			standby := b.startStandby()
			active.setBehavior(defect.behavior)
			b.requireTakeover(defect.takeoverTimeout)
			b.waitForCheck(0, "the standby encoder at publisher .* "+defect.problemPattern)
			b.waitForRole(standby, "active")
			b.waitForDiscontinuities(nil, 1)
		})
	}
}

// pauseRepeatedly alternates 1.2 s paused and 1 s running until the test ends.
func pauseRepeatedly(t *testing.T, target *localcluster.Process) {
	var pauses sync.WaitGroup
	t.Cleanup(pauses.Wait)
	pauses.Go(func() {
		for t.Context().Err() == nil {
			err := target.Pause()
			time.Sleep(1200 * time.Millisecond)
			if err = errors.Join(err, target.Resume()); err != nil {
				t.Error(err)
			}
			time.Sleep(time.Second)
		}
	})
}

func TestStandbyReplacesAFailingEncoderWhileAnOriginPausesRepeatedly(t *testing.T) {
	b, active := startScriptedBroadcast(t)
	b.startStandby()
	pauseRepeatedly(t, b.origin2.Process)
	b.waitForPublished(3)
	active.setBehavior(encoderDefects["three of four renditions stop"].behavior)
	b.requireTakeover(takeoverTimeout)
}

func TestStatusNamesAFailingEncoderWithoutAStandby(t *testing.T) {
	t.Parallel()
	for name, defect := range encoderDefects {
		t.Run(name, func(t *testing.T) {
			b, active := startScriptedBroadcast(t)
			active.setBehavior(defect.behavior)
			b.waitForCheck(1, "the active encoder at publisher .* "+defect.problemPattern)
		})
	}
}

func TestOneLongSegmentDoesNotDelayALaterTakeover(t *testing.T) {
	b, active := startScriptedBroadcast(t)
	active.setBehavior(encoderBehavior{interval: 5 * time.Second, duration: 5 * time.Second})
	active.setBehavior(healthyBehavior)
	b.startStandby()
	b.waitForPublished(testutil.SelectByMode[uint64](1, 17))
	b.publisher.Kill()
	b.requireTakeover(takeoverTimeout)
}

func TestStatusCheckFailsWhileAKnownStandbyIsDead(t *testing.T) {
	b, _ := startScriptedBroadcast(t)
	standby := b.startStandby()
	b.waitForCheck(0, "No problems")
	standby.Kill()
	b.waitForCheck(1, "no standby: publisher .* is not reporting")
	cluster.Restart(t, standby.Process)
	b.waitForCheck(0, "final")
}
