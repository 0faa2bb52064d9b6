package validate

import "github.com/segrelay/segrelay/test/promise/history"

// validateBytes checks P1: every complete response equals what the encoder sent
// for that stream, rendition and number, and no URL or number has two bodies.
func validateBytes(x *index, result *Result) {
	firstByURL := map[fileKey]*history.Exchange{}
	for i := range x.Exchanges {
		exchange := &x.Exchanges[i]
		isInitialization := exchange.Resource == history.ResourceInitialization
		if !exchange.Succeeded() || !exchange.Resource.IsPlayable() && !isInitialization {
			continue
		}
		upload := x.uploadsByContent[exchange.Content]
		if exchange.Resource.IsPart() {
			upload = x.partsByContent[exchange.Content]
		}
		isFrozen := x.isEmpty[exchange.Content] && x.hasIngestFault(exchange.Stream, exchange.Start-history.RetainedLength*history.SegmentDuration, exchange.End)
		result.require("uploaded-bytes", isFrozen || upload != nil && upload.Track == exchange.Track && upload.Initialization == isInitialization,
			exchange.End, "%v: the %d bytes are %v", exchange, exchange.Size, uploadName{upload})
		result.require("framed", !exchange.CloseDelimited, exchange.End, "%v: only the end of the connection delimits the body", exchange)

		key := fileKey{exchange.Track, exchange.URI}
		if firstByURL[key] == nil {
			firstByURL[key] = exchange
		}
		result.require("one-body-per-url", firstByURL[key].Content == exchange.Content, exchange.End, "%v: the body differs from that of: %v", exchange, firstByURL[key])

		found := x.published[exchange.Track][exchange.MSN]
		switch {
		case upload == nil || found == nil || found.upload == nil || exchange.Resource.IsPart():
		case !isInitialization:
			result.require("one-body-per-number", found.upload == upload, exchange.End,
				"%v: MSN %d is %v, and earlier it was %v", exchange, exchange.MSN, uploadName{upload}, uploadName{found.upload})
		case found.entry.InitializationURI == exchange.URI:
			result.require("matching-initialization", isSameRun(upload, found.upload), exchange.End,
				"%v: the initialization section is %v, but MSN %d is %v", exchange, uploadName{upload}, exchange.MSN, uploadName{found.upload})
		}
	}

	// Clients fetch an initialization section once, so each entry is checked here.
	for _, track := range x.listTracks() {
		for msn, found := range x.published[track] {
			first := firstByURL[fileKey{track, found.entry.InitializationURI}]
			if first == nil || found.upload == nil {
				continue
			}
			section := x.uploadsByContent[first.Content]
			result.require("matching-initialization", section == nil || isSameRun(section, found.upload), found.listing.End,
				"%s MSN %d is %v, but its initialization section is %v", track, msn, uploadName{found.upload}, uploadName{section})
		}
	}
}
