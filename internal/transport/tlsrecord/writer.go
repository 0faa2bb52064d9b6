package tlsrecord

import (
	"bytes"
	"crypto/cipher"
	"net"
	"slices"
)

const (
	recordHeaderBytes          = 5
	contentTypeHandshake       = 22
	contentTypeApplicationData = 23
	// keyUpdateMessage is a KeyUpdate that requests none from the peer.
	keyUpdateMessage = "\x18\x00\x00\x01\x00"
	// maxRecordsPerKey is below the limit of AES-GCM, 2^24.5 (RFC 8446, section 5.5).
	maxRecordsPerKey = 1 << 23
)

// recordWriter frames every TLS 1.3 record that is sent under an application traffic key.
//
// crypto/tls has the same secret and its own counter, so its tickets, alerts and key updates would
// repeat nonces. They never leave the process: forwardRecord decrypts each and seals its content again.
// Every nonce on the wire therefore comes from keys.takeNonce.
type recordWriter struct {
	output *[]byte
	keys   trafficKeys
	sealer *sealer
	// libraryKeys follows the sending state of crypto/tls.
	libraryKeys trafficKeys
	// libraryCipher is that of libraryKeys. It takes 1 kB, so it is nil between two writes of crypto/tls.
	libraryCipher cipher.AEAD
	// recordsPerKey is maxRecordsPerKey except in tests.
	recordsPerKey uint64
	// err is the first failure. No record is written after it.
	err error
}

func newRecordWriter(suite uint16, secret []byte, output *[]byte) *recordWriter {
	keys := newTrafficKeys(suite, secret)
	w := &recordWriter{output: output, keys: keys, libraryKeys: keys, recordsPerKey: maxRecordsPerKey}
	w.sealer, w.err = newSealer(&w.keys)
	return w
}

// writeData appends the records of prefix followed by body.
func (w *recordWriter) writeData(prefix, body []byte) error {
	for len(prefix)+len(body) > 0 {
		if w.keys.sequence >= w.recordsPerKey {
			w.updateKey()
		}
		prefixCount := min(len(prefix), MaxPlaintextBytes)
		bodyCount := min(len(body), MaxPlaintextBytes-prefixCount)
		w.writeRecord(contentTypeApplicationData, prefix[:prefixCount], body[:bodyCount])
		prefix, body = prefix[prefixCount:], body[bodyCount:]
	}
	return w.err
}

// writeRecord appends one record (RFC 8446, section 5.2).
func (w *recordWriter) writeRecord(contentType byte, prefix, body []byte) {
	if w.err != nil {
		return
	}
	start, payloadBytes := len(*w.output), len(prefix)+len(body)+1+tagBytes
	output := slices.Grow(*w.output, recordHeaderBytes+payloadBytes)
	output = append(output, contentTypeApplicationData, 3, 3, byte(payloadBytes>>8), byte(payloadBytes))
	output = output[:len(output)+payloadBytes]
	if w.err = w.sealer.seal(output[start:], w.keys.takeNonce(), prefix, body, contentType); w.err == nil {
		*w.output = output
	}
}

// updateKey sends KeyUpdate and moves to the next generation.
func (w *recordWriter) updateKey() {
	if w.writeRecord(contentTypeHandshake, []byte(keyUpdateMessage), nil); w.err == nil {
		w.sealer.close()
		w.keys = w.keys.deriveNext()
		w.sealer, w.err = newSealer(&w.keys)
	}
}

// forwardRecord sends the content of record if it is the next that crypto/tls has sealed under an
// application traffic key, and reports whether it is.
func (w *recordWriter) forwardRecord(record []byte) bool {
	if record[0] != contentTypeApplicationData {
		return false
	}
	keys := w.libraryKeys
	if w.libraryCipher == nil {
		var err error
		if w.libraryCipher, err = keys.newAEAD(); err != nil {
			return false
		}
	}
	nonce := keys.takeNonce()
	plaintext, err := w.libraryCipher.Open(nil, nonce[:], record[recordHeaderBytes:], record[:recordHeaderBytes])
	if plaintext = bytes.TrimRight(plaintext, "\x00"); err != nil || len(plaintext) == 0 {
		return false
	}
	w.libraryKeys = keys
	content, contentType := plaintext[:len(plaintext)-1], plaintext[len(plaintext)-1]
	if contentType == contentTypeHandshake && string(content) == keyUpdateMessage {
		w.libraryKeys, w.libraryCipher = keys.deriveNext(), nil
		w.updateKey()
	} else {
		w.writeRecord(contentType, content, nil)
	}
	return true
}

func (w *recordWriter) close() {
	if w.sealer != nil {
		w.sealer.close()
	}
	w.sealer, w.err = nil, net.ErrClosed
}
