package delivery

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/delivery/inbound"
	"github.com/segrelay/segrelay/internal/delivery/reply"
	"github.com/segrelay/segrelay/internal/delivery/route"
	"github.com/segrelay/segrelay/internal/delivery/wait"
	"github.com/segrelay/segrelay/internal/routing"
	"github.com/segrelay/segrelay/internal/transport"
)

func TestJoinListsBackupsForPlayersThatUseThem(t *testing.T) {
	f := newFixture(t)
	for _, test := range []struct {
		request                transport.Request
		hasBackup, hasSteering bool
	}{
		{uncompressedScriptRequest, true, true},
		{transport.Request{FetchDestination: "empty", Host: "invalid:8080"}, true, false},
		{chromiumRequest, false, false},
		{transport.Request{UserAgent: "Lavf/59.27.100"}, false, false},
		{transport.Request{UserAgent: "GStreamer souphttpsrc"}, false, false},
	} {
		response := f.start(joinPath, test.request).finish(200)
		body, prefix := string(response.Body()), "\n./s/"+response.HeaderValue("Segrelay-Session")
		requireHeader(t, response, "Cache-Control", "no-store")
		requireContains(t, response, prefix+"/low/index.m3u8", prefix+"/high/index.m3u8")
		if strings.Contains(body, "\nhttp://edge-") != test.hasBackup || strings.Contains(body, "STEERING") != test.hasSteering {
			t.Errorf("expected %+v, got\n%s", test, body)
		}
	}
	f.get("/live/unknown/master.m3u8", 404)
	f.get("/join/%0d%0aSet-Cookie.m3u8", 404)
}

func TestJoinWaitsForTheAnnouncementOfANewStream(t *testing.T) {
	f := newColdFixture(t, "edge-1")
	f.source.hasEmptyCatalog = true
	f.start(joinPath, transport.Request{}).finishAfter(reply.SpeculativeTimeout, 404)

	join := f.start(joinPath, transport.Request{}).requireHeld()
	f.source.hasEmptyCatalog = false
	f.publish("low", 100)
	f.publish("high", 100)
	join.finishAfter(0, 200)
}

func TestJoinWaitsBrieflyForAMissingRendition(t *testing.T) {
	f := newColdFixture(t, "edge-1")
	f.publish("low", 100)
	if body := f.start(joinPath, transport.Request{}).finishAfter(wait.RenditionTimeout, 200).Body(); strings.Contains(string(body), "/high/") {
		t.Errorf("expected only the rendition that the node holds, got\n%s", body)
	}
	f.start(joinPath, transport.Request{}).finishAfter(0, 200)
}

func TestJoinDoesNotOmitARenditionThatIsBeingFetched(t *testing.T) {
	f := newColdFixture(t, "edge-1")
	f.source.mayArrive = true
	f.publish("low", 100)
	f.start(joinPath, transport.Request{}).finishAfter(wait.LoadTimeout, 503)
	retry := f.start(joinPath, transport.Request{}).requireHeld()
	f.publish("high", 100)
	requireContains(t, retry.finishAfter(0, 200), "/low/", "/high/")
}

func TestTokenIsBoundToItsBytesStreamAndLifetime(t *testing.T) {
	home, other := newFixture(t), newFixture(t)
	session := home.join("")
	token := strings.Split(session, "/")[4]
	for index := range token {
		replacement := map[bool]string{true: "B", false: "A"}[token[index] == 'A']
		home.get(strings.Replace(session, token, token[:index]+replacement+token[index+1:], 1)+"low/index.m3u8", 403)
	}
	home.get(strings.Replace(session, "final", "other", 1)+"low/index.m3u8", 403)
	other.now = other.now.Add(2 * time.Hour)
	other.get(session+"low/index.m3u8", 403)
	other.now = other.now.Add(-24 * time.Hour) // A node whose clock is behind accepts the token.
	other.get(session+"low/index.m3u8", 200)
}

func TestSessionKeyRotation(t *testing.T) {
	home, rotating, rotated := newFixture(t), newFixture(t), newFixture(t)
	path := home.join("") + "low/index.m3u8"
	rotating.keys = [][]byte{[]byte("second key"), home.keys[0]}
	rotated.keys, home.keys = rotating.keys[:1], rotating.keys[:1]
	rotating.get(path, 200)
	home.get(path, 200)
	rotated.get(path, 403)
	rotated.get(rotating.join("")+"low/index.m3u8", 200)
}

func TestJWTGuardsTheJoin(t *testing.T) {
	privateKey, _ := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	otherKey, _ := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	encoded, _ := x509.MarshalPKIXPublicKey(&privateKey.PublicKey)
	keyFile := pem.EncodeToMemory(&pem.Block{Type: "PUBLIC KEY", Bytes: encoded})
	keyPath := filepath.Join(t.TempDir(), "backend.pem")
	if err := os.WriteFile(keyPath, keyFile, 0o600); err != nil {
		t.Fatal(err)
	}
	f := newFixture(t)
	unauthenticated := newFixture(t).join("")
	f.restrictStream(config.JWT{KeyFiles: []config.Path{config.Path(keyPath)}, Issuer: "backend", Audience: "viewers"})
	sign := func(method jwt.SigningMethod, key any, name string, value any) string {
		claims := jwt.MapClaims{"exp": f.now.Unix() + 60, "iss": "backend", "aud": "viewers", name: value}
		token, err := jwt.NewWithClaims(method, claims).SignedString(key)
		if err != nil {
			t.Fatal(err)
		}
		return token
	}
	es256 := jwt.SigningMethodES256
	for _, invalid := range []string{
		"", "a.b.c", sign(es256, otherKey, "sub", ""), sign(es256, privateKey, "exp", f.now.Unix()-60), sign(es256, privateKey, "exp", nil),
		sign(es256, privateKey, "iss", "other"), sign(es256, privateKey, "aud", "other"), sign(es256, privateKey, "stream", "other"),
		sign(jwt.SigningMethodHS256, keyFile, "sub", ""), sign(jwt.SigningMethodNone, jwt.UnsafeAllowNoneSignatureType, "sub", ""),
	} {
		requireHeader(t, f.get(joinPath+"?token="+invalid, 401), "WWW-Authenticate", "Bearer")
	}
	valid := sign(es256, privateKey, "stream", "final")
	f.start(joinPath, transport.Request{Authorization: "bearer " + valid}).finish(200)
	session := f.join("?token=" + valid)
	f.now = f.now.Add(10 * time.Minute)
	if body := string(f.get(joinPath+"?token="+valid, 401).Body()); body != "the JWT has expired\n" {
		t.Errorf("expected the refusal to name the expiry, got %q", body)
	}
	f.get(session+"low/index.m3u8", 200)
	f.get(unauthenticated+"low/index.m3u8", 403)
}

func TestFrequentErrorsAreDelayedAndRetriesSpread(t *testing.T) {
	f := newFixture(t)
	f.configure(func(s *Settings) { s.Limits.MaxViewers = 1 })
	session := f.join("")
	for index := range reply.ImmediateErrorBurst {
		expected := map[bool]string{true: "full", false: "retry-backlog"}[index < reply.MinBacklogSeconds*int(f.handler.admit.Controller.GetRetryRate())]
		requireHeader(t, f.start(joinPath, transport.Request{}).finishAfter(0, 503), "Segrelay-Reason", expected)
	}
	f.start(session+"low/index.m3u8", transport.Request{}).finishAfter(0, 200)
	f.start(joinPath, transport.Request{}).finishAfter(reply.ErrorDelay, 503)
}

func TestDrainRedirectsPlaylistsAndJoinsAndPreservesTheBackup(t *testing.T) {
	f := newFixture(t)
	f.reportOtherEdges(routing.Load{JoinRoom: 10, SessionRoom: 20, IsHealthy: true})
	joined := f.get(joinPath, 200)
	session := "/live/final/s/" + joined.HeaderValue("Segrelay-Session") + "/"
	f.handler.route.DrainState.HasStarted.Store(true)
	location := f.get(session+"low/index.m3u8?_HLS_msn=110", 302).HeaderValue("Location")
	targetURL, _, hasSamePath := strings.Cut(location, session+"low/index.m3u8?_HLS_msn=110&")
	if !hasSamePath || !strings.HasPrefix(targetURL, "http://edge-") || targetURL == f.settings.Self.URL || strings.Contains(string(joined.Body()), targetURL) {
		t.Errorf("expected a redirect to the edge that is not the backup, got %s for\n%s", location, joined.Body())
	}
	f.get(f.getSegmentPath(session, "low", 109), 200)
	f.get(joinPath, 302)
	f.get("/healthz", 503)

	f.configure(func(s *Settings) { s.HasBackupVariants = false })
	f.get(session+"low/index.m3u8", 200)
	f.get(joinPath, 503)
}

func TestSteeringPrefersTheBackupOnlyWhenHomeFailsACheck(t *testing.T) {
	home, backup := newFixture(t), newColdFixture(t, "edge-2")
	home.configure(func(s *Settings) { s.OtherEdges = s.OtherEdges[:1] })
	path := home.join("") + inbound.SteeringName
	requireContains(t, home.start(path, transport.Request{}).finishAfter(0, 200), `["home","backup"]`, `"RELOAD-URI":"http://edge-2.invalid`+path)

	homeServer := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	defer homeServer.Close()
	backup.configure(func(s *Settings) { s.OtherEdges = []routing.Edge{{Name: "edge-1", URL: homeServer.URL}} })
	requireContains(t, backup.start(path, transport.Request{}).finishAfter(route.ExtendedHoldTime, 200), `["home","backup"]`)
	requireContains(t, backup.start(path+`?_HLS_pathway=%22backup%22`, transport.Request{}).finishAfter(0, 200), `["backup","home"]`)

	held := backup.start(path, transport.Request{}).requireHeld()
	homeServer.Close()
	select {
	case <-held.result.Wait:
	case <-time.After(10 * time.Second):
		t.Fatal("the failure of the home edge did not wake the request")
	}
	requireContains(t, held.finishAfter(0, 200), `["backup","home"]`)
}
