// Package admin serves a node's unauthenticated, read-only admin port:
// health checks, status, metrics and profiles.
package admin

import (
	"encoding/json"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/segrelay/segrelay/internal/listener"
)

// Options connects the admin port to a node. Its functions are called concurrently.
type Options struct {
	Gatherer prometheus.Gatherer
	// CheckReady returns nil when the node is caught up and not draining, and otherwise the reason.
	CheckReady func() error
	// GetStatus returns the value that /v1/status encodes as JSON.
	GetStatus func() any
}

// NewHandler returns the admin endpoints. The caller may add routes to the result.
func NewHandler(options Options) *http.ServeMux {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /healthz", func(writer http.ResponseWriter, _ *http.Request) {
		fmt.Fprintln(writer, "ok")
	})
	mux.HandleFunc("GET /readyz", func(writer http.ResponseWriter, _ *http.Request) {
		if err := options.CheckReady(); err != nil {
			http.Error(writer, err.Error(), http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(writer, "ready")
	})
	mux.HandleFunc("GET /v1/status", func(writer http.ResponseWriter, _ *http.Request) {
		WriteJSON(writer, options.GetStatus())
	})
	mux.Handle("GET /metrics", promhttp.HandlerFor(options.Gatherer, promhttp.HandlerOpts{DisableCompression: true}))
	mux.HandleFunc("GET /debug/pprof/", pprof.Index)
	mux.HandleFunc("GET /debug/pprof/profile", pprof.Profile)
	mux.HandleFunc("GET /debug/pprof/trace", pprof.Trace)
	return mux
}

// Serve binds address and serves handler in the background until the result is closed.
func Serve(address string, handler http.Handler, logger *slog.Logger) (*http.Server, error) {
	socket, err := net.Listen("tcp", address)
	if err != nil {
		return nil, fmt.Errorf("serve HTTP: %w", err)
	}
	server := &http.Server{
		Addr:           socket.Addr().String(),
		Handler:        handler,
		ReadTimeout:    10 * time.Second,
		WriteTimeout:   time.Minute,
		IdleTimeout:    2 * time.Minute,
		MaxHeaderBytes: 32 << 10,
	}
	go server.Serve(listener.New(socket, logger))
	return server, nil
}

// WriteJSON responds with value as JSON that must not be cached.
func WriteJSON(writer http.ResponseWriter, value any) {
	body, err := json.Marshal(value)
	if err != nil {
		http.Error(writer, err.Error(), http.StatusInternalServerError)
		return
	}
	writer.Header().Set("Content-Type", "application/json")
	writer.Header().Set("Cache-Control", "no-store")
	writer.Write(append(body, '\n'))
}
