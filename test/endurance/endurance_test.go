package endurance

import (
	"flag"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/testutil"
)

var (
	runDuration = flag.Duration("duration", time.Hour, "duration of the endurance run")
	seed        = flag.Uint64("seed", 1, "seed of the faults and of the viewers' churn")
	faultFilter = flag.String("faults", "", "regular expression that selects faults by name, such as 'throttle edge'")
)

// A cycle begins with one fault. Its last measurementDuration, after the recovery, gives one sample of each series.
const (
	cycleDuration       = 30 * time.Second
	measurementDuration = 5 * time.Second
	minFaultDuration    = time.Second
	maxFaultDuration    = 8 * time.Second
)

type cycle struct {
	fault
	startTime, endTime time.Time
}

func TestResourcesAndLatencyStayFlat(t *testing.T) {
	testutil.RequireLongMode(t)
	b := startBroadcast(t)
	segmentViewers, partViewers := b.startViewers(config.LatencyNormal, partStream, segmentStream), b.startViewers(config.LatencyLow, partStream)
	players := b.startPlayers()
	b.fillSpools()
	faults, random := b.listFaults(), rand.New(rand.NewPCG(*seed, 0))

	recorded, startTime := history{}, time.Now()
	var cycles []cycle
	for index := range int(*runDuration / cycleDuration) {
		if index%len(faults) == 0 {
			random.Shuffle(len(faults), func(i, j int) { faults[i], faults[j] = faults[j], faults[i] })
		}
		next := faults[index%len(faults)]
		faultDuration := minFaultDuration + time.Duration(random.Int64N(int64(maxFaultDuration-minFaultDuration)))
		injectionTime := time.Now()
		next.inject()
		time.Sleep(faultDuration)
		next.repair()
		b.superviseEncoders(startTime.Add(time.Duration(index+1) * cycleDuration))

		cycles = append(cycles, cycle{next, injectionTime, time.Now()})
		b.sampleProcesses(recorded)
		t.Logf("%s: %s for %.1f s: %s; %s; %s; %s", time.Now().Format(time.TimeOnly), next.name, faultDuration.Seconds(),
			segmentViewers, partViewers, players[0].recordSample(t, recorded), players[1].recordSample(t, recorded))
	}

	segmentViewers.stopAndCheck(t, recorded, cycles)
	partViewers.stopAndCheck(t, recorded, cycles)
	t.Log(recorded.formatTable())
	if err := recorded.checkFlat(); err != nil {
		t.Error(err)
	}
}
