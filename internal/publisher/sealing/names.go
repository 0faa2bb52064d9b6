package sealing

import (
	"cmp"
	"maps"
	"path"
	"slices"
	"strconv"
	"strings"
)

// maxDerivedNameLength leaves room for a numeric suffix in a valid name.
const maxDerivedNameLength = 100

// assignNames gives a rendition name to every known media playlist path that lacks one.
// Paths with the same short name all get their long name, so the result does
// not depend on the order of arrival, and a standby publisher agrees with it.
func (s *Stream) assignNames(isPeriodStart bool) {
	paths := slices.Collect(maps.Keys(s.sources))
	if s.uploaded != nil {
		paths = append(paths, s.uploaded.paths...)
	}
	slices.Sort(paths)
	if isPeriodStart {
		maps.DeleteFunc(s.names, func(namedPath, _ string) bool { return !slices.Contains(paths, namedPath) })
	}
	unnamed := slices.DeleteFunc(slices.Compact(paths), func(candidate string) bool { return s.names[candidate] != "" })
	for _, unnamedPath := range unnamed {
		name, longName := deriveNames(unnamedPath)
		// An encoder that restarts in a new directory keeps its renditions.
		if holder := s.findNameHolder(name); holder != "" && (isPeriodStart || s.uploaded.lists(unnamedPath)) && s.isReplaceable(holder) {
			s.removeSource(holder)
		}
		if s.findNameHolder(name) != "" || slices.ContainsFunc(unnamed, func(other string) bool {
			otherName, _ := deriveNames(other)
			return other != unnamedPath && otherName == name
		}) {
			name = longName
		}
		for suffix := 2; s.findNameHolder(name) != ""; suffix++ {
			name = longName + "-" + strconv.Itoa(suffix)
		}
		s.names[unnamedPath] = name
		s.multivariant = nil
		s.files.revision++
	}
}

func (s *Stream) isReplaceable(holder string) bool {
	return !s.uploaded.lists(holder) && (s.sources[holder] == nil || !s.sources[holder].hasReady())
}

// findNameHolder returns the path that has the rendition name, or "".
func (s *Stream) findNameHolder(name string) string {
	for holder, heldName := range s.names {
		if heldName == name {
			return holder
		}
	}
	return ""
}

// deriveNames returns the rendition names for a media playlist path: "720p" and
// "video-720p" for both video/720p.m3u8 and video/720p/index.m3u8.
func deriveNames(playlistPath string) (shortName, longName string) {
	if HasPlaylistExtension(playlistPath) {
		playlistPath = strings.TrimSuffix(playlistPath, path.Ext(playlistPath))
	}
	elements := strings.Split(playlistPath, "/")
	if last := len(elements) - 1; last > 0 && isGenericName(elements[last]) {
		elements = elements[:last]
	}
	return sanitiseName(elements[len(elements)-1]), sanitiseName(strings.Join(elements, "-"))
}

func isGenericName(name string) bool {
	switch strings.ToLower(name) {
	case "index", "playlist", "prog_index", "media", "stream", "chunklist", "chunks", "live", "main", "manifest", "out", "output":
		return true
	}
	return false
}

// sanitiseName replaces the characters that segment.ValidateName refuses.
func sanitiseName(name string) string {
	name = strings.Map(func(r rune) rune {
		if 'a' <= r && r <= 'z' || 'A' <= r && r <= 'Z' || '0' <= r && r <= '9' || r == '.' || r == '-' {
			return r
		}
		return '_'
	}, name)
	name = name[max(0, len(name)-maxDerivedNameLength):]
	if name == "" || name[0] == '.' || name[0] == '-' {
		return "_" + name
	}
	return name
}

// isNameContested reports whether playlistPath would take the name of a path that
// the encoder may have abandoned. The start of the next period decides that.
func (s *Stream) isNameContested(playlistPath string) bool {
	name, _ := deriveNames(playlistPath)
	holder := s.findNameHolder(name)
	return holder != "" && !s.uploaded.lists(holder) && !s.uploaded.lists(playlistPath)
}

// ListRenditionNames returns the name of each media playlist that the encoder
// pushes. It is provisional until the rendition's first record.
func (s *Stream) ListRenditionNames() []string {
	var names []string
	for playlistPath := range s.sources {
		shortName, _ := deriveNames(playlistPath)
		names = append(names, cmp.Or(s.names[playlistPath], shortName))
	}
	return names
}
