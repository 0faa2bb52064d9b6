package hlspush

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/segrelay/segrelay/internal/segment"
	"github.com/segrelay/segrelay/internal/sequencer"
)

const firstMSN = 1000

// failer is the part of testing.T and rapid.T that the fixture needs.
type failer interface {
	Helper()
	Fatalf(format string, arguments ...any)
}

// fixture drives an Adapter and its sequencer on virtual time, and stands in for the origins.
type fixture struct {
	t            failer
	now          time.Time
	adapter      *Adapter
	timeline     *sequencer.Sequencer
	grant        sequencer.Grant
	tickInterval time.Duration
	// isStandby refuses every claim.
	isStandby bool
	// published holds every segment by rendition. Fixtures that model two publishers share it.
	published    map[string][]*segment.Segment
	openSegments map[string]segment.OpenSegment
	problems     []string
	// savedSnapshot was taken at the last change of the stream's revision, which was to savedRevision.
	savedSnapshot Snapshot
	savedRevision uint64
}

func newFixture(t failer) *fixture {
	f := &fixture{t: t, tickInterval: 25 * time.Millisecond, now: time.Date(2030, 5, 18, 15, 0, 0, 0, time.UTC), published: map[string][]*segment.Segment{}}
	f.openSegments = map[string]segment.OpenSegment{}
	f.startEmptyPublisher()
	f.grantEpoch("primary")
	return f
}

// grantEpoch grants the next epoch to a new process of publisherID, above everything that was published.
func (f *fixture) grantEpoch(publisherID string) {
	publisher := segment.FormatPublisher(publisherID, fmt.Sprint(f.grant.Epoch.Counter))
	f.grant = sequencer.Grant{MinimumMSNs: map[string]uint64{}, Epoch: segment.Epoch{Counter: f.grant.Epoch.Counter + 1, Publisher: publisher}, Heads: map[string]segment.Record{}, MinimumMSN: firstMSN}
	f.grant.SpooledSources = map[string][]segment.Source{}
	for name, segments := range f.published {
		for _, spooled := range segments {
			f.grant.SpooledSources[name] = append(f.grant.SpooledSources[name], spooled.Source)
		}
		head := segments[len(segments)-1].Record
		f.grant.Heads[name], f.grant.MinimumMSNs[name] = head, head.MSN+1
		f.grant.Epoch.Counter = max(f.grant.Epoch.Counter, head.Epoch.Counter+1)
		f.grant.MinimumMSN = max(f.grant.MinimumMSN, head.MSN+1)
		f.grant.MinimumDiscontinuitySequence = max(f.grant.MinimumDiscontinuitySequence, head.DiscontinuitySequence+1)
	}
	f.isStandby = false
}

func (f *fixture) startEmptyPublisher() {
	f.timeline = sequencer.New("final", sequencer.Snapshot{}, f.now)
	f.adapter = New(f.timeline)
}

// restartPublisher keeps only the snapshot.
func (f *fixture) restartPublisher() { f.restoreSnapshot(f.adapter.TakeSnapshot()) }

func (f *fixture) restoreSnapshot(snapshot Snapshot) {
	for name := range f.openSegments {
		f.publishParts(&sequencer.Draft{Record: segment.Record{Rendition: name, Epoch: f.grant.Epoch}})
	}
	f.timeline = sequencer.New("final", f.timeline.TakeSnapshot(), f.now)
	restored, err := Restore("final", f.timeline, snapshot, f.now, f.now)
	if err != nil {
		f.t.Fatalf("restore: %v", err)
	}
	f.adapter, f.savedSnapshot, f.savedRevision = restored, snapshot, restored.GetRevision()
	f.grantEpoch(f.grant.Epoch.GetPublisherID())
}

func (f *fixture) step() {
	f.t.Helper()
	f.timeline.EndGracePeriod = time.Minute
	f.adapter.Tick(f.now)
	f.timeline.Tick(f.now)
	switch {
	case !f.timeline.NeedsEpoch(f.now) && !f.adapter.NeedsHeads(f.now):
	case f.isStandby:
		f.timeline.Suspend(f.now)
	default:
		f.adapter.ObserveGrant(f.grant, f.now)
		for _, draft := range f.timeline.Seal(f.grant, f.now) {
			if f.publishParts(&draft); draft.IsPart() {
				continue
			}
			sealed, err := segment.Seal(draft.Record, draft.Body)
			if err != nil {
				f.t.Fatalf("seal: %v", err)
			}
			f.published[sealed.Rendition] = append(f.published[sealed.Rendition], sealed)
		}
	}
	f.problems = append(f.problems, f.timeline.TakeProblems()...)
	if revision := f.adapter.GetRevision(); revision != f.savedRevision {
		f.savedSnapshot, f.savedRevision = f.adapter.TakeSnapshot(), revision
	}
}

func (f *fixture) advance(duration time.Duration) {
	for end := f.now.Add(duration); f.now.Before(end); {
		f.now = f.now.Add(min(f.tickInterval, end.Sub(f.now)))
		f.step()
	}
}

func (f *fixture) complete(upload Upload, content string) error {
	defer f.step()
	if !IsPlaylist(upload.path, []byte(content)) {
		f.adapter.CompleteFile(upload, []byte(content), f.now)
		return nil
	}
	parsed, err := ParsePlaylist("final", upload.path, []byte(content))
	if err != nil {
		f.adapter.FailUpload(upload, f.now)
		return err
	}
	return f.adapter.CompletePlaylist(upload, parsed, f.now)
}

func (f *fixture) put(path, content string) {
	f.t.Helper()
	if err := f.complete(f.adapter.BeginUpload(path, f.now), content); err != nil {
		f.t.Fatalf("upload %s: %v", path, err)
	}
}

// describe lists a rendition's records: the body, "gap" or "end", after "|" for a discontinuity.
func (f *fixture) describe(rendition string) string {
	var words []string
	for _, sealed := range f.published[rendition] {
		if sealed.Discontinuity {
			words = append(words, "|")
		}
		if sealed.Kind == segment.KindMedia {
			words = append(words, string(sealed.Body))
		} else {
			words = append(words, string(sealed.Kind))
		}
	}
	return strings.Join(words, " ")
}

// expect checks a rendition's records, with "%" for its name, and the invariants of all renditions.
func (f *fixture) expect(expected string, renditions ...string) {
	f.t.Helper()
	for _, name := range renditions {
		if actual := f.describe(name); actual != strings.ReplaceAll(expected, "%", name) {
			f.t.Fatalf("rendition %s:\nexpected %s\nactual   %s\nproblems: %q", name, strings.ReplaceAll(expected, "%", name), actual, f.problems)
		}
	}
	if err := checkAlignment(f.published); err != nil {
		f.t.Fatalf("%v\n%s\n%s\n%s", err, f.describe("a"), f.describe("b"), f.describe("c"))
	}
}

func (f *fixture) expectProblem(substring string) {
	f.t.Helper()
	if !slices.ContainsFunc(f.problems, func(problem string) bool { return strings.Contains(problem, substring) }) {
		f.t.Fatalf("expected a problem with %q, got %q", substring, f.problems)
	}
}

func isVariant(rendition string) bool { return rendition != "audio" && rendition != "subtitles" }

// checkAlignment verifies that MSNs are contiguous, and that the variants' media of one MSN has one discontinuity sequence.
func checkAlignment(published map[string][]*segment.Segment) error {
	sequences := map[uint64]uint64{}
	for name, segments := range published {
		for index, sealed := range segments {
			if index > 0 && !sealed.Continues(&segments[index-1].Record) {
				return fmt.Errorf("rendition %s: MSN %d does not continue MSN %d", name, sealed.MSN, segments[index-1].MSN)
			}
			if sealed.Kind != segment.KindMedia || !isVariant(name) {
				continue // A new writer knows only the heads, so its gaps may trail a discontinuity.
			}
			if other, found := sequences[sealed.MSN]; found && other != sealed.DiscontinuitySequence {
				return fmt.Errorf("MSN %d has the discontinuity sequences %d and %d", sealed.MSN, other, sealed.DiscontinuitySequence)
			}
			sequences[sealed.MSN] = sealed.DiscontinuitySequence
		}
	}
	return nil
}

// encoder models one ffmpeg process with 1 s segments and a playlist of 5.
type encoder struct {
	*fixture
	// label starts every body, which continues with the rendition and the number.
	label      string
	renditions []string
	first      int
	next       int
	// startTime is the first program date-time, or zero for none.
	startTime time.Time
	// header and tags are added to the playlists; tags is indexed by number.
	header string
	tags   map[int]string
}

func (f *fixture) startEncoder(label string, first int, renditions ...string) *encoder {
	return &encoder{fixture: f, label: label, renditions: renditions, first: first, next: first}
}

func (e *encoder) getSegmentPath(rendition string, number int) string {
	return fmt.Sprintf("%s_%d.ts", rendition, number)
}

func (e *encoder) formatBody(rendition string, number int) string {
	return fmt.Sprintf("%s%s%d", e.label, rendition, number)
}

func (e *encoder) formatPlaylist(rendition string, last int) string {
	first := max(e.first, last-4)
	text := fmt.Sprintf("#EXTM3U\n#EXT-X-TARGETDURATION:1\n#EXT-X-MEDIA-SEQUENCE:%d\n%s", first, e.header)
	for number := first; number <= last; number++ {
		text += e.tags[number] + "#EXTINF:1.000000,\n"
		if !e.startTime.IsZero() {
			text += "#EXT-X-PROGRAM-DATE-TIME:" + e.startTime.Add(time.Duration(number-e.first)*time.Second).Format("2006-01-02T15:04:05.000-0700\n")
		}
		text += e.getSegmentPath(rendition, number) + "\n"
	}
	return text
}

func (e *encoder) putBody(rendition string, number int) {
	e.put(e.getSegmentPath(rendition, number), e.formatBody(rendition, number))
}

func (e *encoder) putPlaylist(rendition string, last int) {
	e.put(rendition+".m3u8", e.formatPlaylist(rendition, last))
}

func (e *encoder) formatMultivariant() string {
	text := "#EXTM3U\n"
	for _, rendition := range e.renditions {
		if isVariant(rendition) {
			text += "#EXT-X-STREAM-INF:BANDWIDTH=1000\n" + rendition + ".m3u8\n"
		} else {
			text += fmt.Sprintf("#EXT-X-MEDIA:TYPE=%s,GROUP-ID=\"g\",NAME=\"n\",URI=\"%s.m3u8\"\n", strings.ToUpper(rendition), rendition)
		}
	}
	return text
}

// runRound waits one segment duration and calls upload for each rendition.
func (e *encoder) runRound(upload func(rendition string, number int)) {
	e.advance(time.Second)
	for _, rendition := range e.renditions {
		upload(rendition, e.next)
	}
	if e.next == e.first {
		e.put("master.m3u8", e.formatMultivariant())
	}
	e.next++
}

func (e *encoder) putBoth(rendition string, number int) {
	e.putBody(rendition, number)
	e.putPlaylist(rendition, number)
}

func (e *encoder) run(roundCount int) {
	for range roundCount {
		e.runRound(e.putBoth)
	}
}

// runPlaylistFirst is run with each playlist 50 ms before its segment.
func (e *encoder) runPlaylistFirst(roundCount int) {
	for range roundCount {
		e.runRound(func(rendition string, number int) {
			e.putPlaylist(rendition, number)
			e.advance(50 * time.Millisecond)
			e.putBody(rendition, number)
		})
	}
}

func (e *encoder) putEndList() {
	for _, rendition := range e.renditions {
		e.put(rendition+".m3u8", e.formatPlaylist(rendition, e.next-1)+"#EXT-X-ENDLIST\n")
	}
}
