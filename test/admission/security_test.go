package admission

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/loadgen/loadtest"
	"github.com/segrelay/segrelay/internal/loadgen/viewer"
	"github.com/segrelay/segrelay/internal/testutil"
)

func enableTLS(certificate testutil.Certificate) func(*config.Cluster) {
	return func(settings *config.Cluster) {
		settings.Viewer.TLSCert, settings.Viewer.TLSKey = certificate.CertPath, certificate.KeyPath
		for index, node := range settings.Nodes {
			if node.Tier == config.TierEdge {
				settings.Nodes[index].URL = strings.Replace(node.URL, "http:", "https:", 1)
			}
		}
	}
}

func TestSessionGuardsEveryTierAndOutlivesTheJWT(t *testing.T) {
	testutil.RunInParallel(t)
	secret, secretPath := []byte(strings.Repeat("s3cret", 6)), filepath.Join(t.TempDir(), "jwt.key")
	testutil.Must(t, os.WriteFile(secretPath, append(secret, "\r\n"...), 0o600))
	e := startEnvironment(t, environmentOptions{
		sizes: config.TierSizes{Origins: 1, Shields: 1, Regionals: 1, Edges: 2}, bitrateScale: 0.02,
		configure: func(settings *config.Cluster) {
			settings.Streams[0].JWT = &config.JWT{SecretFiles: []config.Path{config.Path(secretPath)}}
		},
	})
	// The nodes tolerate 30 s of clock difference, so this JWT is valid for about 4 s.
	token, err := jwt.NewWithClaims(jwt.SigningMethodHS256, jwt.MapClaims{"exp": time.Now().Unix() - 26}).SignedString(secret)
	testutil.Must(t, err)
	joinURL := e.edges[0].GetJoinURL(streamName) + "?token=" + token
	variantURL := listURIs(t, joinURL)[0]
	load := loadtest.StartPlaying(t, playbackTimeout, viewer.Options{URLs: []string{e.edges[0].URL + "/join/" + streamName + ".m3u8?token=" + token}, Viewers: 10})
	time.Sleep(5 * time.Second)
	requireStatus(t, joinURL, http.StatusUnauthorized)

	session := strings.Split(variantURL, "/")[6]
	forged := strings.Repeat("E", len(session))
	segmentURL := listURIs(t, variantURL)[0]
	for _, node := range e.ListNodes() {
		requireStatus(t, node.GetJoinURL(streamName), http.StatusUnauthorized)
		for _, address := range []string{moveURL(t, variantURL, node), moveURL(t, segmentURL, node)} {
			requireStatus(t, address, http.StatusOK)
			requireStatus(t, strings.Replace(address, session, forged, 1), http.StatusForbidden)
			requireStatus(t, strings.Replace(address, "/s/"+session, "", 1), http.StatusNotFound)
		}
		if text := node.ReadLog() + string(fetchURL(t, node.AdminURL+"/metrics").Body); strings.Contains(text, session) || strings.Contains(text, token) {
			t.Errorf("the log or the metrics of %s contain a token", node.Name)
		}
	}
	e.edges[0].Kill()
	time.Sleep(2 * time.Second)
	if report := requireUndisturbed(t, load); report.Failovers == 0 {
		t.Error("expected viewers to move to the other edge with their expired JWT")
	}
}
