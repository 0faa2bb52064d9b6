package routing

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"
	"sort"
)

const (
	// A record on the wire is the edge's ID (4 bytes), the version and the health bit (6), JoinRoom (3), SessionRoom (3),
	// flags (2) and the join limit (2). Both rooms have maxRoom added.
	recordSize, maxRoom = 20, 1<<23 - 1
	// The flags are IsSlow in bit 0, and above it BusyRange in sixteenths of the join limit. Edges of the previous
	// release have a count of joins there, so the values stay small, and those above maxFlags are ignored.
	maxFlags = 17
	// maxExceptionCount bounds a summary, whatever the size of its zone.
	maxExceptionCount = 128
)

// Load is an edge's report of itself.
type Load struct {
	Viewers int
	// JoinRoom is the join limit minus Viewers. It is negative while the edge uses its reserve.
	JoinRoom int
	// SessionRoom is the number of further sessions from other edges that fit, the reserve included.
	SessionRoom int
	// IsHealthy is true if the edge serves playlists and is not draining.
	IsHealthy bool
	// IsSlow is true if the edge is falling behind, was late recently, or makes new connections wait.
	IsSlow bool
	// BusyRange is the number of viewers at the top of the join limit who would be better served by an emptier edge.
	BusyRange int
}

func (l Load) getJoinLimit() int { return max(l.Viewers+l.JoinRoom, 1) }

// getUsableLoad leaves an edge that is not healthy no room. Its deficit stays, because those viewers need room elsewhere.
func (l Load) getUsableLoad() Load {
	if !l.IsHealthy {
		return Load{JoinRoom: min(l.JoinRoom, 0)}
	}
	return l
}

// record is one version of an edge's Load.
type record struct {
	// version is in milliseconds on the edge's own clock. It is compared only with versions of the same edge.
	version uint64
	load    Load
}

func (r record) appendTo(message []byte, id EdgeID) []byte {
	encodeRoom := func(room int) uint64 { return uint64(min(max(room, -maxRoom), maxRoom) + maxRoom) }
	state := r.version<<1 | uint64(r.load.getStatus().countIf(statusHealthy))
	message = binary.BigEndian.AppendUint64(message, uint64(id)<<32|state>>16)
	message = binary.BigEndian.AppendUint64(message, state<<48|encodeRoom(r.load.JoinRoom)<<24|encodeRoom(r.load.SessionRoom))
	joinLimit := min(r.load.getJoinLimit(), math.MaxUint16)
	flags := min((r.load.BusyRange+joinLimit/32)/max(joinLimit/16, 1), maxFlags>>1)<<1 | r.load.getStatus().countIf(statusSlow)
	return binary.BigEndian.AppendUint32(message, uint32(flags<<16|joinLimit))
}

func decodeRecord(encoded []byte) (EdgeID, record) {
	decodeRoom := func(bits uint64) int { return int(bits&(1<<24-1)) - maxRoom }
	head, tail := binary.BigEndian.Uint64(encoded), binary.BigEndian.Uint64(encoded[8:])
	state, joinRoom, joinLimit := head<<32>>16|tail>>48, decodeRoom(tail>>24), int(binary.BigEndian.Uint16(encoded[18:]))
	flags := int(binary.BigEndian.Uint16(encoded[16:]))
	if flags > maxFlags {
		flags = 0
	}
	return EdgeID(head >> 32), record{state >> 1, Load{max(joinLimit-joinRoom, 0), joinRoom, decodeRoom(tail), state&1 != 0, flags&1 != 0, joinLimit / 16 * (flags >> 1)}}
}

// edgeStatus is what other zones know of an edge's Load. The zero value is an edge that is down.
type edgeStatus uint8

const (
	statusHealthy edgeStatus = 1 << iota
	statusSessionRoom
	statusJoinRoom
	statusSlow
)

func (l Load) getStatus() edgeStatus {
	if !l.IsHealthy {
		return 0
	}
	return statusHealthy | statusSessionRoom.selectIf(l.SessionRoom > 0) | statusJoinRoom.selectIf(l.JoinRoom > 0) | statusSlow.selectIf(l.IsSlow)
}

// selectIf returns s if condition is true, and else 0.
func (s edgeStatus) selectIf(condition bool) edgeStatus {
	if condition {
		return s
	}
	return 0
}

// countIf returns 1 if s has flag, and else 0.
func (s edgeStatus) countIf(flag edgeStatus) int { return int(min(s&flag, 1)) }

// zoneTotals are sums over edges. The reserve belongs to the zone, so one edge's deficit cancels another's joinRoom.
// openCount is the number of edges with join room.
type zoneTotals struct{ joinRoom, sessionRoom, healthyCount, openCount, busyRange, slowCount int }

func (t *zoneTotals) addLoad(load Load) {
	t.joinRoom, t.sessionRoom, t.busyRange = t.joinRoom+load.JoinRoom, t.sessionRoom+max(load.SessionRoom, 0), t.busyRange+load.BusyRange
	t.healthyCount, t.openCount = t.healthyCount+load.getStatus().countIf(statusHealthy), t.openCount+load.getStatus().countIf(statusJoinRoom)
	t.slowCount += load.getStatus().countIf(statusSlow)
}

// summary is what other zones know of a zone. On the wire it is the version (8 bytes), the totals (4 each), the
// default status (1), and for each exception its ID (4) and status (1).
type summary struct {
	// version is the sum of the edges' versions, so it rises with every report, whichever node computes it.
	version uint64
	zoneTotals
	// defaultStatus applies to every edge that is not in exceptions, which are sorted by ID.
	defaultStatus edgeStatus
	exceptions    []exception
}

type exception struct {
	id     EdgeID
	status edgeStatus
}

// summarizeZone describes the edges of z, which have the given usable loads. If the exceptions to the most common status
// do not fit, it lists the edges that are down and those with the most room, and understates the others.
func summarizeZone(z *zone, loads []Load, version uint64) *summary {
	s, statusCounts := &summary{version: version}, make([]int, 2*statusSlow)
	for index, load := range loads {
		if !z.edges[index].IsDisabled {
			s.addLoad(load)
		}
		statusCounts[load.getStatus()]++
	}
	if commonCount := slices.Max(statusCounts); len(loads)-commonCount <= maxExceptionCount {
		s.defaultStatus = edgeStatus(slices.Index(statusCounts, commonCount))
	} else if statusCounts[0] <= maxExceptionCount/2 {
		s.defaultStatus = statusHealthy
	}
	var listed []*Edge
	for index, load := range loads {
		if load.getStatus() != s.defaultStatus {
			listed = append(listed, z.edges[index])
		}
	}
	slices.SortFunc(listed, func(a, b *Edge) int {
		first, second := loads[a.index], loads[b.index]
		return cmp.Or(first.getStatus().countIf(statusHealthy)-second.getStatus().countIf(statusHealthy), second.JoinRoom-first.JoinRoom)
	})
	for _, edge := range listed[:min(len(listed), maxExceptionCount)] {
		s.exceptions = append(s.exceptions, exception{edge.ID, loads[edge.index].getStatus()})
	}
	s.sortExceptions()
	return s
}

func (s *summary) sortExceptions() {
	slices.SortFunc(s.exceptions, func(a, b exception) int { return cmp.Compare(a.id, b.id) })
}

// getLoad returns a load in which each room is 1 if the edge has any.
func (s *summary) getLoad(id EdgeID) Load {
	status := s.defaultStatus
	if index, exists := sort.Find(len(s.exceptions), func(index int) int { return cmp.Compare(id, s.exceptions[index].id) }); exists {
		status = s.exceptions[index].status
	}
	return Load{JoinRoom: status.countIf(statusJoinRoom), SessionRoom: status.countIf(statusSessionRoom), IsHealthy: status&statusHealthy != 0, IsSlow: status&statusSlow != 0}
}

func (s *summary) encode() []byte {
	message := binary.BigEndian.AppendUint64(nil, s.version)
	for _, total := range []int{s.joinRoom, s.sessionRoom, s.healthyCount, s.openCount, s.busyRange, s.slowCount} {
		message = binary.BigEndian.AppendUint32(message, uint32(min(total, math.MaxInt32)))
	}
	message = append(message, byte(s.defaultStatus))
	for _, listed := range s.exceptions {
		message = append(binary.BigEndian.AppendUint32(message, uint32(listed.id)), byte(listed.status))
	}
	return message
}

// decodeSummary returns nil if message is too short.
func decodeSummary(message []byte) *summary {
	if len(message) < 33 {
		return nil
	}
	readTotal := func(offset int) int { return int(int32(binary.BigEndian.Uint32(message[offset:]))) }
	s := &summary{binary.BigEndian.Uint64(message), zoneTotals{readTotal(8), readTotal(12), readTotal(16), readTotal(20), readTotal(24), readTotal(28)}, edgeStatus(message[32]), nil}
	for message = message[33:]; len(message) >= 5; message = message[5:] {
		s.exceptions = append(s.exceptions, exception{EdgeID(binary.BigEndian.Uint32(message)), edgeStatus(message[4])})
	}
	return s
}
