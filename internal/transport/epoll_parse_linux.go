package transport

import (
	"bytes"
	"net/http"
	"net/url"
	"strconv"
	"strings"

	"golang.org/x/net/http/httpguts"
)

// findHeaderEnd returns the length of input up to and including its first empty line, or -1.
// Lines end in CRLF or LF.
func findHeaderEnd(input []byte) int {
	for start := 0; ; {
		length := bytes.IndexByte(input[start:], '\n')
		if length < 0 {
			return -1
		}
		if length == 0 || length == 1 && input[start] == '\r' {
			return start + length + 1
		}
		start += length + 1
	}
}

// parseHTTP1Request fills request from header, which findHeaderEnd delimited. The status is 200, or
// the one with which to refuse the request.
//
// It accepts a subset of what net/http accepts: not obsolete line folding, the authority form of
// CONNECT, or ambiguous framing. Bodies are never read: a request that has one is the connection's
// last, so no disagreement with a proxy about its length can smuggle another request.
func parseHTTP1Request(header string, request *Request) (closesConnection bool, status int) {
	line, header := cutLine(header)
	method, line, _ := strings.Cut(line, " ")
	target, version, _ := strings.Cut(line, " ")
	major, minor, isValidVersion := http.ParseHTTPVersion(version)
	if !isValidVersion || !httpguts.ValidHeaderFieldName(method) || !request.setTarget(target) {
		return true, http.StatusBadRequest
	}
	if major != 1 {
		return true, http.StatusHTTPVersionNotSupported
	}
	request.Method = method
	closesConnection = minor == 0

	var host string
	var hostCount, framingCount int
	var seenFields fieldSet
	for line, header = cutLine(header); line != ""; line, header = cutLine(header) {
		name, value, hasColon := strings.Cut(line, ":")
		if !hasColon || !httpguts.ValidHeaderFieldName(name) || !httpguts.ValidHeaderFieldValue(value) {
			return true, http.StatusBadRequest
		}
		value = strings.Trim(value, " \t")
		switch {
		case isField(name, "host"):
			host = value
			hostCount++
		case isField(name, "connection"):
			closesConnection = closesConnection || httpguts.HeaderValuesContainsToken([]string{value}, "close")
		case isField(name, "content-length"):
			length, err := strconv.ParseUint(value, 10, 63)
			if err != nil {
				return true, http.StatusBadRequest
			}
			closesConnection = closesConnection || length > 0
			framingCount++
		case isField(name, "transfer-encoding"):
			if !isField(value, "chunked") {
				return true, http.StatusNotImplemented
			}
			closesConnection = true
			framingCount++
		case isField(name, "expect"):
			if !isField(value, "100-continue") {
				return true, http.StatusExpectationFailed
			}
		default:
			request.setField(name, value, &seenFields)
		}
	}
	if framingCount > 1 || hostCount > 1 || hostCount == 0 && minor > 0 || !httpguts.ValidHostHeader(host) {
		return true, http.StatusBadRequest
	}
	if request.Host == "" { // An absolute target takes precedence.
		request.Host = host
	}
	return closesConnection, http.StatusOK
}

func cutLine(text string) (line, rest string) {
	line, rest, _ = strings.Cut(text, "\n")
	return strings.TrimSuffix(line, "\r"), rest
}

// isField compares name with the ASCII string expected, ignoring case.
func isField(name, expected string) bool {
	return len(name) == len(expected) && strings.EqualFold(name, expected)
}

// setTarget sets Path and Query, and Host for an absolute target. It reports whether target is valid.
func (r *Request) setTarget(target string) bool {
	if !isOrdinaryTarget(target) {
		parsed, err := url.ParseRequestURI(target)
		if err != nil {
			return false
		}
		if parsed.IsAbs() {
			if parsed.Host == "" {
				return false
			}
			r.Host, target = parsed.Host, parsed.RequestURI()
		}
	}
	r.Path, r.Query, _ = strings.Cut(target, "?")
	return true
}

// isOrdinaryTarget reports whether target is a path and query that need no further validation.
func isOrdinaryTarget(target string) bool {
	for index := range len(target) {
		if character := target[index]; character <= ' ' || character == '%' || character == 0x7f {
			return false
		}
	}
	return strings.HasPrefix(target, "/")
}

// fieldSet records which header fields of a Request are set, one bit each.
type fieldSet uint8

// setField stores the first value of each header field that Request has.
func (r *Request) setField(name, value string, seen *fieldSet) {
	for index, field := range [...]struct {
		name  string
		value *string
	}{
		{"accept-encoding", &r.AcceptEncoding},
		{"authorization", &r.Authorization},
		{"if-none-match", &r.IfNoneMatch},
		{"if-range", &r.IfRange},
		{"range", &r.Range},
		{"user-agent", &r.UserAgent},
		{"x-forwarded-for", &r.ForwardedFor},
		{"forwarded", &r.Forwarded},
	} {
		if bit := fieldSet(1) << index; isField(name, field.name) {
			if *seen&bit == 0 {
				*field.value = value
			} else if field.value == &r.ForwardedFor || field.value == &r.Forwarded {
				*field.value += ", " + value
			}
			*seen |= bit
			return
		}
	}
}
