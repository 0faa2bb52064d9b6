package jwtauth

import (
	"bytes"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/rsa"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"os"

	"github.com/golang-jwt/jwt/v5"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/segrelay/segrelay/internal/config"
)

const (
	pemMarker     = "-----BEGIN"
	byteOrderMark = "\ufeff"
)

// LoadVerifier reads the files that settings names. The list that names a file decides whether it holds
// public keys or a secret. Its content never does, because anyone could sign with a public key taken for a secret.
func LoadVerifier(settings config.JWT) (*Verifier, error) {
	verifier := &Verifier{issuer: settings.Issuer, audience: settings.Audience}
	if err := verifier.addKeys(settings.KeyFiles, parsePublicKeys); err != nil {
		return nil, fmt.Errorf("key_files: %w", err)
	}
	if err := verifier.addKeys(settings.SecretFiles, parseSecret); err != nil {
		return nil, fmt.Errorf("secret_files: %w", err)
	}
	return verifier, nil
}

func (v *Verifier) addKeys(paths []config.Path, parse func([]byte) ([]jwt.VerificationKey, error)) error {
	for _, path := range paths {
		content, err := os.ReadFile(string(path))
		if err != nil {
			return err
		}
		keys, err := parse(content)
		if err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
		v.keys = append(v.keys, keys...)
	}
	return nil
}

// parsePublicKeys returns the key of every PEM block in content.
func parsePublicKeys(content []byte) ([]jwt.VerificationKey, error) {
	// Splitting first makes a damaged block an error, which pem.Decode would skip, and accepts files that
	// were concatenated with a byte order mark or without a final newline.
	blocks := bytes.Split(bytes.ReplaceAll(decodeText(content), []byte(byteOrderMark), nil), []byte(pemMarker))[1:]
	if len(blocks) == 0 {
		return nil, errors.New(`expected a public key between "-----BEGIN PUBLIC KEY-----" and "-----END PUBLIC KEY-----" lines; ` +
			"list the file in secret_files only if it holds a private HMAC secret")
	}
	keys := make([]jwt.VerificationKey, len(blocks))
	for index, text := range blocks {
		block, _ := pem.Decode(append([]byte(pemMarker), text...))
		if block == nil || block.Type != "PUBLIC KEY" {
			return nil, fmt.Errorf(`PEM block %d: expected an intact block of type "PUBLIC KEY"; "openssl pkey -pubout" writes one`, index+1)
		}
		key, err := x509.ParsePKIXPublicKey(block.Bytes)
		if err != nil {
			return nil, fmt.Errorf("PEM block %d: %w", index+1, err)
		}
		switch key.(type) {
		case *rsa.PublicKey, *ecdsa.PublicKey, ed25519.PublicKey:
			keys[index] = key
		default:
			return nil, fmt.Errorf("PEM block %d: expected an RSA, ECDSA or Ed25519 key, got %T", index+1, key)
		}
	}
	return keys, nil
}

// decodeText returns content in UTF-8 without a byte order mark.
func decodeText(content []byte) []byte {
	decoded, _, _ := transform.Bytes(unicode.BOMOverride(transform.Nop), content) // The decoders replace invalid input.
	return decoded
}
