package jwtauth

import (
	"bytes"
	"crypto/x509"
	"encoding/asn1"
	"encoding/base64"
	"encoding/hex"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/golang-jwt/jwt/v5"
)

// minSecretSize is the least length of an HMAC secret (RFC 7518, section 3.2).
const minSecretSize = 32

var (
	// keyMarkerPattern matches PEM, OpenPGP and RFC 4716 armor, a JWK, an XML key, and the key types of SSH.
	keyMarkerPattern  = regexp.MustCompile(`----[- ]BEGIN|"kty"|KeyValue[ >]|ssh-(rsa|dss|ed)|ecdsa-sha2-`)
	encodedRunPattern = regexp.MustCompile(`[\w+/-]{40,}`)
	separatorPattern  = regexp.MustCompile(`[\s:]|\\[rn]`)
	asciiTextPattern  = regexp.MustCompile(`^[[:print:][:space:]]*$`)
)

// parseSecret returns the HMAC secret in content. White space around ASCII text is no part of it. Around other
// bytes it may be random or come from an editor, so both readings are returned.
func parseSecret(content []byte) ([]jwt.VerificationKey, error) {
	if containsKey(content) {
		return nil, errors.New("expected an HMAC secret, got a PEM, DER, JWK, XML or SSH key; list a public key in key_files, in PEM")
	}
	secret := content
	if text := decodeText(content); asciiTextPattern.Match(text) {
		secret = bytes.TrimSpace(text)
	}
	if len(secret) < minSecretSize {
		return nil, fmt.Errorf("expected an HMAC secret of at least %d bytes, got %d bytes", minSecretSize, len(secret))
	}
	if trimmed := bytes.TrimSpace(bytes.TrimPrefix(secret, []byte(byteOrderMark))); len(trimmed) >= minSecretSize && len(trimmed) < len(secret) {
		return []jwt.VerificationKey{secret, trimmed}, nil
	}
	return []jwt.VerificationKey{secret}, nil
}

// containsKey reports whether an asymmetric key or a certificate is anywhere in content, also in UTF-16 or
// UTF-32, and under any number of layers of base64, base64url and hexadecimal.
func containsKey(content []byte) bool {
	text := bytes.ReplaceAll(content, []byte{0}, nil)
	if keyMarkerPattern.Match(text) {
		return true
	}
	for offset := range content {
		if isDERKey(content[offset:]) {
			return true
		}
	}
	// An encoding may follow a label, or be wrapped over several lines.
	runs := encodedRunPattern.FindAllString(string(text)+"\n"+separatorPattern.ReplaceAllString(string(text), ""), -1)
	return slices.ContainsFunc(slices.Compact(runs), func(run string) bool {
		run = strings.NewReplacer("-", "+", "_", "/").Replace(run)
		// A label that was joined to the run shifts its groups of characters. Both decoders return what precedes an error.
		for shift := range 4 {
			fromBase64, _ := base64.RawStdEncoding.DecodeString(run[shift:])
			fromHexadecimal, _ := hex.DecodeString(run[shift:])
			if containsKey(fromBase64) || containsKey(fromHexadecimal) {
				return true
			}
		}
		return false
	})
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
