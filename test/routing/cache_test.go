package routing

import (
	"bytes"
	"encoding/pem"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"os/user"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/segrelay/segrelay/internal/localcluster"
	"github.com/segrelay/segrelay/internal/testutil"
)

const (
	cdnToken  = "token-of-the-test-cache"
	jwtSecret = "0123456789abcdefghijklmnopqrstuvwxyz"
)

// nginxTemplate is the main configuration around a documented file. Its arguments are the user and the file.
const nginxTemplate = `load_module /usr/lib/nginx/modules/ngx_http_js_module.so;
daemon off; user %s; pid nginx.pid; worker_processes 2; worker_rlimit_nofile 8192;
events { worker_connections 4096; }
http {
	access_log off; sendfile on; client_body_temp_path body; proxy_temp_path proxy;
	fastcgi_temp_path fastcgi; scgi_temp_path scgi; uwsgi_temp_path uwsgi;
	include %s;
}`

// startCache runs Varnish or nginx on address, with the file called configName in deploy/cdn and one or two upstreams.
func startCache(t *testing.T, configName, address string, upstreams ...*httptest.Server) {
	t.Helper()
	upstream := upstreams[0]
	sourceDirectory, err := filepath.Abs("../../deploy/cdn")
	testutil.Must(t, err)
	directory, tunnelAddress := t.TempDir(), reserveAddress(t)
	writeFile := func(name, content string) string {
		testutil.Must(t, os.WriteFile(filepath.Join(directory, name), []byte(content), 0o600))
		return filepath.Join(directory, name)
	}
	replacer := strings.NewReplacer(
		"edge-1.example.com:443", upstream.Listener.Addr().String(), "listen 8081", "listen "+address, "127.0.0.1:8082", tunnelAddress,
		"edge-2.example.com:443", upstreams[len(upstreams)-1].Listener.Addr().String(),
		"CDN_TOKEN", cdnToken, "JWT_SECRET", jwtSecret, "/var/cache", directory, "/etc/nginx", sourceDirectory,
		"/etc/ssl/certs/ca-certificates.crt", writeFile("ca.pem", string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: upstream.Certificate().Raw}))),
	)
	installConfig := func(name string) string {
		documented, err := os.ReadFile(filepath.Join(sourceDirectory, name))
		testutil.Must(t, err)
		return writeFile(name, replacer.Replace(string(documented)))
	}
	configPath := installConfig(configName)
	startListener(t, exec.Command(testutil.RequireProgram(t, "/usr/sbin/haproxy"), "-db", "-f", installConfig("varnish-tls.cfg")), tunnelAddress)

	var command *exec.Cmd
	if filepath.Ext(configName) == ".vcl" {
		command = exec.Command(testutil.RequireProgram(t, "/usr/sbin/varnishd"), "-F", "-j", "none", "-T", "none", "-n", filepath.Join(directory, "state"),
			"-f", configPath, "-a", address, "-s", "malloc,256m", "-l", "2m", "-p", "thread_pool_min="+testutil.SelectByMode("100", "600"))
	} else {
		account, err := user.Current()
		testutil.Must(t, err)
		mainPath := writeFile("main.conf", fmt.Sprintf(nginxTemplate, account.Username, configPath))
		command = exec.Command(testutil.RequireProgram(t, "/usr/sbin/nginx"), "-p", directory, "-e", "stderr", "-c", mainPath)
	}
	startListener(t, command, address)
}

func reserveAddress(t *testing.T) string {
	port, releasePort, err := localcluster.ReservePorts(1)
	testutil.Must(t, err)
	t.Cleanup(releasePort)
	return fmt.Sprintf("127.0.0.1:%d", port)
}

// startListener runs command until the test ends, and returns once address accepts connections.
func startListener(t *testing.T, command *exec.Cmd, address string) {
	t.Helper()
	var output bytes.Buffer
	command.Stdout, command.Stderr, command.SysProcAttr = &output, &output, localcluster.NewChildAttributes()
	testutil.Must(t, command.Start())
	t.Cleanup(func() {
		syscall.Kill(-command.Process.Pid, syscall.SIGKILL)
		if command.Wait(); t.Failed() {
			t.Logf("output of %s:\n%.2000s", command.Path, output.String())
		}
	})
	testutil.WaitUntil(t, waitTimeout, func() error {
		connection, err := net.Dial("tcp", address)
		if err == nil {
			connection.Close()
		}
		return err
	})
}

// responseRecorder is an HTTPS proxy that counts an edge's responses by URL and body.
type responseRecorder struct {
	server *httptest.Server
	mu     sync.Mutex
	counts map[recordedResponse]int
}

type recordedResponse struct{ target, playlist string }

func startRecorder(t *testing.T, edge *localcluster.Node) *responseRecorder {
	recorder := &responseRecorder{counts: map[recordedResponse]int{}}
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: edge.Listen})
	proxy.ModifyResponse = func(response *http.Response) (err error) {
		var playlist []byte
		if strings.HasSuffix(response.Request.URL.Path, ".m3u8") {
			playlist, err = io.ReadAll(response.Body)
			response.Body = io.NopCloser(bytes.NewReader(playlist))
		}
		recorder.mu.Lock()
		defer recorder.mu.Unlock()
		recorder.counts[recordedResponse{response.Request.URL.RequestURI(), string(playlist)}]++
		return err
	}
	recorder.server = httptest.NewTLSServer(proxy)
	t.Cleanup(recorder.server.Close)
	return recorder
}

// requireSentOnce fails the test if the edge sent a segment, or a version of a media playlist under one URL, twice.
func (r *responseRecorder) requireSentOnce(t *testing.T) {
	t.Helper()
	r.mu.Lock()
	defer r.mu.Unlock()
	totals := map[string]int{}
	for response, count := range r.counts {
		// A polled playlist expires after 1 s, which may be just before the next segment.
		kind, maxCount := "polled", 2
		switch {
		case strings.HasSuffix(response.target, "/master.m3u8"), response.target == "/livez":
			continue
		case response.playlist == "":
			kind, maxCount = "segment", 1
		case strings.Contains(response.target, "_HLS_msn="):
			kind, maxCount = "blocking", 1
		}
		if totals[kind] += count; count > maxCount {
			t.Errorf("expected the edge to send %s at most %d times, got %d", response.target, maxCount, count)
		}
	}
	if t.Logf("result: the edge sent %v", totals); totals["segment"] == 0 || totals["blocking"] == 0 {
		t.Error("expected segments and blocking reloads from the cache")
	}
}
