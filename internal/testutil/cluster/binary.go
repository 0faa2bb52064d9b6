package cluster

import (
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/segrelay/segrelay/internal/testutil"
)

var (
	findModuleRootOnce = sync.OnceValues(findModuleRoot)
	buildBinaryOnce    = sync.OnceValues(buildBinary)
)

// BuildBinary returns the path of the segrelay executable, built at most once per test process.
// The environment variable SEGRELAY_BINARY selects another one, such as a build with -race. -short skips the test.
func BuildBinary(t testing.TB) string {
	t.Helper()
	testutil.SkipInShortMode(t, "segrelay")
	if path := os.Getenv("SEGRELAY_BINARY"); path != "" {
		return path
	}
	path, err := buildBinaryOnce()
	testutil.Must(t, err)
	return path
}

// FindModuleRoot returns the directory that holds go.mod.
func FindModuleRoot(t testing.TB) string {
	t.Helper()
	root, err := findModuleRootOnce()
	testutil.Must(t, err)
	return root
}

func findModuleRoot() (string, error) {
	output, err := exec.Command("go", "env", "GOMOD").Output()
	if err != nil {
		return "", fmt.Errorf("go env GOMOD: %w", err)
	}
	return filepath.Dir(strings.TrimSpace(string(output))), nil
}

// buildBinary builds into bin/test, so that the test processes of all packages share one link step.
func buildBinary() (string, error) {
	root, err := findModuleRootOnce()
	if err != nil {
		return "", err
	}
	// go test caches results by the files that a test opened, so the binary's sources are listed.
	for _, directory := range []string{"cmd", "internal"} {
		if err := filepath.WalkDir(filepath.Join(root, directory), func(_ string, _ fs.DirEntry, err error) error { return err }); err != nil {
			return "", err
		}
	}
	outputDirectory := filepath.Join(root, "bin", "test")
	if err := os.MkdirAll(outputDirectory, 0o755); err != nil {
		return "", err
	}
	lock, err := os.Open(outputDirectory)
	if err != nil {
		return "", err
	}
	defer lock.Close()
	if err := syscall.Flock(int(lock.Fd()), syscall.LOCK_EX); err != nil {
		return "", fmt.Errorf("lock %s: %w", outputDirectory, err)
	}
	path := filepath.Join(outputDirectory, "segrelay")
	command := exec.Command("go", "build", "-buildvcs=false", "-o", path, "./cmd/segrelay")
	command.Dir = root
	if output, err := command.CombinedOutput(); err != nil {
		return "", fmt.Errorf("go build ./cmd/segrelay: %w:\n%s", err, output)
	}
	return path, nil
}
