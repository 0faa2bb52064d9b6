package routing

import "time"

// The viewers of a zone that is cut off move to other zones, and occupy their reserve. The room that they leave must
// stay free for them until the reports resume. The loss of both origins silences the reports too, but displaces
// nobody. An edge tells the two apart by whether it can reach edges of other zones directly.

const (
	// checkedZoneCount zones get a direct check of one edge while no report of another zone arrives.
	checkedZoneCount = 3
	// reconnectTimeout bounds the time from the end of a partition until the watches have reconnected.
	reconnectTimeout = 10 * time.Second
)

// Contact is an edge's evidence, besides the reports, that it is connected to the network.
type Contact struct {
	// HasLiveMedia is true if a stream arrives in real time. Its path from an origin would carry the reports.
	HasLiveMedia bool
	// IsUnreachable reports whether the last direct check of an edge has failed. It must not block.
	IsUnreachable func(Edge) bool
}

type isolation struct {
	// contactAt is the time of the last live media or report of another zone. zoneRoom and hadLiveMedia are from the
	// last contact at which the zone was not cut off.
	contactAt    time.Time
	zoneRoom     int
	hadLiveMedia bool
	// silentAt is the last update without contact, and unreachableAt the last of those at which every direct check had failed.
	silentAt, unreachableAt time.Time
	isCutOff                bool
}

func (i *isolation) update(s *snapshot, own Load, contact Contact, now time.Time) {
	foreignReportAt := s.foreignReportAt
	if contact.HasLiveMedia || len(s.zones) == 1 {
		foreignReportAt = now
	}
	hasNewContact := foreignReportAt.After(i.contactAt)
	if hasNewContact {
		i.contactAt = foreignReportAt
	} else if !i.contactAt.IsZero() && now.Sub(i.contactAt) > silenceTimeout {
		isUnreachable := true
		for offset := 1; offset < len(s.zones) && offset <= checkedZoneCount; offset++ {
			edges := s.zones[(s.self.zone.index+offset)%len(s.zones)].edges
			isUnreachable = contact.IsUnreachable(*edges[s.self.index%len(edges)]) && isUnreachable
		}
		if i.silentAt = now; isUnreachable {
			i.isCutOff, i.unreachableAt = true, now
		}
	}
	// The first reports after a partition may have been queued since its start.
	if now.Sub(i.silentAt) > 2*silenceTimeout || now.Sub(i.unreachableAt) > reconnectTimeout {
		i.isCutOff = false
	}
	if hasNewContact && !i.isCutOff {
		i.zoneRoom, i.hadLiveMedia = s.getZoneRoom(own), contact.HasLiveMedia
	}
}

// getZoneRoom returns the join room of this edge's zone, given its own load.
func (s *snapshot) getZoneRoom(own Load) int {
	return s.getOwnZone().JoinRoom + own.JoinRoom
}

// hasNetworkRoom reports whether the network has join room that no displaced viewer needs.
func (s *snapshot) hasNetworkRoom(own Load) bool {
	room := s.others.JoinRoom + own.JoinRoom
	if s.isolation.isCutOff {
		room -= max(s.getZoneRoom(own)-s.isolation.zoneRoom, 0)
	}
	return room > 0
}

// WasCutOff reports whether this edge lost its media and all contact with other zones, and has no current reports yet.
// An edge that it then finds down is probably healthy.
func (r *Router) WasCutOff() bool {
	s := r.current.Load()
	return s.isolation.isCutOff && s.isolation.hadLiveMedia
}
