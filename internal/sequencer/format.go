package sequencer

// ListRenditionsWithoutMap returns the audio and video renditions whose newest queued segment has no initialization section.
func (s *Sequencer) ListRenditionsWithoutMap() (names []string) {
	for _, current := range s.listQueuedTracks() {
		lacksMap := false
		for _, queued := range current.queue {
			if !queued.IsAbsent && queued.Part == 0 {
				lacksMap = queued.Init == nil
			}
		}
		if lacksMap && current.mediaType.isAudioOrVideo() {
			names = append(names, current.name)
		}
	}
	return names
}
