package hlspull

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/ingest/hlspush"
	"github.com/segrelay/segrelay/internal/segment"
	"github.com/segrelay/segrelay/internal/sequencer"
	"github.com/segrelay/segrelay/internal/testutil"
)

// modelOrigin is a server whose encoder restarts and overwrites its files, and whose responses are lost, late or from a cache.
// Its times count from the start of the pull.
type modelOrigin struct {
	// method is that of the key, or "" for none. The key changes every keyInterval segments.
	method                    string
	keyInterval, windowLength int
	hasSection                bool
	// appendsToPlaylist continues the numbers after a discontinuity. A restart otherwise begins at 0.
	appendsToPlaylist bool
	processes         []modelProcess
	faults            []modelFault
}

type modelProcess struct {
	start                     time.Duration
	firstNumber, segmentCount int
}

// modelFault applies to the requests for files with suffix from start to end. effect is "fail", "delay" or "cache".
type modelFault struct {
	suffix, effect string
	start, end     time.Duration
}

// modelSegment is the truth about one segment.
type modelSegment struct{ process, number int }

const modelDuration = 40 * time.Second

func drawOrigin(seed uint64) modelOrigin {
	random := rand.New(rand.NewPCG(seed, 0))
	drawDuration := func(maximum time.Duration) time.Duration { return time.Duration(random.Int64N(int64(maximum))) }
	o := modelOrigin{
		method: []string{"", "", "AES-128", "SAMPLE-AES"}[random.IntN(4)], keyInterval: []int{1000, 5}[random.IntN(2)],
		windowLength: 4 + random.IntN(6), hasSection: random.IntN(3) > 0, appendsToPlaylist: random.IntN(3) > 0,
	}
	next := modelProcess{start: -5 * time.Second}
	for range random.IntN(3) {
		next.segmentCount = 5*(1-min(len(o.processes), 1)) + 1 + random.IntN(7)
		o.processes = append(o.processes, next)
		if next.start += time.Duration(next.segmentCount)*time.Second + 300*time.Millisecond + drawDuration(2*time.Second); o.appendsToPlaylist {
			next.firstNumber += next.segmentCount
		}
	}
	next.segmentCount = 100
	o.processes = append(o.processes, next)
	for range random.IntN(4) {
		fault := modelFault{suffix: []string{"", ".m3u8", ".ts", ".bin"}[random.IntN(4)], effect: "fail", start: drawDuration(18 * time.Second)}
		if fault.end = fault.start + drawDuration(7*time.Second); random.IntN(3) == 0 {
			fault.effect = "delay"
		} else if fault.suffix == ".m3u8" && random.IntN(2) == 0 {
			fault.effect = "cache"
		}
		o.faults = append(o.faults, fault)
	}
	return o
}

// listSegments returns the complete segments that the playlist has had since its last reset, and the process that is running or was last.
func (o modelOrigin) listSegments(elapsed time.Duration) (segments []modelSegment, running int) {
	for index, process := range o.processes {
		if elapsed < process.start {
			break
		}
		completeCount := min(int((elapsed-process.start)/time.Second), process.segmentCount)
		if running = index; !o.appendsToPlaylist && completeCount > 0 {
			segments = nil
		}
		for count := range completeCount {
			segments = append(segments, modelSegment{index, process.firstNumber + count})
		}
	}
	return segments, running
}

func (o modelOrigin) formatSection(process int) string { return fmt.Sprint("section ", process) }

func (o modelOrigin) formatKey(of modelSegment) string {
	return fmt.Sprintf("key %5d %6d", of.process, (of.number-o.processes[of.process].firstNumber)/o.keyInterval)
}

func (o modelOrigin) formatBody(of modelSegment) string {
	body := fmt.Appendf(nil, "%8d%8d", of.process, of.number)
	if o.method == "AES-128" {
		block, _ := aes.NewCipher([]byte(o.formatKey(of)))
		body = append(body, bytes.Repeat([]byte{aes.BlockSize}, aes.BlockSize)...)
		cipher.NewCBCEncrypter(block, make([]byte, aes.BlockSize)).CryptBlocks(body, body)
	}
	return string(body)
}

func (o modelOrigin) getBody(request *http.Request, elapsed time.Duration) string {
	for _, fault := range o.faults {
		if !strings.HasSuffix(request.URL.Path, fault.suffix) || elapsed < fault.start || elapsed >= fault.end {
			continue
		}
		switch fault.effect {
		case "fail":
			return ""
		case "delay":
			sleep(request.Context(), 700*time.Millisecond)
			elapsed += 700 * time.Millisecond
		case "cache":
			elapsed = max(0, fault.start-time.Second)
		}
	}
	segments, running := o.listSegments(elapsed)
	var number int
	switch _, err := fmt.Sscanf(request.URL.Path, "/%d.ts", &number); {
	case request.URL.Path == "/section.bin":
		return o.formatSection(running)
	case request.URL.Path == "/key.bin": // That of the segment in progress.
		process := o.processes[running]
		return o.formatKey(modelSegment{running, process.firstNumber + min(int((elapsed-process.start)/time.Second), process.segmentCount)})
	case err == nil:
		if index := slices.IndexFunc(segments, func(listed modelSegment) bool { return listed.number == number }); index >= 0 {
			return o.formatBody(segments[index])
		}
		return ""
	}
	segments = segments[max(0, len(segments)-o.windowLength):]
	text := fmt.Sprintf("%s#EXT-X-MEDIA-SEQUENCE:%d\n", mediaHeader, segments[0].number)
	if o.hasSection {
		text += "#EXT-X-MAP:URI=\"section.bin\"\n"
	}
	if o.method != "" {
		text += "#EXT-X-KEY:METHOD=" + o.method + ",URI=\"key.bin\"\n"
	}
	for _, listed := range segments {
		if listed.number > 0 && listed.number == o.processes[listed.process].firstNumber {
			text += "#EXT-X-DISCONTINUITY\n"
		}
		text += fmt.Sprintf("#EXTINF:1,\n%d.ts\n", listed.number)
	}
	return text
}

// checkPull returns the first violation of each property in output.
func (o modelOrigin) checkPull(output *timedRecorder) map[string]string {
	violations, byBody := map[string]string{}, map[string]modelSegment{}
	addViolation := func(property string, actual modelSegment) {
		if violations[property] == "" {
			violations[property] = fmt.Sprintf("%+v", actual)
		}
	}
	for index, process := range o.processes {
		for count := range process.segmentCount {
			byBody[o.formatBody(modelSegment{index, process.firstNumber + count})] = modelSegment{index, process.firstNumber + count}
		}
	}
	previous, previousRun := modelSegment{-1, 0}, ""
	for _, upload := range output.uploads {
		next, actual := upload.whole, byBody[upload.body]
		if o.hasSection && string(next.Init.Data) != o.formatSection(actual.process) {
			addViolation("section", actual)
		}
		if o.method != "" && string(next.Keys[0].Resource.Data) != o.formatKey(actual) {
			addViolation("key", actual)
		}
		if int(next.Number) != actual.number || actual.process < previous.process || actual.process == previous.process && actual.number <= previous.number {
			addViolation("order", actual)
		}
		if previous.process >= 0 && actual.process != previous.process && !o.appendsToPlaylist && next.Run == previousRun {
			addViolation("run", actual)
		}
		for number := previous.number + 1; next.Run == previousRun && number < actual.number; number++ {
			if !slices.ContainsFunc(output.problems, func(problem string) bool { return namesSegment(problem, number) }) {
				addViolation("silent loss", modelSegment{actual.process, number})
			}
		}
		previous, previousRun = actual, next.Run
	}
	if due, _ := o.listSegments(modelDuration - 3*time.Second); previous.process != len(o.processes)-1 || previous.number < due[len(due)-1].number {
		addViolation("liveness", previous)
	}
	return violations
}

func namesSegment(problem string, number int) bool {
	var first, last int
	_, err := fmt.Sscanf(problem, "pull: segments %d to %d", &first, &last)
	return err == nil && first <= number && number <= last || strings.HasPrefix(problem, fmt.Sprintf("pull: segment %d of", number))
}

func TestPullModel(t *testing.T) {
	t.Parallel()
	// In this seed a restart reuses the numbers of a short run without dates, while the segments that would show it cannot be fetched.
	knownSeeds := map[uint64]string{359: "run"}
	for seed := range testutil.SelectByMode[uint64](80, 1000) {
		origin := drawOrigin(seed)
		violations := origin.checkPull(recordPull(t, "/a.m3u8", nil, modelDuration, origin.getBody))
		if strings.Join(slices.Sorted(maps.Keys(violations)), ", ") != knownSeeds[seed] {
			t.Errorf("seed %d: %q in %+v", seed, violations, origin)
		}
	}
}

func TestSegmentGetsNoKeyOfALaterOne(t *testing.T) {
	for name, seeds := range map[string][]uint64{
		"a later SAMPLE-AES key is bound first":                    {92, 530, 651, 993, 100147, 100377, 100436, 100638, 100907, 100908},
		"the segments that the AES-128 key would decrypt are lost": {100275},
	} {
		for _, seed := range seeds {
			origin := drawOrigin(seed)
			if violations := origin.checkPull(recordPull(t, "/a.m3u8", nil, modelDuration, origin.getBody)); len(violations) > 0 {
				t.Errorf("%s: seed %d: %q in %+v", name, seed, violations, origin)
			}
		}
	}
}

// sealPull returns the records that a publisher makes of the calls in output, by rendition.
func sealPull(t *testing.T, output *timedRecorder) map[string][]segment.Record {
	now := output.startedAt
	timeline, records := sequencer.New("final", sequencer.Snapshot{}, now), map[string][]segment.Record{}
	adapter := hlspush.New(timeline)
	for _, call := range output.calls {
		for ; !now.After(call.at); now = now.Add(25 * time.Millisecond) {
			adapter.Tick(now)
			if timeline.Tick(now); timeline.NeedsEpoch(now) {
				for _, draft := range timeline.Seal(sequencer.Grant{Epoch: segment.Epoch{Counter: 1, Publisher: "p"}, MinimumMSN: 1000}, now) {
					records[draft.Record.Rendition] = append(records[draft.Record.Rendition], draft.Record)
				}
			}
		}
		testutil.Must(t, adapter.AppendSegments(call.path, call.runID, call.described, call.segments, now))
	}
	return records
}

// expectEqualSequences checks that both renditions of pullLadder reach the segment lastNumber, and that no number has two
// discontinuity sequence numbers.
func expectEqualSequences(t *testing.T, output *timedRecorder, lastNumber uint64) {
	t.Helper()
	sequences, reachedCount := map[uint64]uint64{}, 0
	for name, records := range sealPull(t, output) {
		for _, record := range records {
			if record.Kind != segment.KindMedia {
				continue
			}
			if expected, isKnown := sequences[record.Source.Number]; isKnown && expected != record.DiscontinuitySequence {
				t.Fatalf("segment %d of %s: expected the discontinuity sequence %d, got %d", record.Source.Number, name, expected, record.DiscontinuitySequence)
			}
			if sequences[record.Source.Number] = record.DiscontinuitySequence; record.Source.Number == lastNumber {
				reachedCount++
			}
		}
	}
	if reachedCount != 2 {
		t.Errorf("expected segment %d in two renditions, got it in %d", lastNumber, reachedCount)
	}
}
