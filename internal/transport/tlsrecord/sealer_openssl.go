//go:build openssl

package tlsrecord

// The build tag openssl selects libcrypto, whose AES-GCM uses VAES from version 3.1. It is off by default
// because it needs a C compiler. deploy/build.sh sets it. journal/design/transport/cipher.md has the gain.

/*
#cgo LDFLAGS: -lcrypto
#cgo noescape seal_record
#cgo nocallback seal_record
#include <openssl/crypto.h>
#include <openssl/evp.h>

enum { HEADER_BYTES = 5, TAG_BYTES = 16 };

// seal_record encrypts one record in a single call from Go. It returns 0 on failure.
static int seal_record(EVP_CIPHER_CTX *context, unsigned char *record, const unsigned char *nonce,
		const unsigned char *prefix, int prefix_length, const unsigned char *body, int body_length, unsigned char content_type) {
	unsigned char *payload = record + HEADER_BYTES, *tag = payload + prefix_length + body_length + 1;
	int length;
	return EVP_EncryptInit_ex(context, NULL, NULL, NULL, nonce) == 1 &&
		EVP_EncryptUpdate(context, NULL, &length, record, HEADER_BYTES) == 1 &&
		(prefix_length == 0 || EVP_EncryptUpdate(context, payload, &length, prefix, prefix_length) == 1) &&
		(body_length == 0 || EVP_EncryptUpdate(context, payload + prefix_length, &length, body, body_length) == 1) &&
		EVP_EncryptUpdate(context, tag - 1, &length, &content_type, 1) == 1 &&
		EVP_EncryptFinal_ex(context, tag, &length) == 1 && length == 0 &&
		EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_AEAD_GET_TAG, TAG_BYTES, tag) == 1;
}
*/
import "C"

import (
	"crypto/tls"
	"fmt"
	"sync"
	"unsafe"

	"github.com/segrelay/segrelay/internal/transport/prefetch"
)

// GetCipherName names the library that encrypts TLS 1.3 records.
func GetCipherName() string {
	return "OpenSSL " + C.GoString(C.OpenSSL_version(C.OPENSSL_VERSION_STRING))
}

// fetchCiphers maps each TLS 1.3 suite to its cipher. The library reads no configuration file.
var fetchCiphers = sync.OnceValue(func() map[uint16]*C.EVP_CIPHER {
	C.OPENSSL_init_crypto(C.OPENSSL_INIT_NO_LOAD_CONFIG, nil)
	fetchCipher := func(cipher *C.EVP_CIPHER) *C.EVP_CIPHER {
		return C.EVP_CIPHER_fetch(nil, C.EVP_CIPHER_get0_name(cipher), nil)
	}
	return map[uint16]*C.EVP_CIPHER{
		tls.TLS_AES_128_GCM_SHA256:       fetchCipher(C.EVP_aes_128_gcm()),
		tls.TLS_AES_256_GCM_SHA384:       fetchCipher(C.EVP_aes_256_gcm()),
		tls.TLS_CHACHA20_POLY1305_SHA256: fetchCipher(C.EVP_chacha20_poly1305()),
	}
})

// sealer encrypts the records of one key.
type sealer struct{ context *C.EVP_CIPHER_CTX }

func newSealer(keys *trafficKeys) (*sealer, error) {
	cipher := fetchCiphers()[keys.suite]
	s := &sealer{C.EVP_CIPHER_CTX_new()}
	if cipher == nil || s.context == nil || C.EVP_EncryptInit_ex(s.context, cipher, nil, getPointer(keys.key), nil) != 1 {
		s.close()
		return nil, fmt.Errorf("initialize %s: OpenSSL failed", tls.CipherSuiteName(keys.suite))
	}
	return s, nil
}

// seal fills record, whose header is set, with the encryption of prefix, body and contentType.
func (s *sealer) seal(record []byte, nonce [nonceBytes]byte, prefix, body []byte, contentType byte) error {
	if C.seal_record(s.context, getPointer(record), getPointer(nonce[:]),
		getPointer(prefix), C.int(len(prefix)), getPointer(body), C.int(len(body)), C.uchar(contentType)) == 0 {
		return fmt.Errorf("encrypt a record of %d bytes: OpenSSL failed", len(record))
	}
	return nil
}

// listState includes the memory after the context, where malloc usually places the key schedule.
func (s *sealer) listState(state *prefetch.List) {
	const contextBytes = 1200
	prefetch.AddValue(state, s)
	state.AddRegion(unsafe.Pointer(s.context), contextBytes)
}

func (s *sealer) close() { C.EVP_CIPHER_CTX_free(s.context) }

func getPointer(data []byte) *C.uchar { return (*C.uchar)(unsafe.SliceData(data)) }
