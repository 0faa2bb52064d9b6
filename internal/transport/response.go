package transport

import (
	"net/http"
	"strconv"
	"strings"
	"sync"
)

// HeaderField is one response header field.
type HeaderField struct {
	Name  string
	Value string
}

// Response is an immutable status, header and body. Build it once and return it to every viewer:
// the transport caches its wire forms inside it.
type Response struct {
	status int
	// header includes Content-Length when the status allows a body.
	header []HeaderField
	body   []byte

	// extended is the response with the field of AddHeaderField.
	extended   *Response
	extendOnce sync.Once

	// encodedHeaders caches the results of EncodeHeader for HTTP/1.1 and HTTP/2.
	encodedHeaders [2]struct {
		once sync.Once
		data []byte
	}
}

// NewResponse returns a response that refers to body, which must never change afterwards.
//
// The transport adds Content-Length, Date and Connection, so header must not contain them. Control
// characters in header values are replaced by spaces. Statuses 204 and 304 have no body.
func NewResponse(status int, header []HeaderField, body []byte) *Response {
	fields := make([]HeaderField, 0, len(header)+1)
	for _, field := range header {
		value := strings.Trim(strings.Map(replaceControlCharacter, field.Value), " ")
		fields = append(fields, HeaderField{http.CanonicalHeaderKey(field.Name), value})
	}
	if status == http.StatusNoContent || status == http.StatusNotModified {
		body = nil
	} else {
		fields = append(fields, HeaderField{"Content-Length", strconv.Itoa(len(body))})
	}
	return &Response{status: status, header: fields, body: body}
}

func replaceControlCharacter(character rune) rune {
	if character < ' ' || character == 0x7f {
		return ' '
	}
	return character
}

// Status returns the status code.
func (r *Response) Status() int { return r.status }

// Header returns the header fields. The caller must not modify them.
func (r *Response) Header() []HeaderField { return r.header }

// HeaderValue returns the first value of the field name, or "".
func (r *Response) HeaderValue(name string) string {
	for _, field := range r.header {
		if strings.EqualFold(field.Name, name) {
			return field.Value
		}
	}
	return ""
}

// Body returns the body. The caller must not modify it.
func (r *Response) Body() []byte { return r.body }

// EncodeHeader returns encode(r), which it calls once for each majorVersion of HTTP, 1 or 2.
func (r *Response) EncodeHeader(majorVersion int, encode func(*Response) []byte) []byte {
	header := &r.encodedHeaders[majorVersion-1]
	header.once.Do(func() { header.data = encode(r) })
	return header.data
}

// NewErrorResponse returns the answer to a request that does not reach the handler.
func NewErrorResponse(status int) *Response {
	reason := strings.ToLower(strings.ReplaceAll(http.StatusText(status), " ", "-"))
	header := []HeaderField{{"Content-Type", "text/plain; charset=utf-8"}, {"Access-Control-Allow-Origin", "*"}, {"Segrelay-Reason", reason}}
	return NewResponse(status, header, []byte(strconv.Itoa(status)+" "+http.StatusText(status)+"\n"))
}
