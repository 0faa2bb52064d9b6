package jwtauth

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/x509"
	"encoding/base64"
	"encoding/hex"
	"encoding/pem"
	"fmt"
	"math/rand/v2"
	"regexp"
	"strings"
	"testing"

	"github.com/golang-jwt/jwt/v5"
	"golang.org/x/crypto/ssh"
	"golang.org/x/text/encoding/unicode"

	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/testutil"
)

func encodeUTF16(text []byte) string {
	encoded, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().Bytes(text)
	return string(encoded)
}

func TestPublicKeyInAnyEncodingIsRefusedAsASecret(t *testing.T) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), nil)
	testutil.Must(t, err)
	der, err := x509.MarshalPKIXPublicKey(key.Public())
	testutil.Must(t, err)
	sshKey, err := ssh.NewPublicKey(key.Public())
	testutil.Must(t, err)
	encodeWrapped := func(data []byte) string {
		return regexp.MustCompile(".{64}").ReplaceAllString(base64.StdEncoding.EncodeToString(data), "$0\r\n")
	}
	for _, text := range []string{
		string(pem.EncodeToMemory(&pem.Block{Type: "PUBLIC KEY", Bytes: der})),
		"backend.example.com " + string(ssh.MarshalAuthorizedKey(sshKey)),
		"---- BEGIN SSH2 PUBLIC KEY ----\n" + encodeWrapped(sshKey.Marshal()) + "\n---- END SSH2 PUBLIC KEY ----\n",
		encodeWrapped(sshKey.Marshal()),
		`[{"kty":"EC","crv":"P-256","x":"0123456789"}]`,
		"<RSAKeyValue><Modulus>0123456789</Modulus></RSAKeyValue>",
		"public key:\n" + encodeWrapped(der),
		`KEY="` + base64.RawURLEncoding.EncodeToString(der) + `"`,
		"0x" + hex.EncodeToString(der),
		strings.ReplaceAll(fmt.Sprintf("% X", der), " ", ":"),
	} {
		for _, content := range []string{text, encodeUTF16([]byte(text)), encodeWrapped([]byte(text))} {
			if _, err := parseSecret([]byte(content)); err == nil {
				t.Errorf("expected an error for %q", content)
			}
		}
	}
}

func TestRandomSecretsAreAccepted(t *testing.T) {
	random := rand.NewChaCha8([32]byte{})
	for range 1000 {
		binary := make([]byte, 48)
		random.Read(binary)
		for _, content := range []string{string(binary), hex.EncodeToString(binary), base64.StdEncoding.EncodeToString(binary)} {
			if _, err := parseSecret([]byte(content)); err != nil {
				t.Errorf("%q: %v", content, err)
			}
		}
	}
}

func TestPublicKeyFileInUTF16Verifies(t *testing.T) {
	key, _, pemText := generateKey()
	verifier := loadVerifier(t, config.JWT{KeyFiles: writeKeyFile(t, encodeUTF16([]byte(pemText)))})
	_, err := verifier.Verify(signToken(t, jwt.SigningMethodEdDSA, key, "jti", ""), "final", now)
	testutil.Must(t, err)
}

func TestSecretFileVerifiesItsSecret(t *testing.T) {
	binary := strings.Repeat("\x80\x01", 15)
	for _, test := range []struct{ content, signingKey string }{
		{" " + binary + "\n", " " + binary + "\n"},
		{binary + "ab\t", binary + "ab\t"},
		{"\xff\xfe" + binary, "\xff\xfe" + binary},
		{binary + "ab\n", binary + "ab"},
		{encodeUTF16([]byte(secret + "\r\n")), secret},
	} {
		verifier := loadVerifier(t, config.JWT{SecretFiles: writeKeyFile(t, test.content)})
		if _, err := verifier.Verify(signToken(t, jwt.SigningMethodHS256, []byte(test.signingKey), "jti", ""), "final", now); err != nil {
			t.Errorf("%q: %v", test.content, err)
		}
	}
	for _, content := range []string{"short" + strings.Repeat(" ", 32), encodeUTF16([]byte("only-twenty-bytes-ab"))} {
		if _, err := parseSecret([]byte(content)); err == nil {
			t.Errorf("expected an error for the short secret %q", content)
		}
	}
}
