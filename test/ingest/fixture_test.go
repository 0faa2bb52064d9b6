package ingest

import (
	"bytes"
	"cmp"
	"context"
	"net/http"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/localcluster"
	"github.com/segrelay/segrelay/internal/publisher"
	"github.com/segrelay/segrelay/internal/testutil"
	"github.com/segrelay/segrelay/internal/testutil/cluster"
	"github.com/segrelay/segrelay/internal/testutil/hlsclient"
)

const streamName = "final"

// fixture is two origins, one edge and a publisher.
type fixture struct {
	t         *testing.T
	cluster   *localcluster.Cluster
	publisher *localcluster.Publisher
	ingestURL string
	joinURL   string
}

func startCluster(t *testing.T, configure func(*config.Cluster)) *fixture {
	t.Parallel()
	testCluster := cluster.Start(t, localcluster.Options{Sizes: config.TierSizes{Origins: 2, Edges: 1}, Configure: func(settings *config.Cluster) {
		// A short window slides within a test. Admission is not the subject, and a busy machine must not trigger it.
		settings.Window.ListedSegments, settings.Viewer.MeasureSaturation = 12, false
		if configure != nil {
			configure(settings)
		}
	}})
	return &fixture{t: t, cluster: testCluster, joinURL: testCluster.GetNode("edge-1").GetJoinURL(streamName)}
}

func startFixture(t *testing.T, configure func(*config.Cluster)) *fixture {
	f := startCluster(t, configure)
	f.publisher = cluster.StartPublisher(t, f.cluster)
	f.ingestURL = f.publisher.GetIngestURL(streamName)
	return f
}

// put uploads one file and returns the status code.
func (f *fixture) put(path, content string) int {
	f.t.Helper()
	response, err := hlsclient.Client{}.SendRequest(http.MethodPut, f.ingestURL+"/"+path, []byte(content))
	testutil.Must(f.t, err)
	return response.StatusCode
}

func readStatus(t *testing.T, source *localcluster.Publisher) (status publisher.Status) {
	t.Helper()
	testutil.Must(t, source.ReadStatus(t.Context(), &status))
	return status
}

// runCommand runs segrelay and returns its output.
func runCommand(t *testing.T, arguments ...string) (string, error) {
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	output, err := exec.CommandContext(ctx, cluster.BuildBinary(t), arguments...).CombinedOutput()
	return string(output), err
}

// findFFmpeg returns the program that the environment variable SEGRELAY_FFMPEG names, by default ffmpeg.
func findFFmpeg(t *testing.T) string {
	return testutil.RequireProgram(t, cmp.Or(os.Getenv("SEGRELAY_FFMPEG"), "ffmpeg"))
}

// ffmpeg is a running encoder.
type ffmpeg struct {
	*localcluster.Child
	output bytes.Buffer
}

// Arguments for a small live picture with sound, and for HLS push with a keyframe every 0.5 s.
const (
	liveInput  = "-re -f lavfi -i testsrc2=s=160x96:r=10[out0];sine=r=16000[out1] "
	pushOutput = " -c:v libx264 -preset ultrafast -tune zerolatency -b:v 100k -g 5 -sc_threshold 0 -c:a aac -b:a 16k -f hls -method PUT -ignore_io_errors 1 "
)

// startFFmpeg splits arguments at spaces, and appends extraArguments unchanged.
func startFFmpeg(t *testing.T, arguments string, extraArguments ...string) *ffmpeg {
	return startFFmpegWithEnvironment(t, nil, arguments, extraArguments...)
}

func startFFmpegWithEnvironment(t *testing.T, environment []string, arguments string, extraArguments ...string) *ffmpeg {
	started := &ffmpeg{}
	command := exec.Command(findFFmpeg(t), append(strings.Fields("-nostdin -loglevel warning "+arguments), extraArguments...)...)
	command.Env, command.Stderr = append(os.Environ(), environment...), &started.output
	started.Child = cluster.StartCommand(t, command)
	t.Cleanup(func() {
		if started.Stop(os.Kill); t.Failed() {
			t.Logf("ffmpeg ended with %v after this output:\n%s", started.Wait(), &started.output)
		}
	})
	return started
}

// decodeSegments decodes segments as one file, fails the test on any error, and returns ffmpeg's frame list.
func decodeSegments(t *testing.T, segments []received) string {
	t.Helper()
	input := bytes.NewBuffer(bytes.Clone(segments[0].init))
	for _, current := range segments {
		input.Write(current.body)
	}
	var problems bytes.Buffer
	command := exec.Command(findFFmpeg(t), strings.Fields("-loglevel error -xerror -i pipe: -f framecrc -")...)
	command.Stdin, command.Stderr = input, &problems
	frames, err := command.Output()
	if err != nil || problems.Len() > 0 {
		t.Fatalf("decode from MSN %d: %v: %s", segments[0].MSN, err, &problems)
	}
	return string(frames)
}
