package delivery

import (
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"slices"
	"time"

	"github.com/segrelay/segrelay/internal/audience"
	"github.com/segrelay/segrelay/internal/routing"
)

// A token is base64url of: flags (1 byte), issue time in Unix seconds (4), home (4), backup (4),
// zone (2), nonce (5), and 16 bytes of the HMAC-SHA256 of all that, the stream's name and the suffix. Its 36 bytes fill 48
// characters exactly, so no token has a second spelling. The suffix is the JWT's subject in base64url, or empty.
const (
	tokenPayloadSize = 20
	tokenSize        = tokenPayloadSize + 16
	tokenLength      = tokenSize / 3 * 4

	tokenVersion       = 0x10
	tokenAuthenticated = 0x01
)

// tokenClaims is the content of a session token.
type tokenClaims struct {
	issuedAt time.Time
	// home and backup are the edges that the multivariant playlist lists. backup is zero if it lists only home.
	home, backup routing.EdgeID
	// zone is the zone to which the session returns.
	zone routing.ZoneID
	// isAuthenticated is true if the join presented a JWT.
	isAuthenticated bool
}

func signToken(claims tokenClaims, subject, stream string, key []byte) string {
	payload := make([]byte, tokenPayloadSize, tokenSize)
	payload[0] = tokenVersion
	if claims.isAuthenticated {
		payload[0] |= tokenAuthenticated
	}
	binary.BigEndian.PutUint32(payload[1:], uint32(claims.issuedAt.Unix()))
	binary.BigEndian.PutUint32(payload[5:], uint32(claims.home))
	binary.BigEndian.PutUint32(payload[9:], uint32(claims.backup))
	binary.BigEndian.PutUint16(payload[13:], uint16(claims.zone))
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

// parseToken returns the claims of token if one of keys signed it for stream.
func parseToken(token, stream string, keys [][]byte) (tokenClaims, bool) {
	if len(token) < tokenLength || len(token) > tokenLength+base64.RawURLEncoding.EncodedLen(audience.MaxSubjectLength) {
		return tokenClaims{}, false
	}
	decoded, err := base64.RawURLEncoding.DecodeString(token[:tokenLength])
	if err != nil || len(decoded) != tokenSize || decoded[0]&^tokenAuthenticated != tokenVersion {
		return tokenClaims{}, false
	}
	payload, signature := decoded[:tokenPayloadSize], decoded[tokenPayloadSize:]
	if !slices.ContainsFunc(keys, func(key []byte) bool {
		return hmac.Equal(signature, computeSignature(payload, stream, token[tokenLength:], key))
	}) {
		return tokenClaims{}, false
	}
	return decodeClaims(payload), true
}

// readClaims returns the claims of a token that has been verified. It does not allocate.
func readClaims(token string) tokenClaims {
	var encoded [tokenLength]byte
	var decoded [tokenSize]byte
	copy(encoded[:], token)
	_, _ = base64.RawURLEncoding.Decode(decoded[:], encoded[:]) // The verification has decoded it before.
	return decodeClaims(decoded[:])
}

// readSubject returns the subject of a token that has been verified.
func readSubject(token string) string {
	subject, _ := base64.RawURLEncoding.DecodeString(token[tokenLength:]) // signToken has encoded it.
	return string(subject)
}

func decodeClaims(payload []byte) tokenClaims {
	return tokenClaims{
		isAuthenticated: payload[0]&tokenAuthenticated != 0,
		issuedAt:        time.Unix(int64(binary.BigEndian.Uint32(payload[1:])), 0),
		home:            routing.EdgeID(binary.BigEndian.Uint32(payload[5:])),
		backup:          routing.EdgeID(binary.BigEndian.Uint32(payload[9:])),
		zone:            routing.ZoneID(binary.BigEndian.Uint16(payload[13:])),
	}
}

// verifyToken checks a token that the node does not know. An issue time in the future is accepted,
// because the nodes' clocks may differ.
func (h *Handler) verifyToken(token, stream string, now time.Time) (tokenClaims, bool) {
	settings := h.settings.Load()
	claims, isSigned := parseToken(token, stream, h.options.GetSessionKeys())
	isUnexpired := now.Sub(claims.issuedAt) <= settings.SessionLifetime
	isAuthorized := claims.isAuthenticated || settings.Verifiers[stream] == nil
	return claims, isSigned && isUnexpired && isAuthorized
}
