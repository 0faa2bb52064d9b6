package simulation

import (
	"fmt"
	"time"

	"github.com/segrelay/segrelay/internal/replication"
	"github.com/segrelay/segrelay/internal/replication/protocol"
	"github.com/segrelay/segrelay/internal/replication/writer"
	"github.com/segrelay/segrelay/internal/segment"
)

const spoolTimeout = 200 * time.Millisecond

// publisherProcess does for a writer.Writer what package replication does, and numbers an encoder's segments.
type publisherProcess struct {
	*process
	cluster *cluster
	writer  *writer.Writer
	disk    *diskWriter
	waiters waiters
	// hasUnsealedInput is true from the encoder's segment until it is sealed, or replaced by the next.
	hasUnsealedInput bool
	// spoolingCount is the number of sealed segments that wait for their fsync.
	spoolingCount int
	grantedEpoch  segment.Epoch
	savedMSNs     map[string]uint64
}

func (c *cluster) startPublisher(self *host) {
	p := &publisherProcess{process: c.newProcess(self), cluster: c, savedMSNs: map[string]uint64{}}
	c.publishers[self] = p
	if self.disk.publisherID == "" {
		self.disk.publisherID = fmt.Sprintf("%x%s", c.random.IntN(256), self.name)
	}
	p.disk = newDiskWriter(p.process, func() { p.waiters.wake(p.process) })
	p.writer = writer.New(writer.Options{
		Publisher: segment.FormatPublisher(self.disk.publisherID, fmt.Sprint(c.random.Uint32())), Disk: p.disk,
		ListedSegments: listedSegments, RetainedSegments: retainedSegments,
	})
	for _, restored := range self.disk.listFiles() {
		p.disk.Put(restored)
		p.writer.RestoreSegment(restored, p.now())
	}
	for _, origin := range c.originHosts {
		p.writer.AddOrigin(origin.name)
		p.watchInventory(origin, protocol.InventoryUpdate{})
	}
	p.runEvery(replication.TickInterval, p.dispatch)
}

func (p *publisherProcess) receiveSegment() {
	p.hasUnsealedInput = true
	p.writer.RecordDemand(p.now())
	p.dispatch()
}

func (p *publisherProcess) dispatch() {
	if grant, isActive := p.writer.GetGrant(); isActive {
		if grant.Epoch != p.grantedEpoch {
			p.grantedEpoch = grant.Epoch
			p.log("%s holds epoch %s from MSN %d", p.host.name, grant.Epoch, grant.MinimumMSN)
			p.cluster.checkGrant(p, grant)
		}
		if p.hasUnsealedInput && p.spoolingCount == 0 {
			p.hasUnsealedInput = false
			p.sealSegments(grant)
		}
	}
	for _, upload := range p.writer.StartUploads(p.now()) {
		origin := p.cluster.hosts[upload.Origin]
		transferDuration := p.getLink(p.host, origin).uploadDurations[upload.Segment.Rendition]
		sendRequest(p.process, origin, connectionTimeout+transferDuration, func(reply func(*replication.UploadResponse)) {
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
	p.sendLatenessReports()
	for _, origin := range p.cluster.originHosts {
		if claim, isDue := p.writer.StartClaim(origin.name, p.now()); isDue {
			sendRequest(p.process, origin, replication.ClaimTimeout, func(reply func(*replication.ClaimResponse)) {
				p.cluster.origins[origin].serveClaim(claim, reply)
			}, func(response *replication.ClaimResponse) {
				if p.cluster.plantedFault == plantLateClaimForced && response != nil && response.Refusal == "" {
					// The writer would defer a grant that lacks the other origin's records, and so hide the fault.
					p.writer.MarkUnreachable(p.cluster.origins[origin].peer.name)
				}
				p.writer.FinishClaim(origin.name, claim, response, p.now())
				p.dispatch()
			})
		}
	}
}

// sealSegments gives every rendition the same next MSN, and evens them out with gap records.
func (p *publisherProcess) sealSegments(grant writer.Grant) {
	var msn, discontinuitySequence uint64
	for _, head := range grant.Heads {
		msn = max(msn, head.MSN+1)
		if head.Epoch != grant.Epoch && p.cluster.plantedFault != plantNoDiscontinuity {
			head.DiscontinuitySequence++
		}
		discontinuitySequence = max(discontinuitySequence, head.DiscontinuitySequence)
	}
	if isFirst := grant.Heads[renditionNames[0]].Epoch != grant.Epoch; !isFirst && p.cluster.plantedFault == plantMinimumsIgnored {
		grant.MinimumMSN, grant.MinimumDiscontinuitySequence = 0, 0
	}
	switch p.cluster.plantedFault {
	case plantNoDiscontinuity:
		grant.MinimumDiscontinuitySequence = 0
	case plantStaleHeads:
		grant.MinimumMSN = 1000
	case plantReusedMSN:
		msn = max(msn, 1) - 1
	case plantSkippedMSN:
		grant.MinimumMSN += 2 * listedSegments
	}
	if p.elapsed < faultsEnd && p.random.IntN(20) == 0 {
		discontinuitySequence++ // The encoder restarted.
	}
	msn, discontinuitySequence = max(msn, grant.MinimumMSN), max(discontinuitySequence, grant.MinimumDiscontinuitySequence)
	for _, name := range renditionNames {
		record := segment.Record{Stream: streamName, Rendition: name, Epoch: grant.Epoch, Kind: segment.KindGap, TargetDuration: 1, Duration: time.Second}
		var records []segment.Record
		if head, hasHead := grant.Heads[name]; hasHead && msn-head.MSN <= listedSegments {
			for record.MSN, record.DiscontinuitySequence = head.MSN+1, head.DiscontinuitySequence; record.MSN < msn; record.MSN++ {
				records = append(records, record)
			}
		}
		record.Kind, record.MSN, record.DiscontinuitySequence = segment.KindMedia, msn, discontinuitySequence
		// Renditions arrive a little apart, so a crash can leave them uneven.
		p.spoolingCount++
		p.runAfter(p.drawDuration(0, 30*time.Millisecond), func() { p.publishRecords(append(records, record)) })
	}
}

func (p *publisherProcess) publishRecords(records []segment.Record) {
	if len(records) == 0 {
		p.spoolingCount--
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
		p.publishRecords(records[1:])
	})
}

func (p *publisherProcess) watchInventory(origin *host, previous protocol.InventoryUpdate) {
	requestInventories(p.process, p.cluster, origin, previous, func(update *protocol.InventoryUpdate) {
		if update == nil {
			p.writer.MarkUnreachable(origin.name)
			p.runAfter(replication.RetryDelay, func() { p.watchInventory(origin, protocol.InventoryUpdate{}) })
			return
		}
		if inventory, hasChanged := update.Streams[streamName]; hasChanged {
			p.writer.ObserveInventory(origin.name, update.Incarnation, inventory)
			p.cluster.checkSavedStatus(p)
			p.dispatch()
		}
		p.watchInventory(origin, *update)
	})
}
