package hlspush

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"
)

// overlap describes two encoders that push to one stream: x from time 0, and y from secondStart.
type overlap struct {
	secondRenditions []string
	secondStart      time.Duration
	// firstStop and secondStop are the times of the last uploads. With sendsEndList, each then uploads EXT-X-ENDLIST.
	firstStop, secondStop time.Duration
	sendsEndList          bool
	// endAt is the time of the operator's end, and restartAt that of a restart of the publisher. Zero omits the event.
	endAt, restartAt time.Duration
	// bodyDelay is the time from a playlist to its segment, and multivariantDelay that from the first playlist. Both may be negative.
	bodyDelay, multivariantDelay time.Duration
	// resendsMultivariant uploads the multivariant playlist with every third segment.
	resendsMultivariant bool
	// sectionLead is the time from an encoder's initialization section to its first whole segment.
	sectionLead time.Duration
	// hasParts uploads each segment as two parts, of which the second is "+", and uses no key.
	hasParts bool
}

func drawOverlap(random *rand.Rand) overlap {
	return overlap{
		secondRenditions:    [][]string{{"a", "b"}, {"a", "e"}, {"c", "d"}}[random.IntN(3)],
		secondStart:         time.Duration(4+random.IntN(10))*time.Second + []time.Duration{time.Duration(random.IntN(20) - 10), time.Duration(random.IntN(1000))}[random.IntN(2)]*time.Millisecond,
		sendsEndList:        random.IntN(2) == 0,
		bodyDelay:           time.Duration(random.IntN(2)*10-5) * time.Millisecond,
		multivariantDelay:   []time.Duration{-900 * time.Millisecond, 10 * time.Millisecond, 100 * time.Millisecond}[random.IntN(3)],
		resendsMultivariant: random.IntN(3) == 0,
		sectionLead:         []time.Duration{100 * time.Millisecond, time.Second, 2500 * time.Millisecond}[random.IntN(3)],
		hasParts:            random.IntN(3) == 0,
	}
}

// runOverlap applies the uploads of both encoders in the order of their times. Each multivariant playlist has the tag #EXT-X-LABEL.
func runOverlap(t *testing.T, settings overlap) *fixture {
	type event struct {
		at    time.Duration
		apply func()
	}
	var events []event
	t.Logf("%+v", settings)
	f := newFixture(t)
	f.tickInterval = 100 * time.Millisecond
	addUpload := func(at time.Duration, path, content string) {
		events = append(events, event{at, func() { f.put(path, content) }})
	}
	addPlaylist := func(at time.Duration, e *encoder, rendition string, last int, trailer string) {
		addUpload(at, rendition+".m3u8", strings.ReplaceAll(e.formatPlaylist(rendition, last)+trailer, "%", rendition))
	}
	// addParts adds the parts of the next segment of e, which ends at endTime, and the playlist between them.
	addParts := func(endTime time.Duration, e *encoder, rendition string) {
		formatTag := func(index int) string {
			return fmt.Sprintf("#EXT-X-PART:DURATION=0.5,URI=\"%%_%d.%d.ts\"\n", e.next, index)
		}
		addUpload(endTime-time.Second/2+settings.bodyDelay, fmt.Sprintf("%s_%d.0.ts", rendition, e.next), e.formatBody(rendition, e.next))
		addPlaylist(endTime-time.Second/2, e, rendition, e.next-1, formatTag(0))
		addUpload(endTime+settings.bodyDelay, fmt.Sprintf("%s_%d.1.ts", rendition, e.next), "+")
		e.tags[e.next] = formatTag(0) + formatTag(1)
	}
	addEncoder := func(e *encoder, start, stop time.Duration) {
		e.header, e.tags = "#EXT-X-MAP:URI=\"init.mp4\"\n", map[int]string{}
		addUpload(start+time.Second-settings.sectionLead, "init.mp4", e.label+"init")
		if settings.hasParts {
			e.header += "#EXT-X-PART-INF:PART-TARGET=0.5\n"
		} else {
			e.header += "#EXT-X-KEY:METHOD=AES-128,URI=\"key\"\n"
			addUpload(start, "key", fmt.Sprintf("%-16s", e.label+"key"))
		}
		for at := start + time.Second; at <= stop; at, e.next = at+time.Second, e.next+1 {
			for _, rendition := range e.renditions {
				body := e.formatBody(rendition, e.next)
				if settings.hasParts {
					addParts(at, e, rendition)
					body += "+"
				}
				addUpload(at+settings.bodyDelay, e.getSegmentPath(rendition, e.next), body)
				if addPlaylist(at, e, rendition, e.next, ""); settings.sendsEndList && at+time.Second > stop {
					addPlaylist(at+20*time.Millisecond, e, rendition, e.next, "#EXT-X-ENDLIST\n")
				}
			}
			if e.next == 0 || settings.resendsMultivariant && e.next%3 == 0 {
				addUpload(at+settings.multivariantDelay, "master.m3u8", e.formatMultivariant()+"#EXT-X-LABEL:"+e.label+"\n")
			}
		}
	}
	addEncoder(f.startEncoder("x", 0, "a", "b"), 0, settings.firstStop)
	addEncoder(f.startEncoder("y", 0, settings.secondRenditions...), settings.secondStart, settings.secondStop)
	if settings.endAt > 0 {
		events = append(events, event{settings.endAt, func() { f.timeline.RequestEnd(f.now); f.step() }})
	}
	if settings.restartAt > 0 {
		events = append(events, event{settings.restartAt, func() { f.restoreSnapshot(f.savedSnapshot) }})
	}
	slices.SortStableFunc(events, func(a, b event) int { return cmp.Compare(a.at, b.at) })
	startedAt := f.now
	for _, next := range events {
		f.advance(startedAt.Add(next.at).Sub(f.now))
		next.apply()
	}
	f.advance(time.Second)
	return f
}

// expectLastSegments checks that each of renditions ends with segmentCount consecutive segments of the encoder label, which
// ran for duration, and with its multivariant playlist.
func (f *fixture) expectLastSegments(label string, duration time.Duration, segmentCount int, renditions ...string) {
	f.t.Helper()
	end := int(duration / time.Second)
	for _, name := range renditions {
		expected := strings.ReplaceAll(formatBodies(label, end-segmentCount, end), "%", name)
		if actual := strings.ReplaceAll(f.describe(name), "+", ""); !strings.HasSuffix(actual, expected) {
			f.t.Fatalf("expected the suffix %s, got %s\nproblems: %q", expected, actual, f.problems)
		}
		if tags := f.published[name][len(f.published[name])-1].Multivariant.Tags; !slices.Contains(tags, "#EXT-X-LABEL:"+label) {
			f.t.Fatalf("expected the multivariant playlist of %s, got the tags %q", label, tags)
		}
	}
}

func checkOverlaps(t *testing.T, check func(t *testing.T, settings overlap, random *rand.Rand)) {
	t.Parallel()
	for seed := range uint64(21) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			settings := drawOverlap(random)
			check(t, settings, random)
		})
	}
}

func TestFirstEncoderResumesWithItsLadderAfterASecondOne(t *testing.T) {
	checkOverlaps(t, func(t *testing.T, settings overlap, random *rand.Rand) {
		settings.secondStop = settings.secondStart + time.Duration(1+random.IntN(15))*time.Second
		settings.firstStop = settings.secondStop.Truncate(time.Second) + 10*time.Second
		f := runOverlap(t, settings)
		f.expectMatchingResources()
		f.expectLastSegments("x", settings.firstStop, 8, "a", "b")
	})
}

func TestSecondEncoderTakesOverWithItsOwnFiles(t *testing.T) {
	checkOverlaps(t, func(t *testing.T, settings overlap, random *rand.Rand) {
		settings.firstStop = settings.secondStart + time.Duration(3+random.IntN(18))*time.Second
		settings.secondStop = settings.firstStop + 10*time.Second
		f := runOverlap(t, settings)
		f.expectMatchingResources()
		f.expectLastSegments("y", settings.secondStop-settings.secondStart, 8, settings.secondRenditions...)
		f.expectProblem("two encoders upload")
	})
}

func TestOperatorsEndAppliesToBothEncoders(t *testing.T) {
	checkOverlaps(t, func(t *testing.T, settings overlap, random *rand.Rand) {
		settings.endAt = settings.secondStart + time.Duration(1200+random.IntN(6000))*time.Millisecond
		if random.IntN(2) == 0 {
			settings.restartAt = settings.endAt + 6*time.Second
		}
		settings.firstStop, settings.secondStop = settings.endAt+10*time.Second, settings.endAt+15*time.Second
		f := runOverlap(t, settings)
		for name := range f.published {
			if actual := f.describe(name); !strings.HasSuffix(actual, " end") || strings.Count(actual, "end") != 1 {
				t.Errorf("expected one end, as the last record, got %s", actual)
			}
		}
	})
}

func TestEncoderThatStartsAfterAnOperatorsEndReplacesTheRunningOne(t *testing.T) {
	checkOverlaps(t, func(t *testing.T, settings overlap, _ *rand.Rand) {
		settings.endAt, settings.secondStop = settings.secondStart-time.Second, settings.secondStart+8*time.Second
		settings.firstStop, settings.sendsEndList = settings.secondStop, false
		f := runOverlap(t, settings)
		f.expectMatchingResources()
		f.expectLastSegments("y", 8*time.Second, 8, settings.secondRenditions...)
	})
}

func TestRestartedPublisherGivesNeitherEncoderTheFilesOfTheOther(t *testing.T) {
	checkOverlaps(t, func(t *testing.T, settings overlap, random *rand.Rand) {
		settings.secondStart += 5 * time.Second
		settings.restartAt = settings.secondStart + time.Duration(6000+random.IntN(3000))*time.Millisecond
		settings.firstStop = (settings.restartAt + 10*time.Second).Truncate(time.Second)
		settings.secondStop = settings.firstStop + time.Duration(random.IntN(2)*8-2)*time.Second
		f := runOverlap(t, settings)
		f.expectMatchingResources()
		f.expectProblem("restart the encoder")
	})
}

func TestRestartsBetweenTwoLaddersLoseNoSegment(t *testing.T) {
	for _, isMultivariantFirst := range []bool{false, true} {
		f := newFixture(t)
		for index, renditions := range [][]string{{"a", "b"}, {"c", "d"}, {"a", "b"}} {
			e := f.startEncoder(fmt.Sprint(index), 0, renditions...)
			if isMultivariantFirst {
				f.put("master.m3u8", e.formatMultivariant())
			}
			e.run(5)
		}
		for _, expected := range [][2]string{{"a", "| " + formatBodies("2", 0, 5)}, {"c", formatBodies("1", 0, 5)}} {
			if actual := f.describe(expected[0]); !strings.Contains(strings.ReplaceAll(actual, "gap ", ""), strings.ReplaceAll(expected[1], "%", expected[0])) {
				t.Errorf("isMultivariantFirst=%t: expected %s, got %s", isMultivariantFirst, expected[1], actual)
			}
		}
		if first, second := f.findPublished("c", "1c4"), f.findPublished("a", "2a0"); first.DiscontinuitySequence >= second.DiscontinuitySequence {
			t.Errorf("isMultivariantFirst=%t: expected a discontinuity after the second encoder, got %s", isMultivariantFirst, f.describe("a"))
		}
	}
}

func TestFirstEncoderRegainsItsSectionFromOneThatStartsSlowly(t *testing.T) {
	f := runOverlap(t, overlap{
		secondRenditions: []string{"a", "b"}, secondStart: 14500 * time.Millisecond, secondStop: 18 * time.Second, firstStop: 25 * time.Second, sectionLead: 8 * time.Second,
	})
	for name, segments := range f.published {
		f.published[name] = segments[len(segments)-8:]
	}
	f.expectLastSegments("x", 25*time.Second, 8, "a", "b")
	f.expectMatchingResources()
}

func TestSegmentGetsTheUploadOfItsKeyThatDecryptsIt(t *testing.T) {
	keys := []string{"the-first-key-16", "a-rotated-key-16"}
	e := newFixture(t).startEncoder("x", 0, "a")
	e.header = "#EXT-X-KEY:METHOD=AES-128,URI=\"key\"\n"
	for number := range 12 {
		if number == 0 || number == 3 { // The second key precedes its first segment by 5 s.
			e.put("key", keys[number/3])
		}
		e.runRound(func(rendition string, _ int) {
			e.put(e.getSegmentPath(rendition, number), encryptSegment(t, keys[number/8], fmt.Sprintf("%20d", number)))
			e.putPlaylist(rendition, number)
		})
		if segments := e.published["a"]; len(segments) != number+1 || string(segments[number].Keys[0].Resource.Data) != keys[number/8] {
			t.Fatalf("expected segment %d at once and with the key %s", number, keys[number/8])
		}
	}
}

func TestRestartedPublisherHasTheFilesOfTheEncoderThatTookOver(t *testing.T) {
	checkOverlaps(t, func(t *testing.T, settings overlap, random *rand.Rand) {
		settings.firstStop = settings.secondStart + time.Duration(2+random.IntN(4))*time.Second
		settings.restartAt, settings.secondStop = settings.firstStop+7*time.Second, settings.firstStop+13*time.Second
		f := runOverlap(t, settings)
		f.expectMatchingResources()
		f.expectLastSegments("y", settings.secondStop-settings.secondStart, 4, settings.secondRenditions...)
	})
}
