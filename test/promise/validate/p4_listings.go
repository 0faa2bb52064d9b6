package validate

import (
	"slices"
	"time"

	"github.com/segrelay/segrelay/test/promise/history"
	"github.com/segrelay/segrelay/test/promise/hls"
)

// validateListings checks P4: playlists are well-formed, and every URI that a
// probe or viewer takes from one returns 200 from the node that listed it.
func validateListings(x *index, result *Result) {
	validateStreamsFound(x, result)
	validateSubtitlesListed(x, result)
	validateRetention(x, result)
	for _, client := range sortKeys(x.exchangesByClient) {
		var listing *history.Exchange
		for _, exchange := range x.exchangesByClient[client] {
			switch exchange.Resource {
			case history.ResourcePlaylist:
				if !exchange.Succeeded() {
					continue
				}
				listing = exchange
				var err error
				if x.getMedia(exchange) == nil {
					_, err = hls.ParseMedia(x.Playlists[exchange.PlaylistIndex])
				}
				result.require("well-formed", err == nil, exchange.End, "%v: %v", exchange, err)
			case history.ResourceSegment, history.ResourcePart, history.ResourceInitialization:
				if listing != nil && slices.Contains([]history.Role{history.RoleProbe, history.RoleCache, history.RoleViewer}, exchange.Role) && !x.isExemptFromListing(listing, exchange) {
					result.require("deliverable", exchange.Succeeded(), exchange.End, "%v: the node listed it at %.3fs", exchange, listing.End.Seconds())
				}
			}
		}
	}
}

// validateSubtitlesListed checks that every join lists the subtitles, from stallDelay
// after the upload of their first published batch. Before it there is nothing to deliver.
func validateSubtitlesListed(x *index, result *Result) {
	dueAt := map[string]time.Duration{}
	for _, track := range x.listTracks() {
		if publications := x.listPublications(track); track.GetKind() == history.KindSubtitles && len(publications) > 0 {
			dueAt[track.Stream] = publications[0].upload.End + stallDelay
		}
	}
	for i := range x.Exchanges {
		exchange := &x.Exchanges[i]
		if due, found := dueAt[exchange.Stream]; found && exchange.Start > due && exchange.IsAdmission() {
			result.require("subtitles-listed", exchange.ListsSubtitles, exchange.End, "%v: the multivariant playlist lacks the subtitles", exchange)
		}
	}
}

// isExemptFromListing reports whether the node may fail exchange although it
// listed the URI in listing.
func (x *index) isExemptFromListing(listing, exchange *history.Exchange) bool {
	// A node that answers at all is running, so only a restart excuses a status.
	if exchange.Error == "" {
		return x.hasFault(listing.Start, exchange.End, func(fault history.Fault) bool {
			return fault.Target == exchange.Node && fault.IsRestart() && fault.Start > listing.Start
		})
	}
	// A viewer's short timeout is a matter of delay, which P5 limits.
	return x.mayBeStopped(exchange.Node, listing.Start, exchange.End) || exchange.Role == history.RoleViewer && exchange.IsTimeout() ||
		x.hasFault(exchange.Start, exchange.End, func(fault history.Fault) bool { return fault.AffectsClients && fault.Target == exchange.Node })
}
