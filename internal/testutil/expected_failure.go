package testutil

import "testing"

// ExpectFailure marks a test of an open bug, which docs/known-issues.md lists under bugID.
// violation is the result of the one check that the bug breaks; set-up errors must fail the test
// as usual. The test fails if violation is nil, so that a fix also removes the mark.
func ExpectFailure(t testing.TB, bugID string, violation error) {
	t.Helper()
	if violation == nil {
		t.Fatalf("%s no longer fails: assert the check, and remove %[1]s from docs/known-issues.md", bugID)
	}
	t.Logf("expected failure %s: %v", bugID, violation)
}

// ExpectIntermittentFailure is ExpectFailure for a bug that shows only in some runs: it accepts a nil violation.
func ExpectIntermittentFailure(t testing.TB, bugID string, violation error) {
	t.Helper()
	if violation == nil {
		t.Logf("expected failure %s did not occur in this run", bugID)
		return
	}
	ExpectFailure(t, bugID, violation)
}
