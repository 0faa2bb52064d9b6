package hlspush

import (
	"strings"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/testutil"
)

// scheduleProcesses returns a process for each pair of a start time and a stop time in milliseconds.
func scheduleProcesses(intervals ...[2]time.Duration) (processes []processScenario) {
	var previousStop time.Duration
	for _, interval := range intervals {
		start, stop := interval[0]*time.Millisecond, interval[1]*time.Millisecond
		processes, previousStop = append(processes, processScenario{downtime: start - previousStop, lifetime: stop - start}), stop
	}
	return processes
}

// expectNoGap runs s, and fails t if a rendition has a gap or no segment of the last process.
func expectNoGap(t *testing.T, s encoderScenario) {
	f, _ := s.applyDefaults().findViolations(t)
	for _, rendition := range s.listRenditions() {
		lastPrefix := strings.TrimSuffix(mediaID{len(s.processes) - 1, rendition, 0}.String(), "0")
		if actual := f.describe(rendition); strings.Contains(actual, "gap") || !strings.Contains(actual, lastPrefix) {
			t.Errorf("expected segments with the prefix %s and no gap, got %s", lastPrefix, actual)
		}
	}
}

func TestSegmentsKeepTheirOrderAfterAProcessLosesItsOnlySegment(t *testing.T) {
	scenario := encoderScenario{windowLength: 5, section: "open", faults: listFault(1, 0, "media", "abort", 0),
		processes: scheduleProcesses([2]time.Duration{0, 1100}, [2]time.Duration{3000, 4900}, [2]time.Duration{7100, 17500})}
	if f, violations := scenario.applyDefaults().findViolations(t); violations["order"] != "" || len(f.published["a"]) != 11 {
		t.Errorf("expected 11 segments in order, got %s", f.describe("a"))
	}
}

func TestContinuedPlaylistGetsNoSectionOfAnEarlierProcess(t *testing.T) {
	processes := scheduleProcesses([2]time.Duration{0, 5600}, [2]time.Duration{6600, 8900}, [2]time.Duration{9600, 16000})
	processes[1].sendsEndList = true
	testutil.Must(t, checkScenario(t, encoderScenario{windowLength: 5, numbering: "appended", section: "open", processes: processes, faults: listFault(1, 0, "media", "abort", 0)}))
}

func TestBacklogAfterAShortRunCausesNoGap(t *testing.T) {
	expectNoGap(t, encoderScenario{renditionCount: 2, renditionDelay: 140 * time.Millisecond, numbering: "clock", bodyDelay: 2 * time.Millisecond,
		processes: scheduleProcesses([2]time.Duration{100, 4500}, [2]time.Duration{4900, 6100}, [2]time.Duration{7400, 15000}), faults: listFault(2, 0, "media", "burst", 2900)})
}

func TestOverlappingRestartThatEndsWithAnEndListCausesNoGap(t *testing.T) {
	processes := scheduleProcesses([2]time.Duration{0, 5670}, [2]time.Duration{4450, 12000})
	processes[0].sendsEndList = true
	expectNoGap(t, encoderScenario{renditionCount: 2, renditionDelay: 90 * time.Millisecond, windowLength: 4, hasDates: true, processes: processes})
}

func TestImmediateRestartWithPartsLosesNoSegment(t *testing.T) {
	testutil.Must(t, checkScenario(t, encoderScenario{windowLength: 5, section: "start", hasParts: true,
		processes: scheduleProcesses([2]time.Duration{0, 6510}, [2]time.Duration{8100, 9125}, [2]time.Duration{9250, 15350})}))
}
