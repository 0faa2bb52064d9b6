package validate

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/segrelay/segrelay/test/promise/history"
	"github.com/segrelay/segrelay/test/promise/hls"
)

// recoveryAllowance is how long the effects of a fault may outlast it.
const recoveryAllowance = 4 * time.Second

// index is a history with the lookups that several validators share.
type index struct {
	*history.History
	nodes            map[string]history.Node
	uploadsByContent map[history.Content]*history.Upload
	partsByContent   map[history.Content]*history.Upload
	listedParts      map[fileKey]*listedPart
	// framesByUpload holds the frames of each file that a publisher cut.
	framesByUpload map[*history.Upload]*packagedFrames
	// isEmpty holds the files without an encoder's sample, with which a publisher continues a frozen picture.
	isEmpty map[history.Content]bool
	// partListedAt holds when the first part of each MSN was first listed.
	partListedAt map[numberKey]time.Duration
	// isReceived holds the segments that any client received.
	isReceived map[*history.Upload]bool
	// streamsByPublisher holds the streams that each publisher's encoders sent.
	streamsByPublisher map[string]map[string]bool
	// playlists parallels History.Playlists. A malformed one is nil.
	playlists []*hls.Media
	// exchangesByClient is in the order in which each client made its requests.
	exchangesByClient map[string][]*history.Exchange
	// published holds the first sighting of each MSN of each track.
	published map[history.Track]map[uint64]*publication
	// deliveries holds, for each viewer session, the delay of each round of uploads.
	deliveries []delivery
}

// numberKey identifies one MSN of one track.
type numberKey struct {
	history.Track
	msn uint64
}

// publication is what the cluster published under one MSN.
type publication struct {
	entry hls.Entry
	// hasSequence is false if entry comes from a delta update.
	hasSequence bool
	listing     *history.Exchange
	// listedAt holds when each node first listed the MSN.
	listedAt map[string]time.Duration
	// hasConflict is true if the MSN was listed with two URIs, and isForked if mayFork allows that.
	hasConflict, isForked bool
	// upload is nil for a gap, a forked MSN and a segment that no client received.
	upload *history.Upload
}

func buildIndex(h *history.History) *index {
	x := &index{
		History: h, nodes: map[string]history.Node{}, uploadsByContent: map[history.Content]*history.Upload{},
		exchangesByClient: map[string][]*history.Exchange{}, published: map[history.Track]map[uint64]*publication{},
		streamsByPublisher: map[string]map[string]bool{}, isReceived: map[*history.Upload]bool{}, partListedAt: map[numberKey]time.Duration{},
	}
	for _, node := range h.Nodes {
		x.nodes[node.Name] = node
	}
	for i, upload := range h.Uploads {
		x.uploadsByContent[upload.Content] = &h.Uploads[i]
		if x.streamsByPublisher[upload.Publisher] == nil {
			x.streamsByPublisher[upload.Publisher] = map[string]bool{}
		}
		x.streamsByPublisher[upload.Publisher][upload.Stream] = true
	}
	x.partsByContent = map[history.Content]*history.Upload{}
	for i, part := range h.Parts {
		x.partsByContent[part.Content] = &h.Parts[i]
	}
	x.indexPackagedFiles()
	for _, text := range h.Playlists {
		media, _ := hls.ParseMedia(text) // validateListings reports the error.
		x.playlists = append(x.playlists, media)
	}
	for i := range h.Exchanges {
		exchange := &h.Exchanges[i]
		x.exchangesByClient[exchange.Client] = append(x.exchangesByClient[exchange.Client], exchange)
		if media := x.getMedia(exchange); media != nil {
			x.addListing(exchange, media)
		}
		x.isReceived[x.getSegmentUpload(exchange)] = true
		if found := x.published[exchange.Track][exchange.MSN]; found != nil && found.upload == nil && !found.isForked {
			found.upload = x.getSegmentUpload(exchange)
		}
	}
	x.markReceivedFrames()
	x.indexParts()
	x.deliveries = x.listDeliveries()
	return x
}

func (x *index) addListing(exchange *history.Exchange, media *hls.Media) {
	if x.published[exchange.Track] == nil {
		x.published[exchange.Track] = map[uint64]*publication{}
	}
	for _, part := range media.Parts {
		key := numberKey{exchange.Track, part.MSN}
		x.partListedAt[key] = cmp.Or(x.partListedAt[key], exchange.End)
	}
	for _, entry := range media.Entries {
		switch found := x.published[exchange.Track][entry.MSN]; {
		case found == nil:
			x.published[exchange.Track][entry.MSN] = &publication{entry: entry, hasSequence: !media.Delta, listing: exchange, listedAt: map[string]time.Duration{}}
		case found.isForked:
		case entry.URI != found.entry.URI && !found.hasConflict:
			if found.hasConflict, found.isForked = true, x.mayFork(found, exchange); found.isForked {
				found.upload = nil
			}
		case !found.hasSequence && !media.Delta:
			found.entry.DiscontinuitySequence, found.hasSequence = entry.DiscontinuitySequence, true
		}
		if listedAt := x.published[exchange.Track][entry.MSN].listedAt; listedAt[exchange.Node] == 0 {
			listedAt[exchange.Node] = exchange.End
		}
	}
}

// getMedia returns the well-formed media playlist that exchange received, or nil.
func (x *index) getMedia(exchange *history.Exchange) *hls.Media {
	if exchange.Resource != history.ResourcePlaylist || !exchange.Succeeded() {
		return nil
	}
	return x.playlists[exchange.PlaylistIndex]
}

// iterateDistinctPlaylists yields each well-formed media playlist with the first exchange that received it.
func (x *index) iterateDistinctPlaylists(yield func(*history.Exchange, *hls.Media) bool) {
	isVisited := make([]bool, len(x.playlists))
	for i := range x.Exchanges {
		exchange := &x.Exchanges[i]
		if media := x.getMedia(exchange); media != nil && !isVisited[exchange.PlaylistIndex] {
			if isVisited[exchange.PlaylistIndex] = true; !yield(exchange, media) {
				return
			}
		}
	}
}

// getSegmentUpload returns the upload whose bytes exchange received as a segment, or nil.
func (x *index) getSegmentUpload(exchange *history.Exchange) *history.Upload {
	if exchange.Resource != history.ResourceSegment || !exchange.Succeeded() {
		return nil
	}
	return x.uploadsByContent[exchange.Content]
}

// hasFault reports whether a fault that matches overlaps [start, end].
func (x *index) hasFault(start, end time.Duration, matches func(history.Fault) bool) bool {
	return slices.ContainsFunc(x.Faults, func(fault history.Fault) bool { return fault.Overlaps(start, end) && matches(fault) })
}

// hasProcessFault reports whether any process may have failed in [start, end].
func (x *index) hasProcessFault(start, end time.Duration) bool {
	return x.hasFault(start, end, func(fault history.Fault) bool { return fault.Kind != history.FaultOverload })
}

func (x *index) hasOverload(start, end time.Duration) bool {
	return x.hasFault(start, end, func(fault history.Fault) bool { return fault.Kind == history.FaultOverload })
}

func (x *index) hasOutage(start, end time.Duration) bool {
	return x.hasFault(start, end, history.Fault.IsOutage)
}

// hasSplit reports whether the network may have had two writers in [start, end].
func (x *index) hasSplit(start, end time.Duration) bool {
	return x.hasFault(start-recoveryAllowance, end, func(fault history.Fault) bool { return fault.Kind == history.FaultSplit })
}

// hasSplitHealing reports whether [start, end] overlaps the recoveryAllowance that follows a split.
func (x *index) hasSplitHealing(start, end time.Duration) bool {
	return x.hasFault(start-recoveryAllowance, end, func(fault history.Fault) bool { return fault.Kind == history.FaultSplit && fault.End <= end })
}

// mayBeStopped reports whether process may have been killed, drained or paused in [start, end].
func (x *index) mayBeStopped(process string, start, end time.Duration) bool {
	return x.hasFault(start, end, func(fault history.Fault) bool {
		isStop := fault.IsRestart() || fault.Kind == history.FaultPause
		return fault.Kind == history.FaultUnknown || isStop && fault.Target == process
	})
}

// mayBeDraining reports whether node may have been draining in [start, end].
func (x *index) mayBeDraining(node string, start, end time.Duration) bool {
	return x.hasFault(start, end, func(fault history.Fault) bool {
		return fault.Kind == history.FaultUnknown || fault.Kind == history.FaultDrain && fault.Target == node
	})
}

// mayHaveFailed reports whether process may have had any fault in [start, end]. The CDN depends on every edge.
func (x *index) mayHaveFailed(process string, start, end time.Duration) bool {
	return x.hasFault(start, end, func(fault history.Fault) bool {
		return fault.Kind == history.FaultUnknown || fault.Target == process || process == history.CDNNode && x.isEdgeFault(fault)
	})
}

// isIngestFault reports whether fault may interrupt an encoder or a publisher of
// stream. The fault of a publisher that carries only other streams does not.
func (x *index) isIngestFault(fault history.Fault, stream string) bool {
	_, isNode := x.nodes[fault.Target]
	streams, isPublisher := x.streamsByPublisher[fault.Target]
	return !isNode && fault.Kind != history.FaultOverload && (!isPublisher || streams[stream])
}

// hasIngestFault reports whether an encoder or a publisher of stream may have failed in [start, end].
func (x *index) hasIngestFault(stream string, start, end time.Duration) bool {
	return x.hasFault(start, end, func(fault history.Fault) bool { return x.isIngestFault(fault, stream) })
}

// listTracks returns the published tracks in a fixed order.
func (x *index) listTracks() []history.Track {
	return slices.SortedFunc(maps.Keys(x.published), func(a, b history.Track) int { return cmp.Compare(a.String(), b.String()) })
}

// listPublications returns the publications of track whose upload is known, by MSN.
func (x *index) listPublications(track history.Track) []*publication {
	var publications []*publication
	for _, msn := range sortKeys(x.published[track]) {
		if found := x.published[track][msn]; found.upload != nil {
			publications = append(publications, found)
		}
	}
	return publications
}

// hasStandby reports whether two publishers received stream.
func (x *index) hasStandby(stream string) bool {
	publisherCount := 0
	for _, streams := range x.streamsByPublisher {
		if streams[stream] {
			publisherCount++
		}
	}
	return publisherCount > 1
}

func sortKeys[K cmp.Ordered, V any](values map[K]V) []K { return slices.Sorted(maps.Keys(values)) }

// uploadName formats an upload, which may be nil, only when a message is built.
type uploadName struct{ upload *history.Upload }

func (n uploadName) String() string {
	if n.upload == nil {
		return "bytes that no encoder uploaded"
	}
	return fmt.Sprintf("%s of %s run %d index %d (captured from %.3fs)", n.upload.Track, n.upload.Publisher, n.upload.Run, n.upload.Index, n.upload.Captured.Start.Seconds())
}

// isSameRun reports whether one encoder sent a and b without a restart between them.
func isSameRun(a, b *history.Upload) bool { return a.Publisher == b.Publisher && a.Run == b.Run }
