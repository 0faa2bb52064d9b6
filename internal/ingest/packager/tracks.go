package packager

import (
	"cmp"
	"fmt"
	"slices"
	"time"
)

const (
	// maxProbeBytes bounds the samples that a source holds until their tracks have joined.
	maxProbeBytes = 128 << 20
	// declaredTrackTimeout is how long after its first sample a source waits for a declared track that has no frame.
	declaredTrackTimeout = 3 * time.Second
)

// compareTracks orders video before audio, and then by ID.
func compareTracks(a, b *track) int {
	return cmp.Or(convertToBit(b.isVideo())-convertToBit(a.isVideo()), cmp.Compare(a.ID, b.ID))
}

// ensureTrack returns the track that declared describes, or nil if there are too many. A new track replaces the first
// removed one of its kind.
func (s *Source) ensureTrack(declared Track) *track {
	created := &track{Track: declared}
	index, isFound := slices.BinarySearchFunc(s.tracks, created, compareTracks)
	removedIndex := slices.IndexFunc(s.tracks, func(owner *track) bool { return owner.isRemoved && owner.isVideo() == created.isVideo() })
	switch {
	case isFound:
		s.tracks[index].Track, s.tracks[index].isRemoved = declared, false
		return s.tracks[index]
	case removedIndex >= 0:
		replaced := s.tracks[removedIndex]
		replaced.Track, replaced.isRemoved, replaced.parser.hasKeyframe = declared, false, false
		slices.SortFunc(s.tracks, compareTracks)
		return replaced
	case len(s.tracks) == MaxTrackCount:
		return nil
	}
	s.tracks, s.measuredAt = slices.Insert(s.tracks, index, created), time.Time{}
	return created
}

// SetTracks implements Sink.SetTracks. New tracks replace, in order, the removed ones of their kind.
func (s *Source) SetTracks(declared []Track, now time.Time) {
	var added []*track
	for _, owner := range s.tracks {
		owner.isRemoved = true
	}
	for _, next := range declared {
		if index, isFound := slices.BinarySearchFunc(s.tracks, &track{Track: next}, compareTracks); isFound {
			s.tracks[index].isRemoved = false
		} else {
			added = append(added, &track{Track: next})
		}
	}
	slices.SortFunc(added, compareTracks)
	for _, next := range added {
		s.ensureTrack(next.Track)
	}
	for _, owner := range s.tracks {
		if owner.isRemoved {
			s.discardProbe(owner, reasonProbeChanged, now)
		}
	}
	s.tracks = slices.DeleteFunc(s.tracks, func(owner *track) bool { return owner.isRemoved && !owner.isJoined && !owner.hasJumped() })
}

// isSending reports whether owner delivers usable frames, as far as the other tracks show.
func (s *Source) isSending(owner *track, now time.Time) bool {
	hasStopped := now.Sub(owner.newestAt) > maxForwardStep && (!owner.hasFrame || (s.newestDTS-owner.newestDTS).Abs() > maxForwardStep)
	return !hasStopped && !owner.isRemoved && !owner.lacksKeyframes()
}

// excludeStall restarts the timeout of isSending if the whole connection was silent until now, as between two fragments.
// It applies to the probing tracks that had kept up with the others.
func (s *Source) excludeStall(now time.Time) {
	if now.Sub(s.newestAt) < pauseTimeout {
		return
	}
	for _, owner := range s.tracks {
		if !owner.isJoined && owner.hasFrame && (s.newestDTS-owner.newestDTS).Abs() < pauseTimeout {
			owner.newestAt = now
		}
	}
}

// listMeasuredTracks returns the tracks with which s can become active. The first has video if any has.
func (s *Source) listMeasuredTracks() []*track {
	return slices.DeleteFunc(slices.Clone(s.tracks), func(candidate *track) bool { return !candidate.isMeasured() })
}

func (s *Source) countProbeBytes() (byteCount int) {
	for _, current := range s.tracks {
		byteCount += current.probeBytes
	}
	return byteCount
}

// mayExtendProbe reports whether s has the memory to probe for longer than its tracks need.
func (s *Source) mayExtendProbe() bool { return s.countProbeBytes() < maxProbeBytes/2 }

// awaitsDeclaredTrack reports whether the layout of s should wait for the first frame of a declared track.
func (s *Source) awaitsDeclaredTrack(now time.Time) bool {
	return now.Sub(s.firstSampleAt) < declaredTrackTimeout && s.mayExtendProbe() && slices.ContainsFunc(s.tracks, func(candidate *track) bool {
		return candidate.newestAt.IsZero() && !candidate.isRemoved && !s.isRejected(candidate, now)
	})
}

// isProbeComplete reports whether some track is measured, and every track that sends.
func (s *Source) isProbeComplete(now time.Time) bool {
	isAwaited := func(candidate *track) bool { return !candidate.isMeasured() && s.isSending(candidate, now) }
	return slices.ContainsFunc(s.tracks, (*track).isMeasured) && !slices.ContainsFunc(s.tracks, isAwaited)
}

// probeSample adds next to the probe of owner. It then activates s, or lets owner join it, if enough is measured.
func (s *Source) probeSample(owner *track, next sample, now time.Time) {
	owner.appendToProbe(next)
	switch {
	case s.countProbeBytes() > maxProbeBytes:
		s.fail(fmt.Errorf("more than %d bytes arrived before every track had its second keyframe", maxProbeBytes))
	case s.isActive:
		s.joinTrack(owner, now)
	case owner.isMeasured() && s.isProbeComplete(now) && !s.awaitsDeclaredTrack(now):
		if s.measuredAt.IsZero() {
			s.measuredAt = now
		}
		s.packager.admitSource(s, false, now)
	}
}

// createRenditions decides the layout of s from its measured tracks, and joins them. The caller routes their probes.
func (s *Source) createRenditions(owner *run, now time.Time) error {
	lead := s.listMeasuredTracks()[0]
	if s.hasVideo, s.multiplexed = lead.isVideo(), nil; s.hasVideo {
		s.multiplexed = s.applyAudioLayout(lead, now)
	}
	measured := s.listMeasuredTracks()
	for _, current := range s.tracks {
		current.renditionName, current.pause = "", pause{}
	}
	for _, current := range measured {
		current.alignProbe(lead.probe[0].dts, lead.newestDTS)
		current.prepareJoin(owner.partDuration)
	}
	var created []*rendition
	for _, main := range measured {
		if main != s.multiplexed {
			main.renditionName = s.chooseRenditionName(main)
			created = append(created, newRendition(main.renditionName, s, owner, main, s.multiplexed))
		}
	}
	if err := owner.addRenditions(created, true); err != nil {
		return err
	}
	for _, current := range measured {
		current.isJoined = true
	}
	s.renditions, s.isActive = created, true
	return nil
}

// joinTrack adds late, which has a probe, to the active source without interrupting the other tracks.
func (s *Source) joinTrack(late *track, now time.Time) {
	current, clock := s.packager.run, s.getClock()
	switch {
	case late.isVideo() && !s.hasVideo:
		s.deactivate(now) // The source gets the layout that it would have had from the start. Its audio continues in a probe.
		return
	case !late.isMeasured():
		return
	}
	late.alignProbe(clock, clock)
	late.prepareJoin(current.partDuration)
	name, audio := s.chooseRenditionName(late), s.multiplexed
	if !late.isVideo() {
		audio = nil
	}
	added := newRendition(name, s, current, late, audio)
	added.audioCursor = late.probe[0].dts + s.offset
	if err := current.addRenditions([]*rendition{added}, false); err != nil {
		s.discardProbe(late, reasonUnusable, now)
		s.rejectTrack(late.String(), err.Error(), now)
		return
	}
	s.renditions, late.renditionName = append(s.renditions, added), name
	s.packager.describeRun()
	late.isJoined = true
	for _, next := range late.takeProbe() {
		s.routeSample(late, next, now)
	}
}
