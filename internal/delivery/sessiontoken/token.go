// Package sessiontoken signs and reads the token that names a session in its URLs. Every edge recognizes it without a lookup.
package sessiontoken

import (
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/segrelay/segrelay/internal/audience"
	"github.com/segrelay/segrelay/internal/routing"
)

// A token is base64url of: flags (1 byte), issue time in Unix seconds (4), home (4), backup (4),
// zone (2), nonce (5), and 16 bytes of the HMAC-SHA256 of all that, the stream's name and the suffix. Its 36 bytes fill 48
// characters exactly, so no token has a second spelling. The suffix is the JWT's subject in base64url, or empty.
const (
	tokenPayloadSize = 20
	tokenSize        = tokenPayloadSize + 16
	Length           = tokenSize / 3 * 4

	tokenVersion       = 0x10
	tokenAuthenticated = 0x01
)

// Claims is the content of a session token.
type Claims struct {
	IssuedAt time.Time
	// Home and backup are the edges that the multivariant playlist lists. backup is zero if it lists only home.
	Home, Backup routing.EdgeID
	// Zone is the zone to which the session returns.
	Zone routing.ZoneID
	// IsAuthenticated is true if the join presented a JWT.
	IsAuthenticated bool
}

func Sign(claims Claims, subject, stream string, key []byte) string {
	payload := make([]byte, tokenPayloadSize, tokenSize)
	payload[0] = tokenVersion
	if claims.IsAuthenticated {
		payload[0] |= tokenAuthenticated
	}
	binary.BigEndian.PutUint32(payload[1:], uint32(claims.IssuedAt.Unix()))
	binary.BigEndian.PutUint32(payload[5:], uint32(claims.Home))
	binary.BigEndian.PutUint32(payload[9:], uint32(claims.Backup))
	binary.BigEndian.PutUint16(payload[13:], uint16(claims.Zone))
	rand.Read(payload[15:])
	suffix := base64.RawURLEncoding.EncodeToString([]byte(subject))
	return base64.RawURLEncoding.EncodeToString(append(payload, computeSignature(payload, stream, suffix, key)...)) + suffix
}

func computeSignature(payload []byte, stream, suffix string, key []byte) []byte {
	mac := hmac.New(sha256.New, key)
	mac.Write(payload)
	mac.Write([]byte(stream))
	if suffix != "" {
		mac.Write([]byte("/" + suffix)) // Both are single path elements, so the slash is unambiguous.
	}
	return mac.Sum(nil)[:tokenSize-tokenPayloadSize]
}

// Parse returns the claims of token if one of keys signed it for stream.
func Parse(token, stream string, keys [][]byte) (Claims, bool) {
	if len(token) < Length || len(token) > Length+base64.RawURLEncoding.EncodedLen(audience.MaxSubjectLength) {
		return Claims{}, false
	}
	decoded, err := base64.RawURLEncoding.DecodeString(token[:Length])
	if err != nil || len(decoded) != tokenSize || decoded[0]&^tokenAuthenticated != tokenVersion {
		return Claims{}, false
	}
	payload, signature := decoded[:tokenPayloadSize], decoded[tokenPayloadSize:]
	if !slices.ContainsFunc(keys, func(key []byte) bool {
		return hmac.Equal(signature, computeSignature(payload, stream, token[Length:], key))
	}) {
		return Claims{}, false
	}
	return decodeClaims(payload), true
}

// ReadClaims returns the claims of a token that has been verified. It does not allocate.
func ReadClaims(token string) Claims {
	var encoded [Length]byte
	var decoded [tokenSize]byte
	copy(encoded[:], token)
	_, _ = base64.RawURLEncoding.Decode(decoded[:], encoded[:]) // The verification has decoded it before.
	return decodeClaims(decoded[:])
}

// readSubject returns the subject of a token that has been verified.
func readSubject(token string) string {
	subject, _ := base64.RawURLEncoding.DecodeString(token[Length:]) // Sign has encoded it.
	return string(subject)
}

func decodeClaims(payload []byte) Claims {
	return Claims{
		IsAuthenticated: payload[0]&tokenAuthenticated != 0,
		IssuedAt:        time.Unix(int64(binary.BigEndian.Uint32(payload[1:])), 0),
		Home:            routing.EdgeID(binary.BigEndian.Uint32(payload[5:])),
		Backup:          routing.EdgeID(binary.BigEndian.Uint32(payload[9:])),
		Zone:            routing.ZoneID(binary.BigEndian.Uint16(payload[13:])),
	}
}

// ComputeKey returns the key under which an edge records the moves of the session with token.
func ComputeKey(token string) uint64 { return xxhash.Sum64String(token) }

// ReadIdentity returns what token, which has been verified for stream, says about its viewer.
func ReadIdentity(stream, token string) audience.Identity {
	return audience.Identity{Token: token, Stream: stream, Subject: readSubject(token), IssuedAt: ReadClaims(token).IssuedAt}
}
