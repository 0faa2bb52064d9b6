package playlist

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
)

// Names of the multivariant playlist tags that have an attribute list.
const (
	TagStreamInf       = "EXT-X-STREAM-INF"
	TagIFrameStreamInf = "EXT-X-I-FRAME-STREAM-INF"
	TagImageStreamInf  = "EXT-X-IMAGE-STREAM-INF"
	TagMedia           = "EXT-X-MEDIA"
	TagSessionData     = "EXT-X-SESSION-DATA"
	TagSessionKey      = "EXT-X-SESSION-KEY"
	TagContentSteering = "EXT-X-CONTENT-STEERING"
)

func isMultivariantTag(name string) bool {
	switch name {
	case TagStreamInf, TagIFrameStreamInf, TagImageStreamInf, TagMedia, TagSessionData, TagSessionKey, TagContentSteering:
		return true
	}
	return false
}

// Multivariant is a multivariant playlist: every tag after EXTM3U, in order.
type Multivariant struct {
	Items []Item
}

// Item is one tag of a multivariant playlist.
type Item struct {
	// Tag is the tag's name without "#".
	Tag string
	// Attributes is the attribute list of a tag that has a Tag constant.
	Attributes Attributes
	// Value is the text after the colon of any other tag.
	Value string
	// VariantURI is the line that follows EXT-X-STREAM-INF.
	VariantURI string
}

// PlaylistURI returns the URI of the media playlist that the item refers to,
// or "" if it refers to none.
func (item Item) PlaylistURI() string {
	if item.Tag == TagMedia || item.Tag == TagIFrameStreamInf || item.Tag == TagImageStreamInf {
		return item.Attributes.Get("URI")
	}
	return item.VariantURI
}

// WithPlaylistURI returns a copy of the item that refers to the media playlist
// uri. The item must already refer to a media playlist.
func (item Item) WithPlaylistURI(uri string) Item {
	if item.Tag == TagStreamInf {
		item.VariantURI = uri
	} else {
		item.Attributes = item.Attributes.WithQuoted("URI", uri)
	}
	return item
}

// String returns the item's lines, each terminated by a line feed.
func (item Item) String() string {
	text := "#" + item.Tag
	if value := item.Value + item.Attributes.String(); value != "" {
		text += ":" + value
	}
	if item.Tag == TagStreamInf {
		text += "\n" + item.VariantURI
	}
	return text + "\n"
}

// String returns the text of the playlist.
func (m *Multivariant) String() string {
	var text strings.Builder
	text.WriteString("#EXTM3U\n")
	for _, item := range m.Items {
		text.WriteString(item.String())
	}
	return text.String()
}

func parseMultivariantLines(lines []line) (*Multivariant, error) {
	multivariant := &Multivariant{}
	variantCount := 0
	openIndex := -1 // index of the EXT-X-STREAM-INF that has no URI yet
	for _, current := range lines {
		if !current.isTag() {
			if openIndex < 0 {
				return nil, current.wrapError(fmt.Errorf("URI %.60q has no preceding EXT-X-STREAM-INF", current.text))
			}
			multivariant.Items[openIndex].VariantURI = current.text
			openIndex = -1
			variantCount++
			continue
		}
		item, err := parseItem(current.text)
		if err != nil {
			return nil, current.wrapError(err)
		}
		if item.Tag == TagStreamInf {
			if openIndex >= 0 {
				return nil, current.wrapError(errors.New("the previous EXT-X-STREAM-INF has no URI"))
			}
			openIndex = len(multivariant.Items)
		}
		multivariant.Items = append(multivariant.Items, item)
	}
	if openIndex >= 0 {
		return nil, errors.New("the last EXT-X-STREAM-INF has no URI: the playlist is truncated")
	}
	if variantCount == 0 {
		return nil, errors.New("the multivariant playlist has no EXT-X-STREAM-INF")
	}
	return multivariant, nil
}

func parseItem(text string) (Item, error) {
	name, value := SplitTag(text)
	if name == "EXTINF" || name == "EXT-X-TARGETDURATION" {
		return Item{}, fmt.Errorf("media playlist tag %s in a multivariant playlist", name)
	}
	if !isMultivariantTag(name) {
		return Item{Tag: name, Value: value}, nil
	}
	attributes, err := ParseAttributes(value)
	if err != nil {
		return Item{}, fmt.Errorf("%s: %w", name, err)
	}
	if name == TagStreamInf {
		if _, err := strconv.ParseUint(attributes.Get("BANDWIDTH"), 10, 63); err != nil {
			return Item{}, fmt.Errorf("%s: expected an integer BANDWIDTH, got %.60q", name, attributes.Get("BANDWIDTH"))
		}
	}
	return Item{Tag: name, Attributes: attributes}, nil
}
