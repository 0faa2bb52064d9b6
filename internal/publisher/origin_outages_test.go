package publisher

import (
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/publisher/spool"
)

func TestOnlyALastingOriginOutageIsReported(t *testing.T) {
	var outages originOutages
	for second := range 14 {
		statuses := []spool.OriginStatus{{Name: "origin-1", Reachable: true}, {Name: "origin-2", Reachable: second == 4 || second == 12}}
		names := outages.listUnreachable(statuses, time.Unix(int64(second), 0))
		if isExpected := second == 10 || second == 11; isExpected != (len(names) > 0) || isExpected && names[0] != "origin-2" {
			t.Errorf("second %d: got %v, expected origin-2: %t", second, names, isExpected)
		}
	}
}
