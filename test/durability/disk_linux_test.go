package durability

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/segrelay/segrelay/internal/loadgen/encoder"
	"github.com/segrelay/segrelay/internal/loadgen/loadtest"
	"github.com/segrelay/segrelay/internal/localcluster"
	"github.com/segrelay/segrelay/internal/testutil"
	"github.com/segrelay/segrelay/internal/testutil/cluster"
)

// A file size limit of 0 fails every write as a full disk does, and needs no privilege.
func TestFullDiskDelaysNothingAndIsReportedAsUnsaved(t *testing.T) {
	b := startBroadcast(t, 0)
	setFileSizeLimit(t, b.origin2.Process, 0)
	b.watchWithoutStall(b.origin2, b.requireUnsavedProgress)
	cluster.WaitForMetric(t, waitTimeout, b.origin2, "segrelay_origin_disk_failing", isPositive)

	setFileSizeLimit(t, b.origin2.Process, unix.RLIM_INFINITY)
	b.recordSaved(b.origin1)
	cluster.WaitForMetric(t, waitTimeout, b.origin2, "segrelay_origin_disk_failing", isZero)
	b.stopPublisher()
	b.verifyDiskAlone(b.origin2)
}

func TestFullSpoolDiskDelaysNothing(t *testing.T) {
	b := startBroadcast(t, 0)
	setFileSizeLimit(t, b.publisher.Process, 0)
	b.watchWithoutStall(b.origin1, func() { b.waitForPublished(4) })
	b.recordSaved(b.origin1)
}

// strace delays every fsync of origin-2 by fsyncDelay, which is longer than a player's buffer.
func TestSlowDiskDelaysNothingAndIsReportedAsUnsaved(t *testing.T) {
	const fsyncDelay = 10 * time.Second
	strace := testutil.RequireProgram(t, "strace")
	b := startBroadcast(t, 0)
	// With -D the origin stays this process's child, so that Kill reaches it.
	b.origin2.CommandPrefix = []string{strace, "-D", "-f", "--seccomp-bpf", "-o", os.DevNull, "-e", "trace=fsync", "-e", fmt.Sprint("inject=fsync:delay_enter=", fsyncDelay.Microseconds())}
	cluster.Restart(t, b.origin2.Process)
	b.watchWithoutStall(b.origin2, b.requireUnsavedProgress)

	// A new epoch must not wait for the slow disk either.
	cluster.Restart(t, b.publisher.Process)
	b.waitForPublished(2)
}

func setFileSizeLimit(t *testing.T, process *localcluster.Process, byteCount uint64) {
	testutil.Must(t, unix.Prlimit(process.GetPID(), unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: byteCount, Max: unix.RLIM_INFINITY}, nil))
}

// A new stream makes the publisher read a file and write to its log. strace delays each of these calls by longer than a player's buffer.
func TestNewStreamOnASlowDiskDelaysNoOtherStream(t *testing.T) {
	const callDelay, newStreamName = 4 * time.Second, "other"
	strace := testutil.RequireProgram(t, "strace")
	for systemCall, getPath := range map[string]func(*localcluster.Publisher) string{
		"write": func(publisher *localcluster.Publisher) string { return publisher.LogPath },
		"openat": func(publisher *localcluster.Publisher) string {
			return filepath.Join(publisher.DataDirectory, "encoders", newStreamName+".v1.json")
		},
	} {
		t.Run(systemCall, func(t *testing.T) {
			b := createBroadcast(t, 0)
			testutil.Must(t, b.cluster.StartNodes(t.Context()))
			b.publisher = b.cluster.AddPublisher()
			b.publisher.CommandPrefix = []string{
				strace, "-D", "-f", "--seccomp-bpf", "-o", os.DevNull, "-P", getPath(b.publisher),
				"-e", "trace=" + systemCall, "-e", fmt.Sprint("inject=", systemCall, ":delay_enter=", callDelay.Microseconds()),
			}
			cluster.Restart(t, b.publisher.Process)
			b.encoder = b.startEncoder(b.publisher, 3)
			b.waitForPublished(1)
			b.watchWithoutStall(b.origin1, func() {
				loadtest.StartEncoder(t, encoder.Options{URL: b.publisher.URL + "/ingest", Streams: []string{newStreamName}, BitrateScale: 0.01})
				b.waitForPublished(6)
			})
		})
	}
}
