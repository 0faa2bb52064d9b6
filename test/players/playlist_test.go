package players

import (
	"net/url"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/segrelay/segrelay/internal/testutil/hlsclient"
)

// playlistTag holds a tag's attributes without quotes. URI is absolute, and a variant has one too.
type playlistTag map[string]string

func (p playlistTag) getBandwidth() int {
	bandwidth, _ := strconv.Atoi(p["BANDWIDTH"])
	return bandwidth
}

var attributePattern = regexp.MustCompile(`([A-Z0-9-]+)=(?:"([^"]*)"|([^,]*))`)

// parseMultivariant returns the EXT-X-STREAM-INF and EXT-X-MEDIA tags of text.
func parseMultivariant(text string, baseURL *url.URL) (variants, renditions []playlistTag) {
	lines := strings.Split(text+"\n", "\n")
	for index, line := range lines {
		name, attributes, _ := strings.Cut(line, ":")
		tag := playlistTag{}
		for _, match := range attributePattern.FindAllStringSubmatch(attributes, -1) {
			tag[match[1]] = match[2] + match[3]
		}
		switch name {
		case "#EXT-X-STREAM-INF":
			tag["URI"], variants = lines[index+1], append(variants, tag)
		case "#EXT-X-MEDIA":
			renditions = append(renditions, tag)
		}
		if tag["URI"] != "" {
			tag["URI"] = hlsclient.ResolveURL(baseURL.String(), tag["URI"])
		}
	}
	return variants, renditions
}

// mediaListing is a media playlist that is not a delta update.
type mediaListing struct {
	targetDuration    time.Duration
	canBlockReload    bool
	firstMSN, nextMSN uint64
	entries           []mediaEntry
}

type mediaEntry struct {
	url     string
	seconds float64
}

func parseMediaListing(text string, baseURL *url.URL) *mediaListing {
	listing := &mediaListing{canBlockReload: strings.Contains(text, "CAN-BLOCK-RELOAD=YES")}
	var seconds float64
	for line := range strings.SplitSeq(text, "\n") {
		switch name, value, _ := strings.Cut(line, ":"); {
		case name == "#EXT-X-TARGETDURATION":
			listing.targetDuration, _ = time.ParseDuration(value + "s")
		case name == "#EXT-X-MEDIA-SEQUENCE":
			listing.firstMSN, _ = strconv.ParseUint(value, 10, 64)
		case name == "#EXTINF":
			seconds, _ = strconv.ParseFloat(strings.TrimSuffix(value, ","), 64)
		case line != "" && line[0] != '#':
			listing.entries = append(listing.entries, mediaEntry{hlsclient.ResolveURL(baseURL.String(), line), seconds})
		}
	}
	listing.nextMSN = listing.firstMSN + uint64(len(listing.entries))
	return listing
}
