package players

import (
	"fmt"
	"net"
	"os"
	"path/filepath"
	"testing"

	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/localcluster"
	"github.com/segrelay/segrelay/internal/testutil"
)

// startMediaMTX starts a server with RTMP on loopback and HLS on hlsAddress. It uses TLS if the edges of testCluster do.
func startMediaMTX(t *testing.T, testCluster *localcluster.Cluster, hlsAddress string, hasParts bool) (rtmpURL, joinURL string) {
	rtmpAddress, path := testCluster.AllocateAddress(), filepath.Join(t.TempDir(), "mediamtx.yml")
	settings := fmt.Sprintf("logLevel: warn\nrtsp: false\nwebrtc: false\nsrt: false\nrtmpAddress: %s\nhlsAddress: %s\n"+
		"hlsAlwaysRemux: true\nhlsPartDuration: %s\npaths:\n  all_others:\n", rtmpAddress, hlsAddress, config.DefaultPartDuration)
	if !hasParts {
		settings += "hlsVariant: fmp4\n"
	}
	scheme := "http://"
	if viewerSettings := testCluster.Config().Viewer; viewerSettings.TLSCert != "" {
		scheme = "https://"
		settings += fmt.Sprintf("hlsEncryption: true\nhlsServerCert: %s\nhlsServerKey: %s\n", viewerSettings.TLSCert, viewerSettings.TLSKey)
	}
	testutil.Must(t, os.WriteFile(path, []byte(settings), 0o600))
	startProcess(t, func(line string) { t.Log("MediaMTX:", line) }, "mediamtx", path)
	waitUntilListening(t, rtmpAddress)
	return "rtmp://" + rtmpAddress + "/live/" + streamName, scheme + hlsAddress + "/live/" + streamName + "/index.m3u8"
}

// startNginx serves the files of mediaDirectory on address, over HTTP/2 with the certificate of testCluster's edges.
func startNginx(t *testing.T, testCluster *localcluster.Cluster, address string) (mediaDirectory, joinURL string) {
	directory, mediaDirectory, viewerSettings := t.TempDir(), t.TempDir(), testCluster.Config().Viewer
	path := filepath.Join(directory, "nginx.conf")
	testutil.Must(t, os.WriteFile(path, fmt.Appendf(nil, `daemon off; master_process off; pid nginx.pid; events {}
		http {
			access_log off;
			types { application/vnd.apple.mpegurl m3u8; video/mp2t ts; }
			server {
				listen %s ssl http2; ssl_protocols TLSv1.3; ssl_certificate %s; ssl_certificate_key %s;
				root %s; add_header Access-Control-Allow-Origin *; add_header Cache-Control no-cache;
			}
		}`, address, viewerSettings.TLSCert, viewerSettings.TLSKey, mediaDirectory), 0o600))
	startProcess(t, func(line string) { t.Log("nginx:", line) }, "nginx", "-p", directory, "-e", "stderr", "-c", path)
	waitUntilListening(t, address)
	return mediaDirectory, "https://" + address + "/master.m3u8"
}

func waitUntilListening(t *testing.T, address string) {
	testutil.WaitUntil(t, startTimeout, func() error {
		connection, err := net.Dial("tcp", address)
		if err != nil {
			return err
		}
		return connection.Close()
	})
}
