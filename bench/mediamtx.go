package main

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
	"path/filepath"
	"strconv"

	"github.com/segrelay/segrelay/internal/loadgen/encoder"
	"github.com/segrelay/segrelay/internal/localcluster"
	"github.com/segrelay/segrelay/internal/testutil/network"
)

// deployMediaMTX starts MediaMTX with its RTMP input on port, and sends it a loop of noise at each reference bitrate.
func (p peer) deployMediaMTX(ctx context.Context, w *workspace, t trial, layout coreLayout, d *deployment, port int) error {
	if t.allTiers || t.uneven || t.SeparateAudio {
		return errors.New("expected one tier, one stream and no separate audio")
	}
	if err := p.startEdge(ctx, w, t, layout, d, port); err != nil {
		return err
	}
	for _, rendition := range encoder.ReferenceRenditions() {
		clipPath, bitrate := filepath.Join(d.directory, rendition.Name+".mp4"), strconv.Itoa(rendition.BitsPerSecond)
		err := network.RunCommand("ffmpeg", "-loglevel", "error", "-f", "lavfi", "-i", "testsrc2=s=640x360:r=30:d=4,noise=alls=20:allf=t",
			"-c:v", "libx264", "-preset", "ultrafast", "-tune", "zerolatency", "-g", fmt.Sprintf("%.0f", 30*t.SegmentDuration.Seconds()),
			"-b:v", bitrate, "-maxrate", bitrate, "-bufsize", strconv.Itoa(rendition.BitsPerSecond/5), clipPath)
		if err != nil {
			return err
		}
		sender := exec.Command("ffmpeg", "-re", "-stream_loop", "-1", "-i", clipPath, "-c", "copy", "-f", "flv", fmt.Sprintf("rtmp://127.0.0.1:%d/%s", port, rendition.Name))
		sender.SysProcAttr = localcluster.NewChildAttributes()
		if err := sender.Start(); err != nil {
			return err
		}
		d.addCleanup(func() {
			sender.Process.Kill()
			sender.Wait()
		})
		d.renditionURLs = append(d.renditionURLs, d.edgeURL+"/"+rendition.Name+"/index.m3u8")
	}
	return nil
}
