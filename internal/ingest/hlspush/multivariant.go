package hlspush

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
	// mediaTypes holds the TYPE of each path that an EXT-X-MEDIA tag names.
	mediaTypes map[string]string
}

func newUploadedMultivariant(parsed *playlist.Multivariant, base uriResolver) (*uploadedMultivariant, error) {
	result := &uploadedMultivariant{path: base.playlistPath, text: parsed.String(), mediaTypes: map[string]string{}}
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
	case playlist.TagStreamInf, playlist.TagIFrameStreamInf, playlist.TagImageStreamInf, playlist.TagMedia:
		added := segment.MultivariantEntry{Tag: item.Tag, Attributes: item.Attributes.Without("URI").String()}
		if uri := item.PlaylistURI(); uri != "" || item.Tag != playlist.TagMedia {
			paths, err := base.resolve(uri)
			if item.Tag == playlist.TagImageStreamInf && errors.Is(err, errExternalURI) {
				break // Another server has the thumbnails.
			}
			if err != nil {
				return fmt.Errorf("%s: %w", item.Tag, err)
			}
			if _, added.Rendition = splitRunID(trimQuery(paths[0])); item.Tag == playlist.TagMedia {
				m.mediaTypes[added.Rendition] = item.Attributes.Get("TYPE")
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

// listPaths returns the media playlist paths. m may be nil.
func (m *uploadedMultivariant) listPaths() []string {
	if m == nil {
		return nil
	}
	return m.paths
}

// equals reports whether m, which may be nil, has the path and the text of other.
func (m *uploadedMultivariant) equals(other *uploadedMultivariant) bool {
	return m != nil && m.path == other.path && m.text == other.text
}

// getMediaType returns the TYPE of the media playlist path, or "" for a variant stream. m may be nil.
func (m *uploadedMultivariant) getMediaType(path string) string {
	if m == nil {
		return ""
	}
	return m.mediaTypes[path]
}

// describe returns the playlist for a record. names maps its media playlist paths to rendition names.
func (m *uploadedMultivariant) describe(names map[string]string) *segment.Multivariant {
	result := &segment.Multivariant{Tags: m.tags, Entries: slices.Clone(m.entries)}
	for index := range result.Entries {
		result.Entries[index].Rendition = names[result.Entries[index].Rendition]
	}
	return result
}

func (a *Adapter) setUploadedMultivariant(uploaded *uploadedMultivariant) {
	a.adopted, a.multivariantKnownAt = nil, time.Time{}
	if !a.uploaded.equals(uploaded) {
		a.uploaded, a.multivariant = uploaded, nil
		a.files.revision++
	}
}

// getApplicableMultivariant returns the encoder's multivariant playlist, or nil
// if there is none or the encoder pushes none of its media playlists any more.
func (a *Adapter) getApplicableMultivariant(now time.Time) *uploadedMultivariant {
	for _, ladder := range []*uploadedMultivariant{a.uploaded, a.displaced} {
		for path, current := range a.sources {
			if ladder.lists(path) && a.isActive(current, now) {
				return ladder
			}
		}
	}
	return nil
}

// getMultivariant returns the multivariant playlist for the next record. Callers must not modify it.
func (a *Adapter) getMultivariant(now time.Time) *segment.Multivariant {
	if a.adopted != nil && slices.ContainsFunc(a.adopted.Entries, func(listed segment.MultivariantEntry) bool {
		owner := a.sources[a.findNameHolder(listed.Rendition)]
		return owner != nil && a.isActive(owner, now)
	}) {
		return a.adopted
	}
	uploaded := a.getApplicableMultivariant(now)
	var sources []*source
	if uploaded == nil {
		sources = slices.DeleteFunc(a.listSources(), func(current *source) bool {
			return !current.hasPaired || a.names[current.path] == "" || a.isFromEarlierRun(current) && !current.hasReady()
		})
	}
	if a.multivariant != nil && uploaded == a.described && slices.Equal(sources, a.synthesisedSources) {
		return a.multivariant
	}
	if a.described, a.synthesisedSources = uploaded, sources; uploaded == nil {
		a.multivariant = a.synthesiseMultivariant(sources)
		return a.multivariant
	}
	a.assignNames(now)
	a.multivariant = uploaded.describe(a.names)
	return a.multivariant
}

// synthesiseMultivariant lists each source as a variant with its measured peak
// bitrate, except that WebVTT sources form a subtitle group.
func (a *Adapter) synthesiseMultivariant(sources []*source) *segment.Multivariant {
	var subtitles, variants []segment.MultivariantEntry
	hasMedia := slices.ContainsFunc(sources, func(current *source) bool { return !current.isSubtitles })
	for _, current := range sources {
		name := a.names[current.path]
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
