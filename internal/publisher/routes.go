package publisher

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"
)

const ingestPrefix = "/ingest/"

func (p *Publisher) newHandler(gatherer prometheus.Gatherer) http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /healthz", func(writer http.ResponseWriter, _ *http.Request) { fmt.Fprintln(writer, "ok") })
	mux.Handle("GET /v1/status", p.requireMonitor(http.HandlerFunc(p.serveStatus)))
	mux.Handle("GET /metrics", p.requireMonitor(promhttp.HandlerFor(gatherer, promhttp.HandlerOpts{DisableCompression: true})))
	mux.Handle("POST /v1/streams/{stream}/end", p.serveAction("end", p.authorizeEnd, (*stream).end))
	mux.Handle("POST /v1/streams/{stream}/takeover", p.serveAction("takeover", p.authorizeStream, (*stream).takeOver))
	// Without this, any web page could post to a publisher on the browser's loopback interface.
	return http.NewCrossOriginProtection().Handler(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		// Uploads bypass the mux, which would redirect a path with ".." instead of refusing it.
		if strings.HasPrefix(request.URL.Path, ingestPrefix) {
			p.serveIngest(writer, request)
			return
		}
		if strings.HasPrefix(request.URL.Path, fmp4Prefix) && (request.Method == http.MethodPut || request.Method == http.MethodPost) {
			p.serveFMP4(writer, request)
			return
		}
		if request.Method == http.MethodPut {
			p.rejectUpload(writer, "", request.URL.Path, &refusal{http.StatusNotFound, reasonInvalidName, errors.New("expected the path /ingest/{stream}/{file}")})
			return
		}
		mux.ServeHTTP(writer, request)
	}))
}

func writeRefusal(writer http.ResponseWriter, refused *refusal) {
	switch refused.status {
	case http.StatusUnauthorized:
		writer.Header().Set("WWW-Authenticate", `Basic realm="segrelay"`)
	case http.StatusMethodNotAllowed:
		writer.Header().Set("Allow", ingestMethods)
	case http.StatusTooManyRequests, http.StatusServiceUnavailable:
		writer.Header().Set("Retry-After", "1")
	}
	http.Error(writer, refused.Error(), refused.status)
}

// serveAction serves an operator's action on one stream.
func (p *Publisher) serveAction(actionName string, authorize func(*http.Request, string) error, action func(*stream, context.Context) error) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		name := request.PathValue("stream")
		err := authorize(request, name)
		var target *stream
		if err == nil {
			target, err = p.acquireStream(name)
		}
		if err == nil {
			err = action(target, request.Context())
			p.releaseStream(target)
		}
		if err != nil {
			writeRefusal(writer, asRefusal(err))
			return
		}
		p.logger.Info("operator action", "action", actionName, "stream", name)
		fmt.Fprintln(writer, "ok")
	}
}
