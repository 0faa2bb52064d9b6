package hls

import (
	"net/http"
	"time"

	"github.com/segrelay/segrelay/internal/audience"
	"github.com/segrelay/segrelay/internal/cache"
	"github.com/segrelay/segrelay/internal/delivery/inbound"
	"github.com/segrelay/segrelay/internal/delivery/ladder"
	"github.com/segrelay/segrelay/internal/delivery/player"
	"github.com/segrelay/segrelay/internal/delivery/reply"
	"github.com/segrelay/segrelay/internal/delivery/sessiontoken"
	"github.com/segrelay/segrelay/internal/playlist"
	"github.com/segrelay/segrelay/internal/transport"
)

// InspectRenditions returns what the node can list of stream, which may be nil, for a player that survives toleratedLevel.
func (r *Renderer) InspectRenditions(stream *cache.Stream, toleratedLevel ladder.GapLevel, now time.Time) *ladder.Offer {
	offer := &ladder.Offer{Stream: stream, Newest: ladder.FindNewestRecord(stream), Windows: map[string]*cache.Window{}}
	if offer.Newest == nil {
		return offer
	}
	offer.Multivariant = offer.Newest.Multivariant
	for _, entry := range offer.Multivariant.Entries {
		if window := ladder.FindWindow(stream, entry.Rendition); window != nil && !r.Catalog.IsOutdated(offer, entry.Rendition) {
			offer.Windows[entry.Rendition] = window
		} else if entry.Rendition != "" {
			offer.Missing = append(offer.Missing, entry.Rendition)
		}
	}
	offer.OmitGaps(toleratedLevel)
	for _, entry := range offer.Multivariant.Entries {
		if window := offer.Windows[entry.Rendition]; window != nil && entry.Tag == playlist.TagStreamInf {
			if media := &r.PrepareWindow(stream.Renditions[entry.Rendition], window, now).Media; offer.Highest == nil || media.Demand.ByteRate > offer.Highest.Demand.ByteRate {
				offer.Highest = media
			}
		}
	}
	return offer
}

// RenderJoin returns the multivariant playlist of the session with token, or nil if offer has lost its variants. The caller
// sets the Pathways, SteeringURI and ListsParts of options.
func (r *Renderer) RenderJoin(request *transport.Request, offer *ladder.Offer, token string, options playlist.MultivariantOptions, now time.Time) *transport.Response {
	options.IsAvailable, options.MarksDuplicates = offer.ListsRendition, player.IsBrowserScript(request)
	source := offer.Multivariant
	if player.IsBrowserScript(request) {
		source, options.VariantQuery = r.prepareScriptStart(offer, options.ListsParts, sessiontoken.ReadClaims(token).Backup != 0, now)
	}
	body := playlist.RenderMultivariant(source, options)
	if body == nil {
		return nil
	}
	// A load balancer reads Segrelay-Session to keep the session on this edge.
	return r.newPlaylistResponse(body, "no-store", inbound.AcceptsGzip(request.AcceptEncoding),
		transport.HeaderField{Name: "Segrelay-Session", Value: token},
		transport.HeaderField{Name: "Segrelay-Session-Id", Value: audience.FormatSessionID(token)})
}

// RenderSharedMultivariant is RenderJoin for a cache.
func RenderSharedMultivariant(request *transport.Request, offer *ladder.Offer, listsParts bool) *transport.Response {
	var pathway playlist.Pathway
	if name, _ := inbound.FindQueryValue(request.Query, player.FormParameter); player.IdentifyRecipient(request) != player.Standard {
		pathway.Query = "?" + player.FormParameter + "=" + name
	}
	body := playlist.RenderMultivariant(offer.Multivariant, playlist.MultivariantOptions{
		Pathways: []playlist.Pathway{pathway}, IsAvailable: offer.ListsRendition, ListsParts: listsParts,
		SeparatesVariants: true, // A script may have been linked to the CDN without player.ScriptFormName.
	})
	if body == nil {
		return nil
	}
	return reply.NewResponse(http.StatusOK, reply.ContentTypePlaylist, reply.FormatSharedLifetime(time.Second), body)
}
