package simulation

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/segrelay/segrelay/internal/cache"
	"github.com/segrelay/segrelay/internal/replication"
	"github.com/segrelay/segrelay/internal/replication/replica"
	"github.com/segrelay/segrelay/internal/replication/writer"
	"github.com/segrelay/segrelay/internal/segment"
)

const partsPerSegment = 3

// scheduleParts uploads all but the last part of the segment that begins now and ends after interval.
func (c *cluster) scheduleParts(publisher *host, group *renditionGroup, duration, interval time.Duration) {
	endsAt, initialDefect := c.elapsed+interval, c.encoderDefects[publisher]
	for index := range partsPerSegment - 1 {
		c.schedule(interval*time.Duration(index+1)/partsPerSegment+c.drawDuration(0, 100*time.Millisecond), func() {
			encoded := encodedSegment{duration: duration, stoppedNames: c.encoderDefects[publisher].stoppedNames, endsAt: endsAt}
			if c.losesWholeSegments {
				encoded.stoppedNames = initialDefect.stoppedNames
			}
			if receiver := c.publishers[publisher]; c.encoderPauseCounts[publisher] == 0 {
				receiver.run(func() { receiver.receivePart(group, encoded, index) })
			}
		})
	}
}

// streamedSegment is a group's segment whose parts a writer publishes as they arrive.
type streamedSegment struct {
	endsAt    time.Duration
	epoch     segment.Epoch
	nextIndex int
	records   []segment.Record
}

// receivePart reports whether it published the part. A segment that has none published is sealed whole at its end.
func (p *publisherProcess) receivePart(group *renditionGroup, encoded encodedSegment, index int) bool {
	p.writer.ObservePartSupply(encoded.duration/partsPerSegment, p.now())
	grant, isActive := p.writer.GetGrant()
	if _, hasBacklog := p.unsealed[group]; !isActive || hasBacklog || p.spoolingCounts[group] > 0 {
		return false
	}
	if index == 0 {
		encoded.streamed = &streamedSegment{endsAt: encoded.endsAt, epoch: grant.Epoch, nextIndex: 1}
		p.streamed[group] = encoded.streamed
		p.sealSegments(grant, group, encoded)
		return true
	}
	streamed := p.streamed[group]
	if streamed == nil || streamed.endsAt != encoded.endsAt || streamed.epoch != grant.Epoch || streamed.nextIndex != index {
		return false
	}
	streamed.nextIndex++
	streamed.records = slices.DeleteFunc(streamed.records, func(record segment.Record) bool {
		return !p.cluster.losesWholeSegments && slices.Contains(encoded.stoppedNames, record.Rendition)
	})
	for _, record := range streamed.records {
		p.publishPart(record, index)
	}
	return true
}

func (p *publisherProcess) publishPart(record segment.Record, index int) {
	record.Duration /= partsPerSegment
	record.PartTarget = record.Duration
	part, err := segment.SealPart(segment.PartRecord{Record: record, Index: index}, fmt.Append(nil, p.eventCount))
	if err != nil {
		panic(err)
	}
	if p.writer.AppendPart(part, index == partsPerSegment-1, p.now()) == nil {
		p.log("%s publishes part %s/%s", p.host.name, part.Rendition, part.FileName())
	}
	p.dispatch()
}

// assemblingDisk is the spool as a writer sees it, which puts only the segments that it has assembled.
type assemblingDisk struct {
	*diskWriter
	cluster *cluster
}

func (d assemblingDisk) Put(assembled *segment.Segment) {
	d.cluster.recordSealed(assembled)
	d.diskWriter.Put(assembled)
}

func (p *publisherProcess) sendClosures() {
	for _, request := range p.writer.StartClosures(p.now()) {
		origin := p.cluster.hosts[request.Origin]
		sendRequest(p.process, origin, writer.ClosureTimeout, func(reply func(*replication.UploadResponse)) {
			reply(p.cluster.origins[origin].serveClosure(p, request.Closure))
		}, func(response *replication.UploadResponse) {
			p.writer.FinishClosure(request, response, p.now())
			p.dispatch()
		})
	}
}

func (o *originProcess) serveClosure(sender *publisherProcess, closure replication.Closure) *replication.UploadResponse {
	var response replication.UploadResponse
	o.update(func() {
		response = o.replica.AcceptClosure(streamName, closure, func(header replication.UploadHeader, closed *segment.Segment) replication.UploadResponse {
			closed = o.cluster.internSegment(closed)
			result := o.replica.AcceptUpload(header, closed, o.now())
			o.cluster.checkUpload(o, closed, result, sender)
			return result
		})
	})
	return &response
}

// internSegment returns the first segment that was sealed with the digest of assembled, because the checks compare pointers.
func (c *cluster) internSegment(assembled *segment.Segment) *segment.Segment {
	for _, other := range c.sealed[recordKey{assembled.Rendition, assembled.MSN}] {
		if other.Digest == assembled.Digest {
			return other
		}
	}
	c.recordSealed(assembled)
	return assembled
}

func (p *publisherProcess) sendParts() {
	p.sendClosures()
	if p.cluster.plantedFault == plantPartsNotSent {
		return
	}
	for _, upload := range p.writer.StartPartUploads() {
		origin := p.cluster.hosts[upload.Origin]
		transferDuration := p.getLink(p.host, origin).uploadDurations[upload.Parts[0].Rendition] * time.Duration(len(upload.Parts)) / partsPerSegment
		p.sendUpload(origin, upload.Parts[0].Rendition, connectionTimeout+transferDuration, func(reply func(*replication.UploadResponse)) {
			serving := p.cluster.origins[origin]
			serving.runAfter(transferDuration, func() { reply(serving.serveParts(upload.Parts, upload.IsSoleOrigin)) })
		}, func(response *replication.UploadResponse) {
			p.writer.FinishPartUpload(upload, response)
			p.dispatch()
		})
	}
}

func (o *originProcess) serveParts(parts []*segment.Part, isSoleOrigin bool) *replication.UploadResponse {
	var response replication.UploadResponse
	o.update(func() {
		for _, part := range parts {
			knownEpoch := o.replica.BuildInventory(streamName).Epoch
			response = o.replica.AcceptPart(part, o.now())
			if o.replica.ObserveSoleOrigin(part, isSoleOrigin); o.cluster.plantedFault == plantPartsNotFenced && o.store.InsertPart(part) {
				response.Outcome = replication.OutcomeStored
			}
			if response.Outcome == replication.OutcomeStored && part.Epoch.Compare(knownEpoch) < 0 {
				o.cluster.reportViolation(invariantFence, "%s accepted part %s after epoch %s", o.host.name, part.FileName(), knownEpoch)
			}
		}
	})
	return &response
}

// recoverOpenSegments copies the parts that the connected ones among holders have, and then calls finish.
func (o *originProcess) recoverOpenSegments(holders []*host, finish func()) {
	askAll(holders, func(neighbor *host, done func()) {
		if !o.replica.HasParts(streamName) || !o.isConnected(neighbor) || o.cluster.plantedFault == plantPartsNotRecovered {
			done()
			return
		}
		sendRequest(o.process, neighbor, replica.ClaimSurveyTimeout, func(reply func(*[]*segment.Part)) {
			var parts []*segment.Part
			for _, name := range o.cluster.renditionNames {
				parts = append(parts, getOpenSegment(o.cluster.getStore(neighbor), name)...)
			}
			reply(&parts)
		}, func(parts *[]*segment.Part) {
			for _, part := range *cmp.Or(parts, &[]*segment.Part{}) {
				o.update(func() { o.replica.StorePart(part, o.now()) })
			}
			done()
		})
	}, finish)
}

func (c *cluster) getStore(node *host) *cache.Store {
	if origin := c.origins[node]; origin != nil {
		return origin.store
	}
	if found := c.edges[node]; found != nil {
		return found.store
	}
	return c.shields[node].store
}

func insertParts(store *cache.Store, parts []*segment.Part) {
	for _, part := range parts {
		store.InsertPart(part)
	}
}

func getOpenSegment(store *cache.Store, renditionName string) segment.OpenSegment {
	if held := store.Rendition(streamName, renditionName); held != nil {
		return held.OpenSegment()
	}
	return nil
}

// listUnsentParts returns the parts of msn that o holds and a child with heldPartName lacks.
func (o *originProcess) listUnsentParts(renditionName string, msn uint64, heldPartName string) segment.OpenSegment {
	if open := getOpenSegment(o.store, renditionName); len(open) > 0 && open[0].MSN == msn {
		return open.ListPartsAfter(heldPartName)
	}
	return nil
}

// receiveRemainder reports whether a node that holds held can assemble sent, whose sender omits the parts through
// heldPartName. With isExact, no held byte may be repeated.
func (c *cluster) receiveRemainder(receiver *host, sent *segment.Segment, heldPartName string, held segment.OpenSegment, isExact bool) bool {
	if len(sent.Parts) == 0 {
		return true
	}
	if c.plantedFault == plantPartsSentTwice {
		heldPartName = ""
	}
	buffers := sent.EncodeRemainder(heldPartName)
	assembled, err := segment.ReadRemainder(bytes.NewReader(slices.Concat(buffers...)), held)
	if errors.Is(err, segment.ErrMissingParts) {
		return false
	}
	if err != nil || assembled.Digest != sent.Digest {
		panic(fmt.Sprintf("%s cannot assemble %s: %v", receiver.name, describeSegment(sent), err))
	}
	if isExact && sent.CountPartsThrough(held.GetLastName()) > 0 && len(buffers[len(buffers)-1]) != len(sent.Body)-held.CountBodyBytes() {
		c.reportViolation(invariantSingleTransfer, "%s received %s with parts that it held", receiver.name, describeSegment(sent))
	}
	return true
}

// forgetOpenSegments implements plantPartsWithdrawn.
func (s *shieldProcess) forgetOpenSegments(fetched *segment.Segment) {
	open := getOpenSegment(s.store, fetched.Rendition)
	if len(open) == 0 || fetched.CountPartsThrough(open.GetLastName()) > 0 {
		return
	}
	entries := s.store.Rendition(streamName, fetched.Rendition).Entries()
	s.store.RemoveRendition(streamName, fetched.Rendition)
	for _, entry := range entries {
		s.store.Insert(entry.Segment)
	}
}

// countReceivedParts returns the failover.Head.PartCount of held, which lacks nextMSN.
func (s *shieldProcess) countReceivedParts(held *cache.Rendition, nextMSN uint64) (partCount int) {
	if s.cluster.plantedFault == plantNoPartDeadline {
		return segment.MaxPartCount
	}
	if open := held.OpenSegment(); len(open) > 0 && open[0].MSN == nextMSN {
		partCount = len(open)
	}
	if running := s.fetches[held.Name]; running != nil && running.msn == nextMSN {
		partCount = max(partCount, running.partCount)
	}
	return partCount
}
