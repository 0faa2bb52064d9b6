package loadtable

import (
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"
)

const (
	// A node's edges share digestByteRate for the sections of their digests, each within these bounds, in bytes a second.
	digestByteRate, minEdgeByteRate, maxEdgeByteRate = 84_000, 1200, 7000
	// sampleInterval is how long a child keeps the same sample of a large zone, and the same part of its exceptions.
	sampleInterval = time.Second
	// An edge gets ownZoneExceptionFactor times as many exceptions of its own zone as of another.
	ownZoneExceptionFactor = 4

	// If a quarter of a node's children, and at least minLateChildCount, have reported later than SilenceTimeout within
	// overloadRetention, they share a lack of CPU time. Removing and adding them on every node would add to it, so
	// overloadedTimeout then applies.
	minLateChildCount, overloadRetention, overloadedTimeout = 4, 10 * time.Second, 4 * SilenceTimeout
	// silenceMargin is subtracted from a timeout. Reports arrive just before an Update, so it would last one more interval.
	silenceMargin = ExchangeInterval / 2
)

var errEdgeReportsOthers = errors.New("an edge may report only itself")

// Child is the connection from a node of the tier below. The table's mutex guards its fields.
type Child struct {
	table  *Table
	isEdge bool
	// seed makes the samples of two children differ.
	seed uint64

	members    memberSet
	zones      map[zoneKey]zoneFigures
	isParent   bool
	reportedAt time.Time
	// lateAt is the time of the last report that came after SilenceTimeout, while this node was running.
	lateAt time.Time
	// Until isExpired, the table uses members. After that only the deficits in zones count.
	isExpired, isClosed bool

	subscription uint64
	// heldDigests describes the members that the child had when it subscribed. It is nil after the first digest.
	heldDigests *[bucketCount]uint64
	sentMembers memberSet
	sections    sectionWriter
	// byteCredit is the number of section bytes that an edge may still get, as of creditedAt.
	byteCredit int
	creditedAt time.Time
}

// AddChild starts a connection from the node called name.
func (t *Table) AddChild(name string, isEdge bool) *Child {
	t.mu.Lock()
	defer t.mu.Unlock()
	child := &Child{table: t, isEdge: isEdge, seed: xxhash.Sum64String(name), zones: map[zoneKey]zoneFigures{}, isExpired: true}
	t.children = append(t.children, child)
	return child
}

var emptyMembers memberSet

func (c *Child) getListedMembers() *memberSet {
	if c.isExpired {
		return &emptyMembers
	}
	return &c.members
}

// markChanges marks the buckets in which getListedMembers differs from previous, and reports whether there are any.
func (c *Child) markChanges(previous memberSet) (hasChanged bool) {
	for index, listed := range c.getListedMembers() {
		if listed != previous[index] {
			c.table.isDirty[index], hasChanged = true, true
		}
	}
	return hasChanged
}

// ReceiveReport applies a result of Parent.BuildReport. isUrgent is true if an Update, and the messages that follow it,
// should not wait for their interval. After an error the caller must close the connection.
func (c *Child) ReceiveReport(message []byte, now time.Time) (isUrgent bool, err error) {
	c.table.mu.Lock()
	defer c.table.mu.Unlock()
	if c.isClosed {
		return false, nil
	}
	r, members, previous := reader{rest: message}, c.members, *c.getListedMembers()
	flags, subscription := r.readByte(), r.readUvarint()
	if flags&flagStartsSubscription != 0 {
		c.subscription, c.heldDigests, isUrgent = subscription, new([bucketCount]uint64), true
		for index := range c.heldDigests {
			c.heldDigests[index] = binary.BigEndian.Uint64(r.readBytes(8))
		}
	}
	r.readMemberChanges(&members)
	if r.readSections(c.zones); r.err == nil && c.isEdge && (members.count() > 1 || c.countRecords() > 1 || len(c.zones) > 1) {
		r.err = errEdgeReportsOthers
	}
	if r.err != nil {
		clear(c.zones)
		return false, r.err
	}
	if c.table.firstReportAt.IsZero() {
		c.table.firstReportAt = now
	}
	if now.Sub(c.reportedAt) > SilenceTimeout-silenceMargin && c.reportedAt.After(c.table.resumedAt) && c.table.isRunning(now) {
		c.lateAt = now
	}
	c.members, c.isParent, c.reportedAt, c.isExpired = members, flags&flagIsParent != 0, now, false
	return c.markChanges(previous) || isUrgent, nil
}

func (c *Child) countRecords() (count int) {
	for _, figures := range c.zones {
		count += len(figures.records)
	}
	return count
}

// Close ends the connection. A relay's members stay until SilenceTimeout, in which its children find another path.
// If isCrash, an edge that has closed the connection to its parent is down at once, whatever its other path says.
func (c *Child) Close(isCrash bool, now time.Time) (isUrgent bool) {
	c.table.mu.Lock()
	defer c.table.mu.Unlock()
	previous := *c.getListedMembers()
	if c.isClosed = true; !c.isEdge {
		return false
	}
	if !c.isParent {
		c.isExpired = true
	} else if isCrash && now.Sub(c.reportedAt) <= SilenceTimeout/2 {
		for down := range previous.iterate() {
			for _, record := range c.zones[down.getZone()].records {
				down.version = max(down.version, record.version)
			}
			down.version, down.isHealthy = down.version+1, false
			c.members.put(down.id, down)
		}
		c.reportedAt = now.Add(ExchangeInterval) // The other path may have hung, and then expires first.
	}
	return c.markChanges(previous)
}

// expireChildren applies SilenceTimeout and DeficitTimeout. The caller holds t.mu.
func (t *Table) expireChildren(now time.Time) {
	timeout := t.chooseSilenceTimeout(now)
	t.subscriberCount = 0
	t.children = slices.DeleteFunc(t.children, func(c *Child) bool {
		if !c.isExpired && now.Sub(c.reportedAt) > timeout-silenceMargin {
			c.isExpired = true
			c.markChanges(c.members)
		}
		if c.isEdge && c.isParent && !c.isExpired {
			t.subscriberCount++
		}
		return c.isClosed && c.isExpired && now.Sub(c.reportedAt) > DeficitTimeout
	})
}

func (t *Table) chooseSilenceTimeout(now time.Time) time.Duration {
	lateCount, reportingCount := 0, 0
	for _, c := range t.children {
		if now.Sub(c.lateAt) < overloadRetention {
			lateCount++
		}
		if now.Sub(c.reportedAt) < overloadRetention {
			reportingCount++
		}
	}
	if lateCount >= max(minLateChildCount, reportingCount/4) {
		return overloadedTimeout
	}
	return SilenceTimeout
}

// addFigures adds the child's figures of one zone to zone.
func (c *Child) addFigures(zone *zoneState, figures zoneFigures, members *memberSet, now time.Time) {
	startLength := len(zone.belowRecords)
	switch {
	case !c.isExpired:
		zone.belowRecords = append(zone.belowRecords, figures.records...)
		zone.isLive = zone.isLive || now.Sub(c.reportedAt) <= liveTimeout
	case now.Sub(c.reportedAt) <= DeficitTimeout:
		for _, record := range figures.records {
			if record.JoinRoom < 0 && !members.find(record.ID).isHealthy {
				zone.belowRecords = append(zone.belowRecords, Record{record.ID, record.getDeficit(), record.version})
			}
		}
	}
	switch {
	case !c.isParent && !c.table.IsOrigin:
	case c.isEdge:
		zone.ownedTotals.add(sumRecords(reconcileRecords(slices.Clone(zone.belowRecords[startLength:]), zone.key, members), members), 1)
	case !c.isExpired && !c.isClosed:
		zone.ownedTotals.add(figures.totals, 1)
	}
}

func (c *Child) isSubscribed() bool { return c.isParent && !c.isExpired && c.table.view != nil }

// HasUrgentMessage reports whether the next digest should not wait for its interval.
func (c *Child) HasUrgentMessage() bool {
	c.table.mu.Lock()
	defer c.table.mu.Unlock()
	return c.isSubscribed() && (c.heldDigests != nil || c.sentMembers != c.table.view.members)
}

// BuildDigest returns the next message for the child, or nil if it needs none.
func (c *Child) BuildDigest(now time.Time) []byte {
	t := c.table
	t.mu.Lock()
	defer t.mu.Unlock()
	if !c.isSubscribed() || c.knowsMoreThanTable(now) {
		return nil
	}
	var flags byte
	if t.needsAllRecords() {
		flags |= flagNeedsAllRecords
	}
	message := binary.AppendUvarint(append(make([]byte, 0, 512), flags), c.subscription)
	byteLimit, exceptionLimit, sampleSize := unlimitedBytes, maxExceptionCount, MaxSampleSize
	if c.isEdge {
		byteRate := min(max(digestByteRate/max(t.subscriberCount, 1), minEdgeByteRate), maxEdgeByteRate)
		elapsed := min(now.Sub(c.creditedAt), ExchangeInterval)
		c.byteCredit, c.creditedAt = min(c.byteCredit+int(elapsed.Seconds()*float64(byteRate)), byteRate/2), now
		byteLimit, exceptionLimit, sampleSize = c.byteCredit, t.view.computeExceptionLimit(byteRate), minSampleSize
	}
	if c.heldDigests != nil {
		message[0] |= flagStartsSubscription
		message, byteLimit = c.startSubscription(message), unlimitedBytes
	}
	message = appendMemberChanges(message, &c.sentMembers, &t.view.members)
	c.sentMembers = t.view.members
	startLength := len(message)
	message = c.sections.appendChanges(message, c.listSections(exceptionLimit, sampleSize, now), byteLimit)
	if byteLimit != unlimitedBytes {
		c.byteCredit -= len(message) - startLength
	}
	return message
}

// knowsMoreThanTable is true if this node has just started, and would replace the child's members with the few that it has heard of.
func (c *Child) knowsMoreThanTable(now time.Time) bool {
	isStarting := c.table.inherited.receivedAt.IsZero() && now.Sub(c.table.firstReportAt) < SilenceTimeout
	return isStarting && c.heldDigests != nil && *c.heldDigests != [bucketCount]uint64{}
}

// startSubscription takes the buckets that the child already has as sent, and appends the operations that clear the others.
func (c *Child) startSubscription(message []byte) []byte {
	c.sentMembers, c.sections = c.table.view.members, sectionWriter{}
	for index, heldDigest := range c.heldDigests {
		if heldDigest != c.sentMembers[index].getDigest() {
			message, c.sentMembers[index] = appendOperation(message, operationClear, EdgeID(index)), nil
		}
	}
	c.heldDigests = nil
	return message
}

// computeExceptionLimit divides an edge's byteRate among the zones that have exceptions. Few of them change in every interval.
func (v *View) computeExceptionLimit(byteRate int) int {
	zoneCount := 0
	for _, zone := range v.zones {
		zoneCount += min(len(zone.exceptions), 1)
	}
	intervalBytes := int(float64(byteRate) * ExchangeInterval.Seconds())
	return max(intervalBytes/exceptionSize/max(zoneCount, 1), minExceptionCount)
}

func (c *Child) listSections(exceptionLimit, sampleSize int, now time.Time) []section {
	zones, offset := c.table.view.zones, computeSampleOffset(c.seed, now)
	sections := make([]section, 0, 2*len(zones)+len(c.zones))
	for key, zone := range zones {
		limit := exceptionLimit
		if _, isBelow := c.zones[key]; isBelow {
			limit *= ownZoneExceptionFactor
			sections = append(sections, section{sectionKey{sectionRecords, key}, encodeRecords(zone.selectSample(sampleSize, offset), false)})
		}
		exceptions, omitted := truncateExceptions(zone.exceptions, limit, offset)
		sections = append(sections,
			section{sectionKey{sectionTotals, key}, encodeTotals(zone.totals, zone.isLive)},
			section{sectionKey{sectionExceptions, key}, encodeExceptions(zone.defaultStatus, exceptions, omitted)})
	}
	return sections
}

// computeSampleOffset returns a pseudorandom number that changes every sampleInterval, at a time that depends on seed.
func computeSampleOffset(seed uint64, now time.Time) uint64 {
	period := (uint64(now.UnixNano()) + seed>>1) / uint64(sampleInterval)
	return xxhash.Sum64(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, seed), period))
}
