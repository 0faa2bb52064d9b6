package jwtauth

import (
	"math"
	"testing"

	"github.com/golang-jwt/jwt/v5"

	"github.com/segrelay/segrelay/internal/config"
)

func TestDatesBeyondTheRangeOfTimeKeepTheirOrder(t *testing.T) {
	verifier := loadVerifier(t, config.JWT{SecretFiles: writeKeyFile(t, secret)})
	for _, test := range []struct {
		claim    string
		value    any
		expected error
	}{
		{"nbf", 1e19, ErrNotYet}, {"nbf", -1e19, nil}, {"exp", math.MaxInt64, nil}, {"exp", -1e19, ErrExpired},
	} {
		if _, err := verifier.Verify(signToken(t, jwt.SigningMethodHS256, []byte(secret), test.claim, test.value), "final", now); err != test.expected {
			t.Errorf("%s=%v: expected error %v, got %v", test.claim, test.value, test.expected, err)
		}
	}
}
