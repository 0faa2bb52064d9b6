package hlspull

import (
	"crypto/sha256"
	"fmt"
	"net/url"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/segrelay/segrelay/internal/ingest/hlspush"
	"github.com/segrelay/segrelay/internal/playlist"
	"github.com/segrelay/segrelay/internal/segment"
)

const byteRangePrefix = "#EXT-X-BYTERANGE:"

// file is something to fetch, with its URI in the local playlist.
type file struct {
	location
	localURI string
}

// mirror translates one version of a media playlist to local files. It does no I/O.
type mirror struct {
	media *playlist.Media
	base  *url.URL
	// prefix is in every local URI.
	prefix string
	// segmentRanges holds the EXT-X-BYTERANGE of each entry, in the fields of a part.
	segmentRanges []playlist.Part
	// fileNames is cursor.fileNames, or nil.
	fileNames map[uint64]string
	// previousBodies replaces the origin's resources for the entries whose MSN has versionCopied in versions.
	previousBodies map[string][]byte
	versions       map[uint64]resourceVersion
}

func newMirror(media *playlist.Media, base *url.URL, prefix string) (*mirror, error) {
	m := &mirror{media: media, base: base, prefix: prefix}
	for _, entry := range media.Entries {
		whole := playlist.Part{URI: entry.URI}
		for _, tag := range entry.Tags {
			if value, isRange := strings.CutPrefix(tag, byteRangePrefix); isRange {
				if err := whole.ParseByteRange(value, m.segmentRanges); err != nil {
					return nil, fmt.Errorf("segment %d: %w", entry.MSN, err)
				}
			}
		}
		if entry.Map.Has("BYTERANGE") {
			if err := new(playlist.Part).ParseByteRange(entry.Map.Get("BYTERANGE"), nil); err != nil {
				return nil, fmt.Errorf("EXT-X-MAP: %w", err)
			}
		}
		m.segmentRanges = append(m.segmentRanges, whole)
	}
	return m, nil
}

func (m *mirror) buildFile(name string, source playlist.Part) file {
	target := resolveURI(m.base, source.URI)
	if extension := path.Ext(target.Path); segment.IsValidExtension(strings.TrimPrefix(extension, ".")) && !hlspush.HasPlaylistExtension(extension) {
		name += extension
	}
	return file{location{target.String(), source.Offset, source.Length, m.base.Scheme, false}, m.prefix + name}
}

func (m *mirror) getSegmentFile(entry playlist.Entry) file {
	built := m.buildFile(fmt.Sprint(entry.MSN), m.segmentRanges[entry.MSN-m.media.Entries[0].MSN])
	if name := strings.Trim(unsafePathPattern.ReplaceAllString(m.fileNames[entry.MSN], "_"), "./"); name != "" {
		built.localURI = fmt.Sprintf("%.100s/%s", name, built.localURI) // Reports then name the origin's file.
	}
	return built
}

func (m *mirror) getPartFile(entry playlist.Entry, index int) file {
	return m.buildFile(fmt.Sprint(entry.MSN, "-", index), entry.Parts[index])
}

// localizeResources returns the EXT-X-KEY and EXT-X-MAP lines of entry, and their files. As with push, a key with an
// absolute URI stays with its server.
func (m *mirror) localizeResources(entry playlist.Entry) (lines string, files []file) {
	addTag := func(name, fileKind string, attributes playlist.Attributes) {
		if source := (playlist.Part{URI: attributes.Get("URI")}); name == "MAP" || !isAbsoluteURI(source.URI) {
			_ = source.ParseByteRange(attributes.Get("BYTERANGE"), nil) // It fails only without a range; see newMirror.
			resource := m.buildFile(fmt.Sprintf("%s-%.8x", fileKind, sha256.Sum256(fmt.Append(nil, source))), source)
			if name := getResourceName(resource.localURI); m.versions[entry.MSN] == versionCopied && m.previousBodies[name] != nil {
				resource.localURI = m.prefix + previousPrefix + name
			}
			attributes, files = attributes.Without("BYTERANGE").WithQuoted("URI", resource.localURI), append(files, resource)
		}
		lines += fmt.Sprintf("#EXT-X-%s:%s\n", name, attributes)
	}
	addKeys := func(fileKind string, keys []playlist.Attributes) {
		lines += "#EXT-X-KEY:METHOD=NONE\n"
		for _, key := range keys {
			addTag("KEY", fileKind, key)
		}
	}
	if entry.Map != nil {
		addKeys("mapkey", entry.MapKeys) // The section keeps its version if the key of the segments rotates under the same name.
		addTag("MAP", "map", entry.Map)
	}
	addKeys("key", entry.Keys)
	return lines, files
}

// formatPlaylist returns the local playlist of entries, which are consecutive. The last may be the open one.
func (m *mirror) formatPlaylist(entries []playlist.Entry) []byte {
	text := []byte("#EXTM3U\n")
	addLine := func(format string, arguments ...any) { text = fmt.Appendf(text, format+"\n", arguments...) }
	addTags := func(tags []string) {
		for _, tag := range tags {
			if !strings.HasPrefix(tag, byteRangePrefix) {
				addLine("%s", tag)
			}
		}
	}
	addTags(m.media.PlaylistTags)
	addLine("#EXT-X-TARGETDURATION:%g\n#EXT-X-MEDIA-SEQUENCE:%d", m.media.TargetDuration.Seconds(), entries[0].MSN)
	addLine("#EXT-X-SERVER-CONTROL:%s", m.media.ServerControl)
	if m.media.PartTarget > 0 {
		addLine("#EXT-X-PART-INF:PART-TARGET=%f", m.media.PartTarget.Seconds())
	}
	for index, entry := range entries {
		if entry.Discontinuity {
			addLine("#EXT-X-DISCONTINUITY")
		}
		if index == 0 || m.versions[entry.MSN] != m.versions[entry.MSN-1] || !hasSameResources(entries[index-1], entry) {
			lines, _ := m.localizeResources(entry)
			text = append(text, lines...)
		}
		if !entry.ProgramDateTime.IsZero() {
			addLine("#EXT-X-PROGRAM-DATE-TIME:%s", entry.ProgramDateTime.Format(time.RFC3339Nano))
		}
		addTags(entry.Tags)
		for partIndex, part := range entry.Parts {
			addLine(`#EXT-X-PART:DURATION=%f,URI="%s"%s`, part.Duration.Seconds(), m.getPartFile(entry, partIndex).localURI, map[bool]string{true: ",INDEPENDENT=YES"}[part.Independent])
		}
		if entry.Gap {
			addLine("#EXT-X-GAP")
		}
		if entry.URI != "" {
			addLine("#EXTINF:%f,%s\n%s", entry.Duration.Seconds(), entry.Title, m.getSegmentFile(entry).localURI)
		}
	}
	if len(entries) >= len(m.media.Entries) {
		if addTags(slices.DeleteFunc(slices.Clone(m.media.TrailingTags), func(tag string) bool { return !playlist.IsDateRange(tag) })); m.media.EndList {
			addLine("#EXT-X-ENDLIST")
		}
	}
	return text
}

func hasSameResources(a, b playlist.Entry) bool {
	return slices.Equal(a.Map, b.Map) && slices.EqualFunc(a.MapKeys, b.MapKeys, slices.Equal) && slices.EqualFunc(a.Keys, b.Keys, slices.Equal)
}
