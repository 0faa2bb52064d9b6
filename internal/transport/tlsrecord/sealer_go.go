//go:build !openssl && !gcrypt

package tlsrecord

import (
	"crypto/cipher"

	"github.com/segrelay/segrelay/internal/transport/prefetch"
)

// GetCipherName names the library that encrypts TLS 1.3 records.
func GetCipherName() string { return "Go" }

// sealer encrypts the records of one key.
type sealer struct {
	aead cipher.AEAD
	// nonce keeps the argument of Seal off the heap.
	nonce [nonceBytes]byte
}

func newSealer(keys *trafficKeys) (*sealer, error) {
	aead, err := keys.newAEAD()
	return &sealer{aead: aead}, err
}

// seal fills record, whose header is set, with the encryption of prefix, body and contentType.
func (s *sealer) seal(record []byte, nonce [nonceBytes]byte, prefix, body []byte, contentType byte) error {
	s.nonce = nonce
	payload := record[recordHeaderBytes:recordHeaderBytes]
	s.aead.Seal(payload, s.nonce[:], append(append(append(payload, prefix...), body...), contentType), record[:recordHeaderBytes])
	return nil
}

func (s *sealer) listState(state *prefetch.List) { prefetch.AddValue(state, s) }

func (*sealer) close() {}
