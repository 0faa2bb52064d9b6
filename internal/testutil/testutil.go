// Package testutil holds the helpers that tests of any package use: assertions, polling,
// required programs, long mode and certificates.
package testutil

import (
	"testing"
	"time"
)

const pollInterval = 25 * time.Millisecond

// WaitUntil polls check until it returns nil, and fails the test with its last error after timeout.
func WaitUntil(t testing.TB, timeout time.Duration, check func() error) {
	t.Helper()
	deadline := time.Now().Add(timeout)
	for err := check(); err != nil; err = check() {
		if time.Now().After(deadline) {
			t.Fatalf("timeout after %s: %v", timeout, err)
		}
		time.Sleep(pollInterval)
	}
}

// Must fails the test if err is not nil.
func Must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
