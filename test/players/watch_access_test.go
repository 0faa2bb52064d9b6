package players

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/testutil"
)

func TestWatchPageReportsItsBufferAndStopsWhenAccessIsDenied(t *testing.T) {
	runInParallel(t)
	secret, secretPath := []byte(strings.Repeat("s", 32)), filepath.Join(t.TempDir(), "secret")
	testutil.Must(t, os.WriteFile(secretPath, secret, 0o600))
	token, err := jwt.NewWithClaims(jwt.SigningMethodHS256, jwt.MapClaims{"sub": "account", "exp": time.Now().Add(time.Hour).Unix()}).SignedString(secret)
	testutil.Must(t, err)
	live := startBroadcast(t, broadcastOptions{joinQuery: "?token=" + token, configure: func(settings *config.Cluster) {
		settings.Streams = []config.Stream{{Name: streamName, JWT: &config.JWT{SecretFiles: []config.Path{config.Path(secretPath)}, MaxSessionsPerSubject: 1}}}
	}})
	runSessionCommand := func(arguments ...string) ([]byte, error) {
		command := exec.Command(live.home.Binary, append([]string{"session"}, arguments...)...)
		command.Args = append(command.Args, "--subject", "account", "--config", live.cluster.ConfigPath, "--timeout", "20s")
		return command.CombinedOutput()
	}

	anonymous := startViewers(t, live.home.GetJoinURL(streamName), watchPage)[0]
	waitForPageText(t, anonymous, "message", "access token is missing")
	older := startViewers(t, live.getJoinURL(), watchPage)[0]
	testutil.WaitUntil(t, startTimeout, func() error {
		if output, err := runSessionCommand("find", "--json"); !regexp.MustCompile(`"buffer_ms": *[1-9]`).Match(output) {
			return fmt.Errorf("expected a positive buffer_ms from CMCD, got %v: %s", err, output)
		}
		return nil
	})
	newer := startViewers(t, live.getJoinURL(), watchPage)[0]
	waitForPageText(t, older, "message", "too many devices")
	waitForPageText(t, newer, "state", "live")
	_, err = runSessionCommand("revoke")
	testutil.Must(t, err)
	waitForPageText(t, newer, "message", "has been revoked")

	time.Sleep(2 * time.Second) // exceeds the delay between two joins
	for _, page := range []viewer{anonymous, older, newer} {
		if joinCount := page.countRequests("/master.m3u8"); joinCount != 1 || readPageText(t, page, "state") != "denied" {
			t.Errorf("expected the state denied after 1 join, got %s after %d", readPageText(t, page, "state"), joinCount)
		}
	}
}
