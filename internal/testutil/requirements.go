package testutil

import (
	"os"
	"os/exec"
	"testing"
)

// SkipInShortMode skips a test that runs program if the flag -short is set. That mode needs neither other programs nor idle cores.
func SkipInShortMode(t testing.TB, program string) {
	t.Helper()
	if testing.Short() {
		t.Skipf("-short omits the tests that run %s", program)
	}
}

// SkipMissing skips the test because dependency is missing, or fails it when the environment variable CI is true.
func SkipMissing(t testing.TB, dependency string) {
	t.Helper()
	SkipInShortMode(t, dependency)
	if os.Getenv("CI") == "true" {
		t.Fatalf("%s is required in CI", dependency)
	}
	t.Skipf("%s is not installed; .ci/install installs it", dependency)
}

// RequireProgram returns the path of the executable called name. If there is none, it calls SkipMissing. -short skips the test.
func RequireProgram(t testing.TB, name string) string {
	t.Helper()
	SkipInShortMode(t, name)
	path, err := exec.LookPath(name)
	if err != nil {
		SkipMissing(t, name)
	}
	return path
}

// IsLongMode reports whether the environment variable SEGRELAY_LONG selects full-size tests.
func IsLongMode() bool { return os.Getenv("SEGRELAY_LONG") == "1" }

// RequireLongMode skips the test unless IsLongMode.
func RequireLongMode(t testing.TB) {
	t.Helper()
	if !IsLongMode() {
		t.Skip("set SEGRELAY_LONG=1 to run this test")
	}
}

// SelectByMode returns long in long mode, and otherwise short.
func SelectByMode[T any](short, long T) T {
	if IsLongMode() {
		return long
	}
	return short
}

// RunInParallel calls t.Parallel except in long mode, whose tests measure delay and so run alone.
func RunInParallel(t *testing.T) {
	if !IsLongMode() {
		t.Parallel()
	}
}
