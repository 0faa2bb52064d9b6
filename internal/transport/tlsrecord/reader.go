package tlsrecord

import (
	"bytes"
	"errors"
	"fmt"
	"io"
)

const (
	contentTypeAlert = 21
	alertCloseNotify = 0
)

// Reader decrypts in place the TLS 1.3 records that a client receives after its handshake. The load
// generator uses it, to avoid the copies and the cipher of crypto/tls.
type Reader struct {
	trafficSecret secretLog
	keys          trafficKeys
	opener        *opener
}

// GetKeyLog returns the KeyLogWriter for the client's tls.Config.
func (r *Reader) GetKeyLog() io.Writer { return &r.trafficSecret }

// Start takes over from crypto/tls, which has read recordCount records since the handshake.
func (r *Reader) Start(suite uint16, recordCount uint64) (err error) {
	r.keys = newTrafficKeys(suite, r.trafficSecret)
	r.keys.sequence = recordCount
	r.opener, err = newOpener(&r.keys)
	return err
}

// HasStarted reports whether OpenRecord may be called.
func (r *Reader) HasStarted() bool { return r.opener != nil }

// OpenRecord returns the application data of the next record, as a part of record. It ignores session tickets.
func (r *Reader) OpenRecord(record []byte) (data []byte, err error) {
	if len(record) <= recordHeaderBytes+tagBytes || !r.opener.open(record, r.keys.takeNonce()) {
		return nil, fmt.Errorf("decrypt a TLS record of %d bytes: authentication failed", len(record))
	}
	plaintext := bytes.TrimRight(record[recordHeaderBytes:len(record)-tagBytes], "\x00")
	if len(plaintext) == 0 {
		return nil, errors.New("TLS record has no content type")
	}
	switch content, contentType := plaintext[:len(plaintext)-1], plaintext[len(plaintext)-1]; {
	case contentType == contentTypeApplicationData:
		return content, nil
	case contentType == contentTypeAlert && len(content) == 2 && content[1] == alertCloseNotify:
		return nil, io.EOF
	case contentType != contentTypeHandshake:
		return nil, fmt.Errorf("unexpected TLS record with content type %d and content %.2x", contentType, content)
	case string(content) == keyUpdateMessage:
		r.Close()
		r.keys = r.keys.deriveNext()
		r.opener, err = newOpener(&r.keys)
	}
	return nil, err
}

// Close releases the cipher.
func (r *Reader) Close() {
	if r.opener != nil {
		r.opener.close()
		r.opener = nil
	}
}
