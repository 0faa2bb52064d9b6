package players

import (
	"errors"
	"net/http"
	"os"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/testutil"
	"github.com/segrelay/segrelay/internal/testutil/browsertest"
)

func TestPlayerResumesAfterAPlaybackFailure(t *testing.T) {
	t.Parallel()
	const (
		encoderArguments = "-nostdin -loglevel warning -re -f lavfi -i testsrc2=s=160x96:r=10[out0];sine=r=48000[out1] -c:v libx264 -preset ultrafast " +
			"-tune zerolatency -g 10 -b:v 100k -c:a aac -f hls -method PUT -hls_time 1 -master_pl_name master.m3u8 "
		// failureDelay exceeds the time from the encoder's restart until the player reaches the new media.
		failureDelay = 9 * time.Second
	)
	for name, restartArguments := range map[string]string{
		"damaged AAC frames": `-bsf:a noise=amount=3*between(n\,50\,59) `,
		"audio track ends":   "-an ",
	} {
		t.Run(name, func(t *testing.T) {
			runInParallel(t)
			var stopEncoder func(os.Signal)
			live := startBroadcast(t, broadcastOptions{startSource: func(ingestURL string) {
				stopEncoder = startEncoder(t, strings.Fields(encoderArguments+ingestURL+"/video.m3u8"))
			}})
			viewers := startViewers(t, live.getJoinURL(), embeddedPlayer)
			waitUntilPlaying(t, viewers)
			markEvent(viewers, "restart the encoder")
			stopEncoder(syscall.SIGKILL)
			startEncoder(t, strings.Fields(encoderArguments+restartArguments+live.ingestURL+"/video.m3u8"))
			time.Sleep(failureDelay)
			// hls.js seeks to the live edge of a paused video too, which the position samples count as playback.
			testutil.WaitUntil(t, startTimeout, func() error {
				if browsertest.Evaluate[bool](t, viewers[0].tab, "document.querySelector('video').paused") {
					return errors.New("the video is paused")
				}
				return nil
			})
			waitUntilPlaying(t, viewers)
		})
	}
}

func TestPlayerRestartsWhenAudioMovesToAGroup(t *testing.T) {
	t.Parallel()
	for name, refusesJoins := range map[string]bool{"join admitted": false, "join refused": true} {
		t.Run(name, func(t *testing.T) {
			runInParallel(t)
			buildArguments := func(streamMap, ingestURL string) []string {
				return append(strings.Fields("-nostdin -loglevel warning -re -f lavfi -i testsrc2=s=160x96:r=10[out0];sine=r=48000[out1] -map 0:v -map 0:a "+
					"-c:v libx264 -preset ultrafast -tune zerolatency -g 10 -b:v 100k -c:a aac -f hls -method PUT -hls_time 1 -master_pl_name master.m3u8"),
					"-var_stream_map", streamMap, ingestURL+"/%v.m3u8")
			}
			var stopEncoder func(os.Signal)
			var isRefusing, hasRefused atomic.Bool
			live := startBroadcast(t, broadcastOptions{
				startSource: func(ingestURL string) { stopEncoder = startEncoder(t, buildArguments("v:0,a:0,name:video", ingestURL)) },
				sizes:       config.TierSizes{Origins: 1, Edges: 1}, sharesHostName: true,
				configure: func(settings *config.Cluster) {
					insertProxy(t, &settings.Nodes[1], func(writer http.ResponseWriter, request *http.Request, edge http.Handler) {
						if !isRefusing.Load() || !strings.HasSuffix(request.URL.Path, "/master.m3u8") {
							edge.ServeHTTP(writer, request)
							return
						}
						writer.Header().Set("Access-Control-Allow-Origin", "*")
						writer.Header().Set("Access-Control-Expose-Headers", "Segrelay-Reason")
						writer.Header().Set("Segrelay-Reason", "invalid-jwt")
						writer.WriteHeader(http.StatusForbidden)
						hasRefused.Store(true)
					})
				},
			})
			viewers := startViewers(t, live.getJoinURL(), embeddedPlayer)
			waitUntilPlaying(t, viewers)
			const video = "document.querySelector('video')"
			firstSourceURL := browsertest.Evaluate[string](t, viewers[0].tab, video+".currentSrc")
			isRefusing.Store(refusesJoins)
			markEvent(viewers, "restart the encoder")
			stopEncoder(syscall.SIGKILL)
			startEncoder(t, buildArguments("v:0,agroup:a,name:video a:0,agroup:a,name:audio", live.ingestURL))
			testutil.WaitUntil(t, startTimeout, func() error {
				// A new MediaSource resets the count of decoded bytes.
				switch {
				case browsertest.Evaluate[string](t, viewers[0].tab, video+".currentSrc") == firstSourceURL:
					return errors.New("the player has not restarted")
				case refusesJoins && !hasRefused.Load():
					return errors.New("the player has not tried to join")
				case !refusesJoins && browsertest.Evaluate[float64](t, viewers[0].tab, video+".webkitAudioDecodedByteCount") == 0:
					return errors.New("the player has decoded no audio since its restart")
				}
				return nil
			})
			waitUntilPlaying(t, viewers)
		})
	}
}
