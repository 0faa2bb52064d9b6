//go:build openssl

package tlsrecord

/*
#cgo noescape open_record
#cgo nocallback open_record
#include <openssl/evp.h>

// open_record decrypts one record in place, in a single call from Go. It returns 0 unless the record is authentic.
static int open_record(EVP_CIPHER_CTX *context, unsigned char *record, int header_length, int payload_length, int tag_length, const unsigned char *nonce) {
	unsigned char *payload = record + header_length, *tag = payload + payload_length;
	int length;
	return EVP_DecryptInit_ex(context, NULL, NULL, NULL, nonce) == 1 &&
		EVP_DecryptUpdate(context, NULL, &length, record, header_length) == 1 &&
		EVP_DecryptUpdate(context, payload, &length, payload, payload_length) == 1 &&
		EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_AEAD_SET_TAG, tag_length, tag) == 1 &&
		EVP_DecryptFinal_ex(context, tag, &length) == 1;
}
*/
import "C"

import (
	"crypto/tls"
	"fmt"
)

// opener decrypts the records of one key.
type opener struct{ context *C.EVP_CIPHER_CTX }

func newOpener(keys *trafficKeys) (*opener, error) {
	cipher := fetchCiphers()[keys.suite]
	o := &opener{C.EVP_CIPHER_CTX_new()}
	if cipher == nil || o.context == nil || C.EVP_DecryptInit_ex(o.context, cipher, nil, getPointer(keys.key), nil) != 1 {
		o.close()
		return nil, fmt.Errorf("initialize %s for decryption: OpenSSL failed", tls.CipherSuiteName(keys.suite))
	}
	return o, nil
}

// open decrypts the payload of record in place, and reports whether it is authentic.
func (o *opener) open(record []byte, nonce [nonceBytes]byte) bool {
	return C.open_record(o.context, getPointer(record), recordHeaderBytes, C.int(len(record)-recordHeaderBytes-tagBytes), tagBytes, getPointer(nonce[:])) != 0
}

func (o *opener) close() { C.EVP_CIPHER_CTX_free(o.context) }
