//go:build gcrypt

package tlsrecord

// The build tag gcrypt selects libgcrypt, whose AES-GCM uses VAES without AVX-512. On such a processor, as AMD's Zen 3, version 1.12 saves
// a tenth of an event loop's time. It is off by default because it is slower than OpenSSL with AVX-512, and needs a shared library (journal/design/transport/cipher.md).

/*
#cgo LDFLAGS: -lgcrypt
#cgo noescape seal_record
#cgo nocallback seal_record
#include <gcrypt.h>

enum { HEADER_BYTES = 5, NONCE_BYTES = 12, TAG_BYTES = 16 };

// seal_record encrypts one record in a single call from Go. It returns 0 on failure.
static int seal_record(gcry_cipher_hd_t handle, unsigned char *record, const unsigned char *nonce,
		const unsigned char *prefix, int prefix_length, const unsigned char *body, int body_length, unsigned char content_type) {
	unsigned char *payload = record + HEADER_BYTES, *tag = payload + prefix_length + body_length + 1;
	return gcry_cipher_setiv(handle, nonce, NONCE_BYTES) == 0 &&
		gcry_cipher_authenticate(handle, record, HEADER_BYTES) == 0 &&
		(prefix_length == 0 || gcry_cipher_encrypt(handle, payload, prefix_length, prefix, prefix_length) == 0) &&
		(body_length == 0 || gcry_cipher_encrypt(handle, payload + prefix_length, body_length, body, body_length) == 0) &&
		gcry_cipher_encrypt(handle, tag - 1, 1, &content_type, 1) == 0 &&
		gcry_cipher_gettag(handle, tag, TAG_BYTES) == 0;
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

// initializeLibrary returns the version of libgcrypt.
var initializeLibrary = sync.OnceValue(func() string { return C.GoString(C.gcry_check_version(nil)) })

// GetCipherName names the library that encrypts TLS 1.3 records.
func GetCipherName() string { return "libgcrypt " + initializeLibrary() }

var ciphersBySuite = map[uint16]struct{ algorithm, mode C.int }{
	tls.TLS_AES_128_GCM_SHA256:       {C.GCRY_CIPHER_AES128, C.GCRY_CIPHER_MODE_GCM},
	tls.TLS_AES_256_GCM_SHA384:       {C.GCRY_CIPHER_AES256, C.GCRY_CIPHER_MODE_GCM},
	tls.TLS_CHACHA20_POLY1305_SHA256: {C.GCRY_CIPHER_CHACHA20, C.GCRY_CIPHER_MODE_POLY1305},
}

// sealer encrypts the records of one key.
type sealer struct{ handle C.gcry_cipher_hd_t }

func newSealer(keys *trafficKeys) (*sealer, error) {
	initializeLibrary()
	s, cipher := new(sealer), ciphersBySuite[keys.suite]
	if C.gcry_cipher_open(&s.handle, cipher.algorithm, cipher.mode, 0) != 0 ||
		C.gcry_cipher_setkey(s.handle, unsafe.Pointer(getPointer(keys.key)), C.size_t(len(keys.key))) != 0 {
		s.close()
		return nil, fmt.Errorf("initialize %s: libgcrypt failed", tls.CipherSuiteName(keys.suite))
	}
	return s, nil
}

// seal fills record, whose header is set, with the encryption of prefix, body and contentType.
func (s *sealer) seal(record []byte, nonce [nonceBytes]byte, prefix, body []byte, contentType byte) error {
	if C.seal_record(s.handle, getPointer(record), getPointer(nonce[:]),
		getPointer(prefix), C.int(len(prefix)), getPointer(body), C.int(len(body)), C.uchar(contentType)) == 0 {
		return fmt.Errorf("encrypt a record of %d bytes: libgcrypt failed", len(record))
	}
	return nil
}

func (s *sealer) listState(state *prefetch.List) { prefetch.AddValue(state, s) }

func (s *sealer) close() { C.gcry_cipher_close(s.handle) }

func getPointer(data []byte) *C.uchar { return (*C.uchar)(unsafe.SliceData(data)) }
