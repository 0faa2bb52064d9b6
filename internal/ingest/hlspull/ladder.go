package hlspull

import (
	"cmp"
	"fmt"
	"net/url"
	"path"
	"regexp"
	"slices"
	"strings"

	"github.com/segrelay/segrelay/internal/ingest/hlspush"
	"github.com/segrelay/segrelay/internal/playlist"
)

// listedPlaylist is a media playlist as one version of the origin's multivariant playlist lists it.
type listedPlaylist struct {
	item playlist.Item
	url  *url.URL
	// localPath determines the rendition's name. It is "" until ladder.assignPaths.
	localPath string
}

func (l *listedPlaylist) formatAttributes() string { return l.item.WithPlaylistURI("-").String() }

// formatStableAttributes omits the bitrates, which an origin may measure.
func (l *listedPlaylist) formatStableAttributes() string {
	return l.item.Tag + l.item.Attributes.Without("URI").Without("BANDWIDTH").Without("AVERAGE-BANDWIDTH").String()
}

// matchKeys recognize a playlist in another version of the multivariant playlist, with the strongest evidence first.
// Any part of a URL may belong to a session, so no single key suffices.
var matchKeys = []func(*listedPlaylist) string{
	func(l *listedPlaylist) string { return l.url.String() },
	func(l *listedPlaylist) string { return derivePlaylistPath(l.url) + l.formatAttributes() },
	(*listedPlaylist).formatAttributes,
	func(l *listedPlaylist) string { return derivePlaylistPath(l.url) + l.formatStableAttributes() },
	func(l *listedPlaylist) string { return derivePlaylistPath(l.url) + l.item.Tag },
	(*listedPlaylist).formatStableAttributes,
}

// matchPlaylists returns the element of previous that each element of current continues, if any. Playlists that a key
// does not tell apart match in their order, but only if both versions have equally many.
func matchPlaylists(current, previous []*listedPlaylist) map[*listedPlaylist]*listedPlaylist {
	matches, isMatched := map[*listedPlaylist]*listedPlaylist{}, map[*listedPlaylist]bool{}
	for _, getKey := range matchKeys {
		groupUnmatched := func(playlists []*listedPlaylist) map[string][]*listedPlaylist {
			groups := map[string][]*listedPlaylist{}
			for _, listed := range playlists {
				if !isMatched[listed] {
					groups[getKey(listed)] = append(groups[getKey(listed)], listed)
				}
			}
			return groups
		}
		previousGroups := groupUnmatched(previous)
		for key, group := range groupUnmatched(current) {
			if len(group) != len(previousGroups[key]) {
				continue
			}
			for index, listed := range group {
				match := previousGroups[key][index]
				matches[listed], isMatched[listed], isMatched[match] = match, true, true
			}
		}
	}
	return matches
}

// ladder keeps each media playlist's local path while the origin changes its URL or omits it. It does no I/O.
type ladder struct {
	listed []*listedPlaylist
	// omitted holds the playlists that only earlier versions listed, newest first.
	omitted []*listedPlaylist
}

// assignPaths sets the localPath of each of current, which becomes l.listed. otherSession is nil, or a second response
// of the origin that shows which part of a name belongs to the session.
func (l *ladder) assignPaths(current, otherSession []*listedPlaylist) {
	previous := slices.Concat(l.listed, l.omitted)
	matches, sessionMatches := matchPlaylists(current, previous), matchPlaylists(current, otherSession)
	isUsed, isListed := map[string]bool{}, map[string]bool{}
	for _, known := range previous {
		isUsed[known.localPath] = true
	}
	for index, listed := range current {
		if match := matches[listed]; match != nil {
			listed.localPath = match.localPath
		} else {
			derivedPath := removeSessionID(derivePlaylistPath(listed.url), derivePlaylistPath(cmp.Or(sessionMatches[listed], listed).url))
			for listed.localPath = derivedPath; isUsed[listed.localPath]; index++ {
				listed.localPath = fmt.Sprintf("%d/%s", index, derivedPath)
			}
		}
		isUsed[listed.localPath], isListed[listed.localPath] = true, true
	}
	omitted := slices.DeleteFunc(previous, func(known *listedPlaylist) bool { return isListed[known.localPath] })
	l.listed, l.omitted = current, omitted[:min(len(omitted), hlspush.MaxRenditionCount)]
}

// hasOmitted reports whether l.omitted has localPath.
func (l *ladder) hasOmitted(localPath string) bool {
	return slices.ContainsFunc(l.omitted, func(known *listedPlaylist) bool { return known.localPath == localPath })
}

// wordPattern matches a word of a local path, with the separators before it.
var wordPattern = regexp.MustCompile(`[_./-]*[^_./-]+`)

// removeSessionID keeps the leading and trailing words that localPath shares with otherPath, its form in another
// session. A restarted publisher and a standby then derive the same rendition name.
func removeSessionID(localPath, otherPath string) string {
	if localPath == otherPath {
		return localPath
	}
	splitWords := func(text string) []string {
		return wordPattern.FindAllString("/"+strings.TrimSuffix(text, path.Ext(text)), -1)
	}
	words, otherWords := splitWords(localPath), splitWords(otherPath)
	var prefix, suffix string
	for len(words) > 0 && len(otherWords) > 0 && words[0] == otherWords[0] {
		prefix, words, otherWords = prefix+words[0], words[1:], otherWords[1:]
	}
	for offset := 1; offset <= min(len(words), len(otherWords)) && words[len(words)-offset] == otherWords[len(otherWords)-offset]; offset++ {
		suffix = words[len(words)-offset] + suffix
	}
	return derivePlaylistPath(&url.URL{Path: prefix + suffix + ".m3u8"})
}
