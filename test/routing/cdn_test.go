package routing

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/loadgen/loadtest"
	"github.com/segrelay/segrelay/internal/loadgen/report"
	"github.com/segrelay/segrelay/internal/loadgen/viewer"
	"github.com/segrelay/segrelay/internal/testutil"
)

const cdnJoinPath = "/cdn/" + streamName + "/master.m3u8"

// signJWT returns a JWT that is valid for an hour, with one claim added or replaced.
func signJWT(t *testing.T, secret, claim string, value any) string {
	token, err := jwt.NewWithClaims(jwt.SigningMethodHS256, jwt.MapClaims{"exp": time.Now().Unix() + 3600, claim: value}).SignedString([]byte(secret))
	testutil.Must(t, err)
	return token
}

func requireStatus(t *testing.T, expected int, address, bearerToken string) {
	t.Helper()
	if response, body := fetchURL(t, address, bearerToken); response.StatusCode != expected {
		t.Errorf("GET %s: expected status %d, got %d: %.200s", address, expected, response.StatusCode, body)
	}
}

func TestFullNetworkOverflowsToACache(t *testing.T) {
	testutil.RunInParallel(t)
	for _, configName := range []string{"varnish.vcl", "nginx.conf", "nginx-jwt.conf"} {
		t.Run(configName, func(t *testing.T) {
			cacheAddress, verifiesViewers := reserveAddress(t), strings.Contains(configName, "jwt")
			n := startNetwork(t, networkOptions{zones: []string{""}, edgesPerZone: 1, maxViewers: 10, configure: func(settings *config.Cluster) {
				settings.CDN.TokenSHA256, settings.CDN.URL = []string{config.HashIngestToken(cdnToken)}, "http://"+cacheAddress
				if verifiesViewers {
					secretPath := filepath.Join(t.TempDir(), "secret")
					testutil.Must(t, os.WriteFile(secretPath, []byte(jwtSecret), 0o600))
					settings.Streams[0].JWT, settings.CDN.VerifiedStreams = &config.JWT{SecretFiles: []config.Path{config.Path(secretPath)}}, []string{streamName}
				}
			}})
			recorder := startRecorder(t, n.edges[0])
			startCache(t, configName, cacheAddress, recorder.server)

			var entryURLs []string
			for index := range 10 {
				entryURLs = append(entryURLs, formatEntryURL(n.edges[0])+"?token="+signJWT(t, jwtSecret, "sub", fmt.Sprint(index)))
			}
			admitted := loadtest.StartPlaying(t, waitTimeout, viewer.Options{URLs: entryURLs, Viewers: n.options.maxViewers})
			overflow := loadtest.StartPlaying(t, waitTimeout, viewer.Options{URLs: entryURLs, Viewers: testutil.SelectByMode(50, 1000), JoinRate: 200, PollingFraction: 0.2})
			audience{overflow}.waitForServers(t, func(session report.Session) bool { return session.Server == cacheAddress })
			time.Sleep(testutil.SelectByMode(2*time.Second, 20*time.Second))

			requireStatus(t, http.StatusUnauthorized, n.edges[0].URL+cdnJoinPath, "")
			if verifiesViewers {
				requireStatus(t, http.StatusNotFound, "http://"+cacheAddress+cdnJoinPath, "")
				for _, invalid := range []string{
					"a.b.c", signJWT(t, "another"+jwtSecret, "sub", ""), signJWT(t, jwtSecret, "exp", time.Now().Unix()-60), signJWT(t, jwtSecret, "exp", nil),
					signJWT(t, jwtSecret, "stream", "other"), signJWT(t, jwtSecret, "aud", "other"), signJWT(t, jwtSecret, "nbf", time.Now().Unix()+600),
				} {
					requireStatus(t, http.StatusForbidden, "http://"+cacheAddress+"/jwt/"+invalid+cdnJoinPath, "")
				}
			}
			audience{admitted, overflow}.stopAndCheck(t, 6*time.Second)
			recorder.requireSentOnce(t)
		})
	}
}
