package hlspush

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"
)

// broadcast is two publishers, each with a generated encoder, and the record of what they accepted.
type broadcast struct {
	settings   encoderSettings
	publishers [2]*simulatedPublisher
	// segments holds every generated segment by its body.
	segments map[string]*generatedSegment
	accepted []acceptedUpload
	events   []event
	// lostEntries holds the bodies of the segments whose first playlist was lost, so that they were listed late.
	lostEntries []string
	// hasFaults is false if no upload is lost and nothing restarts.
	hasFaults, hasTakeover, losesUploads bool
	// hasMissedStart is true if the encoders started before the publishers.
	hasMissedStart bool
}

type simulatedPublisher struct {
	*fixture
	// process is nil while the publisher is down.
	process *publisherProcess
}

type publisherProcess struct {
	// listed holds the bodies of the entries in the playlists that the process accepted.
	listed   map[string]bool
	problems []string
}

// acceptedUpload is a complete segment that the active publisher received.
type acceptedUpload struct {
	*generatedSegment
	path     string
	receiver *publisherProcess
}

type event struct {
	at    time.Time
	apply func()
}

// TestGeneratedEncodersLoseNothing runs encoders with random frame rates, keyframe intervals, drifting audio, late and
// batched renditions, names and tag positions through restarts, takeovers and lost uploads.
func TestGeneratedEncodersLoseNothing(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		settings := drawEncoderSettings(t)
		faults := rapid.SliceOfN(rapid.SampledFrom([]string{"encoder restart", "publisher restart", "takeover"}), 0, 4).Draw(t, "faults")
		age := rapid.SampledFrom([]time.Duration{0, 55 * time.Minute, 5 * time.Hour}).Draw(t, "age")
		b := runBroadcast(t, settings, faults, age, rapid.SampledFrom([]float64{0, 0.03}).Draw(t, "lossRate"), rapid.Uint64().Draw(t, "seed"))
		if err := b.checkAll(); err != nil {
			for _, rendition := range settings.renditions {
				t.Logf("%s", b.publishers[0].describe(rendition.name))
			}
			t.Fatalf("%v\nsettings: %+v\nfaults: %q, age %s", err, settings, faults, age)
		}
	})
}

// runBroadcast applies faults about 20 s apart. The encoders have run for age before the first upload that counts.
func runBroadcast(t failer, settings encoderSettings, faults []string, age time.Duration, lossRate float64, seed uint64) *broadcast {
	b := &broadcast{settings: settings, segments: map[string]*generatedSegment{}, hasFaults: len(faults) > 0 || lossRate > 0}
	b.losesUploads, b.hasMissedStart = lossRate > 0, age > 0
	random := rand.New(rand.NewPCG(seed, 0))
	drawDuration := func(limit time.Duration) time.Duration { return time.Duration(random.Int64N(int64(limit))) }
	var processes [2]generatedProcess
	var uploadsFrom [2]time.Time
	for index := range b.publishers {
		f := newFixture(t)
		b.publishers[index] = &simulatedPublisher{f, &publisherProcess{listed: map[string]bool{}}}
		f.published, f.isStandby, f.tickInterval = b.publishers[0].published, index > 0, 110*time.Millisecond
		processes[index], uploadsFrom[index] = generatedProcess{settings, index, f.now.Add(drawDuration(time.Second) - age)}, f.now
	}
	processCount := len(processes)
	restartEncoder := func(index int, stoppedAt, startedAt time.Time) {
		for _, upload := range processes[index].listUploads(uploadsFrom[index], stoppedAt) {
			if isSentOnce := upload.carried == nil && upload.listed == nil; isSentOnce || random.Float64() >= lossRate {
				b.addEvent(upload.at.Add(drawDuration(15*time.Millisecond)), func() { b.deliverUpload(b.publishers[index], upload) })
			} else if upload.listed != nil {
				b.lostEntries = append(b.lostEntries, upload.listed[len(upload.listed)-1].String())
			}
		}
		processes[index], uploadsFrom[index] = generatedProcess{settings, processCount, startedAt}, startedAt
		processCount++
	}

	now, activeIndex := b.publishers[0].now, 0
	for _, fault := range faults {
		now = now.Add(18*time.Second + drawDuration(4*time.Second))
		active, standby, recoveredAt := b.publishers[activeIndex], b.publishers[1-activeIndex], now.Add(20*time.Millisecond+drawDuration(8*time.Second))
		switch fault {
		case "encoder restart":
			restartEncoder(activeIndex, now, recoveredAt)
		case "publisher restart":
			b.addEvent(now, active.stopProcess)
			b.addEvent(recoveredAt, active.startProcess)
		case "takeover":
			restartEncoder(activeIndex, now, recoveredAt.Add(5*time.Second))
			activeIndex, b.hasTakeover = 1-activeIndex, true
			publisherID := []string{"primary", "secondary"}[activeIndex]
			b.addEvent(now.Add(4*time.Second), func() {
				active.isStandby = true
				standby.grantEpoch(publisherID)
			})
		}
	}
	now = now.Add(35 * time.Second)
	for index, stopped := range b.publishers {
		restartEncoder(index, now, now)
		b.addEvent(now.Add(time.Second), stopped.stopProcess)
	}
	slices.SortStableFunc(b.events, func(a, b event) int { return a.at.Compare(b.at) })
	for _, next := range b.events {
		for _, current := range b.publishers {
			if current.process != nil {
				current.advance(next.at.Sub(current.now))
			}
			current.now = next.at
		}
		next.apply()
	}
	return b
}

func (b *broadcast) addEvent(at time.Time, apply func()) {
	b.events = append(b.events, event{at, apply})
}

func (b *broadcast) deliverUpload(receiver *simulatedPublisher, upload generatedUpload) {
	if receiver.process == nil {
		return
	}
	requestPath, query, _ := strings.Cut(upload.target, "?")
	path, err := GetUploadPath(requestPath, query)
	if err != nil {
		receiver.t.Fatalf("%v", err)
	}
	for _, listed := range upload.listed {
		receiver.process.listed[listed.String()] = true
	}
	if upload.carried != nil {
		if b.segments[upload.content] = upload.carried; !receiver.isStandby {
			b.accepted = append(b.accepted, acceptedUpload{upload.carried, path, receiver.process})
		}
	}
	receiver.put(path, upload.content)
}

func (p *simulatedPublisher) stopProcess() {
	p.adapter.Drain(p.now)
	p.timeline.Drain()
	p.step()
	p.process.problems, p.problems, p.process = p.problems, nil, nil
}

func (p *simulatedPublisher) startProcess() {
	p.restartPublisher()
	p.process = &publisherProcess{listed: map[string]bool{}}
}
