// Package loadtest adapts package loadgen to tests: it stops what it starts at the end of the test.
package loadtest

import (
	"context"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/loadgen/encoder"
	"github.com/segrelay/segrelay/internal/loadgen/viewer"
	"github.com/segrelay/segrelay/internal/testutil"
)

// StartEncoder starts a synthetic encoder.
func StartEncoder(t testing.TB, options encoder.Options) *encoder.Encoder {
	t.Helper()
	encoder, err := encoder.Start(options)
	testutil.Must(t, err)
	t.Cleanup(encoder.Stop)
	return encoder
}

// StartLoad starts the viewers and does not wait for them.
func StartLoad(t testing.TB, options viewer.Options) *viewer.Load {
	t.Helper()
	options.KeepSessions = true
	load, err := viewer.Start(options)
	testutil.Must(t, err)
	t.Cleanup(func() { load.Stop() })
	return load
}

// StartPlaying starts the viewers, and fails the test unless all of them play within timeout.
func StartPlaying(t testing.TB, timeout time.Duration, options viewer.Options) *viewer.Load {
	t.Helper()
	load := StartLoad(t, options)
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	defer cancel()
	testutil.Must(t, load.WaitUntilPlaying(ctx, options.Viewers))
	return load
}
