package ingest

import (
	"slices"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/testutil"
	"github.com/segrelay/segrelay/internal/testutil/cluster"
)

func TestPublisherOutageLosesOnlyTheVideoWithoutAKeyframe(t *testing.T) {
	testutil.RequireLongMode(t)
	const keyframeInterval, tolerance = 2 * time.Second, 100 * time.Millisecond
	for _, format := range []string{"fmp4", "mpegts"} {
		t.Run(format, func(t *testing.T) {
			f := startFixture(t, func(settings *config.Cluster) { settings.Window.ListedSegments = 30 })
			startFFmpeg(t, liveInput+"-map 0:v -map 0:a"+pushOutput+"-g 20 -hls_time 1 -hls_flags program_date_time -master_pl_name master.m3u8 -hls_segment_type "+format,
				"-var_stream_map", "v:0,agroup:a,name:video a:0,agroup:a,name:audio", f.ingestURL+"/%v.m3u8")
			watcher := startViewer(t, f.joinURL, 2)
			watcher.waitForSegments(0, 2)
			time.Sleep(300 * time.Millisecond) // No upload is in flight between two cuts.
			f.publisher.Kill()
			time.Sleep(keyframeInterval + 500*time.Millisecond)
			restartedAt := time.Now()
			cluster.Restart(t, f.publisher.Process)
			histories := watcher.waitForSegments(1, 2)

			for name, watched := range histories {
				if len(watched.split()) != 2 || slices.ContainsFunc(watched.segments, func(current received) bool { return current.Gap }) {
					t.Fatalf("rendition %s: expected one discontinuity and no gap, got %s", name, watched)
				}
				before := watched.split()[0]
				last, recovered := before[len(before)-2], before[len(before)-1]
				if recovered.listedAt.Before(restartedAt) {
					t.Errorf("rendition %s: the segment that spans the outage is missing", name)
				}
				if lost := recovered.ProgramDateTime.Sub(last.ProgramDateTime) - last.Duration; lost.Abs() > tolerance {
					t.Errorf("rendition %s: %v are missing before the outage", name, lost)
				}
			}
			video, audio := histories["video"].split(), histories["audio"].split()
			expectFrames(t, video[0], "160x96")
			expectFrames(t, video[1], "160x96")
			if lead := video[1][0].ProgramDateTime.Sub(audio[1][0].ProgramDateTime); lead.Abs() > keyframeInterval+tolerance {
				t.Errorf("the audio resumes %v before the video, expected at most %v", lead, keyframeInterval)
			}
		})
	}
}
