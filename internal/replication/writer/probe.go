package writer

import (
	"cmp"
	"slices"
	"time"

	"github.com/segrelay/segrelay/internal/replication"
	"github.com/segrelay/segrelay/internal/segment"
)

// A writer that was replaced as late although its encoder kept up has a slow link. It counts as behind, so that two slow
// publishers do not alternate, until a probe shows that the link carries the stream again. See journal/design/storage/lease.md.
const (
	// probeIntervalTimeouts leaves most of a shared link to the present writer.
	probeIntervalTimeouts = 3
	// maxProbingDuration ends the probes on a link that stays slow.
	maxProbingDuration = time.Minute
	// catchUpDuration lets the successor upload its backlog after a link that slowed both publishers has recovered.
	catchUpDuration = 10 * time.Second
)

type linkState struct {
	// lateEpoch is the last epoch in which this writer was replaced as late.
	lateEpoch     segment.Epoch
	slowLinkUntil time.Time
	// isSuccessorBehind is from the latest refusal. isLinkShared is true if a probe that began in that state failed.
	isSuccessorBehind, isLinkShared bool
}

// Probe is one request whose body an origin discards. The owner performs it, aborts it after Timeout, and calls FinishProbe.
type Probe struct {
	Origin string
	// Segments holds one of median size for each rendition.
	Segments []*segment.Segment
	Timeout  time.Duration

	wasSuccessorBehind bool
}

// detectSlowLink decides the cause of a replacement once. An encoder that recovers later was still the cause.
func (w *Writer) detectSlowLink(response *replication.ClaimResponse, now time.Time) {
	if w.isSuccessorBehind = response.IsWriterBehind; w.isGranted && response.LateEpoch == w.epoch && w.lateEpoch != w.epoch {
		if w.lateEpoch = w.epoch; !w.encoder.GetDeficit(now).IsBehind {
			w.slowLinkUntil, w.isLinkShared = now.Add(maxProbingDuration), false
		}
	}
}

// StartProbes returns the probes to start now.
func (w *Writer) StartProbes(now time.Time) (probes []Probe) {
	for _, origin := range w.origins {
		if w.IsActive() || !now.Before(w.slowLinkUntil) || !origin.isReachable || now.Before(origin.probeAt) {
			continue
		}
		probe := Probe{Origin: origin.name, wasSuccessorBehind: w.isSuccessorBehind}
		for name, rendition := range replication.IterateSorted(w.renditions) {
			if _, isAudioOrVideo := w.longestDurations[name]; isAudioOrVideo {
				bySize := slices.SortedStableFunc(slices.Values(rendition.segments), func(a, b *segment.Segment) int { return cmp.Compare(a.FrameSize(), b.FrameSize()) })
				median := bySize[len(bySize)/2]
				probe.Segments, probe.Timeout = append(probe.Segments, median), max(probe.Timeout, median.Duration)
			}
		}
		if probe.Timeout > 0 {
			origin.awaitsProbe = true
			probes, origin.probeAt = append(probes, probe), now.Add(probeIntervalTimeouts*probe.Timeout)
		}
	}
	return probes
}

// FinishProbe applies the result of probe.
func (w *Writer) FinishProbe(probe Probe, hasSucceeded bool, now time.Time) {
	hasSlowOrigin := false
	for _, origin := range w.origins {
		if origin.name == probe.Origin {
			origin.awaitsProbe = !hasSucceeded
		}
		hasSlowOrigin = hasSlowOrigin || origin.awaitsProbe || !origin.isReachable && origin.incarnation != ""
	}
	switch {
	case !hasSucceeded:
		w.isLinkShared = w.isLinkShared || probe.wasSuccessorBehind
	case hasSlowOrigin:
		// The probed origin may be on this side of the slow link, across which requests to the other time out.
	case w.isLinkShared:
		w.slowLinkUntil = now.Add(min(w.slowLinkUntil.Sub(now), catchUpDuration))
	default:
		w.slowLinkUntil = now
	}
}
