package hlspush

import (
	"fmt"
	"math"
	"time"

	"pgregory.net/rapid"
)

// encoderSettings describe a generated encoder.
type encoderSettings struct {
	renditions   []renditionSettings
	segmentTime  float64 // ffmpeg's -hls_time
	windowLength int
	// uriFormat and uploadFormat turn a file name into its URI in the playlist and into its request target.
	uriFormat, uploadFormat string
	hasDates, hasSections   bool
	// dateRangePosition is "header", "entry" or "end".
	dateRangePosition string
}

type renditionSettings struct {
	name string
	// cutInterval is the time in seconds between two frames at which a segment may start.
	cutInterval float64
	delay       time.Duration
	batchSize   int
}

func (r renditionSettings) isPunctual() bool {
	return r.delay < 400*time.Millisecond && r.batchSize == 1
}

func drawEncoderSettings(t *rapid.T) encoderSettings {
	names := rapid.SampledFrom([][2]string{
		{"%s", "%s"}, {"cam #1 é/%s", "cam #1 é/%s"}, {"upload?file=%s", "upload?file=%s"}, {"put?k=1&id=%s", "put?k=1&id=%s"},
		{"https://cdn.example/live/%s", "%s"}, {"%s?signature=1", "%s?signature=2"},
	}).Draw(t, "names")
	settings := encoderSettings{
		segmentTime: rapid.SampledFrom([]float64{1, 0.5, 2}).Draw(t, "segmentTime"), windowLength: rapid.IntRange(5, 9).Draw(t, "windowLength"),
		uriFormat: names[0], uploadFormat: names[1], hasDates: rapid.Bool().Draw(t, "hasDates"), hasSections: rapid.Bool().Draw(t, "hasSections"),
		dateRangePosition: rapid.SampledFrom([]string{"entry", "header", "end"}).Draw(t, "dateRangePosition"),
	}
	addRendition := func(name string, cutInterval float64) {
		added := renditionSettings{name: name, cutInterval: cutInterval, batchSize: 1}
		switch timing := rapid.IntRange(0, 5).Draw(t, "timing"); {
		case timing == 4 && name != "a":
			added.delay = time.Duration(rapid.IntRange(100, 2500).Draw(t, "delay")) * time.Millisecond
		case timing == 5 && name != "a":
			added.batchSize = rapid.IntRange(2, 5).Draw(t, "batchSize")
		}
		settings.renditions = append(settings.renditions, added)
	}
	frameRate := rapid.SampledFrom([]float64{25, 24000.0 / 1001, 30000.0 / 1001, 50, 60000.0 / 1001}).Draw(t, "frameRate")
	keyframeInterval := math.Round(frameRate*rapid.SampledFrom([]float64{1, 0.5, 0.8, 2}).Draw(t, "keyframeInterval")) / frameRate
	for _, name := range []string{"a", "b", "c"}[:rapid.IntRange(1, 3).Draw(t, "variantCount")] {
		addRendition(name, keyframeInterval)
	}
	if sampleRate := rapid.SampledFrom([]float64{0, 48000, 44100}).Draw(t, "sampleRate"); sampleRate > 0 {
		addRendition("audio", 1024/sampleRate)
	}
	if interval := rapid.SampledFrom([]float64{0, keyframeInterval, 6}).Draw(t, "subtitleInterval"); interval > 0 {
		addRendition("subtitles", interval)
	}
	return settings
}

// generatedSegment is the truth about one segment. Its body and its title are its String.
type generatedSegment struct {
	process    int
	rendition  string
	number     int
	start, end time.Duration
	isLate     bool
}

func (g *generatedSegment) String() string {
	return fmt.Sprintf("%d-%s-%d", g.process, g.rendition, g.number)
}

// generatedUpload is one request. A playlist has listed, and a media segment has carried.
type generatedUpload struct {
	at              time.Time
	target, content string
	carried         *generatedSegment
	listed          []*generatedSegment
}

// generatedProcess is one encoder process, whose media time 0 is at startedAt.
type generatedProcess struct {
	encoderSettings
	index     int
	startedAt time.Time
}

// cutSegment returns a segment as ffmpeg cuts it: at the first permitted frame from a multiple of the segment time.
func (p generatedProcess) cutSegment(rendition renditionSettings, number int) *generatedSegment {
	getCutTime := func(number int) time.Duration {
		frameCount := max(float64(number), math.Ceil(float64(number)*p.segmentTime/rendition.cutInterval-1e-9))
		return time.Duration(frameCount * rendition.cutInterval * 1e9)
	}
	return &generatedSegment{p.index, rendition.name, number, getCutTime(number), getCutTime(number + 1), !rendition.isPunctual()}
}

func formatFileName(listed *generatedSegment) string {
	if listed.rendition == "subtitles" {
		return fmt.Sprintf("subtitles_%d.vtt", listed.number)
	}
	return fmt.Sprintf("%s_%d.ts", listed.rendition, listed.number)
}

// formatDateRange returns the tag that the encoder announces with every seventh segment, or "".
func formatDateRange(listed *generatedSegment) string {
	if listed.number%7 != 3 {
		return ""
	}
	return fmt.Sprintf("#EXT-X-DATERANGE:ID=\"%s\",START-DATE=\"2030-05-18T15:00:00Z\"\n", listed)
}

func (p generatedProcess) formatPlaylist(segments []*generatedSegment) string {
	lines := map[string]string{}
	for _, listed := range segments {
		lines[p.dateRangePosition] += formatDateRange(listed)
		if p.hasDates && listed.rendition != "subtitles" {
			lines["entry"] += p.startedAt.Add(listed.start).Format("#EXT-X-PROGRAM-DATE-TIME:2006-01-02T15:04:05.000Z\n")
		}
		lines["entry"] += fmt.Sprintf("#EXTINF:%.6f,%s\n"+p.uriFormat+"\n", (listed.end - listed.start).Seconds(), listed, formatFileName(listed))
	}
	if p.hasSections && segments[0].rendition != "subtitles" {
		lines["header"] += fmt.Sprintf("#EXT-X-MAP:URI=\""+p.uriFormat+"\"\n", "init.mp4")
	}
	return fmt.Sprintf("#EXTM3U\n#EXT-X-TARGETDURATION:%.0f\n#EXT-X-MEDIA-SEQUENCE:%d\n%s%s%s",
		(segments[0].end - segments[0].start).Seconds(), segments[0].number, lines["header"], lines["entry"], lines["end"])
}

// listUploads returns the requests that the process makes between from and until, beginning with the files that it sends once.
func (p generatedProcess) listUploads(from, until time.Time) []generatedUpload {
	var names []string
	for _, rendition := range p.renditions {
		names = append(names, rendition.name)
	}
	uploads := []generatedUpload{{at: from, target: "master.m3u8", content: (&encoder{renditions: names}).formatMultivariant()}}
	if p.hasSections {
		uploads = append(uploads, generatedUpload{at: from, target: fmt.Sprintf(p.uploadFormat, "init.mp4"), content: fmt.Sprint(p.index)})
	}
	for _, rendition := range p.renditions {
		for last := rendition.batchSize - 1; ; last += rendition.batchSize {
			at := p.startedAt.Add(p.cutSegment(rendition, last).end + rendition.delay)
			if at.After(until) {
				break
			}
			if at.Before(from.Add(100 * time.Millisecond)) {
				continue
			}
			var listed []*generatedSegment
			for number := max(0, last+1-p.windowLength); number <= last; number++ {
				listed = append(listed, p.cutSegment(rendition, number))
			}
			for _, added := range listed[len(listed)-rendition.batchSize:] {
				uploads = append(uploads, generatedUpload{at: at, target: fmt.Sprintf(p.uploadFormat, formatFileName(added)), content: added.String(), carried: added})
			}
			uploads = append(uploads, generatedUpload{at: at, target: rendition.name + ".m3u8", content: p.formatPlaylist(listed), listed: listed})
		}
	}
	return uploads
}
