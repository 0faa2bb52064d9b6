package atomicfile

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/segrelay/segrelay/internal/testutil"
)

func TestRenameIsSynced(t *testing.T) {
	const pathVariable = "ATOMICFILE_TEST_PATH"
	if path := os.Getenv(pathVariable); path != "" {
		testutil.Must(t, WriteFile(path, []byte("content"), 0o600))
		return
	}
	directory := t.TempDir()
	command := exec.Command(testutil.RequireProgram(t, "strace"), "-f", "-y", "-e", "trace=/^rename,fsync", os.Args[0], "-test.run=^"+t.Name()+"$")
	command.Env = append(os.Environ(), pathVariable+"="+filepath.Join(directory, "state.json"))
	trace, err := command.CombinedOutput()
	if err != nil || !regexp.MustCompile(`(?s)fsync.*rename.*fsync\(\d+<`+regexp.QuoteMeta(directory)+`>`).Match(trace) {
		t.Errorf("expected fsync, rename and an fsync of %s, got %v and:\n%s", directory, err, trace)
	}
}

func TestSymbolicLinkKeepsItsTarget(t *testing.T) {
	target, link := filepath.Join(t.TempDir(), "cluster.yaml"), filepath.Join(t.TempDir(), "link.yaml")
	testutil.Must(t, WriteFile(target, []byte("old"), 0o644))
	testutil.Must(t, os.Symlink(target, link))
	testutil.Must(t, WriteFile(link, []byte("new"), 0o644))
	if content, err := os.ReadFile(target); string(content) != "new" {
		t.Errorf("expected the new content in the link's target, got %q and %v", content, err)
	}
}
