package delivery

import (
	"bytes"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/rsa"
	"crypto/x509"
	"encoding/asn1"
	"encoding/pem"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"github.com/segrelay/segrelay/internal/transport"
)

const (
	// jwtLeeway is the tolerated difference between the clocks of the issuer and the node.
	jwtLeeway = 30 * time.Second
	// minSecretSize is the least length of an HMAC secret (RFC 7518, section 3.2).
	minSecretSize = 32
)

// JWTVerifier checks the JWT that a stream requires at join.
type JWTVerifier struct {
	// Keys holds results of ParseJWTKey. Each algorithm accepts only its own type of key.
	Keys []jwt.VerificationKey
	// Issuer and Audience, when set, must match the iss and aud claims.
	Issuer, Audience string
}

// ParseJWTKey parses a key file: a PEM public key (RSA, ECDSA or Ed25519), or else an HMAC secret.
func ParseJWTKey(content []byte) (jwt.VerificationKey, error) {
	isDER := isDERKey(content) // Its last bytes may look like white space.
	content = bytes.TrimSpace(bytes.TrimPrefix(content, []byte("\ufeff")))
	if !bytes.Contains(content, []byte("-----BEGIN")) {
		// A public key in another format must not become a secret, with which anyone could sign.
		if isDER || bytes.HasPrefix(content, []byte("{")) || bytes.HasPrefix(content, []byte("ssh-")) {
			return nil, errors.New("expected a PEM public key or an HMAC secret, got a DER, JWK or SSH key")
		}
		if len(content) < minSecretSize {
			return nil, fmt.Errorf("expected a PEM public key or an HMAC secret of at least %d bytes, got %d bytes", minSecretSize, len(content))
		}
		return content, nil
	}
	block, _ := pem.Decode(content)
	if block == nil || block.Type != "PUBLIC KEY" {
		return nil, errors.New(`expected a PEM block of type "PUBLIC KEY"; "openssl pkey -pubout" writes one`)
	}
	key, err := x509.ParsePKIXPublicKey(block.Bytes)
	if err != nil {
		return nil, err
	}
	switch key.(type) {
	case *rsa.PublicKey, *ecdsa.PublicKey, ed25519.PublicKey:
		return key, nil
	}
	return nil, fmt.Errorf("expected an RSA, ECDSA or Ed25519 key, got %T", key)
}

// isDERKey reports whether content starts with a public key or a certificate in DER.
func isDERKey(content []byte) bool {
	var value asn1.RawValue
	if _, err := asn1.Unmarshal(content, &value); err != nil {
		return false
	}
	_, pkixError := x509.ParsePKIXPublicKey(value.FullBytes)
	_, pkcs1Error := x509.ParsePKCS1PublicKey(value.FullBytes)
	_, certificateError := x509.ParseCertificate(value.FullBytes)
	return pkixError == nil || pkcs1Error == nil || certificateError == nil
}

// jwtClaims adds the optional claim that restricts a JWT to one stream.
type jwtClaims struct {
	jwt.RegisteredClaims
	Stream string `json:"stream"`
}

// accepts reports whether request carries a JWT that is valid for stream at now.
func (v *JWTVerifier) accepts(request *transport.Request, stream string, now time.Time) bool {
	token, _ := findQueryValue(request.Query, "token")
	if scheme, credentials, _ := strings.Cut(request.Authorization, " "); token == "" && strings.EqualFold(scheme, "Bearer") {
		token = strings.TrimSpace(credentials)
	}
	options := []jwt.ParserOption{
		jwt.WithExpirationRequired(), jwt.WithLeeway(jwtLeeway), jwt.WithIssuer(v.Issuer),
		jwt.WithTimeFunc(func() time.Time { return now }),
	}
	if v.Audience != "" {
		options = append(options, jwt.WithAudience(v.Audience))
	}
	var claims jwtClaims
	getKeys := func(*jwt.Token) (any, error) { return jwt.VerificationKeySet{Keys: v.Keys}, nil }
	_, err := jwt.ParseWithClaims(token, &claims, getKeys, options...)
	return err == nil && (claims.Stream == "" || claims.Stream == stream)
}
