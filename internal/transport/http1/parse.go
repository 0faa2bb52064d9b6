package http1

import (
	"bytes"
	"net/http"
	"strconv"
	"strings"

	"golang.org/x/net/http/httpguts"

	"github.com/segrelay/segrelay/internal/transport"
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

// parseRequest fills request from header, which findHeaderEnd delimited. The status is 200, or
// the one with which to refuse the request.
//
// It accepts a subset of what net/http accepts: not obsolete line folding, the authority form of
// CONNECT, or ambiguous framing. Bodies are never read: a request that has one is the connection's
// last, so no disagreement with a proxy about its length can smuggle another request.
func parseRequest(header string, request *transport.Request) (closesConnection bool, status int) {
	line, header := cutLine(header)
	method, line, _ := strings.Cut(line, " ")
	target, version, _ := strings.Cut(line, " ")
	major, minor, isValidVersion := http.ParseHTTPVersion(version)
	if !isValidVersion || !httpguts.ValidHeaderFieldName(method) || !request.SetTarget(target) {
		return true, http.StatusBadRequest
	}
	if major != 1 {
		return true, http.StatusHTTPVersionNotSupported
	}
	request.Method = method
	closesConnection = minor == 0

	var host string
	var hostCount, framingCount int
	var seenFields transport.FieldSet
	for line, header = cutLine(header); line != ""; line, header = cutLine(header) {
		name, value, hasColon := strings.Cut(line, ":")
		if !hasColon || !httpguts.ValidHeaderFieldName(name) || !httpguts.ValidHeaderFieldValue(value) {
			return true, http.StatusBadRequest
		}
		value = strings.Trim(value, " \t")
		switch {
		case transport.IsField(name, "host"):
			host = value
			hostCount++
		case transport.IsField(name, "connection"):
			closesConnection = closesConnection || httpguts.HeaderValuesContainsToken([]string{value}, "close")
		case transport.IsField(name, "content-length"):
			length, err := strconv.ParseUint(value, 10, 63)
			if err != nil {
				return true, http.StatusBadRequest
			}
			closesConnection = closesConnection || length > 0
			framingCount++
		case transport.IsField(name, "transfer-encoding"):
			if !transport.IsField(value, "chunked") {
				return true, http.StatusNotImplemented
			}
			closesConnection = true
			framingCount++
		case transport.IsField(name, "expect"):
			if !transport.IsField(value, "100-continue") {
				return true, http.StatusExpectationFailed
			}
		default:
			request.SetField(transport.FindField(name), value, &seenFields)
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
