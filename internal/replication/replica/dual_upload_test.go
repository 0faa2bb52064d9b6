package replica

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/replication"
	"github.com/segrelay/segrelay/internal/replication/replicationtest"
	"github.com/segrelay/segrelay/internal/segment"
	"github.com/segrelay/segrelay/internal/testutil"
)

// dualUploadResult counts the MSNs for which the two origins list different segments.
type dualUploadResult struct{ healthyForkCount, failureForkCount int }

// runDualUploads lets two locked publishers upload every MSN in one epoch, without a lease. Each is in the site of one origin, and
// siteDelay from the other. An origin stores the first upload, and holds the standby's back for preference. In every tenth round, the
// writer fails after one of its two uploads.
func runDualUploads(t *testing.T, siteDelay, preference time.Duration, roundCount int) (result dualUploadResult) {
	const meanJitter = 10 * time.Millisecond
	type upload struct {
		at        time.Duration
		publisher int
	}
	random, origins := rand.New(rand.NewPCG(1, 2)), []*testReplica{newTestReplica(0, nil), newTestReplica(0, nil)}
	for round := range roundCount {
		record, hasFailed := replicationtest.SealSegment(epochA, uint64(100+round)).Record, round%10 == 9
		var listed []segment.Digest
		for index, origin := range origins {
			var uploads []upload
			for publisher := range 2 {
				at := time.Duration(random.ExpFloat64()*float64(meanJitter)) + time.Duration(publisher)*preference
				if publisher != index {
					at += siteDelay
				}
				if isLost := hasFailed && publisher == 0 && index == 1; !isLost {
					uploads = append(uploads, upload{at, publisher})
				}
			}
			first := slices.MinFunc(uploads, func(a, b upload) int { return int(a.at - b.at) })
			sealed, err := segment.Seal(record, []byte{byte(first.publisher)})
			testutil.Must(t, err)
			if outcome := origin.uploadSegment(sealed); outcome != replication.OutcomeStored {
				t.Fatalf("round %d: expected the outcome stored, got %s", round, outcome)
			}
			listed = append(listed, origin.options.Cache.Rendition("final", "720p").Head().Digest)
		}
		switch {
		case listed[0] == listed[1]:
		case hasFailed:
			result.failureForkCount++
		default:
			result.healthyForkCount++
		}
	}
	return result
}

// This is why a standby does not upload. See journal/design/storage/dual-uploads.md.
func TestOriginsThatChooseBetweenTwoUploadsGiveOneNumberTwoSegments(t *testing.T) {
	const roundCount = 1000
	for _, siteDelay := range []time.Duration{0, 20 * time.Millisecond, 80 * time.Millisecond} {
		for _, preference := range []time.Duration{0, 50 * time.Millisecond, 200 * time.Millisecond} {
			result := runDualUploads(t, siteDelay, preference, roundCount)
			t.Logf("site delay %s, preference %s: %d of 900 healthy rounds and %d of 100 failures fork", siteDelay, preference, result.healthyForkCount, result.failureForkCount)
			if result.failureForkCount == 0 {
				t.Errorf("site delay %s, preference %s: expected a fork when the writer fails between its uploads", siteDelay, preference)
			}
		}
	}
}
