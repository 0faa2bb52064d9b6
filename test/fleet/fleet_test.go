package fleet

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/segrelay/segrelay/internal/admission"
	"github.com/segrelay/segrelay/internal/loadtable/loadtabletest"
	"github.com/segrelay/segrelay/internal/routing"
)

// stepDuration is shorter than any round trip, so the edges are independent within a step and run in parallel.
const stepDuration = admission.TickInterval / 5

// The first viewer joins after warmUpDuration, when the edges know each other.
const warmUpDuration = 2 * time.Second

var startTime = time.Unix(1_800_000_000, 0)

// fleet is the state of one run.
type fleet struct {
	scenario
	random  *rand.Rand
	now     time.Time
	network *routing.Network
	edges   []*edge
	byName  map[string]*edge
	tree    loadtabletest.Tree
	origins []*loadtabletest.Node
	viewers []*viewer
	// events holds the scheduled faults, and inFlight the viewers whose request is on its way, both by step.
	events   map[int][]func()
	inFlight map[int][]*viewer
	// The encoder produces encodedShare of the declared rates.
	encodedShare float64
	result       *result
}

func (s *scenario) formatZone(index int) string {
	return fmt.Sprintf("continent-%d/city-%d", index%s.continentCount, index)
}

func computeStep(at time.Time) int { return int((at.Sub(startTime) + stepDuration - 1) / stepDuration) }

// runScenario returns the result of s.
func runScenario(s scenario) *result {
	f := &fleet{
		scenario: s, random: rand.New(rand.NewPCG(s.seed, 0)), now: startTime.Add(-warmUpDuration), byName: map[string]*edge{},
		events: map[int][]func(){}, inFlight: map[int][]*viewer{}, encodedShare: 1, result: &result{scenario: s},
	}
	var listed []routing.Edge
	for index := range s.zoneCount * s.edgesPerZone {
		name := fmt.Sprint("edge-", index)
		listed = append(listed, routing.Edge{Name: name, URL: name, Host: name, Zone: s.formatZone(index % s.zoneCount), HasMeasuredSize: s.maxViewers == 0})
		listed[index].HasZoneReserve = s.hasZoneReserve
	}
	f.network = routing.NewNetwork(listed)
	regionals := f.startUpperTiers()
	for index, self := range listed {
		e := &edge{fleet: f, name: self.Name, coreCount: s.coreCounts[index/s.zoneCount%len(s.coreCounts)], speed: 1}
		e.random = rand.New(rand.NewPCG(s.seed, uint64(index+1)))
		e.limits = admission.Limits{MaxViewers: s.maxViewers / s.cohortSize, IsMeasured: true}
		e.limits.ReserveRatio = routing.ComputeReserveRatio(self, slices.Delete(slices.Clone(listed), index, index+1), s.hasZoneReserve, func(routing.Edge) float64 { return 1 })
		e.treeNode = loadtabletest.Node{Name: e.name, Ranking: rotate(regionals[index%s.zoneCount], index/s.zoneCount), ExchangeOwnLoad: e.exchangeLoads}
		e.startProcess()
		f.edges, f.byName[e.name] = append(f.edges, e), e
	}
	if s.scheduleFaults != nil {
		s.scheduleFaults(f)
	}
	f.addViewers(0, s.viewerCount, s.joinRate)
	for ; f.now.Sub(startTime) < s.duration; f.now = f.now.Add(stepDuration) {
		f.runStep()
	}
	return f.result
}

// schedule calls event at the given time after the first join.
func (f *fleet) schedule(at time.Duration, event func()) {
	step := computeStep(startTime.Add(at))
	f.events[step] = append(f.events[step], event)
}

// addViewers lets viewerCount viewers join at joinRate, from the given time.
func (f *fleet) addViewers(from time.Duration, viewerCount int, joinRate float64) {
	for index := range viewerCount / f.cohortSize {
		zoneIndex := 0
		if f.random.Float64() >= f.hotShare {
			zoneIndex = f.random.IntN(f.zoneCount)
		}
		v := &viewer{
			zone: f.formatZone(zoneIndex), level: referenceLevels[index%len(referenceLevels)], isForgetful: f.random.Float64() < f.forgetfulShare,
			roundTripTime: 2*stepDuration + time.Duration(f.random.ExpFloat64()*float64(f.meanExtraRoundTrip)),
		}
		v.requestsParts = f.partShare > 0 && f.random.Float64() < f.partShare
		f.viewers = append(f.viewers, v)
		f.schedule(from+time.Duration(float64(index*f.cohortSize)/joinRate*float64(time.Second)), func() {
			f.edges[f.random.IntN(len(f.edges))].startJoin(v, f.now)
		})
	}
}

func (f *fleet) runStep() {
	step := int(f.now.Sub(startTime) / stepDuration)
	for _, event := range f.events[step] {
		event()
	}
	for _, v := range f.inFlight[step] {
		v.target.inbox = append(v.target.inbox, v)
	}
	delete(f.events, step)
	delete(f.inFlight, step)
	var group sync.WaitGroup
	for edges := range slices.Chunk(f.edges, max(len(f.edges)/runtime.GOMAXPROCS(0), 30)) {
		group.Go(func() {
			for _, e := range edges {
				e.runStep()
			}
		})
	}
	group.Wait()
	f.tree.Run(f.now.Add(stepDuration).Sub(f.tree.Now))
	for _, e := range f.edges {
		for _, v := range e.outbox {
			dueStep := max(computeStep(v.arrivesAt), step+1)
			f.inFlight[dueStep] = append(f.inFlight[dueStep], v)
		}
		e.outbox = e.outbox[:0]
	}
	if step >= 0 && (f.now.Sub(startTime)+stepDuration)%time.Second == 0 {
		f.result.recordSecond(f)
	}
}

// firstMSN is the newest segment at startTime.
const firstMSN = 100

// findNewestIndex returns the newest segment or part that the edges hold. Both are numbered from the start of segment 0.
func (f *fleet) findNewestIndex(unitDuration time.Duration) uint64 {
	return uint64((f.now.Sub(startTime)+(firstMSN+1)*f.segmentDuration)/unitDuration) - 1
}

func (f *fleet) getListingTime(index uint64, unitDuration time.Duration) time.Time {
	return startTime.Add(time.Duration(index+1)*unitDuration - (firstMSN+1)*f.segmentDuration)
}
