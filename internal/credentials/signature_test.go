package credentials

import (
	"crypto/elliptic"
	"math/big"
	"slices"
	"testing"
)

func TestOnlyATrustedPublishersSignatureVerifies(t *testing.T) {
	authority, message := newAuthority(t), []byte("message")
	sign := func(issuer *Authority, identity Identity) []byte {
		signature, err := issueBundle(t, issuer, identity).Sign(message)
		must(t, err)
		return signature
	}
	verifier, genuine := issueBundle(t, authority, shieldIdentity), sign(authority, publisherIdentity)
	must(t, verifier.VerifyPublisherSignature(message, genuine))
	negated, s := slices.Clone(genuine), new(big.Int).SetBytes(genuine[scalarSize:2*scalarSize])
	s.Sub(elliptic.P256().Params().N, s).FillBytes(negated[scalarSize : 2*scalarSize])
	for name, signature := range map[string][]byte{
		"an edge's": sign(authority, edgeIdentity), "another cluster's": sign(newAuthority(t), publisherIdentity), "negated s": negated, "truncated": genuine[:scalarSize],
	} {
		if verifier.VerifyPublisherSignature(message, signature) == nil {
			t.Errorf("%s: expected an error", name)
		}
	}
	if verifier.VerifyPublisherSignature([]byte("other"), genuine) == nil {
		t.Error("expected an error for another message")
	}
	must(t, authority.Rotate(StepAdd))
	must(t, authority.Rotate(StepActivate))
	must(t, issueBundle(t, authority, shieldIdentity).VerifyPublisherSignature(message, genuine))
	must(t, authority.Rotate(StepRetire))
	if issueBundle(t, authority, shieldIdentity).VerifyPublisherSignature(message, genuine) == nil {
		t.Error("expected an error for a retired generation")
	}
}
