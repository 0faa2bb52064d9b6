package tlsrecord

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/sha512"
	"crypto/tls"
	"encoding/binary"
	"fmt"

	"golang.org/x/crypto/chacha20poly1305"
)

const (
	nonceBytes = 12
	tagBytes   = 16
)

// trafficKeys is one generation of a direction's keys (RFC 8446, section 7.3), with its record counter.
type trafficKeys struct {
	suite       uint16
	secret, key []byte
	iv          [nonceBytes]byte
	// sequence is the number of the next record. Only takeNonce changes it.
	sequence uint64
}

func newTrafficKeys(suite uint16, secret []byte) trafficKeys {
	keyBytes := 32
	if suite == tls.TLS_AES_128_GCM_SHA256 {
		keyBytes = 16
	}
	k := trafficKeys{suite: suite, secret: secret}
	k.key, k.iv = k.expandLabel("key", keyBytes), [nonceBytes]byte(k.expandLabel("iv", nonceBytes))
	return k
}

// deriveNext returns the keys that follow a KeyUpdate (RFC 8446, section 7.2).
func (k *trafficKeys) deriveNext() trafficKeys {
	return newTrafficKeys(k.suite, k.expandLabel("traffic upd", len(k.secret)))
}

// expandLabel is HKDF-Expand-Label of the secret, with an empty context.
func (k *trafficKeys) expandLabel(label string, length int) []byte {
	newHash := sha256.New
	if k.suite == tls.TLS_AES_256_GCM_SHA384 {
		newHash = sha512.New384
	}
	label = "tls13 " + label
	info := string([]byte{0, byte(length), byte(len(label))}) + label + "\x00"
	output, err := hkdf.Expand(newHash, k.secret, info, length)
	if err != nil {
		panic(fmt.Sprintf("expand label %q to %d bytes: %v", label, length, err))
	}
	return output
}

// takeNonce returns the nonce of the next record, and never returns it again (RFC 8446, section 5.3).
func (k *trafficKeys) takeNonce() [nonceBytes]byte {
	nonce := k.iv
	binary.BigEndian.PutUint64(nonce[4:], binary.BigEndian.Uint64(nonce[4:])^k.sequence)
	k.sequence++
	return nonce
}

// newAEAD returns Go's implementation of the suite.
func (k *trafficKeys) newAEAD() (cipher.AEAD, error) {
	switch k.suite {
	case tls.TLS_CHACHA20_POLY1305_SHA256:
		return chacha20poly1305.New(k.key)
	case tls.TLS_AES_128_GCM_SHA256, tls.TLS_AES_256_GCM_SHA384:
		block, err := aes.NewCipher(k.key)
		if err != nil {
			return nil, err
		}
		return cipher.NewGCM(block)
	}
	return nil, fmt.Errorf("unsupported cipher suite %s", tls.CipherSuiteName(k.suite))
}
