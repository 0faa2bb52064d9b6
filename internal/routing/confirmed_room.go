package routing

import "time"

// A viewer who has left a zone may occupy the reserve of another. Its room is therefore free for joins only once the reports
// could show that viewer. They can while this edge has contact: it receives reports of other zones, or else live media,
// whose path from an origin would carry them.

const (
	// contactTimeout is the time without contact after which the reports are out of date.
	contactTimeout = 2 * idleDigestPeriod * ExchangeInterval
	// resyncDuration follows a loss of contact, because the first reports may have been queued since its start.
	resyncDuration = reportDelay + loadingTimeout
)

// confirmedRoom tracks the joinRoom of this edge's zone that the other zones' reports account for.
type confirmedRoom struct {
	// contactAt is the time of the newest contact, and silentAt the last update at which that was older than contactTimeout.
	contactAt, silentAt time.Time
	// room is the zone's joinRoom at the last contact with current reports, and peakRoom its maximum since.
	room, peakRoom int
	// hadLiveMedia is true if that contact included live media.
	hadLiveMedia, isOutdated bool
}

func (c *confirmedRoom) update(contactAt time.Time, hasLiveMedia bool, zoneRoom int, now time.Time) {
	hasNewContact := contactAt.After(c.contactAt)
	if hasNewContact {
		c.contactAt = contactAt
	}
	if !c.contactAt.IsZero() && now.Sub(c.contactAt) > contactTimeout {
		c.isOutdated, c.silentAt = true, now
	} else if hasNewContact && now.Sub(c.silentAt) > resyncDuration {
		*c = confirmedRoom{contactAt: contactAt, room: zoneRoom, peakRoom: zoneRoom, hadLiveMedia: hasLiveMedia}
	}
	c.peakRoom = max(c.peakRoom, zoneRoom)
}

// countUnconfirmed returns the part of zoneRoom whose viewers may be in other zones without being in their reports.
func (c *confirmedRoom) countUnconfirmed(zoneRoom int) int {
	if !c.isOutdated {
		return 0
	}
	return max(c.peakRoom, zoneRoom) - c.room
}

// SetLiveMedia records whether a stream arrives at this edge in real time.
func (r *Router) SetLiveMedia(hasLiveMedia bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.hasLiveMedia = hasLiveMedia
}

// WasCutOff reports whether this edge lost both its media and the other zones' reports, and has no current reports yet.
// An edge that it then finds down is probably healthy.
func (r *Router) WasCutOff() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.confirmed.isOutdated && r.confirmed.hadLiveMedia
}

// hasNetworkRoom reports whether the network has join room that no displaced viewer needs. The caller holds r.mu.
func (r *Router) hasNetworkRoom() bool {
	return r.joinRoom > r.confirmed.countUnconfirmed(r.self.zone.joinRoom)
}
