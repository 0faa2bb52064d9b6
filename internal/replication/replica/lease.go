package replica

import (
	"slices"
	"strings"
	"time"

	"github.com/segrelay/segrelay/internal/playlist"
	"github.com/segrelay/segrelay/internal/replication/lease"
	"github.com/segrelay/segrelay/internal/segment"
)

// renewLease passes a stored record to the lease if it is the present writer's. The segment that a writer closes for its
// predecessor is cut short, and says nothing about its own encoder.
func (s *replicaStream) renewLease(added *segment.Segment, isPeerOverdue bool, now time.Time) {
	if added.Epoch != s.progress.Epoch || added.GetMediaEpoch() != added.Epoch {
		return
	}
	s.observeRunningWriter(isPeerOverdue, now)
	renewal := lease.Segment{Rendition: added.Rendition, Number: added.MSN, IsFiller: added.IsFiller, IsEnd: added.Kind == segment.KindEnd, TargetDuration: time.Duration(added.TargetDuration) * time.Second}
	if added.Kind == segment.KindMedia && !added.IsFiller {
		renewal.Duration = added.Duration
	}
	required := listAudioVideoRenditions(added.Multivariant)
	for _, renewed := range []*lease.Lease{&s.lease, &s.receivedLease} {
		renewed.AdoptTargetDuration(renewal, added.DiscontinuitySequence)
		renewed.Renew(renewal, required, now)
	}
	if added.PartTarget > 0 { // The segment's upload carries its last part.
		s.lease.ObservePart(added.PartTarget, now)
	}
}

// transferLease starts the lease of the epoch that has replaced previous.
func (s *replicaStream) transferLease(previous segment.Epoch, isPeerOverdue bool, now time.Time) {
	s.wasSoleOrigin = s.isSoleOrigin && !s.lacksParts && !s.liveAt.IsZero() || s.wasSoleOrigin && !s.lease.HasBegun()
	s.lateEpoch, s.isSoleOrigin, s.lacksParts, s.unconsentedAt, s.writerEncoder = segment.Epoch{}, false, false, time.Time{}, lease.Condition{}
	if s.isWriterLate(now) || !s.lease.IsSilent(now) && s.lease.IsPartOverdue(now) {
		s.lateEpoch = previous
	}
	s.link = writerLink{heardAt: now, slowAt: s.link.slowAt}
	if isPeerOverdue && s.lease.HasBegun() && s.lease.GetRemaining(lease.Deficit{}, now) > 0 && !s.lease.IsPartOverdue(now) && previous.GetPublisherID() != s.progress.Epoch.GetPublisherID() {
		s.link.slowAt = now // The peer has not received what this origin has.
	}
	s.pendingGrantCount, s.skip = 0, skip{}
	s.lease.Transfer(now)
	s.receivedLease.Transfer(now)
}

// restartLease calls lease.Lease.Restart on both leases.
func (s *replicaStream) restartLease(unobservedSince, now time.Time) {
	s.lease.Restart(unobservedSince, now)
	s.receivedLease.Restart(unobservedSince, now)
}

// isWriterLate reports whether the writer delivers, but does not keep up.
func (s *replicaStream) isWriterLate(now time.Time) bool {
	return !s.lease.IsSilent(now) && s.lease.GetCondition(now).IsBehind()
}

// listAudioVideoRenditions leaves out subtitles, I-frames and images, which encoders may send late or in batches.
func listAudioVideoRenditions(multivariant *segment.Multivariant) (names []string) {
	if multivariant == nil {
		return nil
	}
	for _, entry := range multivariant.Entries {
		attributes := strings.Split(entry.Attributes, ",")
		if entry.Rendition != "" && (entry.Tag == playlist.TagStreamInf || slices.Contains(attributes, "TYPE=AUDIO") || slices.Contains(attributes, "TYPE=VIDEO")) {
			names = append(names, entry.Rendition)
		}
	}
	return names
}

// ListLateStreams returns the condition of each stream whose writer delivers, but does not keep up.
func (r *Replica) ListLateStreams(now time.Time) map[string]lease.Condition {
	conditions := map[string]lease.Condition{}
	for name, stream := range r.streams {
		if stream.isWriterLate(now) {
			conditions[name] = stream.lease.GetCondition(now)
		}
	}
	return conditions
}
