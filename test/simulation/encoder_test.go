package simulation

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/segrelay/segrelay/internal/playlist"
	"github.com/segrelay/segrelay/internal/segment"
)

// renditionGroup holds renditions that the encoder cuts together, and that therefore share their MSNs.
type renditionGroup struct {
	names    []string
	duration time.Duration
	// initialLead is added to the first MSN of a new stream. It stands for the drift of the preceding hours.
	initialLead uint64
	// isSubtitles exempts the group from the lease and from the freshness check.
	isSubtitles bool
}

var videoGroup = &renditionGroup{names: []string{"high", "low"}, duration: time.Second}

// ladder is what both encoders produce.
type ladder struct {
	groups                          []*renditionGroup
	renditionNames, audioVideoNames []string
	multivariant                    *segment.Multivariant
}

func newLadder(groups ...*renditionGroup) ladder {
	created := ladder{groups: groups, multivariant: &segment.Multivariant{}}
	for _, group := range groups {
		for _, name := range group.names {
			entry := segment.MultivariantEntry{Tag: playlist.TagMedia, Attributes: "TYPE=SUBTITLES", Rendition: name}
			if !group.isSubtitles {
				entry, created.audioVideoNames = segment.MultivariantEntry{Tag: playlist.TagStreamInf, Rendition: name}, append(created.audioVideoNames, name)
			}
			created.renditionNames, created.multivariant.Entries = append(created.renditionNames, name), append(created.multivariant.Entries, entry)
		}
	}
	return created
}

// drawDriftingLadder returns renditions whose MSNs are far apart and advance at different rates.
func (c *cluster) drawDriftingLadder() ladder {
	return newLadder(
		&renditionGroup{names: videoGroup.names, duration: time.Second, initialLead: c.random.Uint64N(100)},
		&renditionGroup{names: []string{"audio"}, duration: c.drawDuration(800*time.Millisecond, time.Second), initialLead: c.random.Uint64N(100)},
		&renditionGroup{names: []string{"subtitles"}, duration: c.drawDuration(time.Second, 2*time.Second), initialLead: c.random.Uint64N(100), isSubtitles: true},
	)
}

// selectDrifting returns a scenario of any other family, with drifting renditions.
func selectDrifting(seed uint64) scenario {
	all := slices.Concat(scenarios, scenarios, slowPublisherScenarios, encoderScenarios, []scenario{selectSlowRecovery(seed)})
	selected := all[seed%uint64(len(all))]
	selected.isDrifting = true
	return selected
}

// encoderDefect is the fault in force on one encoder. The zero value is a healthy encoder.
type encoderDefect struct {
	// slowdown is the extra time that a segment takes, as a fraction of its duration.
	slowdown     float64
	stoppedNames []string
	// longDuration, unless zero, replaces the duration of each segment that begins.
	longDuration time.Duration
}

// encodedSegment is one segment of each rendition of a group, except those in stoppedNames.
type encodedSegment struct {
	duration     time.Duration
	stoppedNames []string
	// endsAt identifies the segment. streamed is set while its first part is sealed.
	endsAt   time.Duration
	streamed *streamedSegment
}

// pushSegments uploads the segments of group that have just ended, and schedules the next.
func (c *cluster) pushSegments(publisher *host, group *renditionGroup, duration time.Duration) {
	if !slices.Contains(c.groups, group) {
		return // Its broadcast has ended.
	}
	defect := c.encoderDefects[publisher]
	nextDuration := cmp.Or(defect.longDuration, group.duration)
	encoded, interval := encodedSegment{duration: duration, stoppedNames: defect.stoppedNames, endsAt: c.elapsed}, time.Duration(float64(nextDuration)*(1+defect.slowdown))
	c.schedule(interval, func() { c.pushSegments(publisher, group, nextDuration) })
	if c.hasParts && !group.isSubtitles {
		c.scheduleParts(publisher, group, nextDuration, interval)
	}
	c.schedule(c.drawDuration(0, 100*time.Millisecond), func() {
		if receiver := c.publishers[publisher]; c.encoderPauseCounts[publisher] == 0 {
			receiver.run(func() { receiver.receiveSegment(group, encoded) })
		}
	})
}

func (c *cluster) newEncoderDefect(publisher *host, defect encoderDefect) fault {
	return func() (string, func()) {
		c.encoderDefects[publisher] = defect
		return fmt.Sprintf("%+v in the encoder of %s", defect, publisher.name), func() { delete(c.encoderDefects, publisher) }
	}
}

var encoderScenarios = []scenario{
	{name: "the writer's encoder is slow or partly stopped", schedule: scheduleFailingEncoder},
	{name: "both encoders have the same defect", schedule: scheduleCommonDefect},
	{name: "one upload is lost now and then", schedule: scheduleLostUploads},
	{name: "the writer crashes after one long segment", schedule: scheduleCrashAfterLongSegment},
	{name: "the writer's link is slow while one origin is down", schedule: scheduleSlowWriterWithOneOrigin},
	{name: "one origin is slow, and then the other fails", schedule: scheduleSlowAndFailedOrigin},
}

func selectEncoderScenario(seed uint64) scenario {
	return encoderScenarios[seed%uint64(len(encoderScenarios))]
}

// drawDefect returns a defect, and the longest time after which two segments are missing.
func (c *cluster) drawDefect() (encoderDefect, time.Duration) {
	if c.random.IntN(2) == 0 {
		return encoderDefect{stoppedNames: []string{drawElement(c, c.audioVideoNames)}}, 2 * time.Second
	}
	slowdown := 0.2 + 1.3*c.random.Float64()
	return encoderDefect{slowdown: slowdown}, time.Duration(2 * (1 + slowdown) / slowdown * float64(time.Second))
}

// scheduleOriginLoss stops or pauses one origin for the whole fault period.
func (c *cluster) scheduleOriginLoss() {
	origin := drawElement(c, c.originHosts)
	c.scheduleFault(faultsStart, faultsEnd-faultsStart, drawElement(c, []fault{c.newPause(origin), c.newPowerCut(origin)}), origin)
}

// requireTakeover requires that the present standby becomes the writer between start and deadline, and stays it.
func (c *cluster) requireTakeover(start, deadline time.Duration) {
	standby := c.findOtherPublisher(c.findWriter().host)
	c.isEnabled[invariantNoFork], c.isEnabled[invariantNoTakeover], c.isEnabled[invariantNoFlapping] = true, true, true
	c.schedule(start-c.elapsed, func() { c.isEnabled[invariantNoTakeover] = false })
	c.schedule(deadline-c.elapsed, func() {
		if active := c.findWriter(); active == nil || active.host != standby {
			c.reportViolation(invariantTakeover, "%s is not the writer %v after the fault", standby.name, deadline-start)
		}
	})
}

func scheduleFailingEncoder(c *cluster) {
	if c.random.IntN(2) == 0 {
		c.scheduleOriginLoss()
	}
	start := c.drawDuration(8*time.Second, 12*time.Second)
	defect, missingAfter := c.drawDefect()
	c.scheduleFault(start, faultsEnd-start, c.newEncoderDefect(c.findWriter().host, defect))
	c.requireTakeover(start, start+missingAfter+2*time.Second)
}

// scheduleConsecutiveWriterFaults stops a rendition of the new writer just after the replaced one has recovered.
func scheduleConsecutiveWriterFaults(c *cluster) {
	const firstDuration = 10 * time.Second
	first := c.findWriter().host
	c.scheduleFault(faultsStart, firstDuration, drawElement(c, []fault{
		c.newEncoderDefect(first, encoderDefect{slowdown: 0.7}),
		c.newEncoderDefect(first, encoderDefect{stoppedNames: []string{"high"}}),
		c.newSlowUploads(first, c.originHosts, 2*time.Second, 0),
	}))
	start := faultsStart + firstDuration + c.drawDuration(2*time.Second, 8*time.Second)
	c.scheduleFault(start, faultsEnd-start, c.newEncoderDefect(c.findOtherPublisher(first), encoderDefect{stoppedNames: []string{"high"}}))
	c.schedule(start-c.elapsed, func() { c.requireTakeover(start, start+4500*time.Millisecond) })
}

func scheduleCommonDefect(c *cluster) {
	c.isEnabled[invariantNoFork], c.isEnabled[invariantNoFlapping] = true, true
	defect, _ := c.drawDefect()
	for _, publisher := range c.publisherHosts {
		c.scheduleFault(faultsStart, faultsEnd-faultsStart, c.newEncoderDefect(publisher, defect))
	}
}

func scheduleLostUploads(c *cluster) {
	c.losesWholeSegments = true
	c.isEnabled[invariantNoFork], c.isEnabled[invariantNoTakeover] = true, true
	for start := faultsStart; start < faultsEnd; start += 13 * time.Second {
		c.scheduleFault(start, time.Second, c.newEncoderDefect(c.findWriter().host, encoderDefect{stoppedNames: []string{"high"}}))
	}
}

func scheduleCrashAfterLongSegment(c *cluster) {
	// The encoders' long segments may begin almost a whole segment apart, which permits a takeover during them.
	for _, publisher := range c.publisherHosts {
		c.scheduleFault(faultsStart, time.Second, c.newEncoderDefect(publisher, encoderDefect{longDuration: 5 * time.Second}))
	}
	c.schedule(15*time.Second-c.elapsed, func() {
		start, active := c.drawDuration(16*time.Second, 29*time.Second), c.findWriter().host
		c.scheduleFault(start, faultsEnd-start, c.newPowerCut(active))
		c.requireTakeover(start, start+4*time.Second)
	})
}

func scheduleSlowWriterWithOneOrigin(c *cluster) {
	c.scheduleOriginLoss()
	c.requireFreshness(maxTakeoverAge)
	start := c.drawDuration(8*time.Second, 12*time.Second)
	c.scheduleSlowUploads(start, faultsEnd-start, 1500*time.Millisecond, c.findWriter().host, c.originHosts)
	c.requireTakeover(start, start+8*time.Second)
}

// scheduleSlowAndFailedOrigin leaves the writer with the only reachable copies of segments that an origin has listed.
func scheduleSlowAndFailedOrigin(c *cluster) {
	const duration = 8 * time.Second
	c.isEnabled[invariantNoFork], c.comparesOrigins = true, true
	index := c.random.IntN(2)
	slow, failed := c.originHosts[index], c.originHosts[1-index]
	c.scheduleFault(faultsStart, duration, c.newSlowUploads(c.findWriter().host, []*host{slow}, c.drawDuration(3*time.Second, 6*time.Second), 3*time.Second), slow)
	c.scheduleFault(faultsStart, duration, c.newLinkFault(linkCut, []*host{slow}, append([]*host{failed}, c.shieldHosts...)), slow)
	delay := c.drawDuration(2*time.Second, 4*time.Second)
	c.scheduleFault(faultsStart+delay, duration-delay, drawElement(c, []fault{c.newPause(failed), c.newPowerCut(failed)}), failed)
}

func selectHangDuringTakeover(uint64) scenario {
	return scenario{name: "a rendition stops, and an origin hangs before the lease expires", schedule: func(c *cluster) {
		origin, start := drawElement(c, c.originHosts), c.drawDuration(8*time.Second, 9*time.Second)
		c.scheduleFault(start, faultsEnd-start, c.newEncoderDefect(c.findWriter().host, encoderDefect{stoppedNames: []string{"high"}}))
		c.scheduleFault(start+c.drawDuration(0, 1500*time.Millisecond), 8*time.Second, c.newPause(origin), origin)
		c.requireTakeover(start, start+4500*time.Millisecond)
	}}
}

// scheduleRepeatedPauses pauses origin for 1.05 to 2 s at a time, with 0.3 to 1.5 s between the pauses.
func (c *cluster) scheduleRepeatedPauses(origin *host) {
	pauseDuration, runDuration := c.drawDuration(1050*time.Millisecond, 2*time.Second), c.drawDuration(300*time.Millisecond, 1500*time.Millisecond)
	for start := faultsStart; start+pauseDuration < faultsEnd; start += pauseDuration + runDuration {
		c.scheduleFault(start, pauseDuration, c.newPause(origin), origin)
	}
}

var repeatedPauseScenarios = []scenario{
	{name: "the writer's encoder fails while one origin pauses repeatedly", schedule: func(c *cluster) {
		c.scheduleRepeatedPauses(drawElement(c, c.originHosts))
		start := c.drawDuration(8*time.Second, 12*time.Second)
		defect, missingAfter := c.drawDefect()
		c.scheduleFault(start, faultsEnd-start, c.newEncoderDefect(c.findWriter().host, defect))
		c.requireTakeover(start, start+missingAfter+4*time.Second) // One pause may be added to the 2 s of scheduleFailingEncoder.
	}},
	{name: "the writer crashes while one origin pauses repeatedly", schedule: func(c *cluster) {
		c.scheduleRepeatedPauses(drawElement(c, c.originHosts))
		start := c.drawDuration(8*time.Second, 12*time.Second)
		c.scheduleFault(start, faultsEnd-start, c.newPowerCut(c.findWriter().host))
		c.requireTakeover(start, start+5*time.Second)
	}},
	{name: "the writer is healthy while one origin pauses repeatedly", schedule: func(c *cluster) {
		c.isEnabled[invariantNoFork], c.isEnabled[invariantNoTakeover] = true, true
		c.scheduleRepeatedPauses(drawElement(c, c.originHosts))
	}},
}

func selectRepeatedPauses(seed uint64) scenario {
	return repeatedPauseScenarios[seed%uint64(len(repeatedPauseScenarios))]
}
