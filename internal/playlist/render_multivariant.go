package playlist

import (
	"cmp"
	"slices"
	"strings"

	"github.com/segrelay/segrelay/internal/segment"
)

// MediaPlaylistName is the last path element of every media playlist URI.
const MediaPlaylistName = "index.m3u8"

// Pathway is one server's copy of every rendition.
type Pathway struct {
	// ID is the PATHWAY-ID. It also distinguishes the GROUP-IDs of every pathway but the first.
	ID string
	// Prefix precedes "RENDITION/index.m3u8" in each URI.
	Prefix string
	// Query, with its question mark, follows it.
	Query string
}

// MultivariantOptions select what RenderMultivariant lists.
type MultivariantOptions struct {
	// Pathways is not empty. The first is the preferred one.
	Pathways []Pathway
	// SteeringURI, if set, adds EXT-X-CONTENT-STEERING and the PATHWAY-ID of variants and subtitles.
	SteeringURI string
	// IsAvailable reports whether a rendition may be listed.
	IsAvailable func(rendition string) bool
	// ListsParts selects the media playlists with parts.
	ListsParts bool
	// VariantQuery, with its question mark, replaces Pathway.Query in the URI of each variant stream unless it is empty.
	VariantQuery string
	// SeparatesVariants applies separateVariants.
	SeparatesVariants bool
	// MarksDuplicates applies markDuplicateVariants.
	MarksDuplicates bool
}

// RenderMultivariant lists the available entries of source once per pathway, in the encoder's order
// and with the encoder's attributes. It returns nil if no variant stream is available.
func RenderMultivariant(source *segment.Multivariant, options MultivariantOptions) []byte {
	var entries []Item // PlaylistURI is the rendition's name.
	for _, entry := range source.Entries {
		attributes, err := ParseAttributes(entry.Attributes)
		if err != nil || entry.Rendition != "" && !options.IsAvailable(entry.Rendition) {
			continue
		}
		item := Item{Tag: entry.Tag, Attributes: attributes}
		if entry.Rendition != "" {
			item = item.WithPlaylistURI(entry.Rendition)
			if options.SteeringURI != "" {
				item.Attributes = addStableID(item, entry.Rendition)
			}
		}
		entries = append(entries, item)
	}
	if !slices.ContainsFunc(entries, func(item Item) bool { return item.Tag == TagStreamInf }) {
		return nil
	}
	if options.SeparatesVariants {
		separateVariants(entries)
	} else if options.MarksDuplicates {
		markDuplicateVariants(entries)
	}

	var text strings.Builder
	text.WriteString("#EXTM3U\n")
	for _, tag := range raiseVersion(source.Tags, entries) {
		text.WriteString(tag + "\n")
	}
	if options.SteeringURI != "" {
		attributes := Attributes{}.WithQuoted("SERVER-URI", options.SteeringURI).WithQuoted("PATHWAY-ID", options.Pathways[0].ID)
		text.WriteString(Item{Tag: TagContentSteering, Attributes: attributes}.String())
	}
	playlistName := MediaPlaylistName
	if options.ListsParts {
		playlistName = PartPlaylistName
	}
	groups := findGroups(entries, options.SteeringURI != "")
	for index, pathway := range options.Pathways {
		groupSuffix := ""
		if index > 0 {
			groupSuffix = "-" + pathway.ID
		}
		for _, item := range entries {
			if index > 0 && item.Tag == TagMedia && !groups[getGroup(item)] {
				continue // The group serves every pathway.
			}
			item.Attributes = renameGroups(item, groups, groupSuffix)
			if rendition := item.PlaylistURI(); rendition != "" {
				query := pathway.Query
				if item.Tag == TagStreamInf {
					query = cmp.Or(options.VariantQuery, query)
				}
				item = item.WithPlaylistURI(pathway.Prefix + rendition + "/" + playlistName + query)
			}
			// Shaka Player infers the pathway only of audio and video groups. Other players ignore the attribute on subtitles.
			if options.SteeringURI != "" && (item.Tag != TagMedia || getGroup(item).mediaType == "SUBTITLES") {
				item.Attributes = item.Attributes.WithQuoted("PATHWAY-ID", pathway.ID)
			}
			text.WriteString(item.String())
		}
	}
	return []byte(text.String())
}

// addStableID returns item's attributes with id as its stable ID, unless it has one. Without it, ExoPlayer
// 1.11 takes two items with equal names or attributes for one, and rejects their two URIs in one pathway.
func addStableID(item Item, id string) Attributes {
	name := "STABLE-VARIANT-ID"
	if item.Tag == TagMedia {
		name = "STABLE-RENDITION-ID"
	}
	if item.Attributes.Has(name) {
		return item.Attributes
	}
	return item.Attributes.WithQuoted(name, id)
}

// group identifies a rendition group. mediaType is also the name of the attribute that refers to it.
type group struct{ mediaType, id string }

func getGroup(media Item) group {
	return group{media.Attributes.Get("TYPE"), media.Attributes.Get("GROUP-ID")}
}

// findGroups returns the groups of items. The value tells whether each pathway has its own copy: if a member
// has a media playlist, or with hasSteering, under which ExoPlayer 1.11 lets pathways share only closed captions.
func findGroups(items []Item, hasSteering bool) map[group]bool {
	groups := map[group]bool{}
	for _, item := range items {
		if item.Tag == TagMedia {
			key := getGroup(item)
			groups[key] = groups[key] || item.PlaylistURI() != "" || hasSteering && key.mediaType != "CLOSED-CAPTIONS"
		}
	}
	return groups
}

// renameGroups returns item's attributes with suffix appended to the ID of each group that is
// copied, and without references to groups that have no available member.
func renameGroups(item Item, groups map[group]bool, suffix string) Attributes {
	attributes := item.Attributes
	if item.Tag == TagMedia {
		return attributes.WithQuoted("GROUP-ID", getGroup(item).id+suffix)
	}
	for _, mediaType := range []string{"AUDIO", "VIDEO", "SUBTITLES"} {
		id := attributes.Get(mediaType)
		if hasPlaylists, exists := groups[group{mediaType, id}]; !exists {
			attributes = attributes.Without(mediaType)
		} else if hasPlaylists {
			attributes = attributes.WithQuoted(mediaType, id+suffix)
		}
	}
	return attributes
}
