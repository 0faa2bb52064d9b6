package loadtable

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"
)

// reportedParentCount nodes get a node's reports: its parent and its fallback.
const reportedParentCount = 2

// Parent is the connection to a node of the tier above. The table's mutex guards its fields.
type Parent struct {
	table *Table
	name  string
	// isLegacy is true for a node of the release that exchanges the topics of legacy.go instead of messages.
	isLegacy bool

	// subscription numbers the times at which the node has become the source. A digest of an earlier one changes other members.
	subscription        uint64
	isSubscriptionFresh bool
	sentMembers         memberSet
	sections            sectionWriter
}

// AddParent starts a connection to the node called name.
func (t *Table) AddParent(name string, isLegacy bool) *Parent {
	t.mu.Lock()
	defer t.mu.Unlock()
	parent := &Parent{table: t, name: name, isLegacy: isLegacy}
	t.parents = append(t.parents, parent)
	t.chooseSource()
	return parent
}

// Close ends the connection. The table keeps what it has received.
func (p *Parent) Close() {
	p.table.mu.Lock()
	defer p.table.mu.Unlock()
	p.table.parents = slices.DeleteFunc(p.table.parents, func(other *Parent) bool { return other == p })
	p.table.chooseSource()
}

// SetParents names the healthy watched nodes, the present parent first. It ignores an empty list.
func (t *Table) SetParents(names []string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if len(names) > 0 {
		t.parentNames = slices.Clone(names[:min(len(names), reportedParentCount)])
		t.chooseSource()
	}
}

// chooseSource subscribes on the newest connection to the present parent. The caller holds t.mu.
func (t *Table) chooseSource() {
	previous := t.source
	t.source = nil
	for _, parent := range t.parents {
		if slices.Index(t.parentNames, parent.name) == 0 {
			t.source = parent
		}
	}
	if t.source != nil && t.source != previous {
		t.source.startSubscription()
		t.renewLocalMembers()
	}
}

func (p *Parent) startSubscription() { p.subscription, p.isSubscriptionFresh = p.subscription+1, true }

// HasLegacyParent reports whether a watched node needs the result of BuildLegacyTopics.
func (t *Table) HasLegacyParent() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.hasLegacyParent()
}

func (t *Table) hasLegacyParent() bool {
	return slices.ContainsFunc(t.parents, func(parent *Parent) bool { return parent.isLegacy })
}

func (t *Table) needsAllRecords() bool { return t.inherited.needsAllRecords || t.hasLegacyParent() }

func (p *Parent) getsReports() bool {
	return !p.isLegacy && p.table.view != nil && slices.Contains(p.table.parentNames, p.name)
}

// HasUrgentMessage reports whether the next report should not wait for its interval.
func (p *Parent) HasUrgentMessage() bool {
	p.table.mu.Lock()
	defer p.table.mu.Unlock()
	return p.getsReports() && (p == p.table.source && p.isSubscriptionFresh || p.sentMembers != p.table.below)
}

// BuildReport returns the next message for the parent, or nil if it needs none.
func (p *Parent) BuildReport(now time.Time) []byte {
	t := p.table
	t.mu.Lock()
	defer t.mu.Unlock()
	if !p.getsReports() {
		return nil
	}
	message := binary.AppendUvarint(append(make([]byte, 0, 64), 0), p.subscription)
	if p == t.source {
		message[0] |= flagIsParent
	}
	if p == t.source && p.isSubscriptionFresh {
		message[0], p.isSubscriptionFresh = message[0]|flagStartsSubscription, false
		for _, held := range t.inherited.members {
			message = binary.BigEndian.AppendUint64(message, held.getDigest())
		}
	}
	message = appendMemberChanges(message, &p.sentMembers, &t.below)
	p.sentMembers = t.below
	var sections []section
	for key, zone := range t.view.zones {
		records := zone.belowRecords
		if !t.needsAllRecords() {
			records = zone.selectReportedRecords(computeSampleOffset(xxhash.Sum64String(p.name), now))
		}
		if len(records) > 0 {
			sections = append(sections, section{sectionKey{sectionRecords, key}, encodeRecords(records, true)})
		}
		if zone.ownedTotals != (Totals{}) {
			sections = append(sections, section{sectionKey{sectionTotals, key}, encodeTotals(zone.ownedTotals, true)})
		}
	}
	return p.sections.appendChanges(message, sections, unlimitedBytes)
}

// ReceiveDigest applies a result of Child.BuildDigest. It returns the values of Child.ReceiveReport.
func (p *Parent) ReceiveDigest(message []byte, now time.Time) (isUrgent bool, err error) {
	t := p.table
	t.mu.Lock()
	defer t.mu.Unlock()
	r, inherited := reader{rest: message}, &t.inherited
	flags, subscription, members := r.readByte(), r.readUvarint(), inherited.members
	if p != t.source || subscription != p.subscription {
		return false, r.err
	}
	if r.readMemberChanges(&members); r.err != nil {
		return false, r.err
	}
	if isUrgent = flags&flagStartsSubscription != 0; isUrgent || inherited.zones == nil {
		inherited.zones = map[zoneKey]zoneFigures{}
	}
	r.readSections(inherited.zones)
	isUrgent = isUrgent || members != inherited.members
	inherited.members, inherited.needsAllRecords, inherited.receivedAt = members, flags&flagNeedsAllRecords != 0, now
	return isUrgent, r.err
}
