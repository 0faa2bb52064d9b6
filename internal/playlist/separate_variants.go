package playlist

import "strconv"

// variantKey holds the attributes by which JavaScript players tell the variants of one audio group apart.
type variantKey struct {
	bandwidth                            uint64
	resolution, frameRate, codecs, audio string
}

// separateVariants lowers the BANDWIDTH of a variant in items by 1 bit/s until no earlier rendition has its variantKey. hls.js and
// Shaka Player merge such variants, and then cannot switch to the other one when the first stops or is refused.
func separateVariants(items []Item) {
	renditions := map[variantKey]string{}
	for index, item := range items {
		if item.Tag != TagStreamInf {
			continue
		}
		attributes, rendition := item.Attributes, item.PlaylistURI()
		declared, _ := strconv.ParseUint(attributes.Get("BANDWIDTH"), 10, 63) // ParseMultivariant has validated it.
		key := variantKey{declared, attributes.Get("RESOLUTION"), attributes.Get("FRAME-RATE"), attributes.Get("CODECS"), attributes.Get("AUDIO")}
		for key.bandwidth > 1 && renditions[key] != "" && renditions[key] != rendition {
			key.bandwidth--
		}
		if renditions[key] = rendition; key.bandwidth != declared {
			items[index].Attributes = attributes.With(Attribute{Name: "BANDWIDTH", Value: strconv.FormatUint(key.bandwidth, 10)})
		}
	}
}
