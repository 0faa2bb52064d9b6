package viewer

import (
	"context"
	"encoding/json"
	"slices"
	"sync/atomic"
	"time"

	"github.com/segrelay/segrelay/internal/loadgen/httpclient"
	"github.com/segrelay/segrelay/internal/tick"
)

// steering follows a content steering server (HLS section 7) on connections of its own. It ignores pathway clones.
type steering struct {
	url location
	// pathways holds the PATHWAY-ID of each source.
	pathways []string
	// sourceIndex is the source in use.
	sourceIndex atomic.Int64
	// pendingMove is the latest answer that the viewer has not read.
	pendingMove atomic.Pointer[steeringMove]
}

type steeringMove struct{ fromIndex, toIndex int }

// newSteering returns nil unless parsed, the multivariant playlist at base, names a steering server.
func newSteering(base location, parsed *playlist) *steering {
	url, err := base.resolveURI(parsed.steeringURI)
	if err != nil || parsed.steeringURI == "" || len(parsed.variants) == 0 {
		return nil
	}
	s := &steering{url: url}
	for _, listed := range parsed.variants {
		if !slices.Contains(s.pathways, listed.pathway) {
			s.pathways = append(s.pathways, listed.pathway)
		}
	}
	return s
}

// reloadManifests runs until ctx ends.
func (s *steering) reloadManifests(ctx context.Context, options httpclient.Options) {
	options.Gzip = false
	client := httpclient.NewPool(ctx, options)
	defer client.Close()
	for {
		var sink playlistSink
		var manifest struct {
			TTL             int
			ReloadURI       string   `json:"RELOAD-URI"`
			PathwayPriority []string `json:"PATHWAY-PRIORITY"`
		}
		fromIndex := int(s.sourceIndex.Load())
		target := s.url.addQuery("_HLS_pathway=" + s.pathways[fromIndex]).target
		response, err := client.Get(s.url.server, target, joinTimeouts, &sink)
		if err == nil && response.Status == 200 && json.Unmarshal(sink.body, &manifest) == nil {
			for _, id := range manifest.PathwayPriority {
				if toIndex := slices.Index(s.pathways, id); toIndex >= 0 {
					s.pendingMove.Store(&steeringMove{fromIndex, toIndex})
					break
				}
			}
			if next, err := s.url.resolveURI(manifest.ReloadURI); err == nil {
				s.url = next
			}
		}
		if !tick.SleepUntil(ctx, time.Now().Add(time.Duration(max(manifest.TTL, 1))*time.Second)) {
			return
		}
	}
}

// applySteering selects the source that the steering server prefers, unless the viewer has moved since it asked.
func (v *viewer) applySteering() {
	index := v.sourceIndex % v.getSourceCount()
	if move := v.steering.pendingMove.Swap(nil); move != nil && move.fromIndex == index && move.toIndex != index {
		index = move.toIndex
		v.selectSource(index)
	}
	v.steering.sourceIndex.Store(int64(min(index, len(v.steering.pathways)-1)))
}
