package hlspush

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/testutil"
)

// The oracle in this file knows only what each process produced, what arrived, the records and the problems.

// evidence is what an encoder gives the adapter to tell its runs apart.
type evidence string

const (
	evidenceRunIDs     evidence = "run identifiers"
	evidenceTimestamps evidence = "timestamps"
	evidencePlaylists  evidence = "playlists"
)

// drawRunScenario returns up to three processes, each of which may overlap its predecessor. The last may stop first.
func drawRunScenario(seed uint64, available evidence) encoderScenario {
	s, random := drawEncoderScenario(seed), rand.New(rand.NewPCG(seed, 1))
	drawDuration := func(maximum time.Duration) time.Duration {
		return time.Duration(random.Int64N(int64(maximum))).Truncate(10 * time.Millisecond)
	}
	s.hasRunIDs, s.hasTimestamps, s.hasEqualSections = available == evidenceRunIDs, available == evidenceTimestamps, random.IntN(2) == 0
	s.renditionDelay = drawDuration(150 * time.Millisecond)
	for index := range s.faults {
		if random.IntN(6) == 0 {
			s.faults[index].effect = "repeat"
		}
	}
	last := len(s.processes) - 1
	if s.numbering == "continued" || s.numbering == "appended" || last == 0 {
		return s // Such a process reads the final playlist of its predecessor.
	}
	index := 1 + random.IntN(last)
	previous, next := &s.processes[index-1], &s.processes[index]
	overlap := drawDuration(8 * time.Second)
	previous.lifetime, next.lifetime, next.downtime = previous.lifetime+overlap, next.lifetime+overlap, -overlap
	if index == last && random.IntN(3) == 0 {
		next.lifetime = time.Second + drawDuration(6*time.Second)
		previous.lifetime, next.downtime = previous.lifetime+next.lifetime+12*time.Second, -overlap-next.lifetime-12*time.Second
	}
	return s
}

// checkRuns runs s, and returns the first violation of each property.
func (s encoderScenario) checkRuns(t *testing.T) (f *fixture, violations map[string]string) {
	f, violations = newFixture(t), map[string]string{}
	f.tickInterval = 50 * time.Millisecond
	uploads, segments := s.listUploads(t, f.now)
	f.runUploads(uploads, s.publisherRestart)
	addViolation := func(property, format string, arguments ...any) {
		violations[property] = cmp.Or(violations[property], fmt.Sprintf(format, arguments...))
	}
	byBody, isPublished := map[string]*modelSegment{}, map[*modelSegment]bool{}
	for _, expected := range segments {
		byBody[expected.body[:s.getIdentitySize()]] = expected
	}
	for _, rendition := range s.listRenditions() {
		var previous *modelSegment
		lastNumbers, hasDiscontinuity, hasGap := map[int]int{}, false, false
		for _, sealed := range f.published[rendition] {
			if hasDiscontinuity, hasGap = hasDiscontinuity || sealed.Discontinuity, hasGap || len(sealed.Body) == 0; len(sealed.Body) == 0 {
				continue
			}
			actual := byBody[string(sealed.Body[:s.getIdentitySize()])]
			if actual == nil || !strings.HasPrefix(actual.body, string(sealed.Body)) {
				addViolation("parts", "MSN %d has the body %q", sealed.MSN, sealed.Body)
				previous = nil
				continue
			}
			// Processes that overlap at one number list the same name and duration, so either entry is right.
			if listed := segments[sealed.Title]; listed != nil && listed != actual && (listed.number != actual.number || !s.hasOverlap()) {
				addViolation("entry", "the entry %s has the body of %s", sealed.Title, actual)
			}
			if actual.section != "" && string(sealed.Init.Data) != actual.section {
				addViolation("section", "segment %s has %s", actual, sealed.Init.Data)
			}
			if actual.key != "" && string(sealed.Keys[0].Resource.Data) != actual.key {
				addViolation("key", "segment %s has %s", actual, sealed.Keys[0].Resource.Data)
			}
			if lastNumber, isKnown := lastNumbers[actual.process]; isKnown && actual.number <= lastNumber {
				addViolation("order", "segment %s follows number %d of its process", actual, lastNumber)
			}
			if previous != nil && !hasDiscontinuity && (actual.process != previous.process && !s.joinsSeamlessly(previous, actual) || actual.number != previous.number+1 && !hasGap) {
				addViolation("discontinuity", "segment %s follows %s", actual, previous)
			}
			isPublished[actual], lastNumbers[actual.process] = len(sealed.Body) == len(actual.body), actual.number
			previous, hasDiscontinuity, hasGap = actual, false, false
		}
	}
	isListed := map[*modelSegment]bool{}
	for _, upload := range uploads {
		for _, listed := range upload.listed {
			isListed[listed] = isListed[listed] || !upload.isAborted
		}
	}
	for _, upload := range uploads {
		if lost := upload.carried; lost != nil && !upload.isAborted && !isPublished[lost] && !slices.ContainsFunc(f.problems, lost.isNamedBy) {
			addViolation("silent loss", "segment %s is neither published nor reported", lost)
		}
	}
	if due := s.findDueSegment(uploads, isListed); due != nil && !isPublished[due] {
		isRefused := slices.ContainsFunc(f.problems, func(problem string) bool {
			return strings.Contains(problem, conflictAdvice) || strings.Contains(problem, "was replaced without a discontinuity, and")
		})
		hasOtherFiles := s.section != "" && !s.hasEqualSections || s.keyInterval > 0
		if isRefused && hasOtherFiles && s.hasOverlap() && !s.hasRunIDs {
			addViolation("refusal", "segment %s is refused", due)
		} else {
			addViolation("liveness", "segment %s is not published", due)
		}
	}
	return f, violations
}

// joinsSeamlessly reports whether next continues the section and the timestamps of previous, as from encoders that are locked together.
func (s encoderScenario) joinsSeamlessly(previous, next *modelSegment) bool {
	return s.hasTimestamps && s.hasOverlap() && previous.section == next.section && next.start == previous.start+time.Second
}

func (s encoderScenario) hasOverlap() bool {
	return slices.ContainsFunc(s.processes, func(process processScenario) bool { return process.downtime < 0 })
}

// findDueSegment returns the last listed segment of rendition a, if its process had all of its files accepted, and has been alone
// and without a fault for 5 s. It otherwise returns nil.
func (s encoderScenario) findDueSegment(uploads []modelUpload, isListed map[*modelSegment]bool) *modelSegment {
	const recoveryTime = 5 * time.Second
	var last modelUpload
	for _, upload := range uploads {
		if isListed[upload.carried] && upload.carried.rendition == "a" && !upload.isAborted && upload.begin > last.begin {
			last = upload
		}
	}
	for _, upload := range uploads {
		if upload.process != last.process && upload.end > last.begin-recoveryTime {
			return nil
		}
	}
	for _, fault := range s.faults {
		losesFile := fault.fileKind == "resource" && fault.effect == "abort"
		isRecent := fault.offset+fault.duration+3*time.Second+recoveryTime > s.processes[last.process].lifetime
		if fault.process == last.process && (losesFile || isRecent) {
			return nil
		}
	}
	return last.carried
}

// knownRunViolations has the properties that N295 breaks, by seed. Each of these scenarios has a fault at the moment at which
// two processes meet, or lacks the evidence to tell them apart.
var knownRunViolations = map[evidence]map[uint64]string{
	evidenceTimestamps: {333: "order"},
	evidencePlaylists: {
		165: "order", 167: "liveness", 312: "parts", 333: "order", 480: "discontinuity, section",
		525: "discontinuity", 544: "discontinuity, section", 607: "liveness, section", 743: "order",
		747: "order", 804: "discontinuity, order", 831: "discontinuity", 844: "discontinuity", 860: "parts", 918: "parts", 965: "parts",
		984: "discontinuity",
	},
}

// maxRefusalCounts has the number of scenarios that end in a reported refusal, for the seeds of the mode.
var maxRefusalCounts = map[evidence]int{
	evidenceTimestamps: testutil.SelectByMode(0, 3),
	evidencePlaylists:  testutil.SelectByMode(0, 28),
}

func TestRunModel(t *testing.T) {
	for _, available := range []evidence{evidenceRunIDs, evidenceTimestamps, evidencePlaylists} {
		t.Run(string(available), func(t *testing.T) {
			t.Parallel()
			seedCount, refusalCount := testutil.SelectByMode[uint64](60, 1000), 0
			for seed := range seedCount {
				scenario := drawRunScenario(seed, available)
				_, violations := scenario.checkRuns(t)
				if _, isRefused := violations["refusal"]; isRefused {
					refusalCount++
					delete(violations, "refusal")
				}
				if actual := strings.Join(slices.Sorted(maps.Keys(violations)), ", "); actual != knownRunViolations[available][seed] {
					t.Errorf("seed %d: expected the violations %q, got %q: %q in %+v", seed, knownRunViolations[available][seed], actual, violations, scenario)
				}
			}
			// Refusing every overlap would satisfy the other properties.
			if maxCount := maxRefusalCounts[available]; refusalCount > maxCount {
				t.Errorf("expected at most %d of %d scenarios to end in a reported refusal, got %d", maxCount, seedCount, refusalCount)
			}
			t.Logf("%d of %d scenarios end in a reported refusal", refusalCount, seedCount)
		})
	}
}
