package origin

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/segrelay/segrelay/internal/cache"
	"github.com/segrelay/segrelay/internal/diskstore"
	"github.com/segrelay/segrelay/internal/replication"
	"github.com/segrelay/segrelay/internal/replication/replica"
	"github.com/segrelay/segrelay/internal/replication/replicationtest"
	"github.com/segrelay/segrelay/internal/segment"
	"github.com/segrelay/segrelay/internal/testutil"
)

func TestResumedOriginAdoptsAClaimOnlyIfItsPeerStillWaits(t *testing.T) {
	for name, test := range map[string]struct {
		cancelledAfter time.Duration
		expected       segment.Epoch
	}{
		"the cancellation is queued behind the request": {time.Millisecond, writerEpoch},
		"the peer waits": {50 * time.Millisecond, standbyEpoch},
	} {
		synctest.Test(t, func(t *testing.T) {
			if actual := requestConsentAfterOutage(t, false, test.cancelledAfter); actual != test.expected {
				t.Errorf("%s: expected the epoch %s, got %s", name, test.expected, actual)
			}
		})
	}
}

func TestReconnectedOriginIgnoresACancelledRequestForConsent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var violation error
		switch actual := requestConsentAfterOutage(t, true, time.Millisecond); actual {
		case writerEpoch:
		case standbyEpoch:
			violation = fmt.Errorf("expected the writer's epoch %s, got the standby's %s", writerEpoch, actual)
		default:
			t.Fatalf("expected the epoch %s or %s, got %s", writerEpoch, standbyEpoch, actual)
		}
		testutil.ExpectFailure(t, "N340", violation)
	})
}

// requestConsentAfterOutage returns the epoch of an origin that receives a request for consent to standbyEpoch after 20 s without
// messages. The outage is a failed link if isRunning, and otherwise a pause of the process.
func requestConsentAfterOutage(t *testing.T, isRunning bool, cancelledAfter time.Duration) segment.Epoch {
	disk, err := diskstore.Open(diskstore.Options{Directory: t.TempDir(), Logger: discardLogger})
	testutil.Must(t, err)
	defer disk.Close()
	store := cache.NewStore(cache.Limits{ListedSegments: 30, RetainedSegments: 61})
	o := &Origin{ctx: t.Context(), disk: disk, options: Options{Store: store, Logger: discardLogger}}
	o.replica = replica.New(replica.Options{Cache: store, Disk: replicationtest.MemoryDisk{}, SaveState: func(replica.State) {}, IdleTimeout: time.Hour})
	o.replica.StartSurvey(nil, time.Now())
	o.replica.AdvanceRecovery(time.Now())
	o.replica.AcceptUpload(replication.UploadHeader{Epoch: writerEpoch}, replicationtest.SealSegment(writerEpoch, 100), time.Now())
	o.replica.ObservePeerUpdate("origin-2", nil, true, time.Now())
	for range 20 * time.Second / replication.TickInterval {
		if time.Sleep(replication.TickInterval); isRunning {
			o.replica.Tick(time.Now())
		}
	}

	body, err := json.Marshal(replication.Claim{Epoch: standbyEpoch})
	testutil.Must(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), cancelledAfter)
	defer cancel()
	request := httptest.NewRequestWithContext(ctx, http.MethodPost, peerConsentPath+"final", bytes.NewReader(body))
	request.SetPathValue("stream", "final")
	o.serveConsent(httptest.NewRecorder(), request)
	o.group.Wait()
	return o.replica.BuildInventory("final").Epoch
}
