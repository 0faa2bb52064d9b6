// Package jwtauth verifies the JWT that a stream can require of a viewer at join.
package jwtauth

import (
	"encoding/json"
	"errors"
	"slices"
	"time"

	"github.com/golang-jwt/jwt/v5"
)

// clockLeeway is the tolerated difference between the clocks of the issuer and the node.
const clockLeeway = 30 * time.Second

// The errors of Verify. They are sent to the client, so they contain no text of the token or of the cluster file.
var (
	ErrMissing   = errors.New("this stream requires a JWT in ?token= or in Authorization: Bearer")
	ErrMalformed = errors.New("the JWT is malformed")
	ErrCritical  = errors.New("the JWT has a crit header, and no extension is supported")
	ErrSignature = errors.New("the JWT is not signed with a key of this stream")
	ErrNoExpiry  = errors.New("the JWT has no exp claim")
	ErrExpired   = errors.New("the JWT has expired")
	ErrNotYet    = errors.New("the JWT's nbf claim is in the future")
	ErrIssuer    = errors.New("the JWT's iss claim is not this stream's issuer")
	ErrAudience  = errors.New("the JWT's aud claim does not match this stream's audience")
	ErrStream    = errors.New("the JWT's stream claim names another stream")
)

// Verifier checks the JWTs of one stream. It is immutable.
type Verifier struct {
	// keys holds public keys and secrets. Each algorithm accepts only its own Go type of key.
	keys             []jwt.VerificationKey
	issuer, audience string
	lacksSecret      bool
}

// streamClaims adds the optional claim that restricts a JWT to one stream.
type streamClaims struct {
	jwt.RegisteredClaims
	Stream string `json:"stream"`
	// ExpiresAt and NotBefore replace the library's fields, whose conversion to time.Time overflows.
	ExpiresAt json.Number `json:"exp"`
	NotBefore json.Number `json:"nbf"`
}

func (c streamClaims) GetExpirationTime() (*jwt.NumericDate, error) { return parseDate(c.ExpiresAt) }
func (c streamClaims) GetNotBefore() (*jwt.NumericDate, error)      { return parseDate(c.NotBefore) }

// parseDate returns nil for an absent claim, and clamps any other to about 35,000 years around 1970.
func parseDate(claim json.Number) (*jwt.NumericDate, error) {
	const maxSeconds = 1 << 40
	if claim == "" {
		return nil, nil
	}
	seconds, err := claim.Float64()
	if err != nil {
		return nil, jwt.ErrTokenMalformed
	}
	return jwt.NewNumericDate(time.Unix(int64(min(max(seconds, -maxSeconds), maxSeconds)), 0)), nil
}

// Verify returns the sub claim of token if token is valid for stream at now.
func (v *Verifier) Verify(token, stream string, now time.Time) (subject string, err error) {
	if token == "" {
		return "", ErrMissing
	}
	var claims streamClaims
	getKeys := func(*jwt.Token) (any, error) { return jwt.VerificationKeySet{Keys: v.keys}, nil }
	parsed, err := jwt.ParseWithClaims(token, &claims, getKeys,
		jwt.WithExpirationRequired(), jwt.WithLeeway(clockLeeway), jwt.WithTimeFunc(func() time.Time { return now }))
	if err != nil {
		return "", classifyParseError(err)
	}
	// RFC 7515, section 4.1.11: a recipient must understand every extension that crit lists.
	if _, isCritical := parsed.Header["crit"]; isCritical {
		return "", ErrCritical
	}
	// RFC 7519, section 4.1.3: a token with an aud claim is only for the recipients that it names.
	hasAudience := v.audience != "" || len(claims.Audience) > 0
	switch {
	case v.issuer != "" && claims.Issuer != v.issuer:
		return "", ErrIssuer
	case hasAudience && !slices.Contains(claims.Audience, v.audience):
		return "", ErrAudience
	case claims.Stream != "" && claims.Stream != stream:
		return "", ErrStream
	}
	return claims.Subject, nil
}

func classifyParseError(err error) error {
	switch {
	case errors.Is(err, jwt.ErrTokenMalformed):
		return ErrMalformed
	case errors.Is(err, jwt.ErrTokenRequiredClaimMissing):
		return ErrNoExpiry
	case errors.Is(err, jwt.ErrTokenExpired):
		return ErrExpired
	case errors.Is(err, jwt.ErrTokenNotValidYet):
		return ErrNotYet
	}
	return ErrSignature
}
