package loadtable

import (
	"encoding/binary"
	"encoding/json"
	"math"
	"slices"
	"strings"
	"time"
	"unique"

	"github.com/cespare/xxhash/v2"
)

// Release cf66230 exchanges every edge's record in watch topics. A cluster is upgraded from the edges upwards, so this file
// serves only parents of that release. Delete it, and flagNeedsAllRecords, when upgrades from it are no longer supported.

const (
	// legacyLoadTopic and legacyURLTopic go up. Followed by a slash and a zone, they come down, as does legacySummaryTopic.
	legacyLoadTopic, legacyURLTopic, legacySummaryTopic, legacySubscriptionTopic = "loads", "edges", "zones", "subscriptions"
	// A record is the ID (4 bytes), the version and the health bit (6), JoinRoom (3), SessionRoom (3), flags (2) and the
	// join limit (2). Both rooms have maxRoom added. The flags are IsSlow, and above it a field that is no longer used.
	legacyRecordSize, legacyMaxFlags = 20, 17
	// A URL record is the ID (4), the version (8), the zone's ID (2), the URL's length (2), Registration.Details (12),
	// the length of the zone's name (2), the URL and that name.
	legacyURLHeaderSize, legacyDetailsSize = 30, 12
	// A summary is the version (8), six totals (4 each), the default status (1) and the exceptions.
	legacySummaryHeaderSize = 33
)

// legacyState holds the highest version of everything that the parents have published.
type legacyState struct {
	members    map[EdgeID]member
	records    map[EdgeID]Record
	summaries  map[zoneKey]legacySummary
	receivedAt time.Time
	// convertedAt is receivedAt at the last conversion.
	convertedAt time.Time
}

type legacySummary struct {
	zoneFigures
	version    uint64
	receivedAt time.Time
}

// ReceiveLegacyTopic applies a topic of a watched node, and ignores those of other packages. It returns the first value of Child.ReceiveReport.
func (t *Table) ReceiveLegacyTopic(topic string, value json.RawMessage, now time.Time) (isUrgent bool) {
	name, zone, _ := strings.Cut(topic, "/")
	var message []byte
	if name != legacyLoadTopic && name != legacyURLTopic && name != legacySummaryTopic || json.Unmarshal(value, &message) != nil {
		return false
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	state := &t.legacy
	if state.receivedAt = now; state.members == nil {
		state.members, state.records, state.summaries = map[EdgeID]member{}, map[EdgeID]Record{}, map[zoneKey]legacySummary{}
	}
	switch name {
	case legacyLoadTopic:
		return state.mergeRecords(message)
	case legacySummaryTopic:
		return state.mergeSummary(computeZoneKey(zone), message, now)
	}
	state.mergeURLs(message)
	return false
}

func (s *legacyState) mergeRecords(message []byte) (hasChangedHealth bool) {
	for encoded := range slices.Chunk(message[:len(message)-len(message)%legacyRecordSize], legacyRecordSize) {
		record := decodeLegacyRecord(encoded)
		if stored := s.records[record.ID]; record.version > stored.version && len(s.records) < maxMemberCount {
			s.records[record.ID], hasChangedHealth = record, hasChangedHealth || record.IsHealthy != stored.IsHealthy
		}
	}
	return hasChangedHealth
}

func (s *legacyState) mergeURLs(message []byte) {
	for len(message) >= legacyURLHeaderSize {
		urlEnd := legacyURLHeaderSize + int(binary.BigEndian.Uint16(message[14:]))
		size := urlEnd + int(binary.BigEndian.Uint16(message[28:]))
		if size > len(message) {
			return
		}
		id, version := EdgeID(binary.BigEndian.Uint32(message)), binary.BigEndian.Uint64(message[4:])
		if id != 0 && version > s.members[id].version && len(s.members) < maxMemberCount {
			registration := Registration{Zone: string(message[urlEnd:size]), URL: string(message[legacyURLHeaderSize:urlEnd])}
			if details := message[16 : 16+legacyDetailsSize]; slices.Max(details) > 0 {
				registration.Details = string(details)
			}
			s.members[id] = member{id: id, version: version, registration: unique.Make(registration)}
		}
		message = message[size:]
	}
}

func (s *legacyState) mergeSummary(zone zoneKey, message []byte, now time.Time) (hasChangedHealth bool) {
	stored := s.summaries[zone]
	if len(message) < legacySummaryHeaderSize || len(s.summaries) >= maxZoneCount {
		return false
	}
	// A restarted parent lacks the versions of edges that are gone, so a lower version replaces a stale one.
	version := binary.BigEndian.Uint64(message)
	if version == stored.version || version < stored.version && now.Sub(stored.receivedAt) <= SilenceTimeout {
		return false
	}
	summary := legacySummary{version: version, receivedAt: now, zoneFigures: zoneFigures{hasTotals: true}}
	totals := &summary.totals
	for index, number := range []*int{&totals.JoinRoom, &totals.SessionRoom, &totals.HealthyCount, &totals.OpenCount, new(int), &totals.SlowCount} {
		*number = int(int32(binary.BigEndian.Uint32(message[8+4*index:])))
	}
	summary.defaultStatus, summary.exceptions = status(message[legacySummaryHeaderSize-1]), (&reader{rest: message[legacySummaryHeaderSize:]}).readExceptions()
	s.summaries[zone] = summary
	return totals.HealthyCount != stored.totals.HealthyCount
}

// convert replaces inherited if a topic has arrived since the last call. Only the zones that have edges below get records.
func (s *legacyState) convert(inherited *inheritedState, known map[zoneKey]*zoneState, now time.Time) {
	if s.receivedAt.Equal(s.convertedAt) {
		return
	}
	s.convertedAt, inherited.receivedAt, inherited.needsAllRecords = s.receivedAt, s.receivedAt, true
	inherited.zones = make(map[zoneKey]zoneFigures, len(s.summaries))
	for key, summary := range s.summaries {
		summary.isLive = now.Sub(summary.receivedAt) <= liveTimeout
		inherited.zones[key] = summary.zoneFigures
	}
	var buckets [bucketCount][]member
	for id, converted := range s.members {
		key := converted.getZone()
		figures := inherited.zones[key]
		converted.version, converted.isHealthy = 0, figures.getStatus(id)&statusHealthy != 0
		if record, exists := s.records[id]; exists && known[key] != nil && len(known[key].belowRecords) > 0 {
			record.version, converted.isHealthy = 0, record.IsHealthy
			if record.IsHealthy { // The parent never ends the deficit of a record.
				figures.records = append(figures.records, record)
				inherited.zones[key] = figures
			}
		}
		buckets[id%bucketCount] = append(buckets[id%bucketCount], converted)
	}
	for index, members := range buckets {
		inherited.members[index] = inherited.members[index].replace(keepNewestMembers(members))
	}
}

// BuildLegacyTopics returns the topics for the watched nodes, which describe the edges below this node.
func (t *Table) BuildLegacyTopics() map[string]json.RawMessage {
	t.mu.Lock()
	defer t.mu.Unlock()
	var records, urls []byte
	subscriptions := []string{}
	for below := range t.below.iterate() {
		registration := below.registration.Value()
		if topic := legacyLoadTopic + "/" + registration.Zone; !slices.Contains(subscriptions, topic) {
			subscriptions = append(subscriptions, topic)
		}
		if record, exists := findRecord(t.view.getZone(below.getZone()).belowRecords, below.id); exists {
			record.version = max(record.version, below.version)
			records = appendLegacyRecord(records, record)
		}
		urls = appendLegacyURL(urls, below.id, t.legacy.chooseURLVersion(below), registration)
	}
	slices.Sort(subscriptions)
	topics := map[string]json.RawMessage{}
	for name, value := range map[string]any{legacyLoadTopic: records, legacyURLTopic: urls, legacySubscriptionTopic: subscriptions} {
		topics[name], _ = json.Marshal(value) // Bytes and strings always encode.
	}
	return topics
}

// chooseURLVersion keeps the published version of an unchanged registration, because a new one makes the parent send the whole zone again.
func (s *legacyState) chooseURLVersion(reported member) uint64 {
	if published := s.members[reported.id]; published.registration == reported.registration {
		return published.version
	}
	return reported.version
}

func appendLegacyURL(message []byte, id EdgeID, version uint64, registration Registration) []byte {
	var details [legacyDetailsSize]byte
	copy(details[:], registration.Details)
	message = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(message, uint32(id)), version)
	message = binary.BigEndian.AppendUint16(message, uint16(xxhash.Sum64String(registration.Zone)))
	message = append(binary.BigEndian.AppendUint16(message, uint16(len(registration.URL))), details[:]...)
	return append(append(binary.BigEndian.AppendUint16(message, uint16(len(registration.Zone))), registration.URL...), registration.Zone...)
}

func appendLegacyRecord(message []byte, r Record) []byte {
	encodeRoom := func(room int) uint64 { return uint64(min(max(room, -maxRoom), maxRoom) + maxRoom) }
	state := r.version<<1 | uint64(r.getStatus().countFlag(statusHealthy))
	message = binary.BigEndian.AppendUint64(message, uint64(r.ID)<<32|state>>16)
	message = binary.BigEndian.AppendUint64(message, state<<48|encodeRoom(r.JoinRoom)<<24|encodeRoom(r.SessionRoom))
	joinLimit := min(r.GetJoinLimit(), math.MaxUint16)
	flags := r.getStatus().countFlag(statusSlow)
	return binary.BigEndian.AppendUint32(message, uint32(flags<<16|joinLimit))
}

func decodeLegacyRecord(encoded []byte) Record {
	decodeRoom := func(bits uint64) int { return int(bits&(1<<24-1)) - maxRoom }
	head, tail := binary.BigEndian.Uint64(encoded), binary.BigEndian.Uint64(encoded[8:])
	state, joinRoom := head<<32>>16|tail>>48, decodeRoom(tail>>24)
	flags, joinLimit := int(binary.BigEndian.Uint16(encoded[16:])), int(binary.BigEndian.Uint16(encoded[18:]))
	if flags > legacyMaxFlags {
		flags = 0
	}
	return Record{ID: EdgeID(head >> 32), version: state >> 1, Load: Load{
		Viewers: max(joinLimit-joinRoom, 0), JoinRoom: joinRoom, SessionRoom: decodeRoom(tail),
		IsHealthy: state&1 != 0, IsSlow: flags&1 != 0,
	}}
}
