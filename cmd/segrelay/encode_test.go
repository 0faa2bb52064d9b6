package main

import (
	"context"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"
)

func TestEncodeFailsIfEveryUploadOfARenditionIsRefused(t *testing.T) {
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	var streamCount atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if strings.HasSuffix(request.URL.Path, "/1080p/segment2.ts") && streamCount.Add(1) == 2 {
			stop()
		}
		if strings.HasPrefix(request.URL.Path, "/other/1080p/") {
			writer.WriteHeader(http.StatusRequestEntityTooLarge)
		}
	}))
	defer server.Close()
	command := encodeCommand{URL: server.URL, Stream: []string{"final", "other"}, SegmentDuration: 20 * time.Millisecond}
	if err := command.Run(ctx, slog.New(slog.DiscardHandler)); err == nil || !strings.Contains(err.Error(), `["other/1080p"]`) {
		t.Fatalf("expected an error that names only other/1080p, got %v", err)
	}
}
