package ingest

import (
	"bytes"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/bluenviron/gortmplib/pkg/bytecounter"
	"github.com/bluenviron/gortmplib/pkg/handshake"
	"github.com/bluenviron/gortmplib/pkg/rawmessage"

	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/testutil"
)

// expectFailure waits until encoder exits with an error, and with expected in its output.
func expectFailure(t *testing.T, encoder *ffmpeg, expected string) {
	t.Helper()
	timer := time.AfterFunc(waitTimeout, func() { _ = encoder.Process.Kill() })
	if err := encoder.Wait(); !timer.Stop() || err == nil || !strings.Contains(encoder.output.String(), expected) {
		t.Fatalf("expected a failure with %q, got %v: %s", expected, err, &encoder.output)
	}
}

func TestInvalidConnectionsDoNotAffectARunningStream(t *testing.T) {
	f, urls := startListeningFixture(t, nil)
	startFFmpeg(t, liveInput+liveOptions+"-f flv "+urls.rtmp)
	watcher := startViewer(t, f.joinURL, 1)

	transport, err := net.Dial("tcp", urls.address)
	testutil.Must(t, err)
	defer transport.Close()
	_, _, err = handshake.DoClient(transport, false, false)
	testutil.Must(t, err)
	nestedCommand := &rawmessage.Message{ChunkStreamID: 3, Type: 20, Body: bytes.Repeat([]byte("\x03\x00\x01a"), 10_000)}
	testutil.Must(t, rawmessage.NewWriter(transport, bytecounter.NewWriter(transport), false).Write(nestedCommand))
	f.waitForProblem("nested more than 16 levels")

	response, err := http.Post(urls.fmp4, "video/mp4", strings.NewReader("#EXTM3U\n"))
	testutil.Must(t, err)
	if response.Body.Close(); response.StatusCode != http.StatusBadRequest {
		t.Errorf("expected status 400 for a playlist, got %s", response.Status)
	}
	for arguments, expected := range map[string]string{
		liveInput + "-ar 22050 -f flv {rtmp}":                "no track is usable",
		liveInput + "-an -f mpegts {srt}":                    "MPEG-2 video is unsupported",
		liveInput + "-an -c:v mpeg4" + fmp4Output + "{fmp4}": "MPEG-4 Visual is unsupported",
		liveInput + liveOptions + "-f flv {srt}":             "expected MPEG-TS",
		liveInput + liveOptions + "-s 80x48 -f mpegts {srt}": "is already publishing to this address",
		"-f lavfi -i testsrc2=s=80x48:r=10:d=30 -c:v libx264 -g 10 -intra-refresh 1 -sc_threshold 0 -f flv {rtmp}": "no keyframe with parameter sets in 20s",
	} {
		startFFmpeg(t, urls.expand(arguments))
		f.waitForProblem(expected)
	}

	histories := watcher.waitForSegments(0, len(watcher.waitForSegments(0, 1)["video"].segments)+2)
	testutil.Must(t, checkDiscontinuities(histories, 0))
	expectFrames(t, histories["video"].segments, "160x96")
}

func TestProtectedListenersNeedATokenOrAPassphrase(t *testing.T) {
	certificate, passphraseFile := testutil.WriteCertificate(t), filepath.Join(t.TempDir(), "passphrase")
	testutil.Must(t, os.WriteFile(passphraseFile, []byte("\ufeffsecret-passphrase\r\n"), 0o600))
	f, urls := startListeningFixture(t, func(settings *config.Cluster) {
		settings.Ingest.TLSCert, settings.Ingest.TLSKey = certificate.CertPath, certificate.KeyPath
		setTokens(settings, "secret-token")
		settings.Streams[0].SRTPassphraseFile = config.Path(passphraseFile)
	}, "--require-token")
	f.publisher.Token = "secret-token"
	plainURL := urls.rtmp
	urls.rtmp = strings.Replace(urls.rtmp, "rtmp:", "rtmps:", 1)
	start := func(output string, extraArguments ...string) *ffmpeg {
		return startFFmpegWithEnvironment(t, []string{"SSL_CERT_FILE=" + string(certificate.CertPath)}, liveInput+liveOptions+urls.expand(output), extraArguments...)
	}
	refusals := map[*ffmpeg]string{}
	for output, expected := range map[string]string{
		"-f flv " + plainURL + "?token=secret-token": "",
		"-f flv {rtmp}":                                 "STREAM?token=TOKEN",
		"-f flv {rtmp}?token=secret-other":              "the token is not in ingest_token_sha256",
		"-f flv {rtmp}&token=secret-token":              "expected STREAM or STREAM/RENDITION",
		"-f flv {rtmp}2?token=secret-token":             "the token is not in ingest_token_sha256",
		"-f mpegts {srt}":                               "",
		"-f mpegts {srt}&passphrase=secret-other":       "",
		"-f mpegts {srt}2&passphrase=secret-passphrase": "",
		fmp4Output + "{fmp4}":                           "",
	} {
		refusals[start(output)] = expected
	}
	for refused, expected := range refusals {
		expectFailure(t, refused, expected)
	}
	f.waitForProblem("not encrypted with the passphrase")
	if status := readStatus(t, f.publisher); len(status.Streams) > 0 || strings.Contains(fmt.Sprint(status.Problems), "secret-") {
		t.Errorf("expected no stream and no secret in the status, got %+v", status)
	}

	encoders := []*ffmpeg{
		start("-f flv {rtmp}/a?token=secret-token"),
		start("-f mpegts {srt}/b&passphrase=secret-passphrase"),
		start(fmp4Output, "-headers", "Authorization: Bearer secret-token\r\n", urls.fmp4+"/c"),
	}
	for _, watched := range startViewer(t, f.joinURL, len(encoders)).waitForSegments(0, 2) {
		expectFrames(t, watched.segments, "160x96")
	}

	testutil.Must(t, os.WriteFile(passphraseFile, []byte("another-passphrase"), 0o600))
	testutil.Must(t, f.cluster.EditConfig(func(settings *config.Cluster) {
		settings.Streams[0].IngestTokenSHA256[0] = config.HashIngestToken("another")
	}))
	testutil.Must(t, f.publisher.Reload())
	for _, revoked := range encoders {
		expectFailure(t, revoked, "")
	}
}

func TestPublicRTMPAndSRTAddressesNeedCredentials(t *testing.T) {
	f := startCluster(t, nil)
	for flag, expected := range map[string]string{"--rtmp-listen": "needs TLS", "--srt-listen": "needs a passphrase"} {
		output, err := runCommand(t, "validate", "--config", f.cluster.ConfigPath, "--name", config.PublisherName, flag, "0.0.0.0:1935")
		if err == nil || !strings.Contains(output, expected) {
			t.Errorf("%s: expected a failure with %q, got %v: %s", flag, expected, err, output)
		}
	}
}
