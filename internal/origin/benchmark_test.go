package origin

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/segment"
	"github.com/segrelay/segrelay/internal/testutil"
)

// BenchmarkPublishRound publishes one second of the reference load to two origins, and reports the time
// until the spool has it, until both origins list it, and until it is reported as saved. All three
// processes' work runs in this one, on one disk.
func BenchmarkPublishRound(b *testing.B) {
	bodySizes := map[string]int{"360p": 100_000, "480p": 200_000, "720p": 375_000, "1080p": 750_000}
	f := newFixture(b)
	origins := []testOrigin{f.startOrigin("origin-1"), f.startOrigin("origin-2")}
	f.connectOrigins(origins[0], origins[1])
	client := f.openClient(b.TempDir(), origins...)
	grant := f.waitForGrant(client)
	delays := map[string][]time.Duration{}
	for msn := grant.MinimumMSN; b.Loop(); msn++ {
		var round []*segment.Segment
		for name, size := range bodySizes {
			sealed, err := segment.Seal(segment.Record{Stream: "final", Rendition: name, MSN: msn, Epoch: grant.Epoch, Kind: segment.KindMedia}, make([]byte, size))
			testutil.Must(b, err)
			round = append(round, sealed)
		}
		startedAt := time.Now()
		var group sync.WaitGroup
		for _, sealed := range round {
			group.Go(func() {
				if err := client.Publish(sealed); err != nil {
					b.Error(err)
				}
			})
		}
		group.Wait()
		measure := func(stage string, isReached func(rendition string) bool) {
			for name := range bodySizes {
				for !isReached(name) {
					time.Sleep(200 * time.Microsecond)
				}
			}
			delays[stage] = append(delays[stage], time.Since(startedAt))
		}
		measure("spooled", func(string) bool { return true })
		measure("listed", func(name string) bool {
			return !slices.ContainsFunc(origins, func(target testOrigin) bool {
				held := target.options.Store.Rendition("final", name)
				return held == nil || held.Head().MSN < msn
			})
		})
		measure("saved", func(name string) bool {
			savedMSN := client.Status()["final"].Renditions[name].SavedMSN
			return savedMSN != nil && *savedMSN == msn
		})
	}
	for stage, samples := range delays {
		slices.Sort(samples)
		b.ReportMetric(samples[len(samples)/2].Seconds()*1000, stage+"-p50-ms")
		b.ReportMetric(samples[len(samples)*99/100].Seconds()*1000, stage+"-p99-ms")
	}
}

// BenchmarkManyStreams publishes one small segment per second in each of 4 renditions of 50 streams with full
// windows, and reports the CPU time that the publisher and two origins spend on one segment together.
func BenchmarkManyStreams(b *testing.B) {
	const streamCount, renditionCount, retainedSegments = 50, 4, 61
	f := newFixture(b)
	origins := []testOrigin{f.startOrigin("origin-1"), f.startOrigin("origin-2")}
	f.connectOrigins(origins[0], origins[1])
	client := f.openClient(b.TempDir(), origins...)
	var roundCount uint64
	publishRound := func(duration time.Duration) {
		var group sync.WaitGroup
		for index := range streamCount * renditionCount {
			group.Go(func() {
				time.Sleep(duration * time.Duration(1+index%streamCount) / streamCount)
				stream := fmt.Sprint(index % streamCount)
				grant, isGranted := client.Claim(stream)
				for ; !isGranted; grant, isGranted = client.Claim(stream) {
					time.Sleep(10 * time.Millisecond)
				}
				sealed, err := segment.Seal(segment.Record{
					Stream: stream, Rendition: fmt.Sprint(index / streamCount), MSN: grant.MinimumMSN + roundCount, Epoch: grant.Epoch, Kind: segment.KindMedia, Duration: time.Second,
				}, make([]byte, 2000))
				if err = errors.Join(err, client.Publish(sealed)); err != nil {
					b.Error(err)
				}
			})
		}
		group.Wait()
		roundCount++
	}
	for range retainedSegments {
		publishRound(200 * time.Millisecond)
	}
	publishRound(3 * time.Second)
	readCPUTime := func() time.Duration {
		var usage syscall.Rusage
		testutil.Must(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
		return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
	}
	startCPUTime := readCPUTime()
	for b.Loop() {
		publishRound(time.Second)
	}
	b.ReportMetric((readCPUTime()-startCPUTime).Seconds()*1000/float64(b.N*streamCount*renditionCount), "cpu-ms/segment")
}
