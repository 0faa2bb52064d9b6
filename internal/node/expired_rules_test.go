package node

import (
	"errors"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/audience"
	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/testutil"
)

func TestOriginsDoNotRestoreEachOthersExpiredRules(t *testing.T) {
	t.Parallel()
	files := createClusterFiles(t, config.TierSizes{Origins: 2})
	origins := []*Node{startNodeInProcess(t, files, "origin-1", t.TempDir()), startNodeInProcess(t, files, "origin-2", t.TempDir())}
	const expiredKey, keyStep = 1, 64 // Keys that differ by keyStep share a topic.
	for _, origin := range origins {
		origin.audience.Limits.Merge(audience.Rules{expiredKey: {Version: 1, ByteRateDivisor: 2, ExpiresAt: time.Now().Unix() - 10}})
	}
	for index := range 4 {
		expiring, other, newKey := &origins[index%2].audience.Limits, &origins[1-index%2].audience.Limits, uint64(expiredKey+keyStep*(index+1))
		expiring.Expire(time.Now())
		other.Merge(audience.Rules{newKey: {Version: 1, ByteRateDivisor: 2, ExpiresAt: time.Now().Unix() + 120}})
		testutil.WaitUntil(t, revocationTimeout, func() error {
			if expiring.Get(newKey).Version == 0 {
				return errors.New("expected the other origin's new rule")
			}
			return nil
		})
		if actual := expiring.Get(expiredKey); actual.Version != 0 {
			t.Errorf("round %d: expected no expired rule, got %+v", index, actual)
		}
	}
}
