package hlspull

import (
	"cmp"
	"context"
	"fmt"
	"net/url"
	"path"
	"regexp"
	"slices"
	"strings"

	"github.com/segrelay/segrelay/internal/playlist"
)

// selectItems returns the items of multivariant that are carried, with absolute URIs, and their distinct media playlists. It omits
// what refers to the origin's own delivery: content steering, backup variants, and session files that are not fetched.
func (p *puller) selectItems(ctx context.Context, multivariant *playlist.Multivariant, base *url.URL) (selected []playlist.Item, playlists []*listedPlaylist) {
	items, isListed, hasURL := removeOtherPathways(multivariant.Items), map[string]bool{}, map[string]bool{}
	for _, item := range items {
		isSessionTag := item.Tag == playlist.TagSessionKey || item.Tag == playlist.TagSessionData
		if isSessionTag && item.Attributes.Has("URI") && !isAbsoluteURI(item.Attributes.Get("URI")) {
			p.reportError(ctx, fmt.Errorf("%s with a relative URI is not carried", item.Tag))
			continue
		}
		if item.Attributes = item.Attributes.Without("PATHWAY-ID"); item.PlaylistURI() != "" {
			target := resolveURI(base, item.PlaylistURI())
			if err := cmp.Or(p.client.checkURL(target), checkScheme(base.Scheme, target)); err != nil {
				p.reportError(ctx, fmt.Errorf("%s is not carried: %w", redactURL(target), err))
				continue
			}
			// A backup differs from its primary only in its URL's prefix.
			identity := item.WithPlaylistURI(derivePlaylistPath(target)).String()
			if isListed[identity] {
				continue
			}
			if item = item.WithPlaylistURI(target.String()); !hasURL[target.String()] {
				playlists = append(playlists, &listedPlaylist{item: item, url: target})
			}
			isListed[identity], hasURL[target.String()] = true, true
		}
		selected = append(selected, item)
	}
	return selected, playlists
}

// localizeMultivariant returns the local multivariant playlist for a result of selectItems whose playlists have their paths.
func localizeMultivariant(multivariant playlist.Multivariant, playlists []*listedPlaylist) *playlist.Multivariant {
	localPaths := map[string]string{}
	for _, listed := range playlists {
		localPaths[listed.item.PlaylistURI()] = listed.localPath
	}
	multivariant.Items = slices.Clone(multivariant.Items)
	for index, item := range multivariant.Items {
		if item.PlaylistURI() != "" {
			multivariant.Items[index] = item.WithPlaylistURI(localPaths[item.PlaylistURI()])
		}
	}
	return &multivariant
}

// removeOtherPathways keeps the pathway of the first variant, and the groups that its variants use.
func removeOtherPathways(items []playlist.Item) []playlist.Item {
	pathway := items[slices.IndexFunc(items, func(item playlist.Item) bool { return item.Tag == playlist.TagStreamInf })].Attributes.Get("PATHWAY-ID")
	kept := slices.DeleteFunc(items, func(item playlist.Item) bool {
		return item.Tag == playlist.TagContentSteering || item.Attributes.Has("PATHWAY-ID") && item.Attributes.Get("PATHWAY-ID") != pathway
	})
	usedGroups := map[[2]string]bool{}
	for _, item := range kept {
		for _, attribute := range item.Attributes {
			usedGroups[[2]string{attribute.Name, attribute.Value}] = true // A variant names each group in the attribute of its TYPE.
		}
	}
	return slices.DeleteFunc(kept, func(item playlist.Item) bool {
		return item.Tag == playlist.TagMedia && !usedGroups[[2]string{item.Attributes.Get("TYPE"), item.Attributes.Get("GROUP-ID")}]
	})
}

var unsafePathPattern = regexp.MustCompile(`[^A-Za-z0-9_./-]`)

// derivePlaylistPath returns the last two elements of the path of target, which determine the rendition's name.
// Earlier ones may identify a session.
func derivePlaylistPath(target *url.URL) string {
	directory, name := path.Split(path.Clean("/" + unsafePathPattern.ReplaceAllString(target.Path, "_")))
	return strings.TrimPrefix(path.Join(path.Base(directory), cmp.Or(strings.TrimSuffix(name, path.Ext(name)), "index")+".m3u8"), "/")
}

// percentPattern matches a percent sign and, if it starts an escape, that escape.
var percentPattern = regexp.MustCompile(`%([0-9A-Fa-f]{2})?`)

// resolveURI escapes a percent sign that starts no escape, as in "100%.ts". A colon in a name, as in "T12:00.ts",
// starts no scheme, because such a URI would name no host. An absolute uri that cannot be parsed gives an empty URL,
// which guard.checkURL refuses.
func resolveURI(base *url.URL, uri string) *url.URL {
	uri, _, _ = strings.Cut(uri, "#")
	name, query, _ := strings.Cut(uri, "?")
	escaped := percentPattern.ReplaceAllStringFunc(name, func(match string) string { return "%" + cmp.Or(match[1:], "25") }) + uri[len(name):]
	if resolved, err := base.Parse(escaped); err == nil && resolved.Opaque == "" {
		return resolved
	} else if strings.Contains(name, "://") || strings.HasPrefix(name, "//") {
		return &url.URL{}
	} else if resolved, err := base.Parse("./" + escaped); err == nil {
		return resolved
	}
	return base.ResolveReference(&url.URL{Path: name, RawQuery: query})
}

func isAbsoluteURI(uri string) bool {
	parsed, err := url.Parse(uri)
	return err == nil && (parsed.IsAbs() || parsed.Host != "") || err != nil && strings.Contains(uri, "://")
}
