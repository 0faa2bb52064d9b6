// Package watchpage serves a self-contained web page that plays a stream from a
// cluster's edges and shows its delay, rendition and edge. Its player can be embedded in other pages.
//
// The page embeds hls.js 1.7.4, whose licence is assets/hls.js-LICENSE.txt.
package watchpage

import (
	"embed"
	"encoding/json"
	"io/fs"
	"net/http"
	"strings"
	"time"

	"github.com/segrelay/segrelay/internal/config"
)

//go:embed assets
var assetFiles embed.FS

// contentSecurityPolicy allows only the page's own scripts and styles. Media may
// come from any host, because edges redirect to edges that Options need not list.
const contentSecurityPolicy = "default-src 'self'; connect-src * data:; media-src * blob:; worker-src blob:; img-src 'self' data:"

// Options configures the page.
type Options struct {
	// Stream is played unless the page's URL has a "stream" query parameter.
	Stream string `json:"stream"`
	// Latency applies unless the page's URL has a "latency" query parameter. Empty selects the stream's default.
	Latency config.Latency `json:"latency"`
	// EdgeURLs are public base URLs, such as http://127.0.0.1:8000. They are tried in order until one admits the viewer.
	EdgeURLs []string `json:"edge_urls"`
}

// NewHandler returns a handler that serves the page at "/". The page uses
// relative URLs, so it can be mounted under any prefix with http.StripPrefix.
//
// The query parameters "token" and "latency" are passed to the join. With "embed=1" the page omits
// its header and fills its frame. It posts the player's status, with the type "segrelay-playback",
// to a same-origin parent window.
func NewHandler(options Options) http.Handler {
	assets, _ := fs.Sub(assetFiles, "assets") // fails only for an invalid path
	mux := http.NewServeMux()
	mux.Handle("GET /", http.FileServerFS(assets))
	mux.HandleFunc("GET /segrelay-player.js", func(writer http.ResponseWriter, request *http.Request) {
		http.ServeContent(writer, request, request.URL.Path, time.Time{}, strings.NewReader(BuildPlayerScript()))
	})
	mux.HandleFunc("GET /options.json", func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(writer).Encode(options) // fails only if the client disconnected
	})
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Content-Security-Policy", contentSecurityPolicy)
		writer.Header().Set("Cache-Control", "no-cache")
		mux.ServeHTTP(writer, request)
	})
}
