package hls

import (
	"cmp"
	"net/http"
	"strings"
	"time"

	"github.com/segrelay/segrelay/internal/delivery/inbound"
	"github.com/segrelay/segrelay/internal/delivery/player"
	"github.com/segrelay/segrelay/internal/delivery/reply"
	"github.com/segrelay/segrelay/internal/delivery/sessiontoken"
	"github.com/segrelay/segrelay/internal/transport"
)

// Reload is a valid request for a media playlist that the node lists.
type Reload struct {
	inbound.ReloadDirectives
	Prepared *PreparedWindow
	HasEnded bool
	// IsBlocked is true if the playlist lacks what the directives ask for.
	IsBlocked bool
	// IsPartial is true if the viewer may need older entries than the node has loaded.
	IsPartial bool
	// Changed closes when the rendition changes.
	Changed <-chan struct{}
	End     inbound.ListedEnd
	// IsScriptStart marks the first request of a script.
	IsScriptStart bool
	// CatchUpMSN is the result of FindCatchUpMSN, or 0.
	CatchUpMSN uint64
}

// IsScriptOfParts reports whether request gets a ScriptWindow.
func (r *Reload) IsScriptOfParts(request *transport.Request) bool {
	return r.Prepared.Parts != nil && player.IsBrowserScript(request) && inbound.AcceptsGzip(request.AcceptEncoding)
}

// SelectMediaPlaylist returns the playlist that answers request, the reload of t's session.
func (r *Renderer) SelectMediaPlaylist(request *transport.Request, t *inbound.Target, reload *Reload, now time.Time) *transport.Response {
	if reload.IsScriptOfParts(request) {
		parts := reload.Prepared.Parts
		if strings.Contains(request.Query, inbound.ReplacementParameter) {
			parts = parts.getReplacement()
		}
		if reload.IsScriptStart {
			return parts.renderFirstResponse(reload.FromMSN, &t.Session.Script, now)
		}
		return parts.selectResponse(request, reload.ReloadDirectives, t.Session)
	}
	if reload.IsScriptStart && !t.Session.Script.IsNotShaka.Load() {
		if response := r.renderShakaStart(reload, sessiontoken.ReadClaims(t.Token).Backup != 0); response != nil {
			return response
		}
	}
	directives := reload.ReloadDirectives
	directives.FromMSN = max(directives.FromMSN, reload.CatchUpMSN)
	return reload.Prepared.selectResponse(request, directives)
}

var sharedForms = map[string]int{player.ChromiumFormName: formUndated, player.GStreamerFormName: formGStreamer}

// RenderSharedPlaylist returns the playlist that answers request, a cache's reload. It depends only on the URL.
func RenderSharedPlaylist(request *transport.Request, reload *Reload) *transport.Response {
	// The lifetimes are those of HLS appendix B.1.
	prepared, lifetime := reload.Prepared, reload.Prepared.TargetDuration/2
	switch {
	case reload.IsBlocked: // The reload has timed out.
	case reload.HasPart && prepared.Parts != nil:
		// Shaka Player reloads once per PART-TARGET, which exceeds a part's duration. It falls behind by as much as this lifetime.
		lifetime = time.Second
	case reload.MSN > 0:
		lifetime = 6 * prepared.TargetDuration
	}
	name, _ := inbound.FindQueryValue(request.Query, player.FormParameter)
	formIndex := sharedForms[name]
	if prepared.permitsDelta(reload.ReloadDirectives) {
		formIndex |= formDelta
	}
	getForm := prepared.forms[formIndex]
	if name == player.ScriptFormName && prepared.Parts != nil {
		getForm = prepared.Parts.getNumbered().selectForms(reload.ReloadDirectives).shared
	}
	return reply.NewResponse(http.StatusOK, reply.ContentTypePlaylist, reply.FormatSharedLifetime(lifetime), getForm().whole.Body())
}

// permitsDelta reports whether directives ask for a delta update, and their player has the entries that it skips. video.js
// asks for one regardless after it returns to a pathway, and any player does when a backlog arrives.
func (p *PreparedWindow) permitsDelta(directives inbound.ReloadDirectives) bool {
	return directives.IsDelta && (directives.MSN == 0 || directives.MSN+unskippedEntryCount > p.Media.MSN)
}

func (p *PreparedWindow) selectResponse(request *transport.Request, directives inbound.ReloadDirectives) *transport.Response {
	index := 0
	if p.permitsDelta(directives) {
		index |= formDelta
	}
	if inbound.AcceptsGzip(request.AcceptEncoding) {
		index |= formGzip
	}
	switch player.Identify(request) {
	case player.Chromium:
		index |= formUndated
	case player.GStreamer:
		index |= formGStreamer
	}
	forms := p.forms
	if p.Parts == nil {
		forms = cmp.Or(p.findSuffix(directives.FromMSN), forms)
	}
	return forms[index]().selectResponse(request)
}

func (f playlistForm) selectResponse(request *transport.Request) *transport.Response {
	if request.IfNoneMatch != "" && inbound.MatchesETag(request.IfNoneMatch, f.etag) {
		return f.notModified
	}
	return f.whole
}
