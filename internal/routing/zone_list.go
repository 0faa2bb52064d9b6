package routing

import (
	"encoding/binary"
	"time"
)

// A parent sends nothing about a zone that its cluster file lacks. Silence alone may also mean that the origins are down,
// and the last figures must then stay. Each parent therefore lists its zones.

// BuildZoneList returns the message for the children: the ID of each zone (2 bytes), and one byte that changes every second,
// so that the message is sent again.
func (t *Table) BuildZoneList(now time.Time) (message []byte) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, z := range t.network.zones {
		message = binary.BigEndian.AppendUint16(message, uint16(z.edges[0].ZoneID))
	}
	return append(message, byte(now.Unix()))
}

// MergeZoneList applies a parent's BuildZoneList. It declares the edges of an omitted zone down unless their reports
// still arrive by another path, and reports whether there were any.
func (t *Table) MergeZoneList(message []byte, now time.Time) (hasChangedHealth bool) {
	if len(message)%2 == 0 {
		return false
	}
	isListed := map[ZoneID]bool{}
	for ; len(message) > 1; message = message[2:] {
		isListed[ZoneID(binary.BigEndian.Uint16(message))] = true
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, z := range t.network.zones {
		if isListed[z.edges[0].ZoneID] {
			continue
		}
		entry := &t.zones[z.index]
		if entry.edges != nil && t.expireOmittedEdges(z, now) {
			hasChangedHealth = true
		}
		stale := t.refreshSummary(z, now).summary
		if stale != nil && now.Sub(entry.summarizedAt) > silenceTimeout+ExchangeInterval && (stale.defaultStatus != 0 || len(stale.exceptions) > 0) {
			entry.mergeSummary(&summary{version: stale.version + 1}, now) // The higher version passes it on to this node's children.
			hasChangedHealth = true
		}
	}
	return hasChangedHealth
}
