package validate

import (
	"net/http"
	"slices"
	"time"

	"github.com/segrelay/segrelay/test/promise/history"
	"github.com/segrelay/segrelay/test/promise/hls"
)

// fileKey identifies a file on all nodes.
type fileKey struct {
	history.Track
	uri string
}

// listedPart is the first sighting of one part's URI.
type listedPart struct {
	hls.Part
	listing *history.Exchange
	// upload is nil if no client received the part.
	upload *history.Upload
}

// indexParts sets x.listedParts.
func (x *index) indexParts() {
	x.listedParts = map[fileKey]*listedPart{}
	for exchange, media := range x.iterateDistinctPlaylists {
		for _, part := range media.Parts {
			if key := (fileKey{exchange.Track, part.URI}); x.listedParts[key] == nil {
				x.listedParts[key] = &listedPart{Part: part, listing: exchange}
			}
		}
	}
	for i := range x.Exchanges {
		exchange := &x.Exchanges[i]
		if part := x.listedParts[fileKey{exchange.Track, exchange.URI}]; part != nil && part.upload == nil {
			part.upload = x.getMediaUpload(exchange)
		}
	}
}

// getMediaUpload returns the upload whose bytes exchange received as a part or a segment, or nil.
func (x *index) getMediaUpload(exchange *history.Exchange) *history.Upload {
	if exchange.Resource.IsPart() && exchange.Succeeded() {
		return x.partsByContent[exchange.Content]
	}
	return x.getSegmentUpload(exchange)
}

// maySupersede applies the exemption for forks to part and conflict, a later playlist that contradicts it.
func (x *index) maySupersede(part *listedPart, conflict *history.Exchange) bool {
	superseded := &publication{entry: hls.Entry{MSN: part.MSN, URI: part.URI}, listing: part.listing, upload: part.upload}
	if found := x.published[conflict.Track][part.MSN]; found != nil && found.isForked {
		return x.hasSplit(part.listing.End, conflict.End) || !x.hasReachableHolder(superseded, conflict)
	}
	return x.mayFork(superseded, conflict)
}

// validateParts checks the rules that only parts have. The other validators cover
// their bytes, order, availability, delay and fetches.
func validateParts(x *index, result *Result) {
	validatePartListings(x, result)
	for key, part := range x.listedParts {
		if part.upload != nil {
			expected := (part.upload.MediaTime.End - part.upload.MediaTime.Start).Seconds()
			hasIndex := part.upload.PartCount == part.Index+1 || x.framesByUpload[part.upload] != nil // frame-order checks the latter.
			result.require("true-part", hasIndex && x.hasDuration(part.upload, part.Duration), part.listing.End,
				"%s lists %+v, which is part %d of %v and lasts %v s", part.listing.Node, part.Part, part.upload.PartCount-1, uploadName{part.upload}, expected)
		}
		validatePartIsKept(x, result, key.Track, part)
	}
	for i := range x.Exchanges {
		exchange := &x.Exchanges[i]
		part := x.listedParts[fileKey{exchange.Track, exchange.URI}]
		if exchange.Resource == history.ResourceHint && part != nil && !x.hasOutage(exchange.Start-recoveryAllowance, exchange.End) {
			result.require("hint-served", exchange.Status != http.StatusNotFound || x.maySupersede(part, exchange), exchange.End,
				"%v: %s listed it at %.3fs", exchange, part.listing.Node, part.listing.End.Seconds())
		}
	}
}

// validatePartIsKept checks that each segment under the MSN of part contains part.
func validatePartIsKept(x *index, result *Result, track history.Track, part *listedPart) {
	for _, msn := range sortKeys(x.published[track]) {
		if msn < part.MSN {
			continue
		}
		for _, found := range x.listBranches(track, msn) {
			isKept := msn == part.MSN && !found.entry.Gap
			if whole := found.upload; isKept && whole != nil {
				isKept = x.containsPart(whole, part)
			}
			result.require("part-never-withdrawn", isKept || x.maySupersede(part, found.listing), found.listing.End,
				"%s listed %s %+v at %.3fs, but the next segment is %+v: %v", part.listing.Node, track, part.Part, part.listing.End.Seconds(), found.entry, uploadName{found.upload})
		}
		return
	}
}

// containsPart reports whether the segment whole contains part, as far as clients received it.
func (x *index) containsPart(whole *history.Upload, part *listedPart) bool {
	frames, partFrames := x.framesByUpload[whole], x.framesByUpload[part.upload]
	if frames == nil {
		return part.Index < whole.PartCount && (part.upload == nil || isSameRun(part.upload, whole) && part.upload.Index == whole.Index)
	}
	if partFrames == nil {
		return true
	}
	contained := slices.Concat(frames.video, frames.audio)
	isMissing := func(frame packagedFrame) bool { return !slices.Contains(contained, frame) }
	startsSegment := partFrames.getPlayedStart() == frames.getPlayedStart()
	return (startsSegment == (part.Index == 0) || x.isFiller(whole)) && !slices.ContainsFunc(slices.Concat(partFrames.video, partFrames.audio), isMissing)
}

// findLiveTime returns when any node first listed the newest media of media. A node that catches up lists it later.
func (x *index) findLiveTime(track history.Track, media *hls.Media) time.Duration {
	liveTime := x.published[track][media.LastMSN()].listing.End
	if len(media.Parts) == 0 {
		return liveTime
	}
	return max(liveTime, x.listedParts[fileKey{track, media.Parts[len(media.Parts)-1].URI}].listing.End)
}

// validatePartListings checks that all playlists agree on each part, and that a hint names a later part.
func validatePartListings(x *index, result *Result) {
	type positionKey struct {
		history.Track
		hls.Position
	}
	firstParts, isSuperseded := map[positionKey]*listedPart{}, map[positionKey]bool{}
	for exchange, media := range x.iterateDistinctPlaylists {
		for index, part := range media.Parts {
			result.require("part-target", part.Duration <= media.PartTarget, exchange.End, "%v: lists %+v, but PART-TARGET is %v", exchange, part, media.PartTarget)
			key := positionKey{exchange.Track, part.Position}
			if firstParts[key] == nil {
				firstParts[key] = x.listedParts[fileKey{exchange.Track, part.URI}]
				if part.Index > 0 {
					validateFrameOrder(x, result, x.listedParts[fileKey{exchange.Track, media.Parts[index-1].URI}].upload, firstParts[key].upload, exchange)
				}
			}
			first := firstParts[key]
			isSuperseded[key] = isSuperseded[key] || part.URI != first.URI && x.maySupersede(first, exchange)
			result.require("stable-part", part == first.Part || isSuperseded[key], exchange.End,
				"%v: lists %+v, but %s listed %+v at %.3fs", exchange, part, first.listing.Node, first.Part, first.listing.End.Seconds())
		}
		validatePartSums(result, exchange, media)
		at := x.findLiveTime(exchange.Track, media)
		if media.HintURI != "" && at < x.IngestEnd-ingestMargin && !x.hasIngestFault(exchange.Stream, at-ingestMargin, at+history.TickDuration) {
			result.require("hint-is-listed", x.listedParts[fileKey{exchange.Track, media.HintURI}] != nil, exchange.End,
				"%v: no playlist listed its hint %s, and no encoder or publisher failed", exchange, media.HintURI)
		}
	}
}
