package publisher

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/bluenviron/gortmplib/pkg/amf0"
	"github.com/bluenviron/gortmplib/pkg/bytecounter"
	"github.com/bluenviron/gortmplib/pkg/handshake"
	"github.com/bluenviron/gortmplib/pkg/rawmessage"

	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/testutil"
)

// revocationTimeout is below the idle timeouts, which would also close a connection.
const revocationTimeout = 10 * time.Second

// dialRTMP asks to publish to streamKey, and sends no media.
func (f *reloadFixture) dialRTMP(streamKey string) net.Conn {
	encoder, err := net.Dial("tcp", f.encoders.rtmp.Addr().String())
	testutil.Must(f.t, err)
	_, _, err = handshake.DoClient(encoder, false, false)
	testutil.Must(f.t, err)
	body, err := amf0.Data{"publish", 1.0, nil, "live/" + streamKey}.Marshal()
	testutil.Must(f.t, err)
	testutil.Must(f.t, rawmessage.NewWriter(encoder, bytecounter.NewWriter(encoder), false).Write(&rawmessage.Message{ChunkStreamID: 3, Type: 20, Body: body}))
	return encoder
}

// beginUpload sends the header of a chunked PUT with ingestToken.
func (f *reloadFixture) beginUpload(path string) net.Conn {
	encoder, err := net.Dial("tcp", strings.TrimPrefix(f.URL(), "http://"))
	testutil.Must(f.t, err)
	fmt.Fprintf(encoder, "PUT %s HTTP/1.1\r\nHost: publisher\r\nAuthorization: Bearer %s\r\nTransfer-Encoding: chunked\r\n\r\n", path, ingestToken)
	return encoder
}

func (f *reloadFixture) waitForRequestCount(expected int) {
	f.t.Helper()
	testutil.WaitUntil(f.t, revocationTimeout, func() error {
		f.publisher.mu.Lock()
		defer f.publisher.mu.Unlock()
		if final := f.publisher.streams["final"]; final == nil || final.requestCount != expected {
			return fmt.Errorf("expected %d open requests and connections of stream final", expected)
		}
		return nil
	})
}

func TestReloadClosesSilentConnectionsAndUploadsWithRevokedCredentials(t *testing.T) {
	t.Parallel()
	f := startReloadFixture(t)
	srtEncoder, err := f.dialSRT("final/a")
	testutil.Must(t, err)
	encoders := []net.Conn{srtEncoder, f.dialRTMP("final/b?token=" + ingestToken), f.beginUpload("/fmp4/final/c"), f.beginUpload("/ingest/final/master.m3u8")}
	f.waitForRequestCount(len(encoders))
	testutil.Must(t, f.Reload())
	time.Sleep(100 * time.Millisecond)
	f.waitForRequestCount(len(encoders))

	testutil.Must(t, f.editAndReload(func(settings *config.Cluster) { settings.Streams = nil }))
	f.waitForRequestCount(0)
	for index, encoder := range encoders {
		timer := time.AfterFunc(revocationTimeout, func() { encoder.Close() })
		if _, _ = io.Copy(io.Discard, encoder); !timer.Stop() {
			t.Errorf("connection %d is still open", index)
		}
		encoder.Close()
	}
	testutil.WaitUntil(t, revocationTimeout, func() error {
		problems := f.publisher.problems.listProblems()
		if len(problems) != len(encoders) || slices.ContainsFunc(problems, func(problem Problem) bool {
			return problem.Status != http.StatusUnauthorized && problem.Status != http.StatusForbidden
		}) {
			return fmt.Errorf("expected %d problems with status 401 or 403, got %+v", len(encoders), problems)
		}
		return nil
	})
}
