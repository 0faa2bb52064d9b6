package workload

import (
	"bytes"
	"fmt"
	"strings"
	"sync"
	"time"

	"github.com/segrelay/segrelay/test/promise/history"
)

const (
	// fillerRenditionCount is the limit of one stream. The origins leave less than one rendition's share free.
	fillerRenditionCount = 32
	// reservedSegmentCount is the number of segments of its peak size that a rendition reserves.
	reservedSegmentCount = history.WindowLength + 1
)

// StartFillerStream starts an unrecorded stream of small segments on publisher. The returned function uploads
// segments whose reservations sum to byteCount. From then on, an encoder's 507 is no incident.
func (w *Workload) StartFillerStream(publisher Publisher, byteCount int) (reserve func()) {
	filler := stream{name: "filler"}
	for index := range fillerRenditionCount {
		filler.variants = append(filler.variants, rendition{fmt.Sprint("variant", index), 1000, history.TickDuration, 1})
	}
	e := newEncoder(w, publisher, filler)
	var listed []segment
	uploadRound := func(size int) {
		start := time.Duration(len(listed)) * history.TickDuration
		listed = append(listed, segment{summed: history.Interval{Start: start, End: start + history.TickDuration}})
		var uploads sync.WaitGroup
		for _, variant := range filler.variants {
			uploads.Go(func() {
				_, body := e.generateUpload(variant, 1, len(listed), size)
				e.put(w.clientContext, variant.name+"/"+filler.formatSegmentName(variant, len(listed)-1), bytes.NewReader(body))
				e.put(w.clientContext, variant.name+"/index.m3u8", strings.NewReader(filler.formatMediaPlaylist(variant, listed, false, time.Time{})))
			})
		}
		uploads.Wait()
	}
	e.put(w.clientContext, "master.m3u8", strings.NewReader(filler.formatMultivariantPlaylist(1)))
	uploadRound(100)
	return func() {
		w.isBudgetExhausted.Store(true)
		uploadRound(byteCount / fillerRenditionCount / reservedSegmentCount)
	}
}
