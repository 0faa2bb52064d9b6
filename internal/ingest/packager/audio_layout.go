package packager

import (
	"cmp"
	"slices"
	"time"
)

// defaultAACConfig describes AAC-LC in stereo at 48 kHz. It applies until a track that a PMT declares has sent its own.
var defaultAACConfig = []byte{0x11, 0x90}

// audioLayout tells where the viewers of an address's variants get their default audio. It lasts until the broadcast
// ends, because Media Source Extensions fail if a rendition gains or loses a track.
type audioLayout struct {
	// variantName is that of the address's first variant.
	variantName   string
	isMultiplexed bool
	// audioIndex is the index of the default track among the connection's audio tracks. format is nil without audio.
	audioIndex int
	format     *format
}

func (s *Source) listAudioTracks() []*track { return s.tracks[countVideoTracks(s.tracks):] }

func (s *Source) isAudioOnly() bool { return len(s.tracks) > 0 && !s.tracks[0].isVideo() }

func (l audioLayout) hasSameVariant(other audioLayout) bool {
	return l.variantName == other.variantName
}

func (s *Source) ownsAudioLayout(layout audioLayout) bool {
	return layout.variantName == s.getVariantName()
}

// recordAudioLayout stores the layout of s, if it is active, for the next activation at its address.
func (s *Source) recordAudioLayout() {
	if !s.isActive || !s.hasVideo {
		return
	}
	layout, audio := audioLayout{variantName: s.getVariantName(), isMultiplexed: s.multiplexed != nil}, s.listAudioTracks()
	isDefault := func(candidate *track) bool {
		return candidate.isJoined && cmp.Or(s.multiplexed, candidate) == candidate
	}
	if index := slices.IndexFunc(audio, isDefault); index >= 0 {
		layout.audioIndex, layout.format = index, audio[index].format
	}
	s.packager.audioLayouts = appendBounded(slices.DeleteFunc(s.packager.audioLayouts, s.ownsAudioLayout), layout, MaxTrackCount)
}

// chooseAudioLayout returns the layout of the address of s, which has video. A new one multiplexes a single audio track.
func (s *Source) chooseAudioLayout(now time.Time) audioLayout {
	if index := slices.IndexFunc(s.packager.audioLayouts, s.ownsAudioLayout); index >= 0 {
		return s.packager.audioLayouts[index]
	}
	audio := s.listAudioTracks()
	if index := slices.IndexFunc(audio, (*track).isMeasured); index >= 0 {
		return audioLayout{isMultiplexed: !slices.ContainsFunc(audio[index+1:], (*track).isMeasured), audioIndex: index, format: audio[index].probe[0].format}
	}
	// Silence reserves the track for declared audio, unless it would displace another connection's as the default.
	if len(audio) != 1 || audio[0].Codec != CodecAAC || s.isRejected(audio[0], now) || slices.ContainsFunc(s.packager.sources, (*Source).isAudioOnly) {
		return audioLayout{}
	}
	config := audio[0].Config
	if len(config) == 0 {
		config = defaultAACConfig
	}
	declared, err := parseAACFormat(config)
	if err != nil {
		return audioLayout{} // The track's first frame reports err.
	}
	return audioLayout{isMultiplexed: true, format: declared}
}

// applyAudioLayout makes the default audio track of s measured, and returns it if it is multiplexed. lead is the first
// measured video track.
func (s *Source) applyAudioLayout(lead *track, now time.Time) (multiplexed *track) {
	layout := s.chooseAudioLayout(now)
	if layout.format == nil || countVideoTracks(s.tracks) == MaxTrackCount {
		return nil
	}
	if len(s.listAudioTracks()) == 0 {
		s.ensureTrack(Track{Codec: layout.format.family}).isRemoved = true // The encoder's first audio track replaces it.
	}
	audio := s.listAudioTracks()
	selected := audio[min(layout.audioIndex, len(audio)-1)]
	if !selected.isMeasured() {
		selected.padProbe(layout.format, lead.probe[0].dts, lead.newestDTS-pauseTimeout, now)
	}
	if layout.isMultiplexed {
		return selected
	}
	return nil
}

// padProbe appends silence until t is measured. An empty probe gets silenceFormat, and covers the source times from start to end.
func (t *track) padProbe(silenceFormat *format, start, end time.Duration, now time.Time) {
	if count := len(t.probe); count > 0 {
		last := t.probe[count-1]
		silenceFormat, start, end = last.format, last.getEnd(), last.getEnd()
	}
	for elapsed := time.Duration(0); !t.isMeasured() || start+elapsed < end; {
		silence := silenceFormat.buildSilence(elapsed, now)
		t.appendToProbe(silence.addOffset(start))
		t.hasFrame, t.newestDTS, elapsed = true, start+silence.dts, silence.getEnd()
	}
}
