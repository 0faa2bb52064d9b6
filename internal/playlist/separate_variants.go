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
		key := readVariantKey(attributes)
		declared := key.bandwidth
		for key.bandwidth > 1 && renditions[key] != "" && renditions[key] != rendition {
			key.bandwidth--
		}
		if renditions[key] = rendition; key.bandwidth != declared {
			items[index].Attributes = attributes.With(Attribute{Name: "BANDWIDTH", Value: strconv.FormatUint(key.bandwidth, 10)})
		}
	}
}

// markDuplicateVariants adds VIDEO-RANGE=SDR, which is the default, to each variant in items that hls.js would merge with an earlier
// rendition. It changes no attribute, and so separates only the first of several identical variants from the others.
func markDuplicateVariants(items []Item) {
	renditions := map[variantKey]string{}
	for index, item := range items {
		attributes, rendition := item.Attributes, item.PlaylistURI()
		if item.Tag != TagStreamInf || attributes.Has("VIDEO-RANGE") {
			continue
		}
		key := readVariantKey(attributes)
		key.audio = "" // hls.js merges variants across audio groups.
		if first, exists := renditions[key]; !exists {
			renditions[key] = rendition
		} else if first != rendition {
			items[index].Attributes = attributes.With(Attribute{Name: "VIDEO-RANGE", Value: "SDR"})
		}
	}
}

func readVariantKey(attributes Attributes) variantKey {
	bandwidth, _ := strconv.ParseUint(attributes.Get("BANDWIDTH"), 10, 63) // ParseMultivariant has validated it.
	return variantKey{bandwidth, attributes.Get("RESOLUTION"), attributes.Get("FRAME-RATE"), attributes.Get("CODECS"), attributes.Get("AUDIO")}
}
