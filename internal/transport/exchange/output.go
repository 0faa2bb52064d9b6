package exchange

import (
	"net/http"
	"slices"
	"time"

	"github.com/segrelay/segrelay/internal/transport/tlsrecord"
)

// Output collects the bytes of one system call. All connections of a loop share it, one turn at a time.
//
// A record is a short Prefix, which the protocol builds, and a slice of a shared body, which only the
// cipher reads.
type Output struct {
	// Prefix is the plaintext with which the next record begins.
	Prefix []byte
	// Wire is the finished records.
	Wire []byte

	tls *tlsrecord.Conn
	err error

	date       []byte
	dateSecond int64
}

// Reset discards the content, and selects the connection that encrypts the next records. tls may be nil.
func (o *Output) Reset(tls *tlsrecord.Conn) {
	o.Prefix, o.Wire, o.tls, o.err = o.Prefix[:0], o.Wire[:0], tls, nil
}

// GetRecordRoom returns how many more bytes fit the record that Prefix begins.
func (o *Output) GetRecordRoom() int { return max(tlsrecord.MaxPlaintextBytes-len(o.Prefix), 0) }

// EndRecord moves Prefix, followed by body, to Wire.
func (o *Output) EndRecord(body []byte) {
	if o.tls == nil {
		o.Wire = append(append(o.Wire, o.Prefix...), body...)
	} else if o.err == nil && len(o.Prefix)+len(body) > 0 {
		o.err = o.tls.Seal(o.Prefix, body)
	}
	o.Prefix = slices.Grow(o.Prefix[:0], tlsrecord.MaxPlaintextBytes)
}

// Err returns the first failure to encrypt since Reset. Wire must not be sent after one.
func (o *Output) Err() error { return o.err }

// FormatDate returns the value of the Date header field.
func (o *Output) FormatDate(now time.Time) []byte {
	if second := now.Unix(); second != o.dateSecond {
		o.date = now.UTC().AppendFormat(o.date[:0], http.TimeFormat)
		o.dateSecond = second
	}
	return o.date
}
