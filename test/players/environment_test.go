package players

import (
	"fmt"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"strings"
	"syscall"
	"testing"

	"github.com/segrelay/segrelay/internal/localcluster"
	"github.com/segrelay/segrelay/internal/testutil"
)

// coresPerScenario is the CPU that one cluster with its encoder and players needs at start.
const coresPerScenario = 2

// scenarioSemaphore limits concurrent scenarios, because starved players freeze.
var scenarioSemaphore = make(chan struct{}, max(1, runtime.NumCPU()/coresPerScenario))

// runInParallel is t.Parallel for a test that starts a broadcast.
func runInParallel(t *testing.T) {
	t.Parallel()
	scenarioSemaphore <- struct{}{}
	t.Cleanup(func() { <-scenarioSemaphore })
}

// lineWriter calls handleLine with each complete line written to it.
type lineWriter struct {
	handleLine func(line string)
	pending    string
}

func (w *lineWriter) Write(data []byte) (int, error) {
	lines := strings.Split(w.pending+strings.ReplaceAll(string(data), "\r", "\n"), "\n")
	w.pending = lines[len(lines)-1]
	for _, line := range lines[:len(lines)-1] {
		w.handleLine(line)
	}
	return len(data), nil
}

// startProcess runs a program until the test ends and passes its output to
// handleLine. The returned function signals the process and waits for its exit.
func startProcess(t *testing.T, handleLine func(string), name string, arguments ...string) (stop func(os.Signal)) {
	t.Helper()
	command := exec.Command(testutil.RequireProgram(t, name), arguments...)
	command.SysProcAttr = localcluster.NewChildAttributes()
	output := &lineWriter{handleLine: handleLine}
	command.Stdout, command.Stderr = output, output
	started, exited := make(chan error), make(chan struct{})
	go func() {
		// Linux kills the child when the thread that started it exits.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread() // A locked thread would exit, and kill the children that it started for other goroutines.
		defer close(exited)
		err := command.Start()
		started <- err
		if err == nil {
			handleLine(fmt.Sprintf("%s exited: %v", name, command.Wait()))
		}
	}()
	testutil.Must(t, <-started)
	stop = func(signal os.Signal) {
		_ = command.Process.Signal(signal) // fails only if the process has exited
		<-exited
	}
	t.Cleanup(func() { stop(syscall.SIGKILL) })
	return stop
}

// readSnippet returns the first code block after heading in docs/players.md.
func readSnippet(t *testing.T, heading string) string {
	t.Helper()
	document, err := os.ReadFile("../../docs/players.md")
	if err != nil {
		t.Fatal(err)
	}
	match := regexp.MustCompile("(?ms)^#+ " + regexp.QuoteMeta(heading) + "$.*?^```\\w*\n(.*?)^```").FindSubmatch(document)
	if match == nil {
		t.Fatalf("docs/players.md has no code block under the heading %q", heading)
	}
	return string(match[1])
}

// saveArtifact writes data to the directory SEGRELAY_PLAYER_ARTIFACTS, if it is set.
func saveArtifact(t *testing.T, name string, data []byte) {
	t.Helper()
	directory := os.Getenv("SEGRELAY_PLAYER_ARTIFACTS")
	if directory == "" {
		return
	}
	fileName := strings.NewReplacer("/", "_", " ", "_").Replace(t.Name() + "_" + name)
	if err := os.WriteFile(filepath.Join(directory, fileName), data, 0o644); err != nil {
		t.Error(err)
	}
}

// saveLogOnCleanup saves the log of observed as an artifact when the test ends.
func saveLogOnCleanup(t *testing.T, observed *recording) {
	t.Cleanup(func() { saveArtifact(t, observed.player.name+".log", []byte(observed.formatLog(math.MaxInt))) })
}
