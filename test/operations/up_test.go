package operations

import (
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/segrelay/segrelay/internal/localcluster"
	"github.com/segrelay/segrelay/internal/testutil"
	"github.com/segrelay/segrelay/internal/testutil/cluster"
)

// upPortCount covers the default cluster, its publisher and its page.
const upPortCount = 42

// demo is a running segrelay up and the values that it printed.
type demo struct {
	command                          *exec.Cmd
	basePort                         int
	pageURL, playlistURL, configPath string
}

func reserveUpPorts(t *testing.T) int {
	basePort, release, err := localcluster.ReservePorts(upPortCount)
	testutil.Must(t, err)
	t.Cleanup(release)
	return basePort
}

// startDemo runs binary in an empty directory and returns once it has printed its URLs.
func startDemo(t *testing.T, binary string, basePort int, arguments ...string) *demo {
	t.Helper()
	directory := t.TempDir()
	output, err := os.Create(filepath.Join(directory, "output"))
	testutil.Must(t, err)
	defer output.Close()
	command := exec.Command(binary, append([]string{"up", "--base-port", strconv.Itoa(basePort)}, arguments...)...)
	command.Dir, command.Stdout, command.Stderr, command.Env = directory, output, output, append(os.Environ(), "TMPDIR="+directory)
	testutil.Must(t, command.Start())
	t.Cleanup(func() {
		command.Process.Signal(os.Interrupt)
		command.Wait()
	})
	var match []string
	testutil.WaitUntil(t, waitTimeout, func() error {
		printed, err := os.ReadFile(output.Name())
		if match = regexp.MustCompile(`(?s)Watch +(\S+).*Playlist +(\S+).*--config (\S+).*\nffmpeg .*Ctrl-C`).FindStringSubmatch(string(printed)); match == nil {
			return fmt.Errorf("expected the URLs, got %v:\n%s", err, printed)
		}
		return nil
	})
	return &demo{command: command, basePort: basePort, pageURL: match[1], playlistURL: match[2], configPath: match[3]}
}

func (d *demo) requireSegment(t *testing.T) {
	t.Helper()
	segmentURL := fetchFirstURI(t, fetchFirstURI(t, d.playlistURL))
	if statusCode, body := sendRequest(http.MethodGet, segmentURL); statusCode != http.StatusOK || !strings.Contains(body, "moof") {
		t.Fatalf("GET %s: expected an fMP4 segment, got status %d", segmentURL, statusCode)
	}
}

func (d *demo) checkPortsClosed() error {
	for port := d.basePort; port < d.basePort+upPortCount; port++ {
		if connection, err := net.Dial("tcp", fmt.Sprintf("127.0.0.1:%d", port)); err == nil {
			connection.Close()
			return fmt.Errorf("port %d is still open", port)
		}
	}
	return nil
}

func TestUpPlaysTheDemoAndStopsEveryProcess(t *testing.T) {
	t.Parallel()
	running := startDemo(t, cluster.BuildBinary(t), reserveUpPorts(t))
	running.requireSegment(t)
	requireFailure(t, "choose other ports with --base-port", "up", "--base-port", strconv.Itoa(running.basePort))
	if statusCode, body := sendRequest(http.MethodPost, running.pageURL+"v1/nodes/edge-2/pause"); statusCode != http.StatusNoContent {
		t.Errorf("expected 204 for a pause, got %d %s", statusCode, body)
	}
	testutil.Must(t, running.command.Process.Signal(os.Interrupt))
	testutil.Must(t, running.command.Wait())
	testutil.Must(t, running.checkPortsClosed())
	if _, err := os.Stat(running.configPath); err == nil {
		t.Errorf("the temporary directory of %s remains", running.configPath)
	}
}

func TestUpStartsAgainAfterItWasKilled(t *testing.T) {
	t.Parallel()
	if runtime.GOOS != "linux" {
		t.Skip("only Linux kills children with their parent")
	}
	basePort, arguments := reserveUpPorts(t), []string{"--dir", t.TempDir(), "--origins", "1", "--shields", "0", "--regionals", "0", "--edges", "0"}
	running := startDemo(t, cluster.BuildBinary(t), basePort, arguments...)
	testutil.Must(t, running.command.Process.Signal(syscall.SIGKILL))
	testutil.WaitUntil(t, waitTimeout, running.checkPortsClosed)
	startDemo(t, cluster.BuildBinary(t), basePort, arguments...).requireSegment(t)
}

func TestOtherWebOriginsCannotControlNodes(t *testing.T) {
	t.Parallel()
	running := startDemo(t, cluster.BuildBinary(t), reserveUpPorts(t), "--no-demo", "--shields", "0", "--regionals", "0", "--edges", "0")
	for name, request := range map[string][]string{
		"another site":           {http.MethodPost, "Sec-Fetch-Site", "cross-site"},
		"another port":           {http.MethodPost, "Sec-Fetch-Site", "same-site"},
		"an older browser":       {http.MethodPost, "Origin", "http://site.example"},
		"a name that is rebound": {http.MethodPost, "Host", "site.example", "Sec-Fetch-Site", "same-origin"},
		"a link":                 {http.MethodGet},
	} {
		if statusCode, body := sendRequest(request[0], running.pageURL+"v1/nodes/origin-1/kill", request[1:]...); statusCode/100 != 4 {
			t.Errorf("%s: expected 4xx, got %d %s", name, statusCode, body)
		}
	}
	if _, body := sendRequest(http.MethodGet, running.pageURL+"v1/tree"); !strings.Contains(body, `"origin-1":"running"`) {
		t.Errorf("expected origin-1 to run, got %s", body)
	}
}
