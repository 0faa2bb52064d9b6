package delivery

import (
	"strings"
	"time"

	"github.com/segrelay/segrelay/internal/delivery/hls"
	"github.com/segrelay/segrelay/internal/delivery/inbound"
	"github.com/segrelay/segrelay/internal/delivery/reply"
	"github.com/segrelay/segrelay/internal/segment"
	"github.com/segrelay/segrelay/internal/transport"
)

// serveCDN answers a downstream cache. path follows the stream's name. A response depends only on the URL, and is the same on every edge.
func (h *Handler) serveCDN(request *transport.Request, stream, path string, now time.Time) transport.Result {
	if _, hasCMCD := inbound.FindQueryValue(request.Query, "CMCD"); hasCMCD { // A cached redirect must not carry one viewer's data.
		request.Query = strings.TrimPrefix(inbound.AppendQuery("", request, nil, "CMCD"), "?")
	}
	rendition, fileName, _ := strings.Cut(path, "/")
	parsed := inbound.Target{Stream: stream, Rendition: rendition, FileName: fileName}
	var result transport.Result
	switch {
	case path == inbound.MultivariantName:
		result = h.serveSharedMultivariant(request, stream, now)
	case parsed.IsPlaylist():
		result = h.serveSharedMediaPlaylist(request, &parsed, now)
	case segment.IsResourceFileName(fileName):
		result = h.wait.ServeResource(request, &parsed, reply.SegmentCacheControl, now)
	default:
		result = h.serveMedia(request, &parsed, now)
	}
	result = h.admit.LimitCDNRate(request, stream, result, now)
	if result.Response != nil {
		result.Response = reply.AddSharedLifetime(result.Response)
	} else if refusal := inbound.GetState(request).Refusal; refusal != nil {
		inbound.SetState(request, inbound.State{Refusal: reply.AddSharedLifetime(refusal)})
	}
	result.HasSession, result.Close = true, h.route.IsDraining()
	return result
}

func (h *Handler) serveSharedMultivariant(request *transport.Request, stream string, now time.Time) transport.Result {
	if _, isValid := inbound.FindLatency(request); !isValid {
		return h.refuser.Refuse(request, reply.ReasonInvalidLatency, now)
	}
	offer, result := h.wait.FindStreamOffer(request, stream, now)
	if offer == nil {
		return result
	}
	if response := hls.RenderSharedMultivariant(request, offer, h.requestsParts(request, offer)); response != nil {
		return reply.Respond(response)
	}
	return h.refuser.Refuse(request, reply.ReasonUpstreamTimeout, now) // The variants were removed during the call.
}

func (h *Handler) serveSharedMediaPlaylist(request *transport.Request, t *inbound.Target, now time.Time) transport.Result {
	reload, result := h.wait.FindReload(request, t, now)
	if reload.Prepared == nil {
		return result
	}
	if result, isHeld := h.wait.HoldSharedReload(request, t, &reload, now); isHeld {
		return result
	}
	return reply.Respond(hls.RenderSharedPlaylist(request, &reload))
}
