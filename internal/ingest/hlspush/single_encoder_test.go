package hlspush

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/testutil"
)

// listProcesses returns a process for each lifetime in milliseconds. Each starts 1 s after its predecessor was killed.
func listProcesses(lifetimes ...time.Duration) (processes []processScenario) {
	for _, lifetime := range lifetimes {
		processes = append(processes, processScenario{downtime: time.Second, lifetime: lifetime * time.Millisecond})
	}
	return processes
}

// listFault returns one fault. offset and duration are in milliseconds.
func listFault(process int, offset time.Duration, fileKind, effect string, duration time.Duration) []uploadFault {
	return []uploadFault{{process, offset * time.Millisecond, fileKind, effect, duration * time.Millisecond}}
}

// applyDefaults returns s with defaults for its zero fields.
func (s encoderScenario) applyDefaults() encoderScenario {
	s.renditionCount, s.windowLength = cmp.Or(s.renditionCount, 1), cmp.Or(s.windowLength, 3)
	s.numbering, s.bodyDelay = cmp.Or(s.numbering, "zero"), cmp.Or(s.bodyDelay, -2*time.Millisecond)
	return s
}

// checkScenario runs s with defaults for its zero fields. It fails for any violation.
func checkScenario(t *testing.T, s encoderScenario) error {
	f, violations := s.applyDefaults().findViolations(t)
	if len(violations) > 0 {
		return fmt.Errorf("violations %q, problems %q", violations, f.problems)
	}
	return nil
}

// expectViolations is checkScenario for the open bug id, which breaks exactly invariants, a sorted list.
func expectViolations(t *testing.T, id string, s encoderScenario, invariants ...string) {
	f, violations := s.applyDefaults().findViolations(t)
	var violation error
	if len(violations) > 0 {
		violation = fmt.Errorf("violations %q, problems %q", violations, f.problems)
		if !slices.Equal(slices.Sorted(maps.Keys(violations)), invariants) {
			t.Fatalf("expected only the violations %q, got %v", invariants, violation)
		}
	}
	testutil.ExpectFailure(t, id, violation)
}

func runScenarios(t *testing.T, scenarios map[string]encoderScenario) {
	for name, scenario := range scenarios {
		if err := checkScenario(t, scenario); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}

// TestRandomSingleEncoderKeepsTheInvariants runs seeded scenarios. knownSeeds has the invariants that N295 breaks in each seed.
func TestRandomSingleEncoderKeepsTheInvariants(t *testing.T) {
	knownSeeds := map[uint64]string{
		1239: "[body extra discontinuity]", 1607: "[body]", 2055: "[body]", 2485: "[body]",
		2549: "[extra discontinuity]",
	}
	for seed := range testutil.SelectByMode[uint64](100, 3000) {
		scenario := drawEncoderScenario(seed)
		if _, violations := scenario.findViolations(t); fmt.Sprint(slices.Sorted(maps.Keys(violations))) != cmp.Or(knownSeeds[seed], "[]") {
			t.Errorf("seed %d: expected the violations %q, got %q in %+v", seed, knownSeeds[seed], violations, scenario)
		}
	}
}

func TestDelayedSegmentKeepsItsRotatedKey(t *testing.T) {
	for name, faults := range map[string][]uploadFault{
		"slow upload": listFault(0, 2900, "media", "slow", 1300), "burst": listFault(0, 1700, "media", "retry", 3400),
	} {
		scenario := encoderScenario{renditionCount: 1, windowLength: 3, numbering: "zero", bodyDelay: 40 * time.Millisecond, keyInterval: 3, processes: listProcesses(8600), faults: faults}
		if f, violations := scenario.findViolations(t); len(violations) > 0 || len(f.published["a"]) != 8 {
			t.Errorf("%s: expected 8 segments and no violation, got %d and %q", name, len(f.published["a"]), violations)
		}
	}
}

func TestSegmentWhoseKeyIsLostGetsNoOtherKey(t *testing.T) {
	runScenarios(t, map[string]encoderScenario{
		"first key":   {keyInterval: 3, processes: listProcesses(8600), faults: listFault(0, 0, "resource", "abort", 0)},
		"rotated key": {keyInterval: 3, processes: listProcesses(8600), faults: listFault(0, 3000, "resource", "abort", 0)},
	})
}

func TestSegmentWaitsForAKeyThatFollowsIt(t *testing.T) {
	const firstKey, secondKey = "the-first-key-16", "a-rotated-key-16"
	f := newFixture(t)
	e := f.startEncoder("x", 0, "a")
	e.header = "#EXT-X-KEY:METHOD=AES-128,URI=\"key\"\n"
	f.put("key", firstKey)
	keys := []string{firstKey, firstKey, firstKey, secondKey, secondKey}
	for _, key := range keys {
		e.runRound(func(rendition string, number int) {
			f.put(e.getSegmentPath(rendition, number), encryptSegment(t, key, fmt.Sprintf("%20d", number)))
			e.putPlaylist(rendition, number)
			f.advance(50 * time.Millisecond)
			f.put("key", key)
		})
	}
	var actual []string
	for _, sealed := range f.published["a"] {
		actual = append(actual, string(sealed.Keys[0].Resource.Data))
	}
	if !slices.Equal(actual, keys) {
		t.Errorf("expected the keys %q, got %q", keys, actual)
	}
}

func TestSegmentWhoseSectionIsLostGetsNoOtherSection(t *testing.T) {
	runScenarios(t, map[string]encoderScenario{
		"after one segment":       {section: "start", hasDates: true, processes: listProcesses(1600, 8600), faults: listFault(1, 0, "resource", "abort", 0)},
		"after an unused section": {section: "start", processes: listProcesses(600, 8600), faults: listFault(1, 0, "resource", "abort", 0)},
		"at a discontinuity":      {section: "start", numbering: "appended", processes: listProcesses(8600, 8600), faults: listFault(1, 0, "resource", "abort", 0)},
		"before a discontinuity":  {section: "start", numbering: "appended", processes: listProcesses(8600, 8600), faults: listFault(0, 0, "resource", "abort", 0)},
	})
}

func TestWrappingNamesKeepTheirBodies(t *testing.T) {
	runScenarios(t, map[string]encoderScenario{
		"slow first segment":       {wrapCount: 4, processes: listProcesses(8600, 8600), faults: listFault(1, 0, "media", "slow", 2670)},
		"burst":                    {wrapCount: 5, processes: listProcesses(8600, 8600), faults: listFault(1, 0, "media", "retry", 3800)},
		"burst of playlists first": {wrapCount: 4, bodyDelay: 2 * time.Millisecond, processes: listProcesses(18600), faults: listFault(0, 9010, "media", "retry", 3940)},
		"burst at the start":       {wrapCount: 4, processes: listProcesses(8600), faults: listFault(0, 0, "playlist", "retry", 3840)},
		"lost key":                 {wrapCount: 5, windowLength: 4, keyInterval: 3, processes: listProcesses(8600), faults: listFault(0, 0, "resource", "abort", 0)},
		"slow playlist":            {wrapCount: 7, windowLength: 5, processes: listProcesses(14600), faults: listFault(0, 6210, "playlist", "slow", 2140)},
		"slow playlist of parts":   {wrapCount: 4, hasParts: true, processes: listProcesses(8600), faults: listFault(0, 3050, "playlist", "slow", 770)},
		"unlisted body":            {wrapCount: 4, bodyDelay: -40 * time.Millisecond, processes: listProcesses(5020, 8600), faults: listFault(1, 0, "media", "abort", 0)},
	})
}

func TestRestartMixesAndRepeatsNoParts(t *testing.T) {
	ended := listProcesses(5050, 8600)
	ended[0].sendsEndList = true
	scenarios := map[string]encoderScenario{
		"listed part without a body": {numbering: "continued", bodyDelay: 40 * time.Millisecond, processes: listProcesses(5520, 8600)},
		"lost first part":            {numbering: "appended", processes: listProcesses(8600, 8600), faults: listFault(1, 0, "media", "abort", 0)},
		"second restart":             {numbering: "appended", section: "start", processes: listProcesses(8600, 2600, 8600)},
		"no appended part":           {numbering: "continued", bodyDelay: 40 * time.Millisecond, processes: listProcesses(6270, 8600)},
		"new discontinuity":          {numbering: "appended", bodyDelay: 40 * time.Millisecond, processes: listProcesses(6270, 8600)},
		"unlisted parts":             {numbering: "clock", wrapCount: 5, bodyDelay: 2 * time.Millisecond, processes: listProcesses(600, 8600)},
		"after EXT-X-ENDLIST":        {numbering: "appended", processes: ended},
	}
	for name, scenario := range scenarios {
		scenario.hasParts = true
		scenarios[name] = scenario
	}
	runScenarios(t, scenarios)
}

func TestRestartWithoutADiscontinuityTagMixesNoParts(t *testing.T) {
	for openCount := 1; openCount < partsPerSegment; openCount++ {
		f := newFixture(t)
		f.put("master.m3u8", "#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=1000\na.m3u8\n")
		lines := f.pushNumberedParts("x", 0, 3*partsPerSegment+openCount, 0, "")
		f.advance(time.Second)
		f.pushNumberedParts("y", 3, 4*partsPerSegment, 0, lines)
		f.advance(time.Second)
		first, second := &partEncoder{label: "x"}, &partEncoder{label: "y"}
		f.expect(strings.Join([]string{first.formatSegments(3), first.formatParts(3*partsPerSegment, 3*partsPerSegment+openCount), "|", second.formatSegments(4)}, " "), "a")
		f.expectMatchingResources()
	}
}

func TestDatedRestartAfterOneSegmentSurvivesALostUpload(t *testing.T) {
	runScenarios(t, map[string]encoderScenario{
		"aborted": {hasDates: true, processes: listProcesses(1600, 8600), faults: listFault(1, 0, "media", "abort", 0)},
		"slow":    {hasDates: true, section: "open", processes: listProcesses(1600, 8600), faults: listFault(1, 0, "media", "slow", 2800)},
	})
}

func TestUndatedRestartAfterOneSegmentSurvivesALostUpload(t *testing.T) {
	runScenarios(t, map[string]encoderScenario{
		"aborted":            {processes: listProcesses(1600, 8600), faults: listFault(1, 0, "media", "abort", 0)},
		"slow":               {renditionCount: 2, processes: listProcesses(1600, 8600), faults: listFault(1, 0, "media", "slow", 3600)},
		"after two segments": {processes: listProcesses(2600, 8600), faults: listFault(1, 0, "media", "abort", 0)},
		"unpaired segment":   {bodyDelay: 40 * time.Millisecond, processes: listProcesses(2020, 8600), faults: listFault(1, 0, "media", "abort", 0)},
	})
}

func TestFailedRetryOfTheFirstSegmentIsNoRestart(t *testing.T) {
	for _, repeatsPlaylist := range []bool{false, true} { // The next segment is then on time, and otherwise late.
		e := newFixture(t).startEncoder("x", 0, "a")
		e.run(1)
		e.advance(900 * time.Millisecond)
		e.adapter.FailUpload(e.adapter.BeginUpload("a_0.ts", e.now), e.now)
		if repeatsPlaylist {
			e.putPlaylist("a", 0)
			e.advance(100 * time.Millisecond)
			e.putBoth("a", 1)
			e.next++
		} else {
			e.run(1)
		}
		e.run(2)
		e.expect(formatBodies("x", 0, 4), "a")
	}
}

func TestRestartIsDetectedWhileSegmentsWaitForAResource(t *testing.T) {
	lostResource := listFault(0, 0, "resource", "abort", 0)
	runScenarios(t, map[string]encoderScenario{
		"key":           {keyInterval: 3, bodyDelay: 2 * time.Millisecond, processes: listProcesses(1840, 8600), faults: lostResource},
		"lost playlist": {keyInterval: 1000, processes: listProcesses(1410, 8600), faults: slices.Concat(lostResource, listFault(1, 0, "playlist", "abort", 0))},
		"parts":         {hasParts: true, section: "first", bodyDelay: 40 * time.Millisecond, processes: listProcesses(8350, 12160), faults: lostResource},
	})
}

func TestRestartWithHigherNumbersSurvivesALostUpload(t *testing.T) {
	testutil.Must(t, checkScenario(t, encoderScenario{numbering: "continued", processes: listProcesses(2600, 8600), faults: listFault(1, 0, "media", "slow", 1700)}))
}

func TestRestartWithHigherNumbersAfterOneSegmentSurvivesALostUpload(t *testing.T) {
	testutil.Must(t, checkScenario(t, encoderScenario{numbering: "clock", renditionCount: 2, processes: listProcesses(1600, 8600), faults: listFault(0, 0, "media", "abort", 0)}))
	testutil.Must(t, checkScenario(t, encoderScenario{numbering: "continued", hasDates: true, processes: listProcesses(1600, 8600), faults: listFault(1, 0, "playlist", "abort", 0)}))
}

func TestLostOnlySegmentGetsNoBodyOfTheNextProcess(t *testing.T) {
	expectViolations(t, "N295", encoderScenario{hasDates: true, processes: listProcesses(1600, 8600),
		faults: slices.Concat(listFault(0, 0, "media", "abort", 0), listFault(1, 0, "playlist", "abort", 0))}, "body")
}

func TestRestartAfterOneSegmentSurvivesTwoLostUploads(t *testing.T) {
	expectViolations(t, "N295", encoderScenario{processes: listProcesses(1600, 8600),
		faults: slices.Concat(listFault(1, 0, "media", "abort", 0), listFault(1, 0, "playlist", "abort", 0))}, "missing discontinuity")
}

func TestSegmentsOfADiscardedTieAreReported(t *testing.T) {
	scenario := encoderScenario{renditionCount: 1, windowLength: 3, wrapCount: 4, numbering: "continued", section: "open", bodyDelay: -40 * time.Millisecond,
		processes: listProcesses(8070, 8010), faults: listFault(1, 0, "media", "burst", 3460)}
	f, violations := scenario.findViolations(t)
	if len(violations) > 0 {
		t.Errorf("violations %q, problems %q", violations, f.problems)
	}
}

func TestPartThatIsDelayedForACycleOfNamesStaysInItsSegment(t *testing.T) {
	unlisted := listProcesses(1000, 11020)
	unlisted[1].downtime = 270 * time.Millisecond
	runScenarios(t, map[string]encoderScenario{
		"later cycle": {hasParts: true, wrapCount: 4, processes: listProcesses(8600, 8600), faults: listFault(1, 0, "media", "blocking", 2640)},
		"earlier cycle": {hasParts: true, wrapCount: 7, windowLength: 5, bodyDelay: 40 * time.Millisecond, processes: listProcesses(17930),
			faults: slices.Concat(listFault(0, 7390, "media", "burst", 3920), listFault(0, 7740, "media", "slow", 3330))},
		"earlier process": {hasParts: true, wrapCount: 6, windowLength: 5, numbering: "appended", bodyDelay: 2 * time.Millisecond, processes: unlisted},
	})
}

func TestSegmentThatIsDelayedForACycleOfNamesKeepsItsEntry(t *testing.T) {
	testutil.Must(t, checkScenario(t, encoderScenario{wrapCount: 4, bodyDelay: -40 * time.Millisecond, processes: listProcesses(11520),
		faults: slices.Concat(listFault(0, 2030, "media", "blocking", 3680), listFault(0, 2900, "media", "burst", 820))}))
}

func TestBurstOfWrappingNamesAfterARestartKeepsItsEntries(t *testing.T) {
	const seed = 7662 // A burst of four segments with four names, while the encoder passes its predecessor's last number.
	testutil.Must(t, checkScenario(t, drawEncoderScenario(seed)))
}

func TestSegmentWaitsForAKeyWhoseUploadIsOvertaken(t *testing.T) {
	runScenarios(t, map[string]encoderScenario{
		"slow":   {keyInterval: 3, processes: listProcesses(9260, 8600), faults: listFault(1, 0, "resource", "slow", 3560)},
		"killed": {keyInterval: 3, processes: listProcesses(4540, 8600), faults: listFault(0, 0, "resource", "slow", 4800)},
	})
}

// pushByteRanges uploads the parts from the position start up to, but not including, end. The process is then killed.
func (f *fixture) pushByteRanges(label string, start, end int) {
	e := &partEncoder{fixture: f, label: label, usesByteRanges: true}
	f.put("master.m3u8", "#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=1000\na.m3u8\n")
	var upload Upload
	for position := start; position < end; position++ {
		f.advance(partDuration)
		index := position % partsPerSegment
		if index == 0 {
			upload = f.adapter.BeginUpload(fmt.Sprintf("s%d.m4s", position/partsPerSegment), f.now)
		}
		if prefix := e.formatParts(position-index, position+1); index < partsPerSegment-1 {
			f.adapter.ObserveProgress(upload, []byte(prefix), f.now)
		} else if err := f.complete(upload, prefix); err != nil {
			f.t.Fatalf("upload %s: %v", upload.path, err)
		}
		e.putPlaylist(position)
	}
	if end%partsPerSegment > 0 {
		f.adapter.FailUpload(upload, f.now)
	}
	f.advance(time.Second)
}

func TestRestartWithoutADiscontinuityTagMixesNoByteRanges(t *testing.T) {
	f := newFixture(t)
	f.pushByteRanges("x", 0, 14)
	f.pushByteRanges("y", 12, 20)
	var violation error
	if actual := f.describe("a"); strings.Contains(actual, "x13y14") {
		violation = fmt.Errorf("a segment has parts of two processes: %s", actual)
	}
	testutil.Must(t, violation)
	f.expectProblem("segment s3.m4s ends after 2 parts")
}

func TestRestartedEncoderOfByteRangesKeepsItsFirstSegment(t *testing.T) {
	f := newFixture(t)
	f.pushByteRanges("x", 0, 24)
	f.pushByteRanges("y", 0, 20)
	f.expect((&partEncoder{label: "x"}).formatSegments(6)+" | "+(&partEncoder{label: "y"}).formatSegments(5), "a")
}

func TestFirstSegmentKeepsItsSectionThroughAnImmediateRestart(t *testing.T) {
	processes := listProcesses(8600, 1100, 8600)
	processes[2].downtime = 70 * time.Millisecond
	for _, hasDates := range []bool{false, true} {
		testutil.Must(t, checkScenario(t, encoderScenario{section: "start", hasDates: hasDates, processes: processes}))
	}
}

// The second process is killed after it has listed the successor of the first one's last segment, which starts a tie.
func TestLastSegmentKeepsItsSectionThroughAnImmediateRestart(t *testing.T) {
	processes := listProcesses(6050, 7060, 8600)
	processes[2].downtime = 70 * time.Millisecond
	testutil.Must(t, checkScenario(t, encoderScenario{section: "start", processes: processes}))
}

func TestSegmentThatOnlyTheNextProcessListsGetsNoOtherSection(t *testing.T) {
	scenarios := map[string]encoderScenario{}
	for _, lifetime := range []time.Duration{1020, 8020} {
		processes := listProcesses(lifetime, 8600)
		processes[1].downtime = 300 * time.Millisecond
		scenarios[processes[0].lifetime.String()] = encoderScenario{numbering: "appended", section: "start", processes: processes, faults: listFault(0, lifetime-100, "playlist", "abort", 0)}
	}
	runScenarios(t, scenarios)
}

func TestSectionIsLostTogetherWithTheSegmentOfItsDiscontinuity(t *testing.T) {
	testutil.Must(t, checkScenario(t, encoderScenario{numbering: "appended", section: "start", processes: listProcesses(8600, 8600),
		faults: slices.Concat(listFault(1, 0, "resource", "abort", 0), listFault(1, 0, "media", "abort", 0))}))
}

func TestSegmentWhoseSectionIsLostGetsNoneFromAnImmediateRestart(t *testing.T) {
	processes := listProcesses(8600, 1100, 8600)
	processes[2].downtime = 70 * time.Millisecond
	testutil.Must(t, checkScenario(t, encoderScenario{section: "start", processes: processes, faults: listFault(1, 0, "resource", "abort", 0)}))
}

func TestFirstSegmentWaitsForTheRetryOfItsSection(t *testing.T) {
	e := newFixture(t).startEncoder("x", 0, "a")
	e.header = "#EXT-X-MAP:URI=\"init.mp4\"\n"
	e.adapter.FailUpload(e.adapter.BeginUpload("init.mp4", e.now), e.now)
	e.run(1)
	e.put("init.mp4", "xinit")
	e.run(3)
	e.expect(formatBodies("x", 0, 4), "a")
}

func TestWithheldPartsKeepTheirSectionThroughARestart(t *testing.T) {
	const seed = 11989 // A process sends its parts in one burst and is killed, and its successor is silent for 5 s after its section.
	testutil.Must(t, checkScenario(t, drawEncoderScenario(seed)))
}

func TestRestartAfterALostFirstPlaylistGetsOneDiscontinuity(t *testing.T) {
	processes := listProcesses(1960, 8600)
	processes[1].downtime = 1840 * time.Millisecond
	testutil.Must(t, checkScenario(t, encoderScenario{renditionCount: 2, wrapCount: 4, numbering: "continued", keyInterval: 3, hasDates: true,
		bodyDelay: -40 * time.Millisecond, processes: processes, faults: listFault(0, 0, "playlist", "abort", 500)}))
}
