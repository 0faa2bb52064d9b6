package hlspush

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/testutil"
)

// findWrongFile runs s, and returns an error if a segment has the section or the key of another process.
func (s encoderScenario) findWrongFile(t *testing.T) error {
	if _, violations := s.checkRuns(t); violations["section"]+violations["key"] != "" {
		return fmt.Errorf("violations %q in %+v", violations, s)
	}
	return nil
}

// drawPublisherRestart returns the scenario of seed without its faults, and with a restart of the publisher at restartAt.
func drawPublisherRestart(seed uint64, available evidence, restartAt time.Duration) encoderScenario {
	s := drawRunScenario(seed, available)
	s.faults, s.publisherRestart = nil, restartAt
	return s
}

func TestTimestampsDecideTheSectionInAnOverlap(t *testing.T) {
	for name, seed := range map[string]uint64{
		"the older run repeats an upload under the newer run's first name": 100463,
		"the older run's names wrap to the newer run's first name":         100855,
		"a superseded run continues in a burst":                            480,
		"a later upload replaces two ambiguous sections":                   544,
	} {
		if err := drawRunScenario(seed, evidenceTimestamps).findWrongFile(t); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}

// The second process starts 1.5 s after the first, whose playlists arrive in a burst just then.
func TestOverlapOfPartsInABurstKeepsItsSections(t *testing.T) {
	testutil.ExpectFailure(t, "N295", drawRunScenario(100749, evidenceTimestamps).findWrongFile(t))
}

func TestPublisherRestartAtTheStartOfAnOverlapGivesNoRunAnotherSection(t *testing.T) {
	for seed, milliseconds := range map[uint64]time.Duration{33: 22587, 51: 9939, 162: 10798, 245: 6845, 259: 5611} {
		testutil.Must(t, drawPublisherRestart(seed, evidenceTimestamps, milliseconds*time.Millisecond).findWrongFile(t))
	}
}

// The publisher restarts after the newer run's section and before its first segment, and hears the older run first.
func TestRunWithAnIdentifierKeepsItsUnusedSectionThroughAPublisherRestart(t *testing.T) {
	if _, violations := drawPublisherRestart(80, evidenceRunIDs, 9830*time.Millisecond).checkRuns(t); len(violations) > 0 {
		t.Errorf("expected no violation, got %q", violations)
	}
}

// Both processes count from 0, and the restarted publisher takes the playlists of both for those of one.
func TestRunsThatARestartedPublisherHearsTogetherKeepTheirSections(t *testing.T) {
	testutil.ExpectFailure(t, "N434", drawPublisherRestart(242, evidenceTimestamps, 13988*time.Millisecond).findWrongFile(t))
}

func TestPublisherRestartInAnOverlapRepeatsNoPart(t *testing.T) {
	var violation error
	if _, violations := drawPublisherRestart(147, evidenceRunIDs, 23293*time.Millisecond).checkRuns(t); violations["order"] != "" {
		violation = fmt.Errorf("violations %q", violations)
	}
	testutil.ExpectFailure(t, "N434", violation)
}

// The numbers of x are 8 above those of y, so each playlist after the restart has one possible sender.
func TestRestartedPublisherContinuesAnOverlapWithDistantNumbers(t *testing.T) {
	f := runOverlap(t, overlap{
		secondRenditions: []string{"a", "b"}, secondStart: 8400 * time.Millisecond, sectionLead: time.Second,
		restartAt: 15200 * time.Millisecond, secondStop: 20 * time.Second, firstStop: 30 * time.Second,
	})
	f.expectMatchingResources()
	var violation error
	if actual := f.describe("a"); !strings.HasSuffix(actual, "xa28 xa29") {
		f.expectProblem("restart the encoder")
		violation = fmt.Errorf("expected the first encoder's segments after the second has stopped, got %s", actual)
	}
	testutil.ExpectFailure(t, "N435", violation)
}
