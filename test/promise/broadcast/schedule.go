// Package broadcast checks the promises over successive broadcasts of one stream, which differ in their
// ladder, segment duration, fault and end. Package workload plays a single, steady broadcast.
package broadcast

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/segrelay/segrelay/test/promise/harness"
	"github.com/segrelay/segrelay/test/promise/history"
	"github.com/segrelay/segrelay/test/promise/workload"
)

const (
	streamName = "final"
	// EndGracePeriod is the value that harness.Options.EndGracePeriod must have.
	EndGracePeriod = 2 * time.Second
	// joinDelay is the time from a broadcast's first upload to its first joins.
	joinDelay = 2 * time.Second
	// overlapDuration is how long a second encoder pushes to the active publisher.
	overlapDuration = 3 * time.Second
)

// Event is what happens in the middle of a broadcast.
type Event string

// The values of Event. A site is the active publisher with one origin, one shield and one regional.
const (
	EventNone              Event = "none"
	EventOverlap           Event = "second encoder"
	EventOverlapOtherNames Event = "second encoder with other names"
	EventSiteKilled        Event = Event(history.FaultKill)
	EventSitePaused        Event = Event(history.FaultPause)
	EventSiteCutOff        Event = Event(history.FaultPartition)
)

// Plan describes one broadcast, which a primary and a standby encoder push.
type Plan struct {
	// Ladder names the renditions. One that is called "audio" is the variants' audio.
	Ladder          []string
	SegmentDuration time.Duration
	Event           Event
	// EndsByCommand selects `stream end` instead of the encoders' EXT-X-ENDLIST.
	EndsByCommand bool
	// IdleDuration passes before the broadcast starts.
	IdleDuration time.Duration
}

// DrawPlan returns a random broadcast. One in four follows enough idle time for an edge to drop the stream.
func DrawPlan(random *rand.Rand) Plan {
	names := []string{"360p", "540p", "720p", "1080p"}
	random.Shuffle(len(names), func(a, b int) { names[a], names[b] = names[b], names[a] })
	plan := Plan{
		Ladder:          names[:1+random.IntN(3)],
		SegmentDuration: []time.Duration{500 * time.Millisecond, time.Second, 2002 * time.Millisecond, 6 * time.Second}[random.IntN(4)],
		Event:           []Event{EventNone, EventOverlap, EventOverlapOtherNames, EventSiteKilled, EventSitePaused, EventSiteCutOff}[random.IntN(6)],
		EndsByCommand:   random.IntN(2) == 0,
		IdleDuration:    []time.Duration{0, time.Second, 15 * time.Second, 130 * time.Second}[random.IntN(4)],
	}
	if random.IntN(2) == 0 {
		plan.Ladder = append(plan.Ladder, string(history.KindAudio))
	}
	return plan
}

// getDelayLimit extends the 6 s of 1 s segments by the two segment durations of silence that a takeover needs.
func (p Plan) getDelayLimit() time.Duration {
	return 6*time.Second + 2*max(0, p.SegmentDuration-time.Second)
}

// Schedule runs broadcasts one after the other on a cluster with at least two edges.
type Schedule struct {
	cluster        *harness.Cluster
	injector       *harness.Injector
	broadcastCount int

	mu         sync.Mutex
	violations []error
	// bodies maps a rendition's file name, and its MSN, to the first body that a viewer received.
	bodies map[string]string
	// lastMSNs holds each rendition's highest MSN.
	lastMSNs map[string]uint64
}

// NewSchedule returns a schedule for cluster, which carries no stream yet.
func NewSchedule(cluster *harness.Cluster) *Schedule {
	return &Schedule{cluster: cluster, injector: harness.NewInjector(cluster, nil, 1), bodies: map[string]string{}, lastMSNs: map[string]uint64{}}
}

func (s *Schedule) addViolation(err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.violations = append(s.violations, err)
}

// run is one broadcast in progress.
type run struct {
	Plan
	number    int
	startedAt time.Time
	// previousMSNs is Schedule.lastMSNs before the broadcast.
	previousMSNs map[string]uint64
	// lastIndex is that of the last segment, and 0 until the end.
	lastIndex atomic.Int64
}

// getUploadTime returns when the encoders upload the segment with index.
func (r *run) getUploadTime(index int) time.Time {
	return r.startedAt.Add(time.Duration(index) * r.SegmentDuration)
}

// RunBroadcast plays plan to its end, and returns the broken promises. Viewers watch on the first edge throughout, and one
// of each rendition pauses. The last edge is idle until the event is over.
func (s *Schedule) RunBroadcast(plan Plan) error {
	time.Sleep(plan.IdleDuration)
	s.broadcastCount, s.violations = s.broadcastCount+1, nil
	current := &run{Plan: plan, number: s.broadcastCount, startedAt: time.Now(), previousMSNs: maps.Clone(s.lastMSNs)}
	ctx, stopEncoders := context.WithCancel(context.Background())
	var encoders, viewers sync.WaitGroup
	for publisherIndex, publisher := range s.cluster.Publishers {
		encoder := &encoder{run: current, name: publisher.Name, publisherURL: publisher.URL, ladder: plan.Ladder}
		// The standby starts one segment later, so that the primary is the first writer.
		encoders.Go(func() { encoder.pushSegments(ctx, publisherIndex) })
	}
	edges := slices.DeleteFunc(slices.Clone(s.cluster.Nodes), func(node history.Node) bool { return node.Tier != history.TierEdge })
	time.Sleep(joinDelay)
	s.startViewers(&viewers, current, edges[0], 0)
	s.startViewers(&viewers, current, edges[0], 5*time.Second)
	time.Sleep(time.Until(current.getUploadTime(3)))
	s.runEvent(current)
	time.Sleep(max(2*plan.SegmentDuration, 2*time.Second))
	s.startViewers(&viewers, current, edges[len(edges)-1], 0)
	time.Sleep(max(2*plan.SegmentDuration, 3*time.Second))

	// The end comes halfway between two uploads, so that both encoders stop after the same segment.
	index := int(time.Since(current.startedAt)/plan.SegmentDuration) + 1
	time.Sleep(time.Until(current.getUploadTime(index).Add(plan.SegmentDuration / 2)))
	current.lastIndex.Store(int64(index))
	if plan.EndsByCommand {
		if err := s.cluster.EndStream(s.findActivePublisher(), streamName); err != nil {
			s.addViolation(err)
		}
		time.Sleep(2 * plan.SegmentDuration) // The encoders still run, which must not resume the stream.
	}
	stopEncoders()
	encoders.Wait()
	viewers.Wait()
	return errors.Join(s.violations...)
}

func (s *Schedule) runEvent(current *run) {
	active := s.findActivePublisher()
	switch current.Event {
	case EventNone:
	case EventOverlap, EventOverlapOtherNames:
		second := &encoder{run: current, name: secondEncoderName, publisherURL: active.URL, ladder: current.Ladder}
		if current.Event == EventOverlapOtherNames {
			second.ladder = []string{"other"}
		}
		ctx, cancel := context.WithTimeout(context.Background(), max(overlapDuration, 2*current.SegmentDuration))
		defer cancel()
		second.pushSegments(ctx, int(time.Since(current.startedAt)/current.SegmentDuration)+1)
	default:
		s.injector.FailSite(active.Name, history.FaultKind(current.Event), current.getDelayLimit()+time.Second)
	}
}

// findActivePublisher returns the first publisher unless the second reports the active role.
func (s *Schedule) findActivePublisher() workload.Publisher {
	var status struct {
		Streams map[string]struct{ Role string }
	}
	response, err := fetchURL(s.cluster.Publishers[1].URL + "/v1/status")
	if err == nil {
		err = json.Unmarshal([]byte(response), &status)
	}
	if err != nil {
		s.addViolation(fmt.Errorf("read the status of the second publisher: %w", err))
	}
	if status.Streams[streamName].Role == "active" {
		return s.cluster.Publishers[1]
	}
	return s.cluster.Publishers[0]
}
