package ingest

import (
	"crypto/tls"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/testutil"
	"github.com/segrelay/segrelay/internal/testutil/cluster"
)

func setTokens(settings *config.Cluster, tokens ...string) {
	stream := config.Stream{Name: streamName}
	for _, token := range tokens {
		stream.IngestTokenSHA256 = append(stream.IngestTokenSHA256, config.HashIngestToken(token))
	}
	settings.Streams = []config.Stream{stream}
}

func TestPublicAddressNeedsTLSAndAToken(t *testing.T) {
	f := startCluster(t, nil)
	certificate := testutil.WriteCertificate(t)
	for _, expected := range []string{"needs TLS", "no stream in"} {
		output, err := runCommand(t, "publish", "--config", f.cluster.ConfigPath, "--listen", "0.0.0.0:0", "--data-dir", t.TempDir())
		if err == nil || !strings.Contains(output, expected) {
			t.Fatalf("expected a failure with %q, got %v: %s", expected, err, output)
		}
		testutil.Must(t, f.cluster.EditConfig(func(settings *config.Cluster) {
			settings.Ingest.TLSCert, settings.Ingest.TLSKey = certificate.CertPath, certificate.KeyPath
		}))
	}
}

func TestLoopbackPublisherIgnoresTheCertificateOfAnotherPublisher(t *testing.T) {
	f := startFixture(t, nil)
	testutil.Must(t, f.cluster.EditConfig(func(settings *config.Cluster) {
		settings.Ingest.TLSCert, settings.Ingest.TLSKey = "absent.crt", "absent.key"
		settings.Ingest.AllowedStreams = []string{"other"}
	}))
	waitForNewFile := func() {
		t.Helper()
		testutil.WaitUntil(t, waitTimeout, func() error {
			if actual := f.put("0.ts", "segment"); actual != http.StatusForbidden {
				return fmt.Errorf("expected status 403 from ingest.allowed_streams, got %d", actual)
			}
			return nil
		})
	}
	testutil.Must(t, f.publisher.Reload())
	waitForNewFile()
	cluster.Restart(t, f.publisher.Process)
	waitForNewFile()

	validate := []string{"validate", "--config", f.cluster.ConfigPath, "--name", config.PublisherName}
	if output, err := runCommand(t, validate...); err != nil {
		t.Errorf("validate on loopback: %v: %s", err, output)
	}
	if output, err := runCommand(t, append(validate, "--listen", "0.0.0.0:8439")...); err == nil || !strings.Contains(output, "absent.crt") {
		t.Errorf("validate on a public address: expected a failure that names absent.crt, got %v: %s", err, output)
	}
}

func TestFFmpegPushesOverTLSWhileCredentialsRotate(t *testing.T) {
	oldCertificate, newCertificate := testutil.WriteCertificate(t), testutil.WriteCertificate(t)
	f := startCluster(t, func(settings *config.Cluster) {
		settings.Ingest.TLSCert, settings.Ingest.TLSKey = oldCertificate.CertPath, oldCertificate.KeyPath
		setTokens(settings, "old-secret")
	})
	f.publisher = f.cluster.AddPublisher("--require-token")
	cluster.Restart(t, f.publisher.Process)
	ingestURL := f.publisher.GetIngestURL(streamName)
	const arguments = liveInput + pushOutput + "-hls_time 1 -hls_segment_type fmp4"

	// ffmpeg 9 verifies the certificate.
	var trusted []byte
	for _, path := range []config.Path{oldCertificate.CertPath, newCertificate.CertPath} {
		content, err := os.ReadFile(string(path))
		testutil.Must(t, err)
		trusted = append(trusted, content...)
	}
	trustedPath := filepath.Join(t.TempDir(), "trusted.pem")
	testutil.Must(t, os.WriteFile(trustedPath, trusted, 0o600))
	environment := []string{"SSL_CERT_FILE=" + trustedPath}

	encoder := startFFmpegWithEnvironment(t, environment, arguments, "-headers", "Authorization: Bearer old-secret\r\n", ingestURL+"/main.m3u8")
	watcher := startViewer(t, f.joinURL, 1)
	client := &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: newCertificate.Roots}, DisableKeepAlives: true}}
	reloadUntil := func(token string, expectedStatus int, edit func(*config.Cluster)) {
		testutil.Must(t, f.cluster.EditConfig(edit))
		testutil.Must(t, f.publisher.Reload())
		testutil.WaitUntil(t, waitTimeout, func() error {
			request, _ := http.NewRequest(http.MethodDelete, ingestURL+"/0.ts", nil)
			request.Header.Set("Authorization", "Bearer "+token)
			response, err := client.Do(request)
			if err == nil {
				if response.Body.Close(); response.StatusCode != expectedStatus {
					return fmt.Errorf("expected %d, got %s", expectedStatus, response.Status)
				}
			}
			return err
		})
	}
	reloadUntil("new-secret", http.StatusOK, func(settings *config.Cluster) {
		settings.Ingest.TLSCert, settings.Ingest.TLSKey = newCertificate.CertPath, newCertificate.KeyPath
		setTokens(settings, "old-secret", "new-secret")
	})
	watcher.waitForSegments(0, 4)
	encoder.Stop(syscall.SIGTERM)

	startFFmpegWithEnvironment(t, environment, arguments, strings.Replace(ingestURL, "://", "://encoder:new-secret@", 1)+"/main.m3u8")
	reloadUntil("old-secret", http.StatusForbidden, func(settings *config.Cluster) { setTokens(settings, "new-secret") })
	histories := watcher.waitForSegments(1, 3)
	testutil.Must(t, checkDiscontinuities(histories, 1))
	for _, part := range histories["main"].split() {
		expectFrames(t, part, "160x96")
	}
	if log := f.publisher.ReadLog(); strings.Contains(log, "secret") || strings.Count(log, "upload rejected") != 1 {
		t.Errorf("expected no token and one rejection in the log:\n%s", log)
	}
	testutil.WaitUntil(t, waitTimeout, func() error {
		output, _ := runCommand(t, "status", "--config", f.cluster.ConfigPath)
		if !strings.Contains(output, "reject") {
			return fmt.Errorf("the cluster's status lacks the rejected upload:\n%s", output)
		}
		return nil
	})
}
