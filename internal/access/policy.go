package access

import (
	"bytes"
	"errors"
	"slices"
	"time"

	"github.com/segrelay/segrelay/internal/session/jwtauth"
)

// ErrUndecidable means that the node lacks what it needs to judge a JWT. Another node may accept it.
var ErrUndecidable = errors.New("this node lacks a key of the stream")

// Policy is what a node enforces for one restricted stream. It is immutable.
type Policy struct {
	// verifiers must all accept a JWT. There are two if the node's own file conflicts with the origins' rules, and none if
	// the node cannot read those.
	verifiers []*jwtauth.Verifier
	allowsCDN bool
}

// GetPolicy returns the policy of stream by this file alone, or nil.
func (f File) GetPolicy(stream string) *Policy { return resolvePolicy(f[stream], entry{}) }

// resolvePolicy combines a node's own rules with the origins'. It returns nil if anyone may play the stream. The node's own rules
// apply unless the origins have replaced them with others: the origins' files may be the older ones.
func resolvePolicy(local localRules, received entry) *Policy {
	if len(received.Rules) == 0 || bytes.Equal(received.Rules, local.encoded) {
		if local.verifier == nil {
			return nil
		}
		return &Policy{verifiers: []*jwtauth.Verifier{local.verifier}, allowsCDN: local.allowsCDN}
	}
	decoded, err := decodeRules(received.Rules)
	if err != nil {
		return &Policy{}
	}
	verifier, err := jwtauth.NewVerifier(decoded.JWT, local.verifier)
	if err != nil {
		return &Policy{}
	}
	if local.verifier == nil || slices.Contains(received.Replaced, computeDigest(local.encoded)) {
		return &Policy{verifiers: []*jwtauth.Verifier{verifier}, allowsCDN: decoded.AllowsCDN}
	}
	return &Policy{verifiers: []*jwtauth.Verifier{local.verifier, verifier}, allowsCDN: local.allowsCDN && decoded.AllowsCDN}
}

// IsUnreadable reports whether the stream has rules that the node does not understand. It must then serve nothing of the stream.
// p may be nil.
func (p *Policy) IsUnreadable() bool { return p != nil && len(p.verifiers) == 0 }

// AllowsCDN reports whether a cache may fetch the stream. p may be nil.
func (p *Policy) AllowsCDN() bool { return p == nil || p.allowsCDN }

// VerifyJWT returns the sub claim of token, or else ErrUndecidable or an error of jwtauth.Verifier.Verify.
func (p *Policy) VerifyJWT(token, stream string, now time.Time) (subject string, err error) {
	err = ErrUndecidable
	for _, verifier := range p.verifiers {
		if subject, err = verifier.Verify(token, stream, now); errors.Is(err, jwtauth.ErrSignature) && verifier.LacksSecret() {
			return "", ErrUndecidable
		} else if err != nil {
			return "", err
		}
	}
	return subject, err
}

// findProblem returns what an operator must correct, or "". isBlocking is true if the node can admit no viewer of the stream.
func (p *Policy) findProblem() (problem string, isBlocking bool) {
	if p.IsUnreadable() {
		return "cannot read its access rules; upgrade this node", true
	}
	received := p.verifiers[len(p.verifiers)-1]
	switch {
	case len(p.verifiers) > 1:
		return "has access rules that the origins do not know, so a JWT must satisfy both; reload the origins and this node", !received.HasKey()
	case received.LacksSecret():
		return "lacks a JWT secret that the origins list; copy the cluster file and its secret_files, and reload", !received.HasKey()
	}
	return "", false
}
