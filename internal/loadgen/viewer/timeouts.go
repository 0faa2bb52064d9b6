package viewer

import (
	"cmp"
	"time"

	"github.com/segrelay/segrelay/internal/loadgen/httpclient"
)

const partProbeTimeout = 500 * time.Millisecond

// computeTimeouts returns the timeouts for a tolerated silence of idle.
func (v *viewer) computeTimeouts(idle time.Duration) httpclient.Timeouts {
	if v.profile.slow {
		return httpclient.Timeouts{Idle: 3 * idle, Total: time.Hour}
	}
	if v.getSourceCount() == 1 {
		idle *= 3
	}
	return httpclient.Timeouts{Idle: idle, Total: idle + 2*v.targetDuration}
}

// computePartTimeouts returns the segrelay player's timeouts for a blocking reload of t and for the probe that follows it.
func (v *viewer) computePartTimeouts(t *track) (reload, probe time.Duration) {
	networkDelay := min(4*v.client.GetRoundTripTime(), v.targetDuration)
	return holdBackCount*t.playlist.partTarget + networkDelay, partProbeTimeout + networkDelay
}

// computeReloadTimeout returns the silence after which t abandons a reload or a preload hint.
func (v *viewer) computeReloadTimeout(t *track) time.Duration {
	reload := cmp.Or(v.options.PlaylistTimeout, 2*v.targetDuration)
	probe := reload / 2
	if t.usesParts && t.playlist != nil && v.options.PlaylistTimeout == 0 {
		reload, probe = v.computePartTimeouts(t)
	}
	if t.mode == reloadProbing {
		return probe
	}
	return reload
}

// computeMediaTimeout returns the silence after which t abandons the request for listed.
func (v *viewer) computeMediaTimeout(t *track, listed *entry) time.Duration {
	timeout := v.targetDuration * 3 / 2
	if listed.isHint {
		return v.computeReloadTimeout(t)
	} else if listed.isPart {
		reload, probe := v.computePartTimeouts(t)
		timeout = reload + probe
	}
	return cmp.Or(v.options.SegmentTimeout, timeout)
}
