package origin

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/replication"
	"github.com/segrelay/segrelay/internal/replication/replica"
	"github.com/segrelay/segrelay/internal/replication/replicationtest"
	"github.com/segrelay/segrelay/internal/replication/writer"
	"github.com/segrelay/segrelay/internal/segment"
)

func TestStreamAboveTheOriginsLimitIsRefusedUntilOneExpires(t *testing.T) {
	t.Parallel()
	f, epoch := newFixture(t), segment.Epoch{Counter: 1, Publisher: "a.1"}
	target := f.openOrigin("origin-1")
	target.update(func(now time.Time) {
		target.replica = replica.New(replica.Options{Cache: target.options.Store, Disk: replicationtest.MemoryDisk{}, SaveState: func(replica.State) {}, IdleTimeout: time.Hour})
		target.replica.StartSurvey(nil, now)
		target.replica.AdvanceRecovery(now)
		for index := range replica.MaxStreams {
			sealed := replicationtest.SealRecord(segment.Record{Stream: fmt.Sprint("stream-", index), Rendition: "720p", Epoch: epoch, MSN: 1, TargetDuration: 1})
			target.replica.AcceptUpload(replication.UploadHeader{Epoch: epoch}, sealed, now)
		}
	})
	client := f.openClient(t.TempDir(), target)
	f.waitUntil("uploads are refused", func() bool {
		client.Claim("final")
		return errors.Is(client.CheckSize("final", 1), writer.ErrStreamLimit)
	})
	target.update(func(now time.Time) { target.replica.Tick(now.Add(2 * time.Hour)) })
	f.waitUntil("uploads are accepted", func() bool { return client.CheckSize("final", 1) == nil })
}
