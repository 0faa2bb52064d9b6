package sealing

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/segrelay/segrelay/internal/playlist"
	"github.com/segrelay/segrelay/internal/segment"
)

// maxMultivariantSize bounds the multivariant playlist, which every record embeds.
const maxMultivariantSize = 64 << 10

// uploadedMultivariant is the encoder's validated multivariant playlist.
type uploadedMultivariant struct {
	path, text string
	tags       []string
	// entries hold media playlist paths in place of rendition names.
	entries []segment.MultivariantEntry
	paths   []string // distinct, in playlist order
}

func newUploadedMultivariant(parsed *playlist.Multivariant, base uriResolver) (*uploadedMultivariant, error) {
	result := &uploadedMultivariant{path: base.playlistPath, text: parsed.String()}
	if len(result.text) > maxMultivariantSize {
		return nil, fmt.Errorf("multivariant playlist of %d bytes exceeds the limit of %d", len(result.text), maxMultivariantSize)
	}
	for _, item := range parsed.Items {
		if err := result.addItem(item, base); err != nil {
			return nil, err
		}
	}
	if len(result.paths) > MaxRenditionCount {
		return nil, fmt.Errorf("multivariant playlist names %d media playlists, which exceeds the limit of %d", len(result.paths), MaxRenditionCount)
	}
	return result, nil
}

func (m *uploadedMultivariant) addItem(item playlist.Item, base uriResolver) error {
	switch item.Tag {
	case playlist.TagStreamInf, playlist.TagIFrameStreamInf, playlist.TagMedia:
		added := segment.MultivariantEntry{Tag: item.Tag, Attributes: item.Attributes.Without("URI").String()}
		if uri := item.PlaylistURI(); uri != "" || item.Tag != playlist.TagMedia {
			var err error
			if added.Rendition, err = base.resolve(uri); err != nil {
				return fmt.Errorf("%s: %w", item.Tag, err)
			}
			if !m.lists(added.Rendition) {
				m.paths = append(m.paths, added.Rendition)
			}
		}
		m.entries = append(m.entries, added)
		return nil
	case playlist.TagSessionData, playlist.TagSessionKey:
		if _, err := base.resolve(item.Attributes.Get("URI")); item.Attributes.Has("URI") && !errors.Is(err, errExternalURI) {
			return fmt.Errorf("%s with a relative URI is %w: use an absolute URL or omit the tag", item.Tag, ErrUnsupported)
		}
	case playlist.TagContentSteering:
		return fmt.Errorf("%s is %w at ingest: the edges choose each viewer's pathways", item.Tag, ErrUnsupported)
	case "EXT-X-DEFINE":
		return fmt.Errorf("%s is %w: write the playlist without variables", item.Tag, ErrUnsupported)
	}
	m.tags = append(m.tags, strings.TrimSuffix(item.String(), "\n"))
	return nil
}

// lists reports whether the playlist names the media playlist path. m may be nil.
func (m *uploadedMultivariant) lists(path string) bool {
	return m != nil && slices.Contains(m.paths, path)
}

// describe returns the playlist for a record. names maps its media playlist paths to rendition names.
func (m *uploadedMultivariant) describe(names map[string]string) *segment.Multivariant {
	result := &segment.Multivariant{Tags: m.tags, Entries: slices.Clone(m.entries)}
	for index := range result.Entries {
		result.Entries[index].Rendition = names[result.Entries[index].Rendition]
	}
	return result
}

func (s *Stream) setUploadedMultivariant(uploaded *uploadedMultivariant) {
	s.adopted, s.multivariantKnownAt = nil, time.Time{}
	if s.uploaded == nil || s.uploaded.path != uploaded.path || s.uploaded.text != uploaded.text {
		s.uploaded, s.multivariant = uploaded, nil
		s.files.revision++
	}
}

// getApplicableMultivariant returns the encoder's multivariant playlist, or nil
// if there is none or the encoder pushes none of its media playlists any more.
func (s *Stream) getApplicableMultivariant(now time.Time) *uploadedMultivariant {
	for path, current := range s.sources {
		if s.uploaded.lists(path) && s.isActive(current, now) {
			return s.uploaded
		}
	}
	return nil
}

// getMultivariant returns the multivariant playlist for the next record. Callers must not modify it.
func (s *Stream) getMultivariant(now time.Time) *segment.Multivariant {
	if s.adopted != nil && slices.ContainsFunc(s.adopted.Entries, func(listed segment.MultivariantEntry) bool {
		owner := s.sources[s.findNameHolder(listed.Rendition)]
		return owner != nil && s.isActive(owner, now)
	}) {
		return s.adopted
	}
	uploaded := s.getApplicableMultivariant(now)
	if s.multivariant != nil && (uploaded != nil) == s.isMultivariantUploaded {
		return s.multivariant
	}
	if s.isMultivariantUploaded = uploaded != nil; uploaded == nil {
		s.multivariant = s.synthesiseMultivariant()
		return s.multivariant
	}
	s.assignNames(false)
	s.multivariant = s.uploaded.describe(s.names)
	return s.multivariant
}

// synthesiseMultivariant lists each source as a variant with its measured peak
// bitrate, except that WebVTT sources form a subtitle group.
func (s *Stream) synthesiseMultivariant() *segment.Multivariant {
	var subtitles, variants []segment.MultivariantEntry
	sources := slices.DeleteFunc(s.listSources(), func(current *source) bool { return current.peakBitrate == 0 || s.names[current.path] == "" })
	hasMedia := slices.ContainsFunc(sources, func(current *source) bool { return !current.isSubtitles })
	for _, current := range sources {
		name := s.names[current.path]
		if current.isSubtitles && hasMedia {
			attributes := fmt.Sprintf(`TYPE=SUBTITLES,GROUP-ID="subtitles",NAME="%s"`, name)
			subtitles = append(subtitles, segment.MultivariantEntry{Tag: playlist.TagMedia, Attributes: attributes, Rendition: name})
		} else {
			attributes := fmt.Sprintf("BANDWIDTH=%d", current.peakBitrate)
			variants = append(variants, segment.MultivariantEntry{Tag: playlist.TagStreamInf, Attributes: attributes, Rendition: name})
		}
	}
	for index := 0; len(subtitles) > 0 && index < len(variants); index++ {
		variants[index].Attributes += `,SUBTITLES="subtitles"`
	}
	return &segment.Multivariant{Entries: slices.Concat(subtitles, variants)}
}
