package testutil

import (
	"cmp"
	"fmt"
	"testing"
)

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

// Bound returns an error, or fails the test itself, if the effect of an open bug is worse than the known one.
type Bound func() error

// BoundAtMost returns the Bound that actual, which is the value of quantity, does not exceed limit.
func BoundAtMost[T cmp.Ordered](quantity string, actual, limit T) Bound {
	return func() error {
		if actual > limit {
			return fmt.Errorf("expected %s to be at most %v, got %v", quantity, limit, actual)
		}
		return nil
	}
}

// ExpectIntermittentFailure is ExpectFailure for a bug that shows only in some runs: it accepts a nil violation.
// Any other violation must be within checkBound, so that the mark excuses no worse failure.
func ExpectIntermittentFailure(t testing.TB, bugID string, violation error, checkBound Bound) {
	t.Helper()
	if violation == nil {
		t.Logf("expected failure %s did not occur in this run", bugID)
		return
	}
	ExpectFailure(t, bugID, violation)
	if err := checkBound(); err != nil {
		t.Errorf("%s exceeds its bound: %v", bugID, err)
	}
}
