package hlspush

import (
	"cmp"
	"maps"
	"path"
	"slices"
	"strconv"
	"strings"
	"time"
)

// maxDerivedNameLength leaves room for a numeric suffix in a valid name.
const maxDerivedNameLength = 100

// assignNames gives a rendition name to every known media playlist path that lacks one.
// Paths with the same short name all get their long name, so the result does
// not depend on the order of arrival, and a standby publisher agrees with it.
func (a *Adapter) assignNames(now time.Time) {
	paths := slices.Collect(maps.Keys(a.sources))
	if a.uploaded != nil {
		paths = append(paths, a.uploaded.paths...)
	}
	slices.Sort(paths)
	if len(a.names) > 2*MaxRenditionCount {
		maps.DeleteFunc(a.names, func(namedPath, _ string) bool { return !slices.Contains(paths, namedPath) })
	}
	unnamed := slices.DeleteFunc(slices.Compact(paths), func(candidate string) bool { return a.names[candidate] != "" || a.isDisplaced(candidate) })
	for _, unnamedPath := range unnamed {
		name, longName := deriveNames(unnamedPath)
		// An encoder that restarts in a new directory keeps its renditions.
		if holder := a.findNameHolder(name); holder != "" && a.mayBeAbandoned(holder, unnamedPath) {
			if a.isNameContested(holder, unnamedPath, now) {
				continue
			}
			if replaced := a.sources[holder]; replaced != nil && replaced.getHistory() != nil {
				replaced.getHistory().run.isReplaced = true
			}
			a.removeSource(holder)
		}
		if a.findNameHolder(name) != "" || slices.ContainsFunc(unnamed, func(other string) bool {
			otherName, _ := deriveNames(other)
			return other != unnamedPath && otherName == name
		}) {
			name = longName
		}
		for suffix := 2; a.findNameHolder(name) != ""; suffix++ {
			name = longName + "-" + strconv.Itoa(suffix)
		}
		a.names[unnamedPath] = name
		a.multivariant = nil
		a.files.revision++
	}
}

// mayBeAbandoned reports whether the encoder may have replaced the media playlist path holder with successor.
func (a *Adapter) mayBeAbandoned(holder, successor string) bool {
	previous := a.sources[holder]
	if a.uploaded.lists(holder) || previous != nil && previous.hasReady() {
		return false
	}
	return previous == nil || a.uploaded.lists(successor) || !previous.listedAt.After(a.sources[successor].firstListedAt)
}

// isNameContested reports whether holder, for which mayBeAbandoned is true, still has time to list a segment.
func (a *Adapter) isNameContested(holder, successor string, now time.Time) bool {
	if a.sources[holder] == nil || a.uploaded.lists(successor) || a.isDraining {
		return false
	}
	return !a.sources[successor].hasPaired || now.Sub(a.sources[successor].firstListedAt) < a.getReorderTimeout()
}

// findNameHolder returns the path that has the rendition name, or "".
func (a *Adapter) findNameHolder(name string) string {
	for holder, heldName := range a.names {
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

// ListRenditionNames returns the name of each media playlist that the encoder
// pushes. It is provisional until the rendition's first record.
func (a *Adapter) ListRenditionNames() []string {
	var names []string
	for playlistPath := range a.sources {
		if shortName, _ := deriveNames(playlistPath); !a.isDisplaced(playlistPath) {
			names = append(names, cmp.Or(a.names[playlistPath], shortName))
		}
	}
	return names
}
