package hlspush

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"
)

// modelPartSize is the size of each part of the model, and of a segment without parts before its encryption.
const modelPartSize = 28

// encoderScenario describes consecutive processes of one encoder with 1 s segments. All use the same file names.
type encoderScenario struct {
	renditionCount, windowLength int
	// wrapCount, unless it is zero, is the number of segment names that the encoder uses in rotation.
	wrapCount int
	// numbering is "zero", "clock", "continued" (in an empty playlist) or "appended" (after a discontinuity).
	numbering string
	// section is "" for none, "start" for an upload at the process's start, "first" for one with the first segment,
	// or "open" for one that lasts from the first to the second of these times, as ffmpeg's does.
	section string
	// keyInterval is the number of segments with one AES-128 key, or zero for no encryption.
	keyInterval        int
	hasParts, hasDates bool
	// hasTimestamps starts each part with a timestamp that counts from the start of its process.
	hasTimestamps bool
	// hasRunIDs names each process in its upload paths, and hasEqualSections gives all of them one section.
	hasRunIDs, hasEqualSections bool
	// bodyDelay is the time from a playlist to its media. It is negative if the media comes first.
	bodyDelay time.Duration
	// renditionDelay is the time from each upload of rendition a to the same upload of rendition b.
	renditionDelay time.Duration
	processes      []processScenario
	faults         []uploadFault
	// publisherRestart is the time at which the publisher restarts from its last snapshot, or zero.
	publisherRestart time.Duration
}

type processScenario struct {
	// downtime precedes the start, and is negative for an overlap. The process is killed after lifetime.
	downtime, lifetime time.Duration
	sendsEndList       bool
}

// uploadFault applies to the first upload of a process that is of fileKind and due at or after offset from its start.
type uploadFault struct {
	process  int
	offset   time.Duration
	fileKind string // "media", "playlist" or "resource"
	// effect is "slow" (the upload takes duration), "blocking" (the later ones wait for it too), "abort", "retry" (an abort
	// and a second attempt after duration), "pause" (the encoder stops for duration), "burst" (it then catches up)
	// or "repeat" (the upload succeeds, and is sent again after duration).
	effect   string
	duration time.Duration
}

// mediaID identifies a segment of the model. It is the entry's title, and each part of the body starts with it.
type mediaID struct {
	process   int
	rendition string
	number    int
}

func (m mediaID) String() string { return fmt.Sprintf("%d-%s-%d", m.process, m.rendition, m.number) }

// modelUpload is one request. Its times count from the start of the scenario.
type modelUpload struct {
	begin, end              time.Duration
	fileKind, path, content string
	isAborted               bool
	process                 int
	// carried is set for a whole segment, and listed for a media playlist.
	carried *modelSegment
	listed  []*modelSegment
}

// modelSegment is the expected content of one segment.
type modelSegment struct {
	mediaID
	path, body, section, key string
	start                    time.Duration
	// lines is its playlist entry.
	lines string
}

func drawEncoderScenario(seed uint64) encoderScenario {
	random := rand.New(rand.NewPCG(seed, 0))
	drawDuration := func(maximum time.Duration) time.Duration {
		return time.Duration(random.Int64N(int64(maximum))).Truncate(10 * time.Millisecond)
	}
	drawString := func(values ...string) string { return values[random.IntN(len(values))] }
	s := encoderScenario{
		renditionCount: 1 + random.IntN(2), windowLength: 3 + random.IntN(3), hasDates: random.IntN(2) == 0,
		numbering: drawString("zero", "zero", "clock", "continued", "appended"), section: drawString("", "start", "first", "open"),
		bodyDelay: []time.Duration{-2, -40, 2, 40}[random.IntN(4)] * time.Millisecond,
	}
	if random.IntN(3) == 0 {
		s.wrapCount = s.windowLength + 1 + random.IntN(3)
	}
	if s.hasParts = random.IntN(4) == 0; !s.hasParts {
		s.keyInterval = []int{0, 0, 1000, 3}[random.IntN(4)]
	}
	for index := range 1 + random.IntN(3) {
		process := processScenario{downtime: 50*time.Millisecond + drawDuration(3*time.Second), lifetime: 500*time.Millisecond + drawDuration(12*time.Second), sendsEndList: random.IntN(4) == 0}
		if random.IntN(3) == 0 {
			process.lifetime = process.lifetime.Truncate(time.Second) + drawDuration(60*time.Millisecond) // Between the uploads of a segment.
		}
		s.processes = append(s.processes, process)
		for range random.IntN(3) {
			s.faults = append(s.faults, uploadFault{
				process: index, offset: max(0, drawDuration(process.lifetime+2*time.Second)-2*time.Second), fileKind: drawString("media", "media", "playlist", "resource"),
				effect: drawString("slow", "blocking", "abort", "retry", "pause", "burst"), duration: 10*time.Millisecond + drawDuration(time.Duration(1+random.IntN(2)*3)*time.Second),
			})
		}
	}
	s.processes[len(s.processes)-1].lifetime += 8 * time.Second
	return s
}

func (s encoderScenario) listRenditions() []string { return []string{"a", "b"}[:s.renditionCount] }

// listUploads returns the requests of all processes, and their segments by title.
func (s encoderScenario) listUploads(t *testing.T, origin time.Time) (uploads []modelUpload, segments map[string]*modelSegment) {
	segments = map[string]*modelSegment{}
	windows := map[string][]*modelSegment{} // the newest complete playlist of each rendition
	var start time.Duration
	for index, process := range s.processes {
		start += process.downtime
		first := 0
		if window := windows["a"]; s.numbering == "clock" {
			first = 1e9 + int(start/time.Second)
		} else if s.numbering != "zero" && len(window) > 0 {
			first = window[len(window)-1].number + 1
		}
		if s.numbering != "appended" || len(windows) < s.renditionCount || len(windows["b"]) > 0 && windows["b"][len(windows["b"])-1].number != first-1 {
			clear(windows)
		}
		planned := s.planUploads(t, index, first, origin.Add(start), windows, segments)
		var lastPlaylists [2]*modelUpload
		for _, upload := range s.applyFaults(index, planned) {
			if upload.begin > process.lifetime {
				continue
			}
			upload.isAborted = upload.isAborted || upload.end > process.lifetime
			upload.begin, upload.end = start+upload.begin, start+min(upload.end, process.lifetime)
			if uploads = append(uploads, upload); len(upload.listed) > 0 {
				windows[upload.listed[0].rendition], lastPlaylists[upload.path[0]-'a'] = upload.listed, &upload
			}
		}
		start += process.lifetime
		for _, last := range lastPlaylists {
			if last != nil && process.sendsEndList {
				ending := *last
				ending.begin, ending.end, ending.content, ending.isAborted = start, start, last.content+"#EXT-X-ENDLIST\n", false
				uploads = append(uploads, ending)
			}
		}
	}
	for index, upload := range uploads {
		if s.hasRunIDs {
			uploads[index].path = fmt.Sprintf("run=%d/%s", upload.process, upload.path)
		}
	}
	return uploads, segments
}

// formatTimestamp returns the ID3 tag with which a packed audio segment states mediaTime (RFC 8216, section 3.4).
func formatTimestamp(mediaTime time.Duration) string {
	const header = "ID3\x04\x00\x00\x00\x00\x00\x3fPRIV\x00\x00\x00\x35\x00\x00com.apple.streaming.transportStreamTimestamp\x00"
	return string(binary.BigEndian.AppendUint64([]byte(header), uint64(mediaTime.Milliseconds()*90)))
}

// getIdentitySize returns the size of a prefix that tells the bodies of all segments apart.
func (s encoderScenario) getIdentitySize() int {
	if s.hasTimestamps {
		return len(formatTimestamp(0)) + modelPartSize
	}
	return modelPartSize
}

// planUploads returns the requests of a process without faults, with times from its start. Its playlists continue windows.
func (s encoderScenario) planUploads(t *testing.T, process, first int, startedAt time.Time, windows map[string][]*modelSegment, segments map[string]*modelSegment) (uploads []modelUpload) {
	addUpload := func(at time.Duration, fileKind, path, content string) *modelUpload {
		uploads = append(uploads, modelUpload{begin: at, end: at, fileKind: fileKind, path: path, content: content, process: process})
		return &uploads[len(uploads)-1]
	}
	partCount, mediaDelay, playlistDelay := 1, max(0, s.bodyDelay), max(0, -s.bodyDelay)
	header := "#EXTM3U\n#EXT-X-TARGETDURATION:1\n"
	if s.hasParts {
		partCount, header = partsPerSegment, header+"#EXT-X-PART-INF:PART-TARGET=0.25\n"
	}
	interval := time.Second / time.Duration(partCount)
	for renditionIndex, rendition := range s.listRenditions() {
		window, section, key, firstIndex := windows[rendition], "", "", len(uploads)
		if s.section != "" {
			if section = fmt.Sprintf("section-%d-%s", process, rendition); s.hasEqualSections {
				section = "section-" + rendition
			}
			upload := addUpload(0, "resource", rendition+".mp4", section)
			if s.section != "start" {
				upload.end = interval
			}
			if s.section == "first" {
				upload.begin = interval
			}
		}
		for count := range int(s.processes[process].lifetime/time.Second) + 1 {
			start, name := time.Duration(count)*time.Second, first+count
			if s.wrapCount > 0 {
				name %= s.wrapCount
			}
			next := &modelSegment{mediaID: mediaID{process, rendition, first + count}, path: fmt.Sprintf("%s_%d.m4s", rendition, name), section: section, start: start}
			segments[next.String()] = next
			if count == 0 && len(window) > 0 {
				next.lines = "#EXT-X-DISCONTINUITY\n"
			}
			if section != "" {
				next.lines += fmt.Sprintf("#EXT-X-MAP:URI=\"%s.mp4\"\n", rendition)
			}
			if s.keyInterval > 0 {
				if count%s.keyInterval == 0 {
					key = fmt.Sprintf("key-%d-%s-%08d", process, rendition, count)
					addUpload(start+min(start, 100*time.Millisecond), "resource", rendition+".key", key)
				}
				next.key, next.lines = key, next.lines+fmt.Sprintf("#EXT-X-KEY:METHOD=AES-128,URI=\"%s.key\",IV=0x%032d\n", rendition, 0)
			}
			if s.hasDates {
				next.lines += startedAt.Add(start).Format("#EXT-X-PROGRAM-DATE-TIME:2006-01-02T15:04:05.000Z\n")
			}
			for index := range partCount {
				at, part := start+time.Duration(index+1)*interval, fmt.Sprintf("%-*s", modelPartSize, fmt.Sprintf("%s part %d", next, index))
				if s.hasTimestamps {
					part = formatTimestamp(at-interval) + part
				}
				if next.body += part; s.hasParts {
					path := fmt.Sprintf("%s_%d.%d.m4s", rendition, name, index)
					addUpload(at+mediaDelay, "media", path, part)
					next.lines += fmt.Sprintf("#EXT-X-PART:DURATION=0.25,URI=\"%s\"%s\n", path, map[int]string{0: ",INDEPENDENT=YES"}[index])
				}
				openLines := next.lines
				if index == partCount-1 {
					if key != "" {
						next.body = encryptSegment(t, key, next.body)
					}
					addUpload(at+mediaDelay, "media", next.path, next.body).carried = next
					next.lines, openLines = next.lines+fmt.Sprintf("#EXTINF:1,%s\n%s\n", next, next.path), ""
					window = append(slices.Clip(window[max(0, len(window)+1-s.windowLength):]), next)
				}
				text := header + fmt.Sprintf("#EXT-X-MEDIA-SEQUENCE:%d\n", slices.Concat(window, []*modelSegment{next})[0].number)
				for _, listed := range window {
					text += listed.lines
				}
				addUpload(at+playlistDelay, "playlist", rendition+".m3u8", text+openLines).listed = window
			}
		}
		for index, delay := firstIndex, time.Duration(renditionIndex)*s.renditionDelay; index < len(uploads); index++ {
			uploads[index].begin, uploads[index].end = uploads[index].begin+delay, uploads[index].end+delay
		}
	}
	addUpload(interval+playlistDelay, "multivariant", "master.m3u8", (&encoder{renditions: s.listRenditions()}).formatMultivariant())
	slices.SortStableFunc(uploads, func(a, b modelUpload) int { return cmp.Compare(a.begin, b.begin) })
	return uploads
}

// applyFaults returns uploads, the planned requests of process, with the faults of that process.
func (s encoderScenario) applyFaults(process int, uploads []modelUpload) []modelUpload {
	for _, fault := range s.faults {
		index := slices.IndexFunc(uploads, func(upload modelUpload) bool {
			return upload.begin >= fault.offset && upload.fileKind == fault.fileKind
		})
		if fault.process != process || index < 0 {
			continue
		}
		// delayUploads delays the uploads from firstIndex on. With catchesUp, those that are overdue follow each other at once.
		delayUploads := func(firstIndex int, catchesUp bool) {
			resumeTime := uploads[index].begin + fault.duration
			for later := firstIndex; later < len(uploads); later++ {
				delay := fault.duration
				if catchesUp {
					delay = max(0, resumeTime+time.Duration(later-index)*time.Millisecond-uploads[later].begin)
				}
				uploads[later].begin, uploads[later].end = uploads[later].begin+delay, uploads[later].end+delay
			}
		}
		switch target := &uploads[index]; fault.effect {
		case "slow":
			target.end += fault.duration
		case "blocking":
			target.end = max(target.end, target.begin+fault.duration)
			delayUploads(index+1, true)
		case "abort":
			target.isAborted = true
		case "repeat":
			repeated := *target
			repeated.begin, repeated.end = repeated.begin+fault.duration, repeated.end+fault.duration
			uploads = append(uploads, repeated)
		case "retry":
			aborted := *target
			aborted.isAborted, aborted.end = true, aborted.begin
			delayUploads(index, true)
			uploads = slices.Insert(uploads, index, aborted)
		default:
			delayUploads(index, fault.effect == "burst")
		}
	}
	return uploads
}

// runUploads sends uploads to f, and waits for the adapter's timeouts. It returns len(f.problems) from the start of each upload.
func (f *fixture) runUploads(uploads []modelUpload, publisherRestart time.Duration) (problemCounts []int) {
	type event struct {
		at    time.Duration
		index int
	}
	var events []event
	for index, upload := range uploads {
		events = append(events, event{upload.begin, index}, event{upload.end, index})
	}
	slices.SortStableFunc(events, func(a, b event) int { return cmp.Compare(a.at, b.at) })
	origin, begun, problemCounts := f.now, map[int]Upload{}, make([]int, len(uploads))
	for _, next := range events {
		// The restart waits for the requests in progress, so that it loses none.
		if publisherRestart > 0 && next.at > publisherRestart && len(f.adapter.files.inFlight) == 0 {
			f.advance(origin.Add(publisherRestart).Sub(f.now))
			f.adapter.Drain(f.now)
			f.step()
			f.restartPublisher()
			publisherRestart = 0
		}
		f.advance(origin.Add(next.at).Sub(f.now))
		upload := uploads[next.index]
		if request, hasBegun := begun[next.index]; !hasBegun {
			begun[next.index], problemCounts[next.index] = f.adapter.BeginUpload(upload.path, f.now), len(f.problems)
		} else if upload.isAborted {
			f.adapter.FailUpload(request, f.now)
		} else if err := f.complete(request, upload.content); err != nil {
			f.t.Fatalf("upload %s: %v", upload.path, err)
		}
	}
	f.advance(4 * time.Second)
	f.adapter.Drain(f.now)
	f.advance(time.Second)
	return problemCounts
}

// findViolations runs s, and returns a description of the first violation of each invariant.
func (s encoderScenario) findViolations(t *testing.T) (f *fixture, violations map[string]string) {
	f, violations = newFixture(t), map[string]string{}
	f.tickInterval = 50 * time.Millisecond
	uploads, segments := s.listUploads(t, f.now)
	problemCounts := f.runUploads(uploads, 0)
	addViolation := func(invariant, format string, arguments ...any) {
		violations[invariant] = cmp.Or(violations[invariant], fmt.Sprintf(format, arguments...))
	}
	byBody, isPublished := map[string]*modelSegment{}, map[*modelSegment]bool{}
	for _, expected := range segments {
		byBody[expected.body[:s.getIdentitySize()]] = expected
	}
	for _, rendition := range s.listRenditions() {
		var previous *modelSegment
		discontinuityCount, hasGap := 0, false
		for _, sealed := range f.published[rendition] {
			if sealed.Discontinuity {
				discontinuityCount++
			}
			if hasGap = hasGap || len(sealed.Body) == 0; len(sealed.Body) == 0 {
				continue
			}
			actual := byBody[string(sealed.Body[:s.getIdentitySize()])]
			if actual == nil || !strings.HasPrefix(actual.body, string(sealed.Body)) {
				addViolation("parts", "MSN %d has the body %q", sealed.MSN, sealed.Body)
				previous = nil
				continue
			}
			isPublished[actual] = len(sealed.Body) == len(actual.body)
			if sealed.Title != "" && sealed.Title != actual.String() {
				addViolation("body", "the entry %s has the body of %s", sealed.Title, actual)
			}
			if actual.section != "" && string(sealed.Init.Data) != actual.section {
				addViolation("section", "segment %s has %s", actual, sealed.Init.Data)
			}
			if actual.key != "" && string(sealed.Keys[0].Resource.Data) != actual.key {
				addViolation("key", "segment %s has %s", actual, sealed.Keys[0].Resource.Data)
			}
			switch {
			case previous == nil:
			case cmp.Or(cmp.Compare(actual.process, previous.process), cmp.Compare(actual.number, previous.number)) <= 0:
				addViolation("order", "segment %s follows %s", actual, previous)
			case discontinuityCount == 0 && (actual.process != previous.process || actual.number != previous.number+1 && !hasGap):
				addViolation("missing discontinuity", "segment %s follows %s", actual, previous)
			case discontinuityCount > 0 && actual.mediaID == mediaID{previous.process, rendition, previous.number + 1} && isPublished[previous]:
				addViolation("extra discontinuity", "segment %s follows %s", actual, previous)
			}
			previous, discontinuityCount, hasGap = actual, 0, false
		}
		if len(s.faults) == 0 && (previous == nil || previous.process != len(s.processes)-1) {
			addViolation("loss", "rendition %s has no segment of the last process", rendition)
		}
	}
	isListed := map[*modelSegment]bool{}
	for _, upload := range uploads {
		for _, listed := range upload.listed {
			isListed[listed] = isListed[listed] || !upload.isAborted
		}
	}
	for index, upload := range uploads {
		if lost := upload.carried; isListed[lost] && !upload.isAborted && !isPublished[lost] {
			problems := f.problems[problemCounts[slices.IndexFunc(uploads[:index+1], lost.isProcessOf)]:]
			if !slices.ContainsFunc(problems, lost.isNamedBy) {
				addViolation("report", "segment %s is neither published nor reported", lost)
			} else if len(s.faults) == 0 {
				addViolation("loss", "segment %s is not published", lost)
			}
		}
	}
	return f, violations
}

// isNamedBy reports whether problem names the file of m, one of its parts, or a range of numbers that includes it.
func (m *modelSegment) isNamedBy(problem string) bool {
	var first, last int
	_, err := fmt.Sscanf(problem, "segments %d to %d of "+m.rendition+".m3u8", &first, &last)
	return err == nil && first <= m.number && m.number <= last || strings.Contains(problem, strings.TrimSuffix(m.path, "m4s"))
}

// isProcessOf reports whether upload carries a segment of the process of m.
func (m *modelSegment) isProcessOf(upload modelUpload) bool {
	return upload.carried != nil && upload.carried.process == m.process
}
