package delivery

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/golang-jwt/jwt/v5"

	"github.com/segrelay/segrelay/internal/access"
	"github.com/segrelay/segrelay/internal/audience"
	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/delivery/inbound"
	"github.com/segrelay/segrelay/internal/delivery/sessiontoken"
	"github.com/segrelay/segrelay/internal/segment"
	"github.com/segrelay/segrelay/internal/testutil"
	"github.com/segrelay/segrelay/internal/transport"
)

// restrictStream makes the stream "final" require a JWT that satisfies settings.
func (f *fixture) restrictStream(settings config.JWT, cdnVerifiedStreams ...string) {
	file, err := access.LoadFile(&config.Cluster{
		Streams: []config.Stream{{Name: "final", JWT: &settings}}, CDN: config.CDN{VerifiedStreams: cdnVerifiedStreams},
	})
	testutil.Must(f.t, err)
	f.policy = file.GetPolicy("final")
}

// requireJWT makes the stream "final" require a JWT, and returns a query with one for subject.
func (f *fixture) requireJWT(subject string, cdnVerifiedStreams ...string) string {
	secret, path := []byte(strings.Repeat("secret!", 5)), filepath.Join(f.t.TempDir(), "secret")
	testutil.Must(f.t, os.WriteFile(path, secret, 0o600))
	f.restrictStream(config.JWT{SecretFiles: []config.Path{config.Path(path)}}, cdnVerifiedStreams...)
	token, err := jwt.NewWithClaims(jwt.SigningMethodHS256, jwt.MapClaims{"exp": f.now.Unix() + 600, "sub": subject}).SignedString(secret)
	testutil.Must(f.t, err)
	return "?token=" + token
}

func TestRevokedSubjectIsRefusedOnEveryRoute(t *testing.T) {
	home, other := newCDNFixture(t), newCDNFixture(t)
	query := home.requireJWT("pirate")
	session := home.join(query)
	other.join(other.requireJWT("fan"))
	for name, f := range map[string]*fixture{"home": home, "other": other} {
		f.requireJWT("fan", "final")
		if location := f.get("/join/final.m3u8"+query, 302).HeaderValue("Location"); !strings.HasPrefix(location, "http://cdn.invalid/jwt/") {
			t.Fatalf("%s: expected the full network to overflow to the CDN, got %s", name, location)
		}
		f.handler.audience.Revocations.Merge(audience.NewRevocation("pirate", true, 1))
		for _, path := range []string{
			"/join/final.m3u8" + query, joinPath + query, session + inbound.SteeringName, session + "low/index.m3u8", f.getSegmentPath(session, "low", 109),
		} {
			requireHeader(t, f.get(path, 403), "Segrelay-Reason", "revoked")
		}
	}
	if other.handler.admit.Sessions.Find(strings.Split(session, "/")[4]) != nil {
		t.Error("expected a refused token to create no session")
	}
}

func TestRevocationEndsAHeldReload(t *testing.T) {
	f := newFixture(t)
	held := f.start(f.join(f.requireJWT("pirate"))+"low/index.m3u8?_HLS_msn=110", transport.Request{}).requireHeld()
	f.handler.audience.Revocations.Merge(audience.NewRevocation("pirate", true, 1))
	f.publish("low", 110)
	held.finish(403)
}

func TestSessionTokenHasOneSpelling(t *testing.T) {
	f := newFixture(t)
	session := strings.TrimSuffix(f.join(""), "/")
	f.get(session+"/low/index.m3u8", 200)
	for _, path := range []string{session + ".", session + "..", strings.Replace(session, "/final/", "//", 1) + "final", strings.Replace(session, "/final/", "/./", 1) + "final"} {
		f.get(path+"/low/index.m3u8", 403)
	}
}

func TestReleasedTokensStayValid(t *testing.T) {
	for _, token := range []string{"EGtJ0gAAAAAAAAAAAAAAAnTeJLtgJA4q6v_ninzwpsvtLCGb", "EGtJ0gAAAAAAAAAAAAAAmw0-jlJ9PTVudZm6b1R0RqqCsqqEZmFu"} {
		if _, isValid := sessiontoken.Parse(token, "final", [][]byte{[]byte("first key")}); !isValid {
			t.Errorf("expected %s to be valid", token)
		}
	}
}

func FuzzEditedTokenIsRefused(f *testing.F) {
	f.Add("", "final", ".")
	f.Add("fan", "final", "=")
	f.Add("", "", "final")
	f.Fuzz(func(t *testing.T, subject, stream, addition string) {
		key := []byte("key")
		token := sessiontoken.Sign(sessiontoken.Claims{}, audience.NormalizeSubject(subject), "final", key)
		_, isValid := sessiontoken.Parse(token+addition, stream, [][]byte{key})
		if isUnedited := stream == "final" && addition == ""; isValid != isUnedited && !strings.Contains(stream+addition, "/") {
			t.Errorf("stream %q and addition %q: expected valid=%t", stream, addition, isUnedited)
		}
	})
}

func TestUnreadableRulesRefuseEveryRoute(t *testing.T) {
	f := newFixture(t)
	f.enableCDN()
	session, sealed := f.join(""), f.seal("low", 109, segment.KindMedia)
	paths := []string{
		joinPath, "/join/final.m3u8", "/cdn/final/master.m3u8", "/cdn/final/low/" + sealed.FileName(), session + "steering.json",
		session + "low/index.m3u8", session + "low/parts.m3u8", session + "low/110.0-00000000.m4s",
	}
	for _, name := range []string{sealed.FileName(), sealed.Init.FileName(), sealed.Keys[0].Resource.FileName()} {
		f.get(session+"low/"+name, 200)
		paths = append(paths, session+"low/"+name)
	}
	held := f.start(session+"low/index.m3u8?_HLS_msn=110", transport.Request{}).requireHeld()
	f.policy = &access.Policy{}
	f.publish("low", 110)
	requireHeader(t, held.finish(503), "Segrelay-Reason", "lacks-rules")
	for _, path := range paths {
		requireHeader(t, f.start(path, cacheRequest).finish(503), "Segrelay-Reason", "lacks-rules")
	}
}

// A restarted edge with an outdated file has no rules until its parent's first message.
func TestAnonymousSessionThatPrecedesTheRulesIsRefused(t *testing.T) {
	path := newFixture(t).join("") + "low/index.m3u8"
	startEdge := func() (*fixture, *exchange) {
		f := newColdFixture(t, "edge-2")
		f.source.mayArrive = true
		return f, f.start(path, transport.Request{}).requireHeld()
	}
	publishWindow := func(f *fixture) {
		for msn := uint64(100); msn < 110; msn++ {
			f.publish("low", msn)
		}
	}
	restricted, held := startEdge()
	restricted.requireJWT("fan")
	publishWindow(restricted)
	held.finish(403)
	restricted.get(restricted.getSegmentPath(strings.TrimSuffix(path, "low/index.m3u8"), "low", 109), 403)

	// A session that has played before the requirement continues.
	open, held := startEdge()
	publishWindow(open)
	held.finish(200)
	open.requireJWT("fan")
	open.get(path, 200)
}
