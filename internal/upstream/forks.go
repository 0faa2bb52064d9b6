package upstream

import (
	"context"
	"strings"
	"sync/atomic"
	"time"

	"github.com/segrelay/segrelay/internal/failover"
	"github.com/segrelay/segrelay/internal/peer"
	"github.com/segrelay/segrelay/internal/segment"
)

// After a split network, one MSN has two records, and a viewer may come from an edge that lists the other one. A node
// therefore also copies, by name, the other records of the MSNs that it holds. It never lists them.

// forkCopy limits a rendition to one such copy at a time.
type forkCopy struct{ isRunning atomic.Bool }

// planForkCopy starts the copy of one forked record that a healthy watch announces and the node lacks.
func (u *Upstream) planForkCopy(ctx context.Context, followed *rendition) {
	if followed.forkCopy.isRunning.Load() {
		return
	}
	cached := followed.cachedRendition
	for _, name := range u.decision.Healthy {
		announced, _ := u.getRange(name, followed)
		// Beyond its limit of superseded records, the cache would evict one for each copy.
		if announced.ForkedFiles == "" || cached.CountSuperseded() >= u.options.Store.Limits().RetainedSegments {
			continue
		}
		for fileName := range strings.FieldsSeq(announced.ForkedFiles) {
			if msn, isValid := segment.ParseFileName(fileName); isValid && msn < cached.Head().MSN && cached.Get(msn) != nil && cached.Find(msn, fileName) == nil {
				followed.forkCopy.isRunning.Store(true)
				go u.copyForkedFile(ctx, u.links[name].state.Conn, followed, fileName)
				return
			}
		}
	}
}

func (u *Upstream) copyForkedFile(ctx context.Context, conn *peer.Conn, followed *rendition, fileName string) {
	ctx, cancel := context.WithTimeout(ctx, peer.FetchTimeout)
	defer cancel()
	delay := maxRetryDelay
	if fetched, err := conn.FetchFile(ctx, followed.key.Stream, followed.key.Rendition, fileName, u.options.Fetches.Inc); err != nil {
		u.metrics.retries.WithLabelValues(string(failover.ReasonConnection)).Inc()
	} else if u.options.Store.Insert(fetched) {
		delay = 0
	}
	time.AfterFunc(delay, func() {
		followed.forkCopy.isRunning.Store(false)
		u.schedulePass()
	})
}
