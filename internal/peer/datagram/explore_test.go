package datagram

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/segrelay/segrelay/internal/testutil/packetline"
)

func TestExplore(t *testing.T) {
	ms := time.Millisecond
	type P = packetline.Profile
	for _, p := range []P{
		{80 * ms, 1e9, 100 * ms, 0, 0, 0, 0}, {80 * ms, 1e9, 100 * ms, .01, 0, 0, 0}, {40 * ms, 1e9, 100 * ms, .03, 0, 0, 0}, {125 * ms, 1e9, 100 * ms, .03, 0, 0, 0},
		{80 * ms, 1e9, 100 * ms, .01, 5, 0, 0}, {40 * ms, 1e9, 100 * ms, .03, 5, 0, 0}, {80 * ms, 1e9, 100 * ms, .01, 20, 0, 0}, {80 * ms, 1e9, 100 * ms, .01, 0, .1, 10 * ms}, {80 * ms, 1e9, 100 * ms, .01, 0, .1, 30 * ms},
		{80 * ms, 1e8, 100 * ms, .01, 0, 0, 0}, {80 * ms, 1e8, 3 * ms, .01, 0, 0, 0}, {80 * ms, 2e7, 100 * ms, .01, 0, 0, 0}, {80 * ms, 1e7, 100 * ms, .01, 0, 0, 0}, {40 * ms, 1e9, 100 * ms, .08, 0, 0, 0},
	} {
		for _, div := range []int{1, 5} {
			synctest.Test(t, func(t *testing.T) {
				f := newFixture(t, p, 1)
				time.Sleep(3 * time.Second)
				r0 := f.getRate()
				n := 60 * div
				d := f.sendBursts(t, n, referenceBurstSize/div, time.Second/time.Duration(div))
				c := &f.serverCounters
				fmt.Printf("%v /%d: p50 %v p97 %v max %v rate %.0f->%.0f rep %.1f%% rtx %.2f%% fb %d wire %.2f ovf %d\n", p, div, d[n/2].Round(ms), d[n*97/100].Round(ms), d[n-1].Round(ms), r0*8/1e6, f.getRate()*8/1e6,
					100*float64(c.RepairBytes.Load())/float64(c.SourceBytes.Load()), 100*float64(c.RetransmittedBytes.Load())/float64(c.SourceBytes.Load()), c.Fallbacks.Load(), float64(f.downstream.line.ByteCount)/60/referenceBurstSize, f.downstream.line.OverflowCount)
			})
		}
	}
}
