package cmaf

import (
	"bytes"
	"errors"
	"fmt"
	"time"

	"github.com/segrelay/segrelay/internal/ingest/packager"
	"github.com/segrelay/segrelay/internal/ingest/scte35"
	"github.com/segrelay/segrelay/internal/mediatime"
	"github.com/segrelay/segrelay/internal/mp4box"
)

// cueScheme is the scheme_id_uri of an event whose data is an SCTE-35 section (SCTE 214-3).
const cueScheme = "urn:scte:scte35:2013:bin"

// event is the cue of an emsg box. If isRelative, its PTS counts from the earliest one of the next fragment.
type event struct {
	packager.Cue
	isRelative bool
}

// parseEvent reads the payload of an emsg box (ISO 23009-1, section 5.10.3.3).
func parseEvent(payload []byte) (parsed event, err error) {
	box := mp4box.NewCursor(payload, &err)
	var scheme []byte
	readStrings := func() {
		scheme, box.Data, _ = bytes.Cut(box.Data, []byte{0})
		_, box.Data, _ = bytes.Cut(box.Data, []byte{0}) // value
	}
	timeSize, _ := box.ReadFullHeader()
	if parsed.isRelative = timeSize == 4; parsed.isRelative {
		readStrings()
	}
	timescale, ticks := box.ReadNumber(4), box.ReadNumber(timeSize)
	if box.ReadBytes(8); !parsed.isRelative { // event_duration, id
		readStrings()
	}
	switch {
	case err != nil:
		return parsed, err
	case string(scheme) != cueScheme:
		return parsed, fmt.Errorf("the scheme %.80q is unsupported, expected %s", scheme, cueScheme)
	case timescale == 0 || ticks < 0 || ticks/timescale > maxSeconds:
		return parsed, errors.New("its time is out of range")
	}
	parsed.Message, err = scte35.Parse(box.Data)
	parsed.PTS, parsed.HasTime = mediatime.ConvertToDuration(ticks, timescale), true
	return parsed, err
}

// writeEvents passes on events, which precede the fragment with frames.
func writeEvents(events []event, frames []packager.Frame, sink packager.Sink) {
	var earliest time.Duration
	for index, frame := range frames {
		if index == 0 || frame.PTS < earliest {
			earliest = frame.PTS
		}
	}
	for _, next := range events {
		if next.isRelative {
			next.PTS += earliest
		}
		sink.WriteCue(next.Cue)
	}
}
