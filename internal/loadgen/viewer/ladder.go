package viewer

import (
	"cmp"
	"fmt"
	"slices"
	"time"
)

// level is one rendition that a viewer can select, on each server that offers it.
type level struct {
	bandwidth int
	// sources holds the primary first, and then the backups.
	sources []source
	// retryTime is the earliest time of another switch to this level after a refusal.
	retryTime time.Time
}

// source is a variant stream on one server.
type source struct {
	video trackSource
	// audio has a nil rendition unless the variant has a separate audio playlist.
	audio trackSource
}

type trackSource struct {
	url       location
	rendition *renditionState
}

// buildLevels groups the variants of the playlist at base, to which requested led, by rendition, lowest
// bandwidth first. A variant with the same bandwidth on another server is a backup.
func (l *Load) buildLevels(requested, base location, parsed *playlist) ([]level, error) {
	path := normalizeJoinPath(requested.getPath(), base.getPath())
	if len(parsed.variants) == 0 {
		return []level{{sources: []source{{video: trackSource{base, l.getRendition(path, "media", 0)}}}}}, nil
	}
	var levels []level
	for _, listed := range parsed.variants {
		videoURL, err := base.resolveURI(listed.uri)
		if err != nil {
			return nil, err
		}
		index, sameBandwidthCount := 0, 0
		for ; index < len(levels); index++ {
			if levels[index].bandwidth != listed.bandwidth {
				continue
			}
			if !slices.ContainsFunc(levels[index].sources, func(s source) bool { return s.video.url.server == videoURL.server }) {
				break
			}
			sameBandwidthCount++
		}
		if index == len(levels) {
			levels = append(levels, level{bandwidth: listed.bandwidth})
		} else if l.options.DisableFailover {
			continue
		}
		label := fmt.Sprintf("%d.%d", listed.bandwidth, sameBandwidthCount)
		added := source{video: trackSource{videoURL, l.getRendition(path, label, listed.bandwidth)}}
		if uri := parsed.audio[listed.audioGroup]; uri != "" {
			if added.audio.url, err = base.resolveURI(uri); err != nil {
				return nil, err
			}
			added.audio.rendition = l.getRendition(path, label+".audio", 0)
		}
		levels[index].sources = append(levels[index].sources, added)
	}
	slices.SortStableFunc(levels, func(a, b level) int { return cmp.Compare(a.bandwidth, b.bandwidth) })
	return levels, nil
}

// selectLevel maps fraction to one of levelCount levels by Options.RenditionWeights.
func (l *Load) selectLevel(levelCount int, fraction float64) int {
	weights := l.options.RenditionWeights
	if len(weights) == 0 {
		for index := range levelCount {
			weights = append(weights, float64(index+1))
		}
	}
	return min(selectIndex(weights, fraction), levelCount-1)
}
