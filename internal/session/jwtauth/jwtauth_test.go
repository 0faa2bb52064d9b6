package jwtauth

import (
	"crypto/ed25519"
	"crypto/x509"
	"encoding/base64"
	"encoding/pem"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"github.com/segrelay/segrelay/internal/config"
)

var now = time.Unix(1_800_000_000, 0)

const secret = "0123456789abcdef0123456789abcdef"

func generateKey() (privateKey ed25519.PrivateKey, der []byte, pemText string) {
	publicKey, privateKey, _ := ed25519.GenerateKey(nil)
	der, _ = x509.MarshalPKIXPublicKey(publicKey)
	return privateKey, der, string(pem.EncodeToMemory(&pem.Block{Type: "PUBLIC KEY", Bytes: der}))
}

func writeKeyFile(t *testing.T, content string) []config.Path {
	path := filepath.Join(t.TempDir(), "key")
	if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
		t.Fatal(err)
	}
	return []config.Path{config.Path(path)}
}

func loadVerifier(t *testing.T, settings config.JWT) *Verifier {
	verifier, err := LoadVerifier(settings)
	if err != nil {
		t.Fatal(err)
	}
	return verifier
}

// signToken returns a token for the subject "fan" in which name, a claim or the header crit, has value.
func signToken(t *testing.T, method jwt.SigningMethod, key any, name string, value any) string {
	token := jwt.NewWithClaims(method, jwt.MapClaims{"exp": now.Unix() + 60, "sub": "fan", name: value})
	if name == "crit" {
		token.Header[name] = value
	}
	signed, err := token.SignedString(key)
	if err != nil {
		t.Fatal(err)
	}
	return signed
}

func TestPublicKeyNeverBecomesASecret(t *testing.T) {
	_, der, pemText := generateKey()
	forms := []string{base64.StdEncoding.EncodeToString(der) + "\n", `{"kty":"EC","crv":"P-256","x":"0123456789"}`, "ssh-ed25519 " + secret}
	for lastByte := range 256 {
		der[len(der)-1] = byte(lastByte)
		forms = append(forms, string(der), string(der)+"\r\n")
	}
	for _, content := range append(forms, secret, strings.ReplaceAll(pemText, "PUBLIC", "PRIVATE"), pemText+pemText[:50]) {
		if _, err := LoadVerifier(config.JWT{KeyFiles: writeKeyFile(t, content)}); err == nil {
			t.Errorf("key_files: expected an error for %q", content)
		}
	}
	for _, content := range append(forms, pemText, "short") {
		if _, err := LoadVerifier(config.JWT{SecretFiles: writeKeyFile(t, content)}); err == nil {
			t.Errorf("secret_files: expected an error for %q", content)
		}
	}
	verifier := loadVerifier(t, config.JWT{KeyFiles: writeKeyFile(t, pemText), SecretFiles: writeKeyFile(t, secret)})
	for _, publicText := range []string{pemText, strings.TrimSpace(pemText), string(verifier.keys[0].(ed25519.PublicKey))} {
		if _, err := verifier.Verify(signToken(t, jwt.SigningMethodHS256, []byte(publicText), "jti", ""), "final", now); err != ErrSignature {
			t.Errorf("expected %q for a token signed with %q, got %v", ErrSignature, publicText, err)
		}
	}
}

func TestEveryKeyOfAFileVerifies(t *testing.T) {
	firstKey, _, first := generateKey()
	secondKey, _, second := generateKey()
	for _, content := range []string{
		first + second, strings.TrimSpace(first) + second, "old:\n" + first + "\nnew:\n" + second,
		strings.ReplaceAll("\ufeff"+first+"\ufeff"+second, "\n", "\r\n"),
	} {
		verifier := loadVerifier(t, config.JWT{KeyFiles: writeKeyFile(t, content)})
		for index, key := range []ed25519.PrivateKey{firstKey, secondKey} {
			if _, err := verifier.Verify(signToken(t, jwt.SigningMethodEdDSA, key, "jti", ""), "final", now); err != nil {
				t.Errorf("key %d of %q: %v", index, content, err)
			}
		}
	}
}

func TestEachRefusalNamesItsCause(t *testing.T) {
	for _, test := range []struct {
		settings config.JWT
		name     string
		value    any
		expected error
	}{
		{config.JWT{}, "stream", "final", nil},
		{config.JWT{}, "stream", "other", ErrStream},
		{config.JWT{}, "aud", "billing", ErrAudience},
		{config.JWT{Audience: "viewers"}, "aud", "billing", ErrAudience},
		{config.JWT{Audience: "viewers"}, "jti", "", ErrAudience},
		{config.JWT{Audience: "viewers"}, "aud", []string{"billing", "viewers"}, nil},
		{config.JWT{}, "iss", "backend", nil},
		{config.JWT{Issuer: "backend"}, "iss", "other", ErrIssuer},
		{config.JWT{Issuer: "backend"}, "jti", "", ErrIssuer},
		{config.JWT{}, "crit", []string{"unknown"}, ErrCritical},
		{config.JWT{}, "exp", nil, ErrNoExpiry},
		{config.JWT{}, "exp", now.Unix() - 29, nil},
		{config.JWT{}, "exp", now.Unix() - 31, ErrExpired},
		{config.JWT{}, "exp", "tomorrow", ErrMalformed},
		{config.JWT{}, "nbf", now.Unix() + 31, ErrNotYet},
	} {
		test.settings.SecretFiles = writeKeyFile(t, "\ufeff"+secret+"\r\n")
		token := signToken(t, jwt.SigningMethodHS256, []byte(secret), test.name, test.value)
		subject, err := loadVerifier(t, test.settings).Verify(token, "final", now)
		if err != test.expected || (subject == "fan") != (err == nil) {
			t.Errorf("%s=%v: expected error %v, got %v and subject %q", test.name, test.value, test.expected, err, subject)
		}
	}
}

func FuzzKeyFileYieldsNoSecret(f *testing.F) {
	_, der, pemText := generateKey()
	f.Add(der)
	f.Add([]byte(pemText + pemText))
	f.Fuzz(func(t *testing.T, content []byte) {
		keys, _ := parsePublicKeys(content)
		for _, key := range keys {
			if _, isSecret := key.([]byte); isSecret {
				t.Fatalf("the key file %q yielded a secret", content)
			}
		}
	})
}
