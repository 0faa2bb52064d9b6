package workload

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"strings"

	"github.com/segrelay/segrelay/test/promise/history"
)

// partsPerSegment gives video parts of ten frames.
const partsPerSegment = 3

// formatPartName returns the file name of the part that has partNumber within its run.
func formatPartName(partNumber int) string {
	return fmt.Sprintf("segment%d.%d.m4s", partNumber/partsPerSegment, partNumber%partsPerSegment)
}

// generatePart returns the part that has partNumber within its run. It depends only on its arguments.
func (e *encoder) generatePart(rendition rendition, runNumber, partNumber int, part segment) (history.Upload, []byte) {
	random := e.workload.newRandom(fmt.Sprint(e.publisher.Name, rendition.name, runNumber, partNumber))
	upload, body := e.generateUpload(rendition, runNumber, partNumber, e.drawSize(rendition, part, random))
	upload.Index, upload.PartCount = partNumber/partsPerSegment, partNumber%partsPerSegment+1
	upload.Path, upload.Captured, upload.HasDate = rendition.name+"/"+formatPartName(partNumber), part.captured, true
	upload.MediaTime = part.captured
	return upload, body
}

// uploadPart uploads the newest part of batch, its whole segment if the part is the last
// one, and the playlist. It records the segment so far, at which a new writer may close it.
func (e *encoder) uploadPart(ctx context.Context, rendition rendition, runNumber int, batch batch, state EncoderState, random *rand.Rand) {
	partNumber := len(batch.listed) - 1
	part, body := e.generatePart(rendition, runNumber, partNumber, batch.listed[partNumber])
	if batch.isLast && state == EncoderKilled && e.abortUpload(ctx, part.Path, body, random) {
		return
	}
	part.Start = e.workload.recorder.Now()
	isPartAccepted := e.put(ctx, part.Path, bytes.NewReader(body))
	e.acceptedParts.Store(part.Content, isPartAccepted)

	isEnded, firstNumber := batch.isLast && state == EncoderTerminated, part.Index*partsPerSegment
	whole, wholeBody := part, []byte(nil)
	whole.IsPrefix = part.PartCount < partsPerSegment && !isEnded
	whole.Path, whole.Accepted = rendition.name+"/"+e.stream.formatSegmentName(rendition, part.Index), !whole.IsPrefix
	// A publisher that lacks a part may cut that part, or the rest of the segment, from the whole segment.
	var replacements []history.Upload
	for number := partNumber; number >= firstNumber; number-- {
		member, memberBody := e.generatePart(rendition, runNumber, number, batch.listed[number])
		isAccepted, isSent := e.acceptedParts.Load(member.Content)
		wholeBody, whole.Accepted = append(memberBody, wholeBody...), whole.Accepted && isAccepted == true
		if number < partNumber && !whole.IsPrefix {
			if member.Start = part.Start; !isSent {
				replacements = append(replacements, member)
			}
			member.Content, member.Captured = describeContent(wholeBody), joinParts(batch.listed[number:]).captured
			member.MediaTime = member.Captured
			replacements = append(replacements, member)
		}
	}
	whole.Content, whole.Captured = describeContent(wholeBody), joinParts(batch.listed[firstNumber:]).captured
	whole.MediaTime = whole.Captured
	if !whole.IsPrefix && !e.put(ctx, whole.Path, bytes.NewReader(wholeBody)) {
		whole.Accepted = false
	}
	playlist := e.stream.formatMediaPlaylist(rendition, batch.listed, isEnded, e.workload.recorder.ToTime(0))
	isListed := e.put(ctx, rendition.name+"/index.m3u8", strings.NewReader(playlist))
	part.Accepted, whole.Accepted = isPartAccepted && isListed, whole.Accepted && isListed
	e.record(whole)
	e.workload.recorder.Update(func(h *history.History) { h.Parts = append(append(h.Parts, part), replacements...) })
}
