package operations

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/segrelay/segrelay/internal/localcluster"
	"github.com/segrelay/segrelay/internal/status"
	"github.com/segrelay/segrelay/internal/testutil"
)

func waitForRole(t *testing.T, publisher *localcluster.Publisher, expected string) {
	t.Helper()
	testutil.WaitUntil(t, waitTimeout, func() error {
		var actual struct {
			Streams map[string]struct{ Role string }
		}
		if err := publisher.ReadStatus(t.Context(), &actual); err != nil || actual.Streams[streamName].Role != expected {
			return fmt.Errorf("%s: expected role %s, got %v, %v", publisher.Name, expected, actual, err)
		}
		return nil
	})
}

func TestOperatorSwitchesToTheStandbyAndEndsTheStream(t *testing.T) {
	t.Parallel()
	b := startBroadcast(t, localcluster.Options{Sizes: originsEdges})
	standby, _ := b.startEncoder()
	waitForRole(t, standby, "standby")
	load := b.startViewers(20)
	playlistURL := fetchFirstURI(t, b.GetNode("edge-1").GetJoinURL(streamName))

	requireFailure(t, "address the active publisher", "stream", "end", streamName, "--publisher", standby.URL)
	mustRunCommand(t, "stream", "takeover", streamName, "--publisher", standby.URL)
	waitForRole(t, standby, "active")
	waitForRole(t, b.publisher, "standby")
	if report := requireUninterruptedPlayback(t, load); report.Discontinuities != int64(report.Viewers) {
		t.Errorf("expected one discontinuity per viewer:\n%v", report)
	}

	requireFailure(t, "standby", "stream", "end", streamName, "--publisher", b.publisher.URL)
	requireFailure(t, "has not published stream other", "stream", "end", "other", "--publisher", standby.URL)
	mustRunCommand(t, "stream", "end", streamName, "--publisher", standby.URL)
	// Both encoders still push. The stream must stay ended for longer than a standby waits before it takes over.
	tree := waitForTree(t, b.ConfigPath, func(tree *status.Tree) bool { return tree.Streams[0].IdleSeconds >= 5 })
	if _, playlist := sendRequest(http.MethodGet, playlistURL); !strings.HasSuffix(playlist, "#EXT-X-ENDLIST\n") || tree.Streams[0].State != status.StreamEnded {
		t.Errorf("expected an ended stream, got %+v and:\n%s", tree.Streams[0], playlist)
	}

	b.encoder.Restart()
	testutil.WaitUntil(t, waitTimeout, func() error {
		if code, playlist := sendRequest(http.MethodGet, playlistURL); code != http.StatusOK || strings.Contains(playlist, "#EXT-X-ENDLIST") {
			return fmt.Errorf("expected the restarted encoder to start the stream again, got status %d:\n%s", code, playlist)
		}
		return nil
	})
}
