package players

import (
	"fmt"
	"math"
	"os"
	"path/filepath"
	"regexp"
	"runtime"
	"strings"
	"sync"
	"testing"

	"github.com/segrelay/segrelay/internal/testutil/cluster"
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
	child := cluster.StartProgram(t, &lineWriter{handleLine: handleLine}, name, arguments...)
	var exitReport sync.WaitGroup
	exitReport.Go(func() { handleLine(fmt.Sprintf("%s exited: %v", name, child.Wait())) })
	stop = func(signal os.Signal) {
		child.Stop(signal)
		exitReport.Wait()
	}
	t.Cleanup(func() { stop(os.Kill) })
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
