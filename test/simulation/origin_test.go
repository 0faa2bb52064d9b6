package simulation

import (
	"fmt"
	"slices"
	"time"

	"github.com/segrelay/segrelay/internal/cache"
	"github.com/segrelay/segrelay/internal/peer"
	"github.com/segrelay/segrelay/internal/replication"
	"github.com/segrelay/segrelay/internal/replication/protocol"
	"github.com/segrelay/segrelay/internal/replication/replica"
	"github.com/segrelay/segrelay/internal/replication/writer"
	"github.com/segrelay/segrelay/internal/segment"
)

// The timing of package origin's handlers.
const (
	inventoryDelay          = 25 * time.Millisecond
	dialTimeout             = 3 * time.Second
	statePersistenceTimeout = 200 * time.Millisecond
)

// originProcess does for a replica.Replica what package origin does.
type originProcess struct {
	*process
	cluster     *cluster
	store       *cache.Store
	replica     *replica.Replica
	disk        *diskWriter
	incarnation string
	peer        *host
	waiters     waiters
	playlists   playlistChecker
	// sentInventories holds the inventories of the versions that a receiver may have.
	sentInventories map[uint64]replication.Inventory
	// checkRecovery runs when the replica starts to serve.
	checkRecovery func()
	// needsCompleteUpdate is set after a failed repair.
	needsCompleteUpdate bool
}

func (c *cluster) startOrigin(self, peerOrigin *host) {
	o := &originProcess{process: c.newProcess(self), cluster: c, store: newStore(), peer: peerOrigin, incarnation: fmt.Sprint(c.eventCount, self.name)}
	c.origins[self], o.sentInventories = o, map[uint64]replication.Inventory{}
	o.disk = newDiskWriter(o.process, func(synced *segment.Segment) {
		o.update(func() {
			if synced != nil {
				o.replica.MarkSegmentChanged(synced)
			}
		})
	})
	o.disk.isLying = c.plantedFault == plantNoFsync
	o.replica = replica.New(replica.Options{Cache: o.store, Disk: o.disk, SaveState: o.disk.saveState, Incarnation: o.incarnation, IdleTimeout: time.Hour})
	o.replica.RestoreState(self.disk.state, o.now())
	o.checkRecovery = c.expectRecovery(o)
	if self.disk.loadDuration == 0 {
		o.startRecovery()
	} else {
		o.runAfter(self.disk.loadDuration, o.startRecovery)
	}
}

func (o *originProcess) startRecovery() {
	if o.cluster.plantedFault != plantDiskNotRead {
		for _, restored := range o.host.disk.listFiles() {
			o.replica.RestoreSegment(restored, o.now())
		}
	}
	neighbors := []replica.Neighbor{{Name: o.peer.name, IsOrigin: true}}
	for _, shield := range o.cluster.shieldHosts {
		neighbors = append(neighbors, replica.Neighbor{Name: shield.name})
	}
	if o.cluster.plantedFault == plantNoRecovery {
		neighbors = nil
	}
	o.update(func() { o.replica.StartSurvey(neighbors, o.now()) })
	o.watchPeer(protocol.InventoryUpdate{})
	for _, shield := range o.cluster.shieldHosts {
		o.askShield(shield, replica.PeerLoadTimeout, func(contact replica.Contact) { o.observeContact(shield, contact) })
	}
	o.runEvery(replication.TickInterval, o.tick)
}

func (o *originProcess) observeContact(neighbor *host, contact replica.Contact) {
	o.update(func() { o.replica.ObserveContact(neighbor.name, contact, o.now()) })
}

// classifyFailure returns the contact that a request shows which began at sentAt and has failed.
func (o *originProcess) classifyFailure(sentAt, timeout time.Duration) replica.Contact {
	if o.elapsed-sentAt < timeout {
		return replica.ContactRefused
	}
	return replica.ContactSilent
}

// isConnected reports whether the pings of a connection to other would succeed.
func (o *originProcess) isConnected(other *host) bool {
	return !other.process.isDead && !other.process.isPaused && o.getLink(o.host, other).cutCount+o.getLink(other, o.host).cutCount == 0
}

func (o *originProcess) update(event func()) {
	event()
	previous := o.replica.GetStage()
	if o.replica.AdvanceRecovery(o.now()); o.replica.GetStage() != previous {
		o.log("%s reaches stage %d of its recovery", o.host.name, o.replica.GetStage())
		if previous < replica.StageCatchingUp && o.replica.IsRecovered() {
			o.checkRecovery()
		}
	}
	for _, repair := range o.replica.StartRepairs(o.now()) {
		o.fetchRepair(repair)
	}
	o.waiters.wake(o.process)
	o.playlists.check(o.cluster, o.host, o.store)
}

func (o *originProcess) tick() {
	o.update(func() {
		if len(o.replica.Tick(o.now())) > 0 {
			o.surveyNeighbors(replica.ClaimSurveyTimeout, o.askPeerInventory, func() {})
		}
	})
}

// surveyNeighbors asks every shield for its inventory, runs askPeer, and calls finish after the last result.
func (o *originProcess) surveyNeighbors(timeout time.Duration, askPeer func(timeout time.Duration, done func()), finish func()) {
	remaining := 1 + len(o.cluster.shieldHosts)
	done := func() {
		if remaining--; remaining == 0 {
			finish()
		}
	}
	askPeer(timeout, done)
	for _, shield := range o.cluster.shieldHosts {
		o.askShield(shield, timeout, func(replica.Contact) { done() })
	}
}

func (o *originProcess) askShield(shield *host, timeout time.Duration, finish func(replica.Contact)) {
	sentAt := o.elapsed
	sendRequest(o.process, shield, timeout, func(reply func(*replication.Inventory)) {
		var inventory replication.Inventory
		for _, name := range o.cluster.renditionNames {
			if held := o.cluster.getStore(shield).Rendition(streamName, name); held != nil {
				for _, entry := range held.Entries() {
					inventory.AddEntry(name, replication.Entry{MSN: entry.MSN, Epoch: entry.Epoch, DiscontinuitySequence: entry.DiscontinuitySequence, FileName: entry.FileName()})
				}
			}
		}
		reply(&inventory)
	}, func(inventory *replication.Inventory) {
		if inventory == nil {
			finish(o.classifyFailure(sentAt, timeout))
			return
		}
		if o.cluster.plantedFault != plantTierBelowIgnored {
			o.update(func() {
				o.replica.ObserveInventory(replica.Neighbor{Name: shield.name}, streamName, *inventory, 0, o.now())
			})
		}
		finish(replica.ContactAnswered)
	})
}

func (o *originProcess) askPeerInventory(timeout time.Duration, done func()) {
	sendRequest(o.process, o.peer, timeout, func(reply func(*protocol.InventoryUpdate)) {
		o.cluster.origins[o.peer].serveInventories(protocol.InventoryUpdate{}, reply)
	}, func(update *protocol.InventoryUpdate) {
		if update != nil {
			o.observePeer(update.Streams[streamName])
		}
		done()
	})
}

func (o *originProcess) observePeer(inventory replication.Inventory) {
	o.update(func() {
		o.replica.ObserveInventory(replica.Neighbor{Name: o.peer.name, IsOrigin: true}, streamName, inventory, 0, o.now())
	})
}

func (o *originProcess) watchPeer(previous protocol.InventoryUpdate) {
	if o.needsCompleteUpdate {
		previous, o.needsCompleteUpdate = protocol.InventoryUpdate{}, false
	}
	retry := func(contact replica.Contact) {
		o.observeContact(o.peer, contact)
		o.runAfter(replication.RetryDelay, func() { o.watchPeer(protocol.InventoryUpdate{}) })
	}
	requestUpdate := func() {
		requestInventories(o.process, o.cluster, o.peer, previous, func(update *protocol.InventoryUpdate) {
			if update == nil {
				retry(replica.ContactSilent)
				return
			}
			o.update(func() { o.replica.ObservePeerUpdate(o.peer.name, update.Streams, update.IsComplete, o.now()) })
			o.watchPeer(*update)
		})
	}
	if previous.Incarnation != "" {
		requestUpdate()
		return
	}
	sentAt := o.elapsed
	sendRequest(o.process, o.peer, dialTimeout, func(reply func(*struct{})) { reply(&struct{}{}) }, func(connection *struct{}) {
		if connection == nil {
			retry(o.classifyFailure(sentAt, dialTimeout))
			return
		}
		if o.cluster.plantedFault != plantLoadingPeerIgnored {
			o.observeContact(o.peer, replica.ContactConnected)
		}
		requestUpdate()
	})
}

// requestInventories asks an origin for the update that follows previous. A complete update has a long timeout
// if the origin is reading its disk, and otherwise fails with its connection.
func requestInventories(client *process, c *cluster, origin *host, previous protocol.InventoryUpdate, finish func(*protocol.InventoryUpdate)) {
	timeout := protocol.InventoryTimeout
	if previous.Incarnation == "" {
		if timeout = connectionTimeout; origin.disk.loadDuration > 0 {
			timeout = replica.PeerLoadTimeout
		}
	}
	sendRequest(client, origin, timeout, func(reply func(*protocol.InventoryUpdate)) {
		if serving := c.origins[origin]; c.origins[client.host] != nil || serving.replica.IsRecovered() {
			serving.serveInventories(previous, reply)
		} else {
			reply(nil)
		}
	}, finish)
}

func (o *originProcess) fetchRepair(repair replica.Repair) {
	holder := o.cluster.hosts[repair.Neighbor.Name]
	sentAt := o.elapsed
	sendRequest(o.process, holder, repair.Timeout, func(reply func(*segment.Segment)) {
		if sendNow, duration := reply, o.host.repairDuration+holder.sendDuration; duration > 0 {
			reply = func(held *segment.Segment) { holder.process.runAfter(duration, func() { sendNow(held) }) }
		}
		if repair.Neighbor.IsOrigin {
			reply(o.cluster.origins[holder].replica.FindSegment(streamName, repair.Rendition, repair.Entry.FileName))
		} else {
			reply(findCached(o.cluster.getStore(holder), repair.Rendition, repair.Entry.MSN, repair.Entry.FileName))
		}
	}, func(fetched *segment.Segment) {
		o.update(func() {
			if fetched == nil && o.elapsed-sentAt >= repair.Timeout && o.isConnected(holder) {
				o.replica.PostponeRepair(repair)
			} else if !o.replica.FinishRepair(repair, fetched, o.now()) {
				o.needsCompleteUpdate = true
			}
		})
	})
}

func (o *originProcess) serveInventories(previous protocol.InventoryUpdate, reply func(*protocol.InventoryUpdate)) {
	if isLoaded := func() bool { return o.replica.GetStage() > replica.StageLoading }; !isLoaded() {
		o.waiters.waitUntil(o.process, time.Hour, isLoaded, func() { o.serveInventories(previous, reply) })
		return
	}
	update := &protocol.InventoryUpdate{Incarnation: o.incarnation, IsComplete: previous.Incarnation != o.incarnation}
	hasChanged := func() bool { return update.IsComplete || o.replica.Version() > previous.Version }
	o.waiters.waitUntil(o.process, protocol.InventoryWaitTimeout, hasChanged, func() {
		delay := inventoryDelay
		if update.IsComplete {
			delay = 0
		}
		o.runAfter(delay, func() {
			if update.Version = o.replica.Version(); hasChanged() {
				update.Streams = map[string]replication.Inventory{streamName: o.buildIncrementally(previous, update)}
			}
			reply(update)
		})
	})
}

// buildIncrementally returns the inventory of update as its receiver, which has previous, expands it.
func (o *originProcess) buildIncrementally(previous protocol.InventoryUpdate, update *protocol.InventoryUpdate) replication.Inventory {
	if update.IsComplete {
		previous.Version = 0
	}
	actual := o.replica.BuildInventoryAfter(streamName, previous.Version)
	if o.cluster.plantedFault == plantStaleIncrement {
		previous.Version--
	}
	err := actual.Expand(o.sentInventories[previous.Version])
	for name, expected := range o.replica.BuildInventory(streamName).Renditions {
		if err != nil || !slices.Equal(actual.Renditions[name].Entries, expected.Entries) {
			o.cluster.reportViolation(invariantIncrement, "%s, version %d after %d: %v", o.host.name, update.Version, previous.Version, err)
		}
	}
	o.sentInventories[update.Version] = actual
	return actual
}

func (o *originProcess) serveUpload(sender *publisherProcess, upload writer.Upload, reply func(*replication.UploadResponse)) {
	// A writer repeats the parts whose confirmation it has not received, which takes a fault.
	if !o.cluster.receiveRemainder(o.host, upload.Segment, upload.HeldPartName, getOpenSegment(o.store, upload.Segment.Rendition), o.elapsed > faultsEnd+settlingTime/2) {
		reply(&replication.UploadResponse{Outcome: replication.OutcomeMissingParts, Incarnation: o.incarnation})
		return
	}
	o.update(func() {
		if o.cluster.plantedFault == plantNoFence {
			upload.Epoch = o.replica.BuildInventory(streamName).Epoch
		}
		upload.IsSoleOrigin = upload.IsSoleOrigin && o.cluster.plantedFault != plantConsentAlwaysNeeded
		response := o.replica.AcceptUpload(upload.UploadHeader, upload.Segment, o.now())
		o.cluster.checkUpload(o, upload.Segment, response, sender)
		reply(&response)
	})
}

func (o *originProcess) serveClaim(claim replication.Claim, reply func(*replication.ClaimResponse)) {
	if !o.replica.IsRecovered() {
		reply(nil)
		return
	}
	if !o.replica.MayWriterBeUnreachable(streamName, claim, o.now()) || o.cluster.plantedFault == plantReachabilityIgnored {
		o.decideClaim(claim, reply)
		return
	}
	o.askHeads(o.cluster.shieldHosts, nil, func(answers map[string]peer.Heads) {
		claim.IsWriterUnreachable, _ = o.replica.IsWriterUnreachable(streamName, claim, answers, o.now())
		o.decideClaim(claim, reply)
	})
}

func (o *originProcess) decideClaim(claim replication.Claim, reply func(*replication.ClaimResponse)) {
	claim.IsForced = claim.IsForced || o.cluster.plantedFault == plantNoSilenceTimeout
	claim.IsCorroborated = claim.IsCorroborated || o.cluster.plantedFault == plantFailedOriginIgnored
	claim.AcceptsSkips = claim.AcceptsSkips && o.cluster.plantedFault != plantSlowCopiesAwaited
	if o.cluster.plantedFault == plantLateClaimForced && o.replica.CheckClaim(streamName, claim, o.now()).Refusal == "" {
		claim = replication.Claim{Epoch: claim.Epoch, IsForced: true}
	}
	response := o.replica.BeginClaim(streamName, claim, o.now())
	if response.Refusal != "" {
		reply(&response)
		return
	}
	claim = o.replica.BuildConsentRequest(streamName, claim, o.now())
	var peerResponses []replication.ClaimResponse
	var isSufficient, isWitnessed, isConcluded bool
	var conclude, afterWitnesses func()
	askConsent := func(_ time.Duration, done func()) {
		isCancelled := false
		sendRequest(o.process, o.peer, o.replica.GetConsentTimeout(o.peer.name, o.now()), func(reply func(*replication.ClaimResponse)) {
			peerOrigin := o.cluster.origins[o.peer]
			if !isCancelled || !peerOrigin.replica.MayRequestBeStale(peerOrigin.now()) {
				peerOrigin.serveConsent(claim, reply)
			}
		}, func(consent *replication.ClaimResponse) {
			if isWitnessed {
				return
			}
			if isCancelled = consent == nil; !isCancelled {
				o.observePeer(consent.Inventory)
				peerResponses = append(peerResponses, *consent)
			}
			if isSufficient = o.replica.AreConsentsSufficient(streamName, peerResponses, 1); isSufficient {
				conclude()
			} else if isCancelled {
				afterWitnesses = done
			} else {
				done()
			}
		})
	}
	conclude = func() {
		if isConcluded {
			return
		}
		isConcluded = true
		o.update(func() { response = o.replica.ConcludeClaim(streamName, claim, peerResponses, isWitnessed, o.now()) })
		if response.Refusal != "" {
			reply(&response)
			return
		}
		o.replica.BeginGrant(streamName)
		reply := func(response *replication.ClaimResponse) {
			o.replica.EndGrant(streamName, claim, o.now())
			reply(response)
		}
		o.surveyTree(claim, peerResponses, func(edges []*host, isFenced bool) {
			holders := []*host{o.peer}
			if !isSufficient {
				holders = slices.Concat(holders, o.cluster.shieldHosts, edges)
			}
			o.waiters.waitUntil(o.process, statePersistenceTimeout, o.disk.isStateDurable, func() {
				o.waiters.waitUntil(o.process, o.replica.GetCopyTimeout(streamName), func() bool { return o.replica.SkipsRecords(streamName) || o.replica.HasNewestRecords(streamName) }, func() {
					o.replica.SettleSkip(streamName, isFenced)
					if early := o.buildGrant(claim); early.Refusal != "" || early.Skipped != nil {
						reply(early)
					} else {
						o.recoverOpenSegments(holders, func() {
							grant := o.buildGrant(claim)
							grant.OmitPartBodies(claim, len(peerResponses) > 0)
							grant.IsTreeFenced = isFenced
							reply(grant)
						})
					}
				})
			})
		})
	}
	o.surveyNeighbors(replica.ClaimSurveyTimeout, askConsent, conclude)
	var surveyWitnesses func()
	surveyWitnesses = func() {
		if isConcluded || len(peerResponses) > 0 {
			return
		}
		o.askWitnesses(claim, func(hasWitnessed bool) {
			switch isWitnessed = hasWitnessed && len(peerResponses) == 0; {
			case isWitnessed:
				conclude()
			case afterWitnesses != nil:
				afterWitnesses()
			default:
				o.runAfter(replica.WitnessDelay, surveyWitnesses)
			}
		})
	}
	o.runAfter(replica.WitnessDelay, surveyWitnesses)
}

func (o *originProcess) buildGrant(claim replication.Claim) *replication.ClaimResponse {
	var response replication.ClaimResponse
	o.update(func() { response = o.replica.BuildGrant(streamName, claim, o.now()) })
	if o.cluster.plantedFault == plantOpenSegmentsIgnored {
		response.OpenSegments = nil
	}
	if o.cluster.plantedFault == plantStaleHeads {
		for name, head := range response.Heads {
			head.MSN -= 2
			response.Heads[name] = head
		}
	}
	return &response
}

func (o *originProcess) serveConsent(claim replication.Claim, reply func(*replication.ClaimResponse)) {
	var response replication.ClaimResponse
	o.update(func() { response = o.replica.AcceptClaim(streamName, claim, o.now()) })
	o.waiters.waitUntil(o.process, statePersistenceTimeout, func() bool { return response.Refusal != "" || o.disk.isStateDurable() }, func() { reply(&response) })
}

// serveWatch takes a shield's summary, if there is one, and returns the announcement.
func (o *originProcess) serveWatch(positions map[string]peer.Position) *peer.Announcement {
	if position, isReported := positions[streamName]; isReported && o.replica.IsRecovered() && o.cluster.plantedFault != plantTierBelowIgnored {
		o.update(func() {
			o.replica.ObservePosition(streamName, position.Epoch, replication.Position{MSN: position.MSN, DiscontinuitySequence: position.DiscontinuitySequence, MSNs: position.MSNs}, o.now())
		})
	}
	return &peer.Announcement{Ready: o.replica.GetStage().GetState(o.store) == cache.StateServing, Streams: o.buildCatalog()}
}

// fetchResponse has either a segment or some of its parts.
type fetchResponse struct {
	segment *segment.Segment
	parts   []*segment.Part
}

// serveFetch blocks until the head has reached msn, or that segment has parts after heldPartName.
func (o *originProcess) serveFetch(renditionName string, msn uint64, heldPartName string, reply func(*fetchResponse)) {
	if sendNow := reply; o.host.sendDuration > 0 {
		reply = func(response *fetchResponse) { o.runAfter(o.host.sendDuration, func() { sendNow(response) }) }
	}
	isReached := func() bool {
		held := o.store.Rendition(streamName, renditionName)
		return held != nil && held.Head().MSN >= msn
	}
	hasParts := func() bool { return len(o.listUnsentParts(renditionName, msn, heldPartName)) > 0 }
	o.waiters.waitUntil(o.process, blockingFetchTimeout, func() bool { return isReached() || hasParts() }, func() {
		if isReached() {
			reply(&fetchResponse{segment: findNewest(o.store.Rendition(streamName, renditionName), msn)})
		} else {
			reply(&fetchResponse{parts: o.listUnsentParts(renditionName, msn, heldPartName)})
		}
	})
}
