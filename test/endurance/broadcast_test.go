package endurance

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/localcluster"
	"github.com/segrelay/segrelay/internal/testutil"
	"github.com/segrelay/segrelay/internal/testutil/cluster"
	"github.com/segrelay/segrelay/internal/testutil/network/networktest"
)

const (
	// partStream arrives by RTMP and SRT and has parts. segmentStream arrives by HLS push and has none.
	partStream, segmentStream = "final", "studio"

	startTimeout = time.Minute
)

// broadcast is a cluster of four tiers that carries both streams from a standby pair of publishers.
type broadcast struct {
	*localcluster.Cluster
	t           *testing.T
	certificate testutil.Certificate
	links       networktest.PeerLinks
	sources     []*source
}

// source is a publisher and its ffmpeg process.
type source struct {
	publisher       *localcluster.Publisher
	ffmpegArguments []string
	encoder         *localcluster.Child
}

func startBroadcast(t *testing.T) *broadcast {
	b := &broadcast{t: t, certificate: testutil.WriteCertificate(t)}
	b.Cluster = cluster.Create(t, localcluster.Options{
		Sizes: config.TierSizes{Origins: 2, Shields: 2, Regionals: 2, Edges: 3},
		Configure: func(settings *config.Cluster) {
			settings.Viewer.TLSCert, settings.Viewer.TLSKey = b.certificate.CertPath, b.certificate.KeyPath
			settings.Streams = []config.Stream{{Name: partStream, Prewarm: true}, {Name: segmentStream}}
			settings.DrainTimeout = maxFaultDuration
		},
	})
	for _, node := range b.ListNodes() {
		b.links.AttachProcess(t, b.Cluster, node.Name, node.Process)
	}
	testutil.Must(t, b.StartNodes(t.Context()))

	const high, low = "-s:v:0 320x180 -b:v:0 500k", "-s:v:0 160x90 -b:v:0 150k"
	rtmpAddress, srtAddress := b.AllocateAddress(), b.AllocateAddress()
	b.startSource("--rtmp-listen="+rtmpAddress,
		fmt.Sprintf("%s -f flv rtmp://%s/live/%s/video", high, rtmpAddress, partStream),
		fmt.Sprintf("%s -f flv rtmp://%s/live/%s/video-2", low, rtmpAddress, partStream))
	b.startSource("--srt-listen="+srtAddress,
		fmt.Sprintf("%s -map 0:v %s -f mpegts -pes_payload_size 0 -flush_packets 1 srt://%s?streamid=%s",
			high, strings.ReplaceAll(low, ":v:0", ":v:1"), srtAddress, partStream))
	for _, edge := range b.ListNodes(config.TierEdge) {
		cluster.WaitForMetric(t, startTimeout, edge, "segrelay_segments_stored_total", func(count float64) bool { return count >= 10 })
	}
	return b
}

// startSource starts a publisher with listenFlag, and an encoder with partOutputs and an output for segmentStream.
func (b *broadcast) startSource(listenFlag string, partOutputs ...string) {
	publisher := b.AddPublisher(listenFlag)
	b.links.AttachProcess(b.t, b.Cluster, publisher.Name, publisher.Process)
	cluster.Restart(b.t, publisher.Process)

	arguments := "-nostdin -loglevel error -filter_threads 1 -re -f lavfi -i testsrc2=s=320x180:r=25[out0];sine=r=48000[out1]"
	segmentOutput := "-s 160x90 -b:v 150k -f hls -method PUT -hls_time 1 -hls_flags program_date_time -ignore_io_errors 1" +
		" -master_pl_name master.m3u8 " + publisher.GetIngestURL(segmentStream) + "/video.m3u8"
	for _, output := range append(partOutputs, segmentOutput) {
		arguments += " -map 0:v -map 0:a -c:v libx264 -preset ultrafast -tune zerolatency -threads 1 -g 25 -c:a aac -aac_coder fast -b:a 48k " + output
	}
	started := &source{publisher: publisher, ffmpegArguments: strings.Fields(arguments)}
	started.ensureEncoder(b.t)
	b.sources = append(b.sources, started)
}

// ensureEncoder starts ffmpeg unless it is running.
func (s *source) ensureEncoder(t *testing.T) {
	if !s.encoder.IsAlive() {
		s.encoder = cluster.StartProgram(t, t.Output(), "ffmpeg", s.ffmpegArguments...)
	}
}

// fillSpools makes each publisher the writer for a whole window, so that its first takeover does not look like a leak.
func (b *broadcast) fillSpools() {
	for _, source := range b.sources {
		source.encoder.Stop(os.Kill)
		time.Sleep(maxFaultDuration)
		b.superviseEncoders(time.Now().Add(time.Duration(b.Config().Window.RetainedSegments) * time.Second))
	}
}

// superviseEncoders restarts, until deadline, each ffmpeg process that exits because it lost its connection.
func (b *broadcast) superviseEncoders(deadline time.Time) {
	for ; time.Now().Before(deadline); time.Sleep(250 * time.Millisecond) {
		for _, source := range b.sources {
			source.ensureEncoder(b.t)
		}
	}
}
