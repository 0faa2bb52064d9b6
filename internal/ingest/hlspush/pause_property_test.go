package hlspush

import (
	"bytes"
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/segment"
)

// pausedOverlap describes two encoders with the same names and different files: x from time 0, and y from secondStart.
type pausedOverlap struct {
	secondStart, stop time.Duration
	// firstStop, unless it is zero, is when x stops. secondFirstNumber is the number of the first segment of y.
	firstStop         time.Duration
	secondFirstNumber int
	// paused is "x", "y" or "publisher". It does nothing from pauseStart for pauseDuration.
	paused                    string
	pauseStart, pauseDuration time.Duration
	// burstInterval separates the segments with which a paused encoder catches up. At 1 s it never does.
	burstInterval time.Duration
	// bodyDelay is the time from a playlist to its segment, and maxJitter bounds a random delay of each upload.
	bodyDelay, maxJitter time.Duration
	hasDates             bool
	hasEqualSections     bool
	// sectionDelay is the time from an encoder's start to its initialization section, or zero for 0.4 s.
	sectionDelay time.Duration
	// hasParts lists each segment as two parts, of which the second is "+" and the encoder's label.
	hasParts bool
}

func drawPausedOverlap(random *rand.Rand, paused string) pausedOverlap {
	drawDuration := func(minimum, maximum time.Duration) time.Duration {
		return minimum + time.Duration(random.Int64N(int64(maximum-minimum))).Truncate(time.Millisecond)
	}
	settings := pausedOverlap{
		secondStart: drawDuration(3*time.Second, 9*time.Second), paused: paused, pauseDuration: drawDuration(2*time.Second, 12*time.Second),
		burstInterval: []time.Duration{4 * time.Millisecond, 30 * time.Millisecond, 400 * time.Millisecond}[random.IntN(3)],
		bodyDelay:     time.Duration(random.IntN(2)*2-1) * time.Millisecond, maxJitter: time.Duration(1+random.IntN(2)*9) * time.Millisecond, hasDates: random.IntN(3) == 0,
	}
	settings.pauseStart = settings.secondStart + drawDuration(2*time.Second, 8*time.Second)
	if paused == "x" && random.IntN(2) == 0 {
		settings.pauseStart = settings.secondStart - drawDuration(0, time.Second) // y replaces x.
	}
	settings.hasParts = random.IntN(3) == 0
	settings.stop = settings.pauseStart + 2*settings.pauseDuration + 10*time.Second
	return settings
}

func runPausedOverlap(t *testing.T, settings pausedOverlap, random *rand.Rand) *fixture {
	type upload struct {
		at            time.Duration
		path, content string
	}
	var uploads []upload
	t.Logf("%+v", settings)
	f := newFixture(t)
	f.tickInterval = 50 * time.Millisecond
	startedAt, pauseEnd := f.now, settings.pauseStart+settings.pauseDuration
	addUpload := func(at time.Duration, path, content string) {
		uploads = append(uploads, upload{at + time.Duration(random.Int64N(int64(settings.maxJitter))), path, content})
	}
	for index, start := range []time.Duration{0, settings.secondStart} {
		e := f.startEncoder("xy"[index:index+1], index*settings.secondFirstNumber, "a", "b")
		stop := []time.Duration{cmp.Or(settings.firstStop, settings.stop), settings.stop}[index]
		if e.header = "#EXT-X-MAP:URI=\"init.mp4\"\n"; settings.hasDates {
			e.startTime = startedAt.Add(start)
		}
		addUpload(start+cmp.Or(settings.sectionDelay, 400*time.Millisecond), "init.mp4", map[bool]string{false: e.label}[settings.hasEqualSections]+"init")
		addUpload(start+1020*time.Millisecond, "master.m3u8", e.formatMultivariant())
		stepCount := 1
		if e.tags = map[int]string{}; settings.hasParts {
			e.header, stepCount = e.header+"#EXT-X-PART-INF:PART-TARGET=0.5\n", 2
		}
		var at time.Duration
		for step := 1; start+time.Duration(e.next-e.first+1)*time.Second <= stop; step++ {
			at = max(start+time.Duration(step)*time.Second/time.Duration(stepCount), at+settings.burstInterval/time.Duration(stepCount))
			if settings.paused == e.label && at > settings.pauseStart {
				at = max(at, pauseEnd)
			}
			isWhole := step%stepCount == 0
			if settings.hasParts {
				e.tags[e.next] += fmt.Sprintf("#EXT-X-PART:DURATION=0.5,URI=\"%%_%d.%d.ts\"\n", e.next, step)
			}
			for _, rendition := range e.renditions {
				body, text := e.formatBody(rendition, e.next), e.formatPlaylist(rendition, e.next)
				if !isWhole {
					addUpload(at+settings.bodyDelay, fmt.Sprintf("%s_%d.%d.ts", rendition, e.next, step), body)
					text = e.formatPlaylist(rendition, e.next-1) + e.tags[e.next]
				} else if settings.hasParts {
					addUpload(at+settings.bodyDelay, fmt.Sprintf("%s_%d.%d.ts", rendition, e.next, step), "+"+e.label)
					addUpload(at+settings.bodyDelay, e.getSegmentPath(rendition, e.next), body+"+"+e.label)
				} else {
					addUpload(at+settings.bodyDelay, e.getSegmentPath(rendition, e.next), body)
				}
				addUpload(at, rendition+".m3u8", strings.ReplaceAll(text, "%", rendition))
			}
			if isWhole {
				e.next++
			}
		}
	}
	slices.SortStableFunc(uploads, func(a, b upload) int { return cmp.Compare(a.at, b.at) })
	for _, next := range uploads {
		var queueDelay time.Duration
		if settings.paused == "publisher" && settings.pauseStart < next.at && next.at < pauseEnd {
			f.now = getLaterTime(f.now, startedAt.Add(pauseEnd)).Add(200 * time.Microsecond)
			queueDelay = f.now.Sub(startedAt) - next.at
		}
		f.advance(startedAt.Add(next.at).Sub(f.now))
		if err := f.complete(f.adapter.ObserveQueueDelay(f.adapter.BeginUpload(next.path, f.now), queueDelay), next.content); err != nil {
			t.Fatalf("upload %s: %v", next.path, err)
		}
	}
	f.advance(time.Second)
	t.Logf("\n%s\n%s\n%s", f.describe("a"), f.describe("b"), strings.Join(f.problems, "\n"))
	if !settings.hasEqualSections {
		f.expectMatchingResources()
	}
	for _, sealed := range slices.Concat(f.published["a"], f.published["b"]) {
		if body := string(sealed.Body); strings.Contains(body, "x") && strings.Contains(body, "y") {
			t.Fatalf("segment %s has parts of both encoders", body)
		}
	}
	return f
}

// expectOneEncoderAtTheEnd checks that both variants end with the same segmentCount consecutive segments of one encoder.
func (f *fixture) expectOneEncoderAtTheEnd(settings pausedOverlap, segmentCount int) {
	f.t.Helper()
	for name, records := range f.published {
		// Only a segment of the other encoder, which has outlived this one, may follow.
		if index := len(records) - 1; records[index].Discontinuity && !bytes.HasPrefix(records[index-1].Body, records[index].Body[:1]) {
			f.published[name] = records[:index]
		}
	}
	last := f.published["a"][len(f.published["a"])-1]
	if last.Kind != segment.KindMedia {
		f.t.Fatalf("expected media as the last record, got %s", last.Kind)
	}
	label, duration := string(last.Body[:1]), settings.stop
	if label == "y" {
		duration -= settings.secondStart
	}
	end := int(duration / time.Second)
	for _, name := range []string{"a", "b"} {
		if expected := strings.ReplaceAll(formatBodies(label, end-segmentCount, end), "%", name); !strings.HasSuffix(strings.ReplaceAll(f.describe(name), "+"+label, ""), expected) {
			f.t.Fatalf("expected the suffix %s in rendition %s", expected, name)
		}
	}
}

const pauseSeedCount = 12

// checkSeeds runs check for each seed. sequence gives each test its own random numbers.
func checkSeeds(t *testing.T, sequence uint64, check func(t *testing.T, seed uint64, random *rand.Rand)) {
	for seed := range uint64(pauseSeedCount) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			check(t, seed, rand.New(rand.NewPCG(seed, sequence)))
		})
	}
}

func TestPauseGivesNeitherOfTwoEncodersTheOthersSection(t *testing.T) {
	for _, paused := range []string{"x", "y", "publisher"} {
		for seed := range uint64(pauseSeedCount) {
			t.Run(fmt.Sprintf("paused=%s,seed=%d", paused, seed), func(t *testing.T) {
				t.Parallel()
				random := rand.New(rand.NewPCG(seed, 0))
				settings := drawPausedOverlap(random, paused)
				settings.hasEqualSections = seed%4 == 3
				f := runPausedOverlap(t, settings, random)
				isRefused := slices.ContainsFunc(f.problems, func(problem string) bool { return strings.Contains(problem, conflictAdvice) })
				// A pause of the publisher keeps the order of the uploads, so it has one reading.
				if settings.hasEqualSections || settings.hasDates || paused == "publisher" || !isRefused {
					f.expectOneEncoderAtTheEnd(settings, 5)
				}
			})
		}
	}
}

func TestEncoderThatStaysBehindAfterAPauseGetsNoOtherSection(t *testing.T) {
	checkSeeds(t, 1, func(t *testing.T, _ uint64, random *rand.Rand) {
		settings := drawPausedOverlap(random, "x")
		settings.burstInterval = time.Second
		f := runPausedOverlap(t, settings, random)
		f.expectProblem("two encoders")
	})
}

func TestRestartedEncoderIsNotTakenForItsPredecessor(t *testing.T) {
	checkSeeds(t, 2, func(t *testing.T, _ uint64, random *rand.Rand) {
		settings := drawPausedOverlap(random, "")
		settings.firstStop = settings.secondStart - time.Duration(random.IntN(1000))*time.Millisecond
		settings.secondFirstNumber = []int{0, int(settings.secondStart/time.Second) + 1}[random.IntN(2)]
		settings.stop = settings.secondStart + 16*time.Second
		f := runPausedOverlap(t, settings, random)
		firstBodies, secondBodies := formatBodies("x", 0, int(settings.firstStop/time.Second)), formatBodies("y", settings.secondFirstNumber, settings.secondFirstNumber+16)
		for _, name := range []string{"a", "b"} {
			if actual, expected := strings.NewReplacer("+x", "", "+y", "").Replace(f.describe(name)), strings.ReplaceAll(firstBodies+" | "+secondBodies, "%", name); actual != expected {
				t.Errorf("expected %s, got %s", expected, actual)
			}
		}
	})
}

func TestSecondEncoderThatUploadsAtTheSameTimesReplacesTheFirstWithoutALoss(t *testing.T) {
	checkSeeds(t, 4, func(t *testing.T, _ uint64, random *rand.Rand) {
		f := runPausedOverlap(t, pausedOverlap{
			secondStart: time.Duration(3+random.IntN(3))*time.Second + time.Duration(random.IntN(5)-2)*time.Millisecond, stop: 10 * time.Second,
			sectionDelay: time.Second - 8*time.Millisecond, bodyDelay: -4 * time.Millisecond, maxJitter: 4 * time.Millisecond, hasDates: random.IntN(2) == 0,
		}, random)
		for _, name := range []string{"a", "b"} {
			first, second, _ := strings.Cut(f.describe(name), " | ")
			second, _, _ = strings.Cut(second, " | ")
			firstCount, secondCount := len(strings.Fields(first)), len(strings.Fields(second))
			if first != strings.ReplaceAll(formatBodies("x", 0, firstCount), "%", name) || firstCount < 3 ||
				second != strings.ReplaceAll(formatBodies("y", 0, secondCount), "%", name) || firstCount+secondCount < 9 {
				t.Errorf("expected the first encoder's segments and then the second one's from 0, got %s", f.describe(name))
			}
		}
	})
}

func TestEncodersThatStartTogetherGetNoOtherSection(t *testing.T) {
	checkSeeds(t, 3, func(t *testing.T, seed uint64, random *rand.Rand) {
		settings := drawPausedOverlap(random, "")
		settings.secondStart, settings.stop = time.Duration(random.IntN(3000))*time.Millisecond, 12*time.Second
		settings.hasEqualSections = seed%3 == 0
		runPausedOverlap(t, settings, random).expectProblem("two encoders")
	})
}

func TestOverlapWithNumbersFromTheClockGivesNoOtherSection(t *testing.T) {
	checkSeeds(t, 5, func(t *testing.T, seed uint64, random *rand.Rand) {
		offset := time.Duration(random.IntN(20)-10) * []time.Duration{time.Millisecond, 50 * time.Millisecond}[seed%2]
		runPausedOverlap(t, pausedOverlap{
			secondStart: 6*time.Second + offset, secondFirstNumber: 5 + random.IntN(3), firstStop: 10 * time.Second, stop: 14 * time.Second,
			sectionDelay: time.Second - 20*time.Millisecond, bodyDelay: time.Duration(random.IntN(2)*2-1) * time.Millisecond, maxJitter: 10 * time.Millisecond,
		}, random)
	})
}
