package upstream

import (
	"cmp"
	"time"
)

// A recovering origin announces the older records that it has yet to copy, and holds their fetches. Its live edge is timely,
// so a relay keeps it as its parent, and gets those records from the other origin.
const (
	// recoveryTimeout is how long an origin may send nothing of an older record. It forwards no miss, so it needs only a round trip.
	recoveryTimeout = time.Second
	// recoveryRetention is how long the relay then prefers another origin for older records.
	recoveryRetention = 10 * time.Second
)

// awaitsRecovery reports whether running is backfill that an origin does not answer, while another announces its next record.
func (u *Upstream) awaitsRecovery(running *fetch, now time.Time) bool {
	return u.settings.Depth == 1 && running.purpose == purposeBackfill && !running.isReceiving.Load() && !u.decision.IsBacklogged &&
		running.getIdleTime(now) > recoveryTimeout+u.decision.OverloadMargin && u.links[running.parent] != nil &&
		u.findOtherOrigin(running.parent, running.rendition, running.MSN+running.storedCount.Load()) != ""
}

// avoidRecoveringOrigin returns source, which may be empty, or another origin that announces msn if source is recovering.
func (u *Upstream) avoidRecoveringOrigin(source string, followed *rendition, msn uint64) string {
	if source == "" || !u.links[source].isRecovering() {
		return source
	}
	return cmp.Or(u.findOtherOrigin(source, followed, msn), source)
}

func (u *Upstream) findOtherOrigin(source string, followed *rendition, msn uint64) string {
	for _, name := range u.decision.Healthy {
		if announced, ok := u.getRange(name, followed); ok && name != source && !u.links[name].isRecovering() && announced.First <= msn && msn <= announced.Last {
			return name
		}
	}
	return ""
}

func (l *link) isRecovering() bool { return time.Since(l.recoveringAt) < recoveryRetention }
