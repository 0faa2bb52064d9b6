//go:build !openssl

package tlsrecord

import "crypto/cipher"

// opener decrypts the records of one key.
type opener struct {
	aead cipher.AEAD
	// nonce keeps the argument of Open off the heap.
	nonce [nonceBytes]byte
}

func newOpener(keys *trafficKeys) (*opener, error) {
	aead, err := keys.newAEAD()
	return &opener{aead: aead}, err
}

// open decrypts the payload of record in place, and reports whether it is authentic.
func (o *opener) open(record []byte, nonce [nonceBytes]byte) bool {
	o.nonce = nonce
	payload := record[recordHeaderBytes:]
	_, err := o.aead.Open(payload[:0], o.nonce[:], payload, record[:recordHeaderBytes])
	return err == nil
}

func (*opener) close() {}
