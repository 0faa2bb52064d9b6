package simulation

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/segrelay/segrelay/internal/replication"
	"github.com/segrelay/segrelay/internal/replication/lease"
	"github.com/segrelay/segrelay/internal/replication/protocol"
	"github.com/segrelay/segrelay/internal/replication/writer"
	"github.com/segrelay/segrelay/internal/segment"
)

const spoolTimeout = 200 * time.Millisecond

// publisherProcess does for a writer.Writer what package spool does, and numbers an encoder's segments.
type publisherProcess struct {
	uploadPipeline
	*process
	cluster *cluster
	writer  *writer.Writer
	disk    *diskWriter
	waiters waiters
	// unsealed holds each group's newest segment until it is sealed.
	unsealed map[*renditionGroup]encodedSegment
	streamed map[*renditionGroup]*streamedSegment
	// spoolingCounts holds the number of each group's sealed segments that wait for their fsync.
	spoolingCounts map[*renditionGroup]int
	// targetDuration only rises, as EXT-X-TARGETDURATION does.
	targetDuration int
	grantedEpoch   segment.Epoch
	savedMSNs      map[string]uint64
}

func (c *cluster) startPublisher(self *host) {
	p := &publisherProcess{process: c.newProcess(self), cluster: c, savedMSNs: map[string]uint64{}, streamed: map[*renditionGroup]*streamedSegment{}}
	p.unsealed, p.spoolingCounts = map[*renditionGroup]encodedSegment{}, map[*renditionGroup]int{}
	c.publishers[self] = p
	if self.disk.publisherID == "" {
		self.disk.publisherID = fmt.Sprintf("%x%s", c.random.IntN(256), self.name)
	}
	p.disk = newDiskWriter(p.process, func(*segment.Segment) { p.waiters.wake(p.process) })
	name := segment.FormatPublisher(self.disk.publisherID, fmt.Sprint(c.random.Uint32()))
	p.writer = writer.New(writer.Options{
		Publisher: name, Disk: assemblingDisk{p.disk, c},
		ListedSegments: listedSegments, RetainedSegments: retainedSegments,
	})
	for _, restored := range self.disk.listFiles() {
		p.disk.Put(restored)
		p.writer.RestoreSegment(restored, p.now())
	}
	for _, origin := range c.originHosts {
		p.writer.AddOrigin(origin.name)
		p.runEvery(time.Second, func() { p.sendReport(origin, name) })
		p.watchInventory(origin, protocol.InventoryUpdate{})
	}
	p.runEvery(replication.TickInterval, p.runTick)
}

func (p *publisherProcess) receiveSegment(group *renditionGroup, encoded encodedSegment) {
	if !p.cluster.hasParts || !p.receivePart(group, encoded, partsPerSegment-1) {
		p.unsealed[group] = encoded
	}
	for _, name := range group.names {
		if !slices.Contains(encoded.stoppedNames, name) {
			p.writer.ObserveSupply(name, encoded.duration, p.cluster.audioVideoNames, p.now())
		}
	}
	p.dispatch()
}

func (p *publisherProcess) dispatch() {
	if grant, isActive := p.writer.GetGrant(); isActive {
		if grant.Epoch != p.grantedEpoch {
			p.grantedEpoch = grant.Epoch
			p.log("%s holds epoch %s from MSN %d", p.host.name, grant.Epoch, grant.MinimumMSN)
			p.cluster.checkGrant(p, grant)
		}
		for _, group := range p.cluster.groups {
			if encoded, isUnsealed := p.unsealed[group]; isUnsealed && p.spoolingCounts[group] == 0 {
				delete(p.unsealed, group)
				p.sealSegments(grant, group, encoded)
			}
		}
	}
	for _, upload := range p.writer.StartUploads(p.now()) {
		origin := p.cluster.hosts[upload.Origin]
		transferDuration := p.getLink(p.host, origin).uploadDurations[upload.Segment.Rendition]
		if partCount := len(upload.Segment.Parts); partCount > 0 {
			transferDuration = transferDuration * time.Duration(partCount-upload.Segment.CountPartsThrough(upload.HeldPartName)) / partsPerSegment
		}
		p.sendUpload(origin, upload.Segment.Rendition, connectionTimeout+transferDuration, func(reply func(*replication.UploadResponse)) {
			if serving := p.cluster.origins[origin]; transferDuration == 0 {
				serving.serveUpload(p, upload, reply)
			} else {
				serving.runAfter(transferDuration, func() { serving.serveUpload(p, upload, reply) })
			}
		}, func(response *replication.UploadResponse) {
			p.writer.FinishUpload(upload, response, p.now())
			p.dispatch()
		})
	}
	p.sendParts()
	p.sendProbes()
	for _, origin := range p.cluster.originHosts {
		if claim, isDue := p.writer.StartClaim(origin.name, p.now()); isDue {
			p.applyPlantedFault(&claim)
			sendRequest(p.process, origin, replication.ClaimTimeout, func(reply func(*replication.ClaimResponse)) {
				p.cluster.origins[origin].serveClaim(claim, reply)
			}, func(response *replication.ClaimResponse) {
				if p.cluster.plantedFault == plantLateClaimForced && response != nil && response.Refusal == "" {
					// The writer would defer a grant that lacks the other origin's records, and so hide the fault.
					p.writer.MarkUnreachable(p.cluster.origins[origin].peer.name)
				}
				if response != nil {
					p.log("%s answers the claim of %s: %s", origin.name, p.host.name, cmp.Or(response.Refusal, "granted"))
				}
				p.writer.FinishClaim(origin.name, claim, response, p.now())
				p.dispatch()
			})
		}
	}
}

// sealSegments gives every rendition of group the same next MSN, and evens them out with gap records.
func (p *publisherProcess) sealSegments(grant writer.Grant, group *renditionGroup, encoded encodedSegment) {
	var msn, minimumMSN, discontinuitySequence uint64
	for _, name := range group.names {
		if head, hasHead := grant.Heads[name]; hasHead {
			msn = max(msn, head.MSN+1)
		}
		minimumMSN = max(minimumMSN, grant.GetMinimumMSN(name))
	}
	groupNextMSN := msn
	if msn == 0 {
		minimumMSN += group.initialLead
	}
	for _, head := range grant.Heads {
		if head.Epoch != grant.Epoch && p.cluster.plantedFault != plantNoDiscontinuity {
			head.DiscontinuitySequence++
		}
		discontinuitySequence = max(discontinuitySequence, head.DiscontinuitySequence)
	}
	if isFirst := grant.Heads[group.names[0]].Epoch != grant.Epoch; !isFirst && p.cluster.plantedFault == plantMinimumsIgnored {
		minimumMSN, grant.MinimumDiscontinuitySequence = 0, 0
	}
	switch p.cluster.plantedFault {
	case plantNoDiscontinuity:
		grant.MinimumDiscontinuitySequence = 0
	case plantStaleHeads:
		minimumMSN = 1000
	case plantReusedMSN:
		msn = max(msn, 1) - 1
	case plantCommonMinimum:
		minimumMSN = grant.MinimumMSN
	case plantSkippedMSN:
		minimumMSN += 2 * listedSegments
	}
	if p.elapsed < faultsEnd && p.random.IntN(20) == 0 {
		discontinuitySequence++ // The encoder restarted.
	}
	msn, discontinuitySequence = max(msn, minimumMSN), max(discontinuitySequence, grant.MinimumDiscontinuitySequence)
	p.targetDuration = max(p.targetDuration, int(encoded.duration.Round(time.Second).Seconds()))
	for _, name := range group.names {
		record := segment.Record{
			Stream: streamName, Rendition: name, Epoch: grant.Epoch, Kind: segment.KindGap,
			TargetDuration: p.targetDuration, Duration: encoded.duration, Multivariant: p.cluster.multivariant,
		}
		var records []segment.Record
		if head, hasHead := grant.Heads[name]; hasHead && head.Kind != segment.KindEnd && (!grant.SkipsMSNs || head.MSN+1 >= minimumMSN) && (msn-head.MSN <= listedSegments || msn == groupNextMSN && msn-head.MSN <= retainedSegments) {
			for record.MSN, record.DiscontinuitySequence = head.MSN+1, head.DiscontinuitySequence; record.MSN < msn; record.MSN++ {
				records = append(records, record)
			}
		}
		record.Kind, record.MSN, record.DiscontinuitySequence = segment.KindMedia, msn, discontinuitySequence
		if slices.Contains(encoded.stoppedNames, name) {
			record.Kind = segment.KindGap
		}
		// Renditions arrive a little apart, so a crash can leave them uneven.
		p.spoolingCounts[group]++
		p.runAfter(p.drawDuration(0, 30*time.Millisecond), func() { p.publishRecords(group, append(records, record), encoded.streamed) })
	}
}

func (p *publisherProcess) publishRecords(group *renditionGroup, records []segment.Record, streamed *streamedSegment) {
	if len(records) == 1 && streamed != nil && records[0].Kind == segment.KindMedia {
		p.publishPart(records[0], 0)
		streamed.records, records = append(streamed.records, records[0]), nil
	}
	if len(records) == 0 {
		p.spoolingCounts[group]--
		return
	}
	sealed, err := segment.Seal(records[0], nil)
	if err != nil {
		panic(err)
	}
	p.cluster.recordSealed(sealed)
	p.disk.Put(sealed)
	timeout := spoolTimeout
	if p.host.disk.fullCount > 0 || p.host.disk.extraDelay > 0 {
		timeout = 0 // The store does not wait for a disk that is failing or has a backlog.
	}
	p.waiters.waitUntil(p.process, timeout, func() bool { return p.disk.IsDurable(sealed) }, func() {
		if p.writer.Append(sealed, p.now()) == nil {
			p.log("%s publishes %s", p.host.name, describeSegment(sealed))
		}
		p.dispatch()
		p.publishRecords(group, records[1:], streamed)
	})
}

func (p *publisherProcess) watchInventory(origin *host, previous protocol.InventoryUpdate) {
	requestInventories(p.process, p.cluster, origin, previous, func(update *protocol.InventoryUpdate) {
		if update == nil {
			p.writer.MarkUnreachable(origin.name)
			p.runAfter(replication.RetryDelay, func() { p.watchInventory(origin, protocol.InventoryUpdate{}) })
			return
		}
		if p.cluster.plantedFault != plantNoAnswerTimeout {
			p.writer.ObserveAnswer(origin.name, p.now())
		}
		if inventory, hasChanged := update.Streams[streamName]; hasChanged {
			p.writer.ObserveInventory(origin.name, update.Incarnation, inventory)
			p.cluster.checkSavedStatus(p)
			p.dispatch()
		}
		p.watchInventory(origin, *update)
	})
}

// sendReport draws no random number, so it leaves the schedule of every seed unchanged.
func (p *publisherProcess) sendReport(origin *host, publisher string) {
	if path := p.getLink(p.host, origin); path.cutCount == 0 && p.cluster.plantedFault != plantReportsIgnored {
		serving := p.cluster.origins[origin]
		encoders := map[string]lease.Condition{}
		if condition, isSupplying := p.writer.GetEncoderCondition(p.now()); isSupplying {
			encoders[streamName] = condition
		}
		var lackingStreams []string
		if p.writer.LacksParts(origin.name) && p.cluster.plantedFault != plantLackingPartsIgnored {
			lackingStreams = []string{streamName}
		}
		serving.runAfter(path.delay+path.extraDelay, func() { serving.replica.ObservePublisher(publisher, encoders, lackingStreams, serving.now()) })
	}
}
